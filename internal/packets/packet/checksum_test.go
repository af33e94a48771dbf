package packet_test

import (
	"encoding/binary"
	"testing"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"

	"kilntrace/internal/packets/capture/capturetest"
	"kilntrace/internal/packets/packet"
)

func TestOnlyAFinishedTCPChecksumIsVerified(t *testing.T) {
	const addressOffset, tcpOffset, checksumOffset = 26, 34, 50
	for name, test := range map[string]struct {
		changeFrame func(*packet.Frame)
		expected    packet.ChecksumState
	}{
		"intact":    {func(*packet.Frame) {}, packet.ChecksumValid},
		"trailer":   {func(f *packet.Frame) { f.Data = append(f.Data, 1, 2, 3, 4) }, packet.ChecksumValid},
		"bit error": {func(f *packet.Frame) { f.Data[len(f.Data)-1] ^= 8 }, packet.ChecksumInvalid},
		"cut":       {func(f *packet.Frame) { f.Data = f.Data[:len(f.Data)-1] }, packet.ChecksumUnknown},
		"zero":      {func(f *packet.Frame) { binary.BigEndian.PutUint16(f.Data[checksumOffset:], 0) }, packet.ChecksumUnknown},
		"offload": {func(f *packet.Frame) {
			sum := int(packet.TCP) + len(f.Data) - tcpOffset
			for offset := addressOffset; offset < tcpOffset; offset += 2 {
				sum += int(binary.BigEndian.Uint16(f.Data[offset:]))
			}
			binary.BigEndian.PutUint16(f.Data[checksumOffset:], uint16(sum%0xffff))
		}, packet.ChecksumUnknown},
	} {
		frame := capturetest.BuildFrame(t, capturetest.NewEthernet(1, 2, layers.EthernetTypeIPv4), capturetest.NewIPv4(1, 2, layers.IPProtocolTCP),
			&layers.TCP{SrcPort: 40000, DstPort: 80, Seq: 7, ACK: true}, gopacket.Payload("GET /trains/110"))
		test.changeFrame(&frame)
		var parsed packet.Packet
		if !new(packet.Parser).Parse(&frame, &parsed) {
			t.Fatalf("%s: the frame yields no packet", name)
		}
		if actual := frame.VerifyTCPChecksum(&parsed); actual != test.expected {
			t.Errorf("%s: the state is %d, expected %d", name, actual, test.expected)
		}
	}
}
