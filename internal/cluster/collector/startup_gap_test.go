package collector_test

import (
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/packets/segment"
)

// Silent collectors can hold packets of the downtime that an old spool records, but none from before the first packet of an epoch.
func TestStartupGapIsNotCapturedWhileTwoCollectorsAreDown(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f, epoch := startFixture(t, 3, collectortest.Options{}), makeLiveEpoch(1, 0)
		for _, span := range []timeline.Range{makeRange(0, 1), makeRange(4, 5)} {
			f.uploadSegments(epoch, encodeSegment(t, segment.Header{Host: "host", Epoch: 1, Range: span, Uncovered: true}, nil))
		}
		f.uploadTiles(epoch, 1, 4)
		f.uploadTiles(epoch, 5, 8)
		time.Sleep(time.Minute) // for the third copies
		f.Stop(1, 2)
		downtime := makeMissing(4, 5, timeline.Unavailable)
		downtime.Detail = timeline.SilentCollectorsDetail
		for _, expected := range []timeline.Missing{makeMissing(0, 1, timeline.NotCaptured), downtime} {
			window, err := f.Nodes[0].ReadWindow(t.Context(), "host", expected.Range)
			if err != nil || !slices.Equal(window.Missing, []timeline.Missing{expected}) {
				t.Errorf("missing %v with the error %v, expected %v", window.Missing, err, expected)
			}
		}
	})
}

func TestUncoveredSegmentAtTheStartOfAnEpochHidesNoStoredPackets(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f, epoch := startFixture(t, 5, collectortest.Options{}), makeLiveEpoch(1, 0)
		f.uploadTiles(epoch, 0, 4)
		f.uploadSegments(epoch, encodeSegment(t, segment.Header{Host: "host", Epoch: 1, Range: timeline.Range{Start: epoch.Start, End: epoch.Start + 2000}, Uncovered: true}, nil))
		f.checkWindow(makeRange(0, 4), makePackets(epoch, 0, 4))
	})
}
