package packet_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"

	"kilntrace/internal/packets/capture/capturetest"
	"kilntrace/internal/packets/packet"
)

func TestLateFragmentMustMatchTheUDPChecksum(t *testing.T) {
	const fragmentSize, transportOffset = 40, 34
	buildFragment := func(fill byte, index int) packet.Frame {
		ethernet, network := capturetest.NewEthernet(1, 2, layers.EthernetTypeIPv4), capturetest.NewIPv4(1, 2, layers.IPProtocolUDP)
		whole := capturetest.BuildFrame(t, ethernet, network, &layers.UDP{SrcPort: 7000, DstPort: 7000},
			gopacket.Payload(bytes.Repeat([]byte{fill}, 2*fragmentSize-packet.UDPHeaderSize)))
		if network.FragOffset, network.Flags = uint16(index*fragmentSize/8), 0; index == 0 {
			network.Flags = layers.IPv4MoreFragments
		}
		frame := capturetest.BuildFrame(t, ethernet, network, gopacket.Payload(whole.Data[transportOffset+index*fragmentSize:][:fragmentSize]))
		frame.Time += int64(index) * int64(20*time.Second)
		return frame
	}
	for fill, expected := range map[byte]bool{'a': true, 'b': false} {
		var parser packet.Parser
		parser.Parse(new(buildFragment('a', 0)), new(packet.Packet))
		if actual := parser.Parse(new(buildFragment(fill, 1)), new(packet.Packet)); actual != expected {
			t.Errorf("Parse returns %t for the last fragment of datagram %c after the first of a, expected %t", actual, fill, expected)
		}
	}
}
