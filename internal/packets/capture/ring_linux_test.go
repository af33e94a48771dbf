package capture

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"testing"
	"time"
	"unsafe"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"golang.org/x/sys/unix"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/packets/capture/capturetest"
	"kilntrace/internal/packets/packet"
)

// runInNamespace runs body in a network namespace with the veth pair left and right.
func runInNamespace(t *testing.T, body func()) {
	capturetest.RunInNamespace(t, func() {
		_ = os.WriteFile("/proc/sys/net/ipv6/conf/default/disable_ipv6", []byte("1"), 0) // absent without IPv6
		capturetest.RunIP(t, "link add left mtu 60000 type veth peer name right mtu 60000", "link set left up", "link set right up")
		body()
	})
}

func openTestTap(t *testing.T, options TapOptions) Tap {
	tap, err := OpenTap(options)
	testutil.NoError(t, err)
	t.Cleanup(func() { tap.Close() })
	return tap
}

func sendFrames(t *testing.T, interfaceName string, frames ...Packet) {
	device, err := net.InterfaceByName(interfaceName)
	testutil.NoError(t, err)
	socket, err := unix.Socket(unix.AF_PACKET, unix.SOCK_RAW, 0)
	testutil.NoError(t, err)
	defer unix.Close(socket)
	for _, frame := range frames {
		testutil.NoError(t, unix.Sendto(socket, frame.Data, 0, &unix.SockaddrLinklayer{Ifindex: device.Index}))
	}
}

// drainTap reads until the watermark passes the present.
func drainTap(t *testing.T, tap Tap) (packets []Packet, drops []Drop) {
	for now := time.Now().UnixNano(); ; {
		batch, err := tap.ReadBatch()
		testutil.NoError(t, err)
		for _, frame := range batch.Packets {
			frame.Data = bytes.Clone(frame.Data)
			packets = append(packets, frame)
		}
		if batch.Drop.Count > 0 {
			drops = append(drops, batch.Drop)
		}
		if batch.Watermark > now {
			return packets, drops
		}
	}
}

func buildTaggedFrame(t *testing.T, payloadSize int) Packet {
	return capturetest.BuildFrame(t, capturetest.NewEthernet(1, 2, layers.EthernetTypeDot1Q),
		&layers.Dot1Q{VLANIdentifier: 7, Priority: 3, Type: layers.EthernetTypeIPv4},
		capturetest.NewIPv4(1, 2, layers.IPProtocolUDP), &layers.UDP{SrcPort: 1, DstPort: 2},
		gopacket.Payload(bytes.Repeat([]byte{9}, payloadSize)))
}

func TestTapCapturesBothDirectionsLosslessly(t *testing.T) {
	runInNamespace(t, func() {
		tap := openTestTap(t, TapOptions{Interfaces: []string{"left"}, BufferSize: 16 << 20, Promiscuous: true})
		expected := append(capturetest.GenerateTraffic(t, 20, 1000), buildTaggedFrame(t, 100), buildTaggedFrame(t, 59000))
		for _, sender := range []string{"left", "right"} {
			sendTime := time.Now().UnixNano()
			sendFrames(t, sender, expected...)
			actual, _ := drainTap(t, tap)
			for index := range min(len(actual), len(expected)) {
				expected[index].Time = max(actual[index].Time, sendTime)
			}
			capturetest.RequireEqualFrames(t, actual, expected)
		}
	})
}

func TestTapLocatesRingOverflow(t *testing.T) {
	runInNamespace(t, func() {
		const sentCount = 40
		tap := openTestTap(t, TapOptions{Interfaces: []string{"left"}})
		for range 2 {
			sendFrames(t, "left", slices.Repeat([]Packet{buildTaggedFrame(t, 50000)}, sentCount)...)
			resumeTime := time.Now().UnixNano()
			packets, drops := drainTap(t, tap)
			if len(drops) != 1 || len(packets)+int(drops[0].Count) != sentCount ||
				drops[0].Start != getSpan(packets).End || drops[0].End < resumeTime {
				t.Fatalf("got %d packets in %v and drops %v, expected the rest of %d dropped until %d",
					len(packets), getSpan(packets), drops, sentCount, resumeTime)
			}
		}
	})
}

func TestIsolatedDropIsReportedAtItsOwnTime(t *testing.T) {
	const margin = int64(isolatedDropMargin)
	for retiredCount, expected := range map[int]Drop{
		3: {timeline.Range{Start: 1e9 - margin, End: 9e9}, 5},
		4: {timeline.Range{Start: 3e9 - margin, End: 9e9}, 1},
	} {
		r := &ring{ringLayout: ringLayout{blockSize: ordinaryBlockSize}, memory: make([]byte, 4*ordinaryBlockSize), drops: make([]Drop, 4)}
		for index := range retiredCount {
			_, header := r.getBlock(index)
			header.Block_status, header.Ts_first_pkt.Sec = unix.TP_STATUS_USER, uint32(1+index)
			if index >= 2 {
				header.Block_status |= unix.TP_STATUS_LOSING
			}
		}
		r.locateDrops(Drop{timeline.Range{Start: 1e9, End: 9e9}, 5})
		if hasOverflow := r.drops[0].Count > 0; r.isolatedDrop != expected || hasOverflow != (retiredCount == 4) {
			t.Errorf("%d of 4 blocks retired: isolated drop %v and overflow %v, expected %v",
				retiredCount, r.isolatedDrop, r.drops[0], expected)
		}
	}
}

