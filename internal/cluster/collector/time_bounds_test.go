package collector_test

import (
	"math"
	"testing"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/packets/segment"
)

func TestUploadAtTheEndOfTimeIsRefused(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 2, collectortest.Options{})
		epoch := makeLiveEpoch(1, 0)
		f.uploadTiles(epoch, 0, 1)
		span := timeline.Range{Start: getTileStart(1), End: math.MaxInt64 - 1}
		data := encodeSegment(t, segment.Header{Host: epoch.Host, Epoch: epoch.ID, Sequence: 1, Range: span}, nil)
		if outcomes, err := f.tryUpload(epoch, [][]byte{data}); !api.IsPermanent(err) {
			t.Errorf("outcomes %v and error %v, expected a refusal", outcomes, err)
		}
	})
}
