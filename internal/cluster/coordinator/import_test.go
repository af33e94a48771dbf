package coordinator

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/collector"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/engine/trace"
)

// importingNode changes the coverage version of all hosts at each of the next remainingChanges calls.
type importingNode struct {
	stubbedNode
	remainingChanges *atomic.Int64
}

func (n importingNode) GetCoverageVersion(span timeline.Range, hosts ...string) uint64 {
	if len(hosts) > 0 {
		return n.stubbedNode.GetCoverageVersion(span, hosts...)
	}
	return uint64(max(n.remainingChanges.Add(-1), 0))
}

func TestQueryIsAnsweredWhileManyImportsStart(t *testing.T) {
	t.Parallel()
	site := newJourneySite(t, 10, 100*time.Millisecond)
	node := importingNode{stubbedNode{readWindow: site.ReadWindow}, &atomic.Int64{}}
	var attached *Coordinator
	cluster := collectortest.Start(t, 1, collectortest.Options{Attach: func(_ context.Context, started *collector.Node) (err error) {
		node.Node = started
		attached, err = Attach(node, Options{CacheSize: 64 << 20})
		return err
	}})
	publishModel(t, cluster.Client(0), site.Model)
	node.remainingChanges.Store(20)
	answer, err := attached.Explain(t.Context(), newJourneyQuery(0, time.Second), "")
	testutil.NoError(t, err)
	if answer.Status != trace.Complete {
		t.Errorf("the answer is %s (%s), expected complete", answer.Status, answer.Reason)
	}
}