func TestTapCapturesRawIPInterface(t *testing.T) {
	runInNamespace(t, func() {
		tunnel, err := unix.Open("/dev/net/tun", unix.O_RDWR, 0)
		if err != nil {
			t.Skipf("cannot open /dev/net/tun: %v", err)
		}
		request, err := unix.NewIfreq("tunnel")
		testutil.NoError(t, err)
		request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
		testutil.NoError(t, unix.IoctlIfreq(tunnel, unix.TUNSETIFF, request))
		capturetest.RunIP(t, "link set tunnel up")
		tap := openTestTap(t, TapOptions{Interfaces: []string{"tunnel"}, Filter: Filter{Ports: []PortRange{{First: 7000, Last: 7000}}}})
		selected := capturetest.GenerateTraffic(t, 1, 1)[0].Data[14:]
		other := buildTaggedFrame(t, 100).Data[18:]
		for _, data := range [][]byte{other, selected} {
			_, err = unix.Write(tunnel, data)
			testutil.NoError(t, err)
		}
		actual, _ := drainTap(t, tap)
		if len(actual) != 1 || actual[0].LinkType != packet.LinkRaw || !bytes.Equal(actual[0].Data, selected) {
			t.Fatalf("captured %v, expected the raw IP packet %v", actual, selected)
		}
	})
}

func TestTapAcceptsLargestFilter(t *testing.T) {
	runInNamespace(t, func() {
		filter := Filter{Ports: slices.Repeat([]PortRange{{First: 1, Last: 2}}, MaxFilterPortRanges)}
		filter.Excluded = slices.Repeat([]netip.AddrPort{netip.MustParseAddrPort("[2001:db8::9]:7400")}, MaxFilterEndpoints)
		err := openTestTap(t, TapOptions{Interfaces: []string{"left"}}).SetFilter(filter)
		if errors.Is(err, unix.ENOMEM) {
			t.Skip("net.core.optmem_max is too small for the largest filter")
		}
		testutil.NoError(t, err)
	})
}

func TestTapSurvivesLinkDownAndReportsRemoval(t *testing.T) {
	runInNamespace(t, func() {
		_, err := OpenTap(TapOptions{Interfaces: []string{"lo"}})
		requireInputError(t, err, "loopback")
		if _, err = OpenTap(TapOptions{Interfaces: []string{"absent"}}); input.IsError(err) || !strings.Contains(fmt.Sprint(err), `"absent"`) {
			t.Errorf("error is %v, expected one that names the interface and lets a service restart", err)
		}
		tap := openTestTap(t, TapOptions{Interfaces: []string{"left"}})
		capturetest.RunIP(t, "link set left down")
		drainTap(t, tap)
		capturetest.RunIP(t, "link set left up")
		sendFrames(t, "left", buildTaggedFrame(t, 100))
		if packets, _ := drainTap(t, tap); len(packets) != 1 {
			t.Fatalf("captured %d packets after the link came up, expected 1", len(packets))
		}
		capturetest.RunIP(t, "link delete left")
		readUntilRemoval(t, tap)
	})
}

// readUntilRemoval returns the number of packets before the error of a removed interface.
func readUntilRemoval(t *testing.T, tap Tap) (packetCount int) {
	for range 6 { // each takes at most idleReadTimeout, and a stall of the machine only makes them fewer
		batch, err := tap.ReadBatch()
		if packetCount += len(batch.Packets); strings.Contains(fmt.Sprint(err), "removed") {
			return packetCount
		}
		testutil.NoError(t, err)
	}
	t.Fatal("6 batches followed the removal of the interface, expected an error")
	return 0
}

func TestRecreatedInterfaceEndsTheCaptureAtOnce(t *testing.T) {
	runInNamespace(t, func() {
		tap := openTestTap(t, TapOptions{Interfaces: []string{"left"}})
		capturetest.RunIP(t, "link delete left", "link add left type veth peer name right")
		if batch, err := tap.ReadBatch(); batch.Watermark != 0 || !strings.Contains(fmt.Sprint(err), "removed") {
			t.Errorf("watermark %d and error %v, expected none and the removal", batch.Watermark, err)
		}
	})
}

func TestRemovalOfOneInterfaceKeepsThePacketsOfAnother(t *testing.T) {
	runInNamespace(t, func() {
		capturetest.RunIP(t, "link add second type veth peer name other", "link set second up", "link set other up")
		tap := openTestTap(t, TapOptions{Interfaces: []string{"left", "second"}, BufferSize: 16 << 20})
		sendFrames(t, "right", capturetest.GenerateTraffic(t, 20, 1000)...)
		capturetest.RunIP(t, "link delete second")
		if count := readUntilRemoval(t, tap); count != 20 {
			t.Errorf("read %d packets, expected 20", count)
		}
	})
}

