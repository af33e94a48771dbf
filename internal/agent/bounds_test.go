package agent

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gopacket/gopacket/layers"

	"kilntrace/internal/agent/spool"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/capture/capturetest"
	"kilntrace/internal/packets/segment"
)

// dialingUploader reports a connection to a collector before each upload.
type dialingUploader struct {
	*fakeUploader
	address string
}

func (u dialingUploader) Upload(ctx context.Context, epoch api.Epoch, segments [][]byte, report api.AgentReport) ([]api.Outcome, error) {
	httptrace.ContextClientTrace(ctx).ConnectStart("tcp", u.address)
	return u.fakeUploader.Upload(ctx, epoch, segments, report)
}

func TestUploadsInATunnelAreNotStored(t *testing.T) {
	runLiveTest(t, func(t *testing.T, f *liveFixture) {
		buildTunnelFrame := func(port layers.TCPPort) capture.Packet {
			frame := capturetest.BuildFrame(t,
				capturetest.NewEthernet(1, 2, layers.EthernetTypeIPv4), capturetest.NewIPv4(1, 2, layers.IPProtocolUDP),
				&layers.UDP{SrcPort: 50000, DstPort: 4789}, &layers.VXLAN{ValidIDFlag: true, VNI: 1},
				capturetest.NewEthernet(3, 4, layers.EthernetTypeIPv4), capturetest.NewIPv4(3, 4, layers.IPProtocolTCP),
				&layers.TCP{SrcPort: 40000, DstPort: port, ACK: true})
			frame.Time = time.Now().Add(time.Second).UnixNano()
			return frame
		}
		f.traffic = []capture.Packet{buildTunnelFrame(7000)}
		directory, err := spool.LockDirectory(f.directory)
		requireNoError(t, err)
		defer directory.Close()
		segments, err := spool.Open(directory, spool.Options{Host: "a", MaxSize: f.spoolSize})
		requireNoError(t, err)
		defer segments.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		requireNoError(t, Capture(ctx, CaptureConfig{
			Config: Config{Host: "a", Uploader: dialingUploader{f.uploader, "198.51.100.4:7400"}},
			Tap:    &fakeTap{packets: []capture.Packet{buildTunnelFrame(7400), f.traffic[0]}}, Spool: segments, FlushTimeout: time.Second,
		}))
		f.verifyUploads(time.Unix(0, f.traffic[0].Time+1))
	})
}

func TestLiveSegmentsFitASlowLink(t *testing.T) {
	runLiveTest(t, func(t *testing.T, f *liveFixture) {
		start := time.Now()
		f.spoolSize, f.traffic = 1<<30, f.traffic[:40]
		for index := range f.traffic {
			f.traffic[index].Time = start.Add(time.Second).UnixNano() + int64(index)
			f.traffic[index].Data, f.traffic[index].Length = make([]byte, 64<<10), 64<<10
		}
		requireNoError(t, f.runAgent(func() { time.Sleep(2 * time.Second) }))
		f.verifyUploads(start.Add(2 * time.Second))
		for _, stored := range f.uploader.segments {
			if header, _ := segment.ParseHeader(stored.encoded); header.PacketCount > 8 {
				t.Errorf("a segment holds %d packets of 64 KiB, expected at most 512 KiB", header.PacketCount)
			}
		}
	})
}

func TestCopiesForRefusingCollectorsAreCharged(t *testing.T) {
	var addresses []string
	var requestCount atomic.Int64
	for range 4 {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path != api.SegmentsPath {
				api.WriteJSON(w, api.Roster{CatalogIndex: 1})
				return
			}
			_, _ = io.Copy(io.Discard, r.Body)
			requestCount.Add(1)
			w.WriteHeader(http.StatusInsufficientStorage)
		}))
		defer server.Close()
		addresses = append(addresses, server.Listener.Addr().String())
	}
	uploader, err := api.NewUploader(addresses, nil)
	requireNoError(t, err)
	defer uploader.Close()
	encoded, err := segment.Encode(segment.Header{Host: "a", Range: timeline.Range{End: 1}}, nil)
	requireNoError(t, err)
	config := Config{Host: "a", Uploader: uploader, UploadRate: 2 * len(encoded)}
	requireNoError(t, config.applyDefaults())
	start := time.Now()
	_, _ = newSender(config, newMetrics(nil)).sendSegments(t.Context(), api.Epoch{Host: "a"}, [][]byte{encoded}, api.AgentReport{})
	// The burst pays for two copies, and the other two take a second. A slow machine only takes longer.
	if elapsed := time.Since(start); requestCount.Load() != 4 || elapsed < time.Second {
		t.Errorf("%d copies were sent in %s, expected 4 in at least 1s", requestCount.Load(), elapsed)
	}
}
