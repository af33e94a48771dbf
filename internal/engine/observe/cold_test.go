package observe_test

import (
	"context"
	"flag"
	"runtime/metrics"
	"sync/atomic"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/decode"
	"kilntrace/internal/engine/observe"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/sim/workload"
	"kilntrace/internal/sim/workload/workloadtest"
)

var remoteWindowsFlag = flag.Bool("remote-windows", false, "TestReportColdQueries counts a round trip for reading a window too")

// roundGate blocks reads until no goroutine can run without them. One opening is one serial round trip.
type roundGate struct {
	opened atomic.Pointer[chan struct{}] // nil if no read is blocked
}

func (g *roundGate) waitForRound() {
	g.opened.CompareAndSwap(nil, new(make(chan struct{})))
	if opened := g.opened.Load(); opened != nil {
		<-*opened
	}
}

// runRounds opens the gate whenever no other goroutine can run, until done is set, and returns how often.
func (g *roundGate) runRounds(done *atomic.Bool) (roundCount int64) {
	samples := []metrics.Sample{
		{Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/goroutines/runnable:goroutines"},
	}
	for idleCount := 0; !done.Load(); time.Sleep(time.Millisecond) {
		metrics.Read(samples)
		if idleCount++; samples[0].Value.Uint64()+samples[1].Value.Uint64() > 1 {
			idleCount = 0
		} else if idleCount >= 3 && g.opened.Load() != nil {
			close(*g.opened.Swap(nil))
			roundCount, idleCount = roundCount+1, 0
		}
	}
	return roundCount
}

// gatedPeers counts exchanges, and passes each through gate.
type gatedPeers struct {
	query.Executor
	exchangeCount, byteCount *atomic.Int64
	gate                     *roundGate
}

func (p *gatedPeers) ReadExchange(ctx context.Context, request observe.ExchangeRequest) (*decode.Packets, error) {
	p.gate.waitForRound()
	packets, err := p.Executor.ReadExchange(ctx, request)
	if err == nil {
		data, _ := packets.MarshalBinary()
		p.exchangeCount.Add(1)
		p.byteCount.Add(int64(len(data)))
	}
	return packets, err
}

// TestReportColdQueries logs the mean cost of a failure query of the workload given with -workload, if
// nothing is cached.
func TestReportColdQueries(t *testing.T) {
	if *workloadFlag == "" {
		t.Skip("no -workload directory")
	}
	w := workloadtest.Open(t, *workloadFlag)
	for _, host := range w.Captures.Hosts() {
		requireValue(w.Captures.Recording(host))(t)
	}
	var windowCount, exchangeCount, byteCount, roundCount atomic.Int64
	gate := &roundGate{}
	source := sourceFunc(func(host string, span timeline.Range) (capture.Window, error) {
		if windowCount.Add(1); *remoteWindowsFlag {
			gate.waitForRound()
		}
		return w.Captures.ReadWindow(context.Background(), host, span)
	})
	queries := w.ReadQueries(t, workload.QueriesFile)
	queries = queries[:min(len(queries), 20)]
	for _, request := range queries {
		engine := w.NewEngine(t, source, query.Options{Resources: query.NewResources(16<<30, query.DefaultMaxSteps)})
		peers := &gatedPeers{exchangeCount: &exchangeCount, byteCount: &byteCount, gate: gate}
		peers.Executor = engine.NewSession(query.SessionOptions{Peers: peers})
		plan := requireValue(engine.PlanQuery(request, query.DefaultMaxScannedTiles))(t)
		var done atomic.Bool
		go func() {
			defer done.Store(true)
			if _, err := engine.ExecutePlan(t.Context(), plan, peers.Executor); err != nil {
				t.Error(err)
			}
		}()
		roundCount.Add(gate.runRounds(&done))
	}
	getMean := func(total *atomic.Int64) float64 { return float64(total.Load()) / float64(len(queries)) }
	t.Logf("per query: %.0f windows read, %.0f exchanges of %.0f kB in total, %.1f serial rounds",
		getMean(&windowCount), getMean(&exchangeCount), getMean(&byteCount)/1e3, getMean(&roundCount))
}
