package decode

import (
	"slices"
	"testing"
	"time"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"

	"kilntrace/internal/engine/flow"
	"kilntrace/internal/packets/capture/capturetest"
	"kilntrace/internal/packets/packet"
)

func TestFragmentsInSeveralTilesAreOneDatagram(t *testing.T) {
	const fragmentSize, fragmentCount = 1480, 3
	for _, interval := range []time.Duration{190 * millisecond, 400 * millisecond, 900 * millisecond, 1300 * millisecond, 14 * time.Second} {
		tap, at := newServerTap(t, datagramPort), capturetest.StartTime
		for number := range 5 {
			tap.addPacket(0, flow.Inbound, 0, 0, encodeReport(number, make([]byte, 3000)))
			datagram := tap.frames[len(tap.frames)-1].Data[ipStart+packet.IPv4HeaderSize:]
			tap.frames = tap.frames[:len(tap.frames)-1]
			for index, part := range slices.Collect(slices.Chunk(datagram, fragmentSize)) {
				network := capturetest.NewIPv4(2, 1, layers.IPProtocolUDP)
				if network.Id, network.FragOffset, network.Flags = uint16(number), uint16(index*fragmentSize/8), 0; index < fragmentCount-1 {
					network.Flags = layers.IPv4MoreFragments
				}
				frame := capturetest.BuildFrame(t, capturetest.NewEthernet(1, 2, layers.EthernetTypeIPv4), network, gopacket.Payload(part))
				frame.Time, at = at, at+int64(interval)
				tap.frames = append(tap.frames, frame)
			}
		}
		if result := tap.decodeAll(); !slices.Equal(listCallIDs(result), []int{0, 1, 2, 3, 4}) || len(result.Holes) > 0 {
			t.Errorf("fragments %v apart give the messages %v and %d holes, expected five and none", interval, listCallIDs(result), len(result.Holes))
		}
	}
}
