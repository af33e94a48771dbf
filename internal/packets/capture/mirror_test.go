package capture_test

import (
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/packet"
)

// The hosts have the addresses 1 to 3, and the last two list the service address 9 too.
const serviceByte, outsideByte, groupByte = 9, 100, 255

func newMirrorAddress(lastByte byte) netip.Addr { return netip.AddrFrom4([4]byte{192, 0, 2, lastByte}) }

func newTestMirror() *capture.Mirror {
	mirror := &capture.Mirror{Name: "switch"}
	for index, name := range []string{"a", "b", "c"} {
		mirror.Hosts = append(mirror.Hosts, capture.MirrorHost{Name: name, Addresses: []netip.Addr{newMirrorAddress(byte(index + 1))}})
		if index > 0 {
			mirror.Hosts[index].ServiceAddresses = []netip.Addr{newMirrorAddress(serviceByte)}
		}
	}
	return mirror
}

// mirroredFrame describes a packet by the last bytes of its addresses.
type mirroredFrame struct {
	source, destination byte
	id                  uint16
	linkDestination     byte // destination if 0
	hopCount            uint8
	isTCP               bool
}

func (m mirroredFrame) encodeFrame(t *testing.T, time int64) capture.Packet {
	link := layers.Ethernet{
		SrcMAC: net.HardwareAddr{2, 0, 0, 0, 0, m.source}, DstMAC: net.HardwareAddr{2, 0, 0, 0, 0, m.destination}, EthernetType: layers.EthernetTypeIPv4,
	}
	if m.linkDestination != 0 {
		link.DstMAC[5] = m.linkDestination
	} else if m.destination == groupByte {
		link.DstMAC = layers.EthernetBroadcast
	}
	network := layers.IPv4{
		Version: 4, TTL: 64 - m.hopCount, Id: m.id, Protocol: layers.IPProtocolUDP,
		SrcIP: newMirrorAddress(m.source).AsSlice(), DstIP: newMirrorAddress(m.destination).AsSlice(),
	}
	var transport gopacket.SerializableLayer = &layers.UDP{SrcPort: 7000, DstPort: 7001}
	if m.isTCP {
		network.Protocol, transport = layers.IPProtocolTCP, &layers.TCP{SrcPort: 7000, DstPort: 7001, ACK: true}
	}
	buffer := gopacket.NewSerializeBuffer()
	testutil.NoError(t, gopacket.SerializeLayers(buffer, gopacket.SerializeOptions{FixLengths: true},
		&link, &network, transport, gopacket.Payload("payload")))
	return capture.Packet{Time: time, Data: buffer.Bytes(), Length: uint32(len(buffer.Bytes())), LinkType: packet.LinkEthernet}
}

// splitTimes returns the times of the frames of each host, after one call for each of batches.
func splitTimes(t *testing.T, batches ...[]capture.Packet) (times [3][]int64) {
	splitter := capture.NewSplitter(newTestMirror())
	for _, frames := range batches {
		testutil.NoError(t, splitter.SplitFrames(frames, func(host int, frames []capture.Packet) error {
			for _, frame := range frames {
				times[host] = append(times[host], frame.Time)
			}
			return nil
		}))
	}
	return times
}

func TestPacketWithoutItsEgressCopyIsNotReceivedDuringAnInterruption(t *testing.T) {
	t.Parallel()
	const start, later = int64(time.Second), int64(2 * time.Second)
	encodePacket := func(id uint16, time int64) capture.Packet {
		return mirroredFrame{source: 1, destination: 2, id: id}.encodeFrame(t, time)
	}
	var once, twice []capture.Packet
	for id := range uint16(20) {
		frame := encodePacket(100+id, int64(id))
		once, twice = append(once, frame), append(twice, frame, frame)
	}
	single, segment := encodePacket(1, start), mirroredFrame{source: 1, destination: 2, id: 1, isTCP: true}.encodeFrame(t, start)
	for name, test := range map[string]struct {
		history, frames, nextFrames []capture.Packet
		expected                    []int64 // the receiver's times after history
	}{
		"ingress only":            {once, []capture.Packet{single}, nil, []int64{start}},
		"interruption":            {twice, []capture.Packet{single, encodePacket(2, later), encodePacket(2, later+1)}, nil, []int64{later + 1}},
		"dropped copy":            {twice, []capture.Packet{segment, encodePacket(2, start+1), encodePacket(2, start+2)}, nil, []int64{start, start + 2}},
		"end of an interruption":  {twice, []capture.Packet{single, encodePacket(2, start+1), encodePacket(2, start+2)}, nil, []int64{start + 2}},
		"copy in the second call": {twice, []capture.Packet{single}, []capture.Packet{encodePacket(1, start+1)}, []int64{start + 1}},
	} {
		if times := splitTimes(t, test.history, test.frames, test.nextFrames)[1][len(once):]; !slices.Equal(times, test.expected) {
			t.Errorf("%s: the receiver has the frames %v, expected %v", name, times, test.expected)
		}
	}
}

