package coordinator

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload"
	"kilntrace/internal/sim/workload/workloadtest"
)

// starvedNode reports the watermarks of pending, and finishes no read, until one of its reads has been cancelled.
type starvedNode struct {
	Node
	pending *atomic.Pointer[[]api.PendingRange]
}

func (n starvedNode) ListPending(ctx context.Context, maxAge time.Duration) ([]api.PendingRange, error) {
	if pending := n.pending.Load(); pending != nil {
		return *pending, nil
	}
	return n.Node.ListPending(ctx, maxAge)
}

func (n starvedNode) ReadWindow(ctx context.Context, host string, span timeline.Range) (capture.Window, error) {
	if n.pending.Load() != nil {
		<-ctx.Done()
		n.pending.Store(nil)
	}
	return n.Node.ReadWindow(ctx, host, span)
}

func TestSlowFreshQueryIsAnsweredUnderLaterWatermarks(t *testing.T) {
	w := workloadtest.Simulate(t, scenario.Options{HostCount: 6, HostRate: 100, Seed: 3, QueryCount: 1, ProfileMessages: 5000})
	request := w.ReadQueries(t, workload.QueriesFile)[0]
	var pending atomic.Pointer[[]api.PendingRange]
	cluster := collectortest.Start(t, 3, collectortest.Options{Attach: func(_ context.Context, node *collector.Node) error {
		_, err := Attach(starvedNode{node, &pending}, Options{CacheSize: 64 << 20})
		return err
	}})
	encodedModel, err := w.Model.Marshal()
	testutil.NoError(t, err)
	_, err = cluster.Client(0).PublishModel(t.Context(), encodedModel, time.Time{})
	testutil.NoError(t, err)
	w.ImportHosts(t, cluster.Addresses, w.Captures.Hosts())
	pending.Store(&[]api.PendingRange{newPendingRange(w.Captures.Hosts()[0], time.Duration(request.End)+maxFlushWait, 0)})

	actual, _, err := cluster.Client(0).ExplainJSON(t.Context(), request, "")
	testutil.NoError(t, err)
	expected := append(workloadtest.Explain(t, w.NewEngine(t, w.Captures, query.Options{}), request).AppendJSON(nil), '\n')
	if !bytes.Equal(actual, expected) || pending.Load() != nil {
		t.Errorf("answer %.500s with the pending ranges %v\nexpected %.500s", actual, pending.Load(), expected)
	}
}
