package coordinator

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/packets/capture"
)

// changingNode is a collector on which getVersion gives the version of the coverage of all hosts.
type changingNode struct {
	Node
	getVersion func() uint64
}

func (n changingNode) GetCoverageVersion(timeline.Range, ...string) uint64 { return n.getVersion() }

func TestErrorDuringAChangeOfTheCoverageRepeatsTheQuery(t *testing.T) {
	t.Parallel()
	errInconsistent := errors.New("two tiles disagree")
	for _, changesCoverage := range []bool{true, false} {
		site := newJourneySite(t, 10, 100*time.Millisecond)
		var hasFailed atomic.Bool
		var version atomic.Uint64
		getVersion := func() uint64 {
			if changesCoverage && hasFailed.Load() {
				version.Store(1)
			}
			return version.Load()
		}
		c, client := startCoordinator(t, stubbedNode{readWindow: site.ReadWindow})
		c.node = changingNode{stubbedNode{Node: c.node, readWindow: func(ctx context.Context, host string, span timeline.Range) (capture.Window, error) {
			if version.Load() == 0 {
				hasFailed.Store(true)
				return capture.Window{}, errInconsistent
			}
			return site.ReadWindow(ctx, host, span)
		}}, getVersion}
		publishModel(t, client, site.Model)
		answer, err := c.Explain(t.Context(), newJourneyQuery(0, time.Millisecond), "")
		if changesCoverage && (err != nil || answer.Status != trace.Complete) || !changesCoverage && !errors.Is(err, errInconsistent) {
			t.Errorf("with a change of the coverage: %t, the answer is %+v and the error %v", changesCoverage, answer, err)
		}
	}
}
