package coordinator

import (
	"bytes"
	"context"
	"sync/atomic"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/collector"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload"
	"kilntrace/internal/sim/workload/workloadtest"
)

// failingSource serves host as unavailable once isFailed is set.
type failingSource struct {
	capture.Source
	host     string
	isFailed *atomic.Bool
}

func (s failingSource) ReadWindow(ctx context.Context, host string, span timeline.Range) (capture.Window, error) {
	if host == s.host && s.isFailed.Load() {
		return capture.Window{Missing: []timeline.Missing{{Host: host, Range: span, Reason: timeline.Unavailable}}}, nil
	}
	return s.Source.ReadWindow(ctx, host, span)
}

// lateContext always has too little time left for canRestart, and never ends for it.
type lateContext struct{ context.Context }

func (lateContext) Deadline() (time.Time, bool) { return time.Now().Add(queryTimeout / 2), true }

func TestLatePartialAnswerThatSawTwoCoveragesIsRepeated(t *testing.T) {
	w := workloadtest.Simulate(t, scenario.Options{Scenario: "full", HostCount: 6, HostRate: 200, Seed: 3, QueryCount: 1, ProfileMessages: 10_000})
	var c *Coordinator
	collectortest.Start(t, 1, collectortest.Options{Attach: func(_ context.Context, node *collector.Node) (err error) {
		c, err = Attach(node, Options{CacheSize: 64 << 20})
		return err
	}})
	start := w.ReadQueries(t, workload.QueriesFile)[0].Start
	request := trace.Query{Start: start, End: start + 1e8, Host: w.Captures.Hosts()[0]}
	source := failingSource{w.Captures, request.Host, new(atomic.Bool)}
	e, err := c.newExecution(request, "")
	testutil.NoError(t, err)
	e.engine = w.NewEngine(t, source, query.Options{})
	e.plan, err = e.engine.PlanQuery(request)
	testutil.NoError(t, err)

	// The attempt has the packets of the host, and then finds a hole in them.
	ctx, session := lateContext{t.Context()}, e.engine.NewSession(query.SessionOptions{})
	mixed := attempt{session: session, version: e.getCoverageVersion()}
	mixed.answer = workloadtest.Explain(t, w.NewEngine(t, w.Captures, query.Options{}), request)
	mixed.answer.Status = trace.Partial
	source.isFailed.Store(true)
	host, _ := e.engine.Model().Deployment.FindHost(request.Host)
	_, err = session.NewStore(ctx).ReadWindow(host, timeline.TileAt(int64(request.Start)))
	testutil.NoError(t, err)

	actual, err := e.repeatAttempts(ctx, mixed)
	testutil.NoError(t, err)
	expected := workloadtest.Explain(t, w.NewEngine(t, source, query.Options{}), request)
	if !bytes.Equal(actual.AppendJSON(nil), expected.AppendJSON(nil)) {
		t.Errorf("the answer has %d traces and lacks %+v, expected %d and %+v", len(actual.Traces), actual.Missing,
			len(expected.Traces), expected.Missing)
	}
}
