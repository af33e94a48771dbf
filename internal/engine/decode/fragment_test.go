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

func TestLateFragmentJoinsNoDatagramWhoseIDWasReused(t *testing.T) {
	type fragment struct{ second, number, index int }
	for name, test := range map[string]struct {
		fragments []fragment // datagram 2 has the id of datagram 0
		expected  []int
	}{
		"long after another datagram":   {[]fragment{{0, 0, 0}, {5, 1, 0}, {5, 1, 1}, {20, 2, 1}}, []int{1}},
		"soon after another datagram":   {[]fragment{{0, 0, 0}, {19, 1, 0}, {19, 1, 1}, {20, 2, 1}}, []int{1}},
		"interleaved on a slow link":    {[]fragment{{0, 0, 0}, {3, 1, 0}, {6, 0, 1}, {9, 1, 1}}, []int{0, 1}},
		"overtaken within the first 2s": {[]fragment{{0, 0, 0}, {0, 1, 0}, {0, 1, 1}, {1, 0, 1}}, []int{1, 0}},
	} {
		tap := newServerTap(t, datagramPort)
		for order, next := range test.fragments {
			tap.addPacket(0, flow.Inbound, 0, 0, encodeReport(next.number, make([]byte, 2000)))
			last := &tap.frames[len(tap.frames)-1]
			part := slices.Collect(slices.Chunk(last.Data[ipStart+packet.IPv4HeaderSize:], 1480))[next.index]
			network := capturetest.NewIPv4(2, 1, layers.IPProtocolUDP)
			if network.Id, network.FragOffset, network.Flags = uint16(next.number%2), uint16(next.index*1480/8), 0; next.index == 0 {
				network.Flags, part[6], part[7] = layers.IPv4MoreFragments, 0, 0 // no UDP checksum
			}
			*last = capturetest.BuildFrame(t, capturetest.NewEthernet(1, 2, layers.EthernetTypeIPv4), network, gopacket.Payload(part))
			last.Time = capturetest.StartTime + int64(next.second)*int64(time.Second) + int64(order)*1000
		}
		if actual := listCallIDs(tap.decodeAll()); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: the messages are %v, expected %v", name, actual, test.expected)
		}
	}
}
