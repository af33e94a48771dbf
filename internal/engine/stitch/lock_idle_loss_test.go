package stitch

import (
	"fmt"
	"testing"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// The lock is acquired at 2,010 ms, and refused at 61,620 ms.
func TestIdleHoleAfterTheAcquisitionMakesTheHolderUncertain(t *testing.T) {
	for _, test := range []struct {
		start, end int64 // in milliseconds
		confidence string
	}{{1000, 2005, "1.00"}, {1000, 3000, "0.98"}, {29e3, 30e3, "0.98"}, {61e3, 61700, "0.98"}, {61680, 61700, "1.00"}} {
		f := newLockFixture()
		f.lostInputs = []wire.LostInput{{Range: timeline.Range{Start: startTime + test.start*1e6, End: startTime + test.end*1e6}, To: deployment.UnknownComponent}}
		f.count = 2010
		f.addRelayedCall(7, 1, doneType)
		f.count = 61620
		refused := f.addRelayedCall(7, 9, refusedType)
		expectHolder(t, fmt.Sprint(test, " without indexes"), f.describeLinks(t, refused), "1", test.confidence)
		traces := f.stitchFrom(t, &indexedFixture{fixture: f, site: NewSite(f.model)}, NewProbe(alpha, refused.Run.Steps[0].Event))
		expectHolder(t, fmt.Sprint(test, " with indexes"), describeRequestLinks(traces[0]), "1", test.confidence)
	}
}