func TestTapMergesInterfaces(t *testing.T) {
	runInNamespace(t, func() {
		capturetest.RunIP(t, "link add second type veth peer name other", "link set second up", "link set other up")
		tap := openTestTap(t, TapOptions{Interfaces: []string{"left", "second", "left"}, BufferSize: 16 << 20})
		expected := capturetest.GenerateTraffic(t, 20, 1000)
		for index, frame := range expected {
			sendFrames(t, []string{"right", "other"}[index%2], frame)
		}
		actual, _ := drainTap(t, tap)
		SortPackets(actual)
		for index := range min(len(actual), len(expected)) {
			expected[index].Time = actual[index].Time
		}
		capturetest.RequireEqualFrames(t, actual, expected)
	})
}

func TestTapCapturesFramesOfBigTCPWhole(t *testing.T) {
	runInNamespace(t, func() {
		const sentSize = 3 << 20
		capturetest.RunIP(t, "link set lo up", "link set left gso_max_size 400000 mtu 1500", "link set right gso_max_size 400000 mtu 1500",
			"link set left address 02:00:00:00:00:01", "link set right address 02:00:00:00:00:02")
		testutil.NoError(t, os.WriteFile("/proc/sys/net/ipv6/conf/all/disable_ipv6", []byte("0"), 0))
		// Both ends are local, so only a socket that is bound to a device sends through the pair.
		capturetest.RunIP(t, "address add fe80::1/64 dev left nodad", "address add fe80::2/64 dev right nodad")
		tap := openTestTap(t, TapOptions{Interfaces: []string{"left"}, BufferSize: 64 << 20})
		listener, err := net.Listen("tcp6", "[fe80::2%right]:7000")
		testutil.NoError(t, err)
		defer listener.Close()
		sender, err := net.Dial("tcp6", "[fe80::2%left]:7000")
		testutil.NoError(t, err)
		receiver, err := listener.Accept()
		testutil.NoError(t, err)
		defer receiver.Close()
		go func() {
			_, _ = sender.Write(make([]byte, sentSize)) // the receiver counts the bytes
			sender.Close()
		}()
		if size, err := io.Copy(io.Discard, receiver); size != sentSize {
			t.Fatalf("received %d bytes, expected %d: %v", size, sentSize, err)
		}
		packets, _ := drainTap(t, tap)
		capturedSize, maxLength := 0, 0
		for _, frame := range packets {
			if len(frame.Data) != int(frame.Length) {
				t.Fatalf("captured %d of %d bytes", len(frame.Data), frame.Length)
			}
			capturedSize, maxLength = capturedSize+len(frame.Data), max(maxLength, len(frame.Data))
		}
		if capturedSize < sentSize {
			t.Fatalf("captured %d bytes, expected at least %d", capturedSize, sentSize)
		} else if maxLength <= ordinaryBlockSize {
			t.Skipf("the kernel sent no frame above %d bytes", maxLength)
		}
	})
}

// FuzzParseBlock lays out a block as the kernel does, with each half of content as a frame.
func FuzzParseBlock(f *testing.F) {
	f.Add(bytes.Repeat([]byte{7}, 120), true)
	f.Fuzz(func(t *testing.T, content []byte, isTagged bool) {
		const (
			frameOffset  = 96
			minFrameSize = 14
			alignment    = 16
		)
		if len(content) < 2*minFrameSize || len(content) > maxOrdinaryLength/2 {
			return
		}
		r := &ring{
			ringLayout: ringLayout{blockSize: ordinaryBlockSize},
			memory:     make([]byte, ordinaryBlockSize),
			linkType:   packet.LinkEthernet,
		}
		block, blockHeader := r.getBlock(0)
		blockHeader.Num_pkts, blockHeader.Offset_to_first_pkt = 2, 64
		offset := blockHeader.Offset_to_first_pkt
		var expected []Packet
		for _, data := range [][]byte{content[:len(content)/2], content[len(content)/2:]} {
			size := uint32(len(data))
			header := (*unix.Tpacket3Hdr)(unsafe.Pointer(&block[offset]))
			*header = unix.Tpacket3Hdr{
				Next_offset: (frameOffset + size + alignment) &^ (alignment - 1),
				Nsec:        offset,
				Snaplen:     size,
				Len:         size,
				Mac:         frameOffset,
			}
			copy(block[offset+frameOffset:], data)
			if isTagged {
				header.Status = unix.TP_STATUS_VLAN_VALID
				header.Hv1.Vlan_tpid = 0x8100
				header.Hv1.Vlan_tci = 7
				data = slices.Concat(data[:2*macAddressSize], []byte{0x81, 0, 0, 7}, data[2*macAddressSize:])
			}
			expected = append(expected, Packet{Time: int64(offset), Data: data, Length: uint32(len(data)), LinkType: packet.LinkEthernet})
			offset += header.Next_offset
		}
		r.parseBlock(block, blockHeader)
		capturetest.RequireEqualFrames(t, r.packets, expected)
	})
}
