package coordinator

import (
	"context"
	"strings"
	"testing"

	"kilntrace/internal/cluster/collector"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/engine/trace"
)

// blockingNode closes started in SyncCatalog, and blocks until the query is cancelled.
type blockingNode struct {
	Node
	started chan struct{}
}

func (n blockingNode) SyncCatalog(ctx context.Context) error {
	close(n.started)
	<-ctx.Done()
	return context.Cause(ctx)
}

func TestShutdownRefusesQueriesInProgress(t *testing.T) {
	started, finished := make(chan struct{}), make(chan struct{})
	cluster := collectortest.Start(t, 1,
		collectortest.Options{Attach: func(_ context.Context, node *collector.Node) error {
			_, err := Attach(blockingNode{node, started}, Options{CacheSize: 1 << 20})
			return err
		}})
	client := cluster.Client(0)
	go func() {
		defer close(finished)
		if answer, err := client.Explain(t.Context(), trace.Query{Start: 1e18, End: 1e18 + 1}, ""); err != nil ||
			!strings.Contains(answer.Reason, "shutting down") {
			t.Errorf("answer %+v and error %v, expected a refusal", answer, err)
		}
	}()
	<-started
	cluster.Stop(0)
	<-finished
}