func TestSplitterGivesEachPacketOnceToEachOfItsEnds(t *testing.T) {
	t.Parallel()
	internal := mirroredFrame{source: 1, destination: 2}
	routed, broadcast := mirroredFrame{source: 1, destination: 2, hopCount: 1}, mirroredFrame{source: 1, destination: groupByte}
	for name, test := range map[string]struct {
		frames     []mirroredFrame
		firstCount int // of the frames of the first call
		expected   [3][]int64
	}{
		"seen once":             {[]mirroredFrame{internal}, 0, [3][]int64{{0}, {0}}},
		"seen twice":            {[]mirroredFrame{internal, routed}, 0, [3][]int64{{0}, {1}}},
		"in two calls":          {[]mirroredFrame{internal, internal}, 1, [3][]int64{{0}, {0}}},
		"two packets":           {[]mirroredFrame{internal, {source: 1, destination: 2, id: 1}}, 0, [3][]int64{{0, 1}, {0, 1}}},
		"two equal ones, twice": {[]mirroredFrame{internal, internal, internal, internal}, 0, [3][]int64{{0, 2}, {1, 3}}},
		"other hosts": {
			[]mirroredFrame{{source: 3, destination: outsideByte}, {source: outsideByte, destination: 1}, {source: outsideByte, destination: 101}},
			0, [3][]int64{{1}, nil, {0}},
		},
		"broadcast at each port": {[]mirroredFrame{broadcast, broadcast, broadcast}, 0, [3][]int64{{0}, {0}, {0}}},
		"service address": {
			[]mirroredFrame{
				{source: 2, destination: outsideByte}, {source: 3, destination: outsideByte},
				{source: outsideByte, destination: serviceByte, linkDestination: 2}, {source: outsideByte, destination: serviceByte, linkDestination: 3},
			}, 0, [3][]int64{nil, {0, 2}, {1, 3}},
		},
	} {
		var frames []capture.Packet
		for index, frame := range test.frames {
			frames = append(frames, frame.encodeFrame(t, int64(index)))
		}
		if times := splitTimes(t, frames[:test.firstCount], frames[test.firstCount:]); !slices.EqualFunc(times[:], test.expected[:], slices.Equal) {
			t.Errorf("%s: the hosts have the frames %v, expected %v", name, times, test.expected)
		}
	}
}

func TestSplitterGivesEveryHostAFrameOfAnUnsupportedLink(t *testing.T) {
	t.Parallel()
	frames := []capture.Packet{{Data: []byte("first"), Length: 5, LinkType: 147}, {Time: 1, Data: []byte("other"), Length: 5, LinkType: 147}}
	if times := splitTimes(t, frames); !slices.EqualFunc(times[:], [][]int64{{0}, {0}, {0}}, slices.Equal) {
		t.Errorf("the hosts have the frames %v, expected the first one each", times)
	}
}

func TestCaptureOfAMirrorCoversEachOfItsHosts(t *testing.T) {
	t.Parallel()
	const start, frameCount, interval = int64(1_800_000_000e9), 4000, int64(1e6)
	directory, mirror := t.TempDir(), newTestMirror()
	file, err := os.Create(filepath.Join(directory, "switch.pcapng"))
	testutil.NoError(t, err)
	writer := capture.NewWriter(file)
	for index := range int64(frameCount) {
		testutil.NoError(t, writer.WritePacket("eth0", mirroredFrame{source: 1, destination: 2, id: uint16(index)}.encodeFrame(t, start+index*interval)))
	}
	testutil.NoError(t, writer.Flush())
	testutil.NoError(t, file.Close())
	captures, err := capture.OpenMirroredDirectory(directory, mirror.ListHostNames(), []capture.Mirror{*mirror})
	testutil.NoError(t, err)
	defer captures.Close()
	for host, expected := range map[string]int{"a": 2000, "b": 2000, "c": 0} {
		window, err := captures.ReadWindow(t.Context(), host, timeline.Range{Start: start + 1000*interval, End: start + 3000*interval})
		testutil.NoError(t, err)
		frames, err := window.ReadFrames()
		if err != nil || len(frames) != expected || len(window.Missing) > 0 {
			t.Errorf("host %s has %d frames and lacks %v, expected %d and nothing; error: %v", host, len(frames), window.Missing, expected, err)
		}
	}
	testutil.NoError(t, os.WriteFile(filepath.Join(directory, "b.pcap"), nil, 0o644))
	if _, err := capture.OpenMirroredDirectory(directory, mirror.ListHostNames(), []capture.Mirror{*mirror}); err == nil || !strings.Contains(err.Error(), "both captures") {
		t.Errorf("a capture of host b beside that of its tap gives the error %v", err)
	}
}
