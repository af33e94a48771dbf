package agent

import (
	"net/netip"
	"testing"
	"time"

	"github.com/gopacket/gopacket/layers"

	"kilntrace/internal/packets/capture/capturetest"
	"kilntrace/internal/packets/segment"
)

// rosterUploader knows a collector that it never dials.
type rosterUploader struct {
	*fakeUploader
	address string
}

func (u rosterUploader) ListCollectorAddresses() []string { return []string{u.address} }

func TestUploadsOfOtherAgentsAreNotCaptured(t *testing.T) {
	runLiveTest(t, func(t *testing.T, f *liveFixture) {
		f.traffic = nil
		for _, port := range []layers.TCPPort{7400, 8080} {
			frame := capturetest.BuildFrame(t, capturetest.NewEthernet(2, 1, layers.EthernetTypeIPv4), capturetest.NewIPv4(2, 1, layers.IPProtocolTCP),
				&layers.TCP{SrcPort: 40000, DstPort: port, ACK: true})
			frame.Time = time.Now().Add(time.Second).UnixNano()
			f.traffic = append(f.traffic, frame)
		}
		collector, _ := netip.AddrFromSlice(capturetest.NewIPv4(1, 2, 0).SrcIP)
		f.replacement = rosterUploader{f.uploader, netip.AddrPortFrom(collector.Unmap(), 7400).String()}
		requireNoError(t, f.runAgent(func() { time.Sleep(3 * time.Second) }))
		packetCount := 0
		for _, stored := range f.uploader.segments {
			header, err := segment.ParseHeader(stored.encoded)
			requireNoError(t, err)
			packetCount += int(header.PacketCount)
		}
		if packetCount != 1 {
			t.Errorf("%d packets are uploaded, expected only that of the application", packetCount)
		}
	})
}
