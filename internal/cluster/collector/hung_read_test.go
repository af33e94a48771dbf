package collector_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/collector"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/cluster/rpc"
	"kilntrace/internal/packets/segment"
)

func TestReadOfDowntimeWaitsForNoHungDisk(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		isHung := false // of the collector that is starting
		f := startFixture(t, 3, collectortest.Options{
			Configure: func(index int, _ *collector.Config) { isHung = index == 2 },
			Attach: func(_ context.Context, node *collector.Node) error {
				if isHung {
					node.GetCluster().Endpoint.RegisterService("read", rpc.NewService(func(ctx context.Context, _ []byte) ([]byte, error) {
						<-ctx.Done()
						return nil, ctx.Err()
					}))
				}
				return nil
			},
		})
		epoch, probePath := makeLiveEpoch(1, 0), filepath.Join(f.Directories[2], "segments", "probe")
		f.uploadTiles(epoch, 0, 4)
		f.uploadSegments(epoch, encodeSegment(t, segment.Header{Host: "host", Epoch: 1, Range: makeRange(4, 5), Uncovered: true}, nil))
		f.uploadTiles(epoch, 5, 8)
		collectortest.WaitUntil(t, "a directory has replaced the probe file", func() bool {
			return os.RemoveAll(probePath) == nil && os.MkdirAll(filepath.Join(probePath, "entry"), 0o700) == nil
		})
		collectortest.WaitUntil(t, "the disk error is reported", func() bool { return f.Nodes[0].GetCluster().GetPeer(f.Nodes[2].Self().ID).HasDiskError() })
		start := time.Now()
		window, err := f.Nodes[0].ReadWindow(t.Context(), "host", makeRange(4, 5))
		if duration := time.Since(start); err != nil || !timeline.HasReason(window.Missing, timeline.NotCaptured) || duration > time.Second {
			t.Errorf("the read takes %s and lacks %v with the error %v, expected the downtime within 1s", duration, window.Missing, err)
		}
	})
}
