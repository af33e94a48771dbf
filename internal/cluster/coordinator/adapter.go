package coordinator

import (
	"context"
	"math"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"kilntrace/internal/base/schedule"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/model"
	"kilntrace/internal/packets/capture"
)

type pendingRange struct {
	timeline.Missing
	Silence time.Duration
}

// nodeAdapter derives the methods of Node that a collector.Node lacks from those that it has.
type nodeAdapter struct {
	*collector.Node
	scheduler *schedule.Scheduler
}

func (n *nodeAdapter) Scheduler() *schedule.Scheduler { return n.scheduler }

func (n *nodeAdapter) GetCoverageVersion(timeline.Range, ...string) uint64 {
	return n.CoverageGeneration()
}

func (n *nodeAdapter) ListUncovered(context.Context, string, timeline.Range) ([]timeline.Missing, error) {
	return nil, nil
}

func (n *nodeAdapter) RankOwners(host string, at int64) []api.Member {
	return n.Node.RankOwners(host, at)
}

func (n *nodeAdapter) ReadWindow(ctx context.Context, host string, span timeline.Range) (capture.Window, error) {
	window, err := n.Node.ReadWindow(ctx, host, span)
	for _, repeated := range n.ListRepeatedRanges(span, func(name string) bool { return name == host }) {
		repeated.Reason = timeline.NotUnderstood
		window.Missing = timeline.NormalizeMissing(append(window.Missing, repeated))
	}
	return window, err
}

func (n *nodeAdapter) ListPending(ctx context.Context, _ time.Duration) (pending []pendingRange, err error) {
	for host, extent := range n.GetExtents(ctx) {
		if age := time.Since(time.Unix(0, extent.End)); age.Abs() < 3*time.Second {
			if window, err := n.Node.ReadWindow(ctx, host, timeline.Range{Start: extent.End + 60e9, End: extent.End + 60e9 + 1}); err != nil || !timeline.HasReason(window.Missing, timeline.NotFlushed) {
				continue
			}
			pending = append(pending, pendingRange{timeline.Missing{Host: host, Range: timeline.Range{Start: extent.End, End: math.MaxInt64}, Reason: timeline.NotFlushed}, age})
		}
	}
	return pending, nil
}

var engines, _ = lru.New[[2]any, func() (*query.Engine, error)](32)

func attachEngine(found *model.Model, c *Coordinator, build func(*model.Model) (*query.Engine, error)) (*query.Engine, error) {
	for key := ([2]any{found, c}); ; {
		if getEngine, cached := engines.Get(key); cached {
			return getEngine()
		}
		engines.ContainsOrAdd(key, sync.OnceValues(func() (*query.Engine, error) { return build(found) }))
	}
}
