//go:build !race

// With the race detector, a sync.Pool drops objects at random.

package cost_test

import (
	"flag"
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"kilntrace/internal/engine/query"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload/workloadtest"
)

var workloadFlag = flag.String("workload", "", "the workload directory of BenchmarkIngest")

var stormOptions = scenario.Options{Scenario: "storm", HostCount: 10, HostRate: 1500, Duration: 4 * time.Second, Seed: 1, QueryCount: 1, ProfileMessages: 20_000}

// measureAllocation returns the bytes that work allocates. With one thread and no collection, each sync.Pool keeps its objects.
func measureAllocation(work func()) float64 {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	work()
	runtime.ReadMemStats(&after)
	return float64(after.TotalAlloc - before.TotalAlloc)
}

// The limits are about a tenth above the measured values, which do not depend on the machine's load. Lower them after a gain.
func TestWorkOfAStormStaysWithinItsLimits(t *testing.T) {
	c := newCluster(t, workloadtest.Simulate(t, stormOptions))
	deltaSize := measureAllocation(func() { c.runPasses(t, query.Deltas) })
	lookups, readCount, exchangeSize := c.resources.CacheStatistics(), c.readCount.Load(), c.exchangeSize.Load()
	roundTripCount := c.roundTripCount.Load()
	c.restartCollectors(t)
	var messageCount float64
	restoreSize := measureAllocation(func() { messageCount = float64(c.countSentMessages(t)) })
	decisionSize := measureAllocation(func() { c.runPasses(t, query.Decisions) }) - restoreSize
	var stateCount, eventCount uint64
	for _, engine := range c.engines {
		states, events := engine.CountSolverWork()
		stateCount, eventCount = stateCount+states, eventCount+events
	}
	tileCount := float64(len(c.windows))
	for _, cost := range []struct {
		name         string
		value, limit float64
	}{
		{"segment reads a tile", float64(readCount) / tileCount, 1.1},
		{"cache lookups a tile", float64(lookups.HitCount+lookups.MissCount) / tileCount, 145},
		{"round trips a tile", float64(roundTripCount) / tileCount, 2.3},
		{"bytes between collectors a message", float64(exchangeSize) / messageCount, 75},
		{"solver states a message", float64(stateCount) / messageCount, 115},
		{"scanned events a message", float64(eventCount) / messageCount, 12.5},
		{"allocated bytes a message for its delta", deltaSize / messageCount, 2500},
		{"allocated bytes a message to restore it", restoreSize / messageCount, 500},
		{"allocated bytes a message for its decisions", decisionSize / messageCount, 4600},
	} {
		if t.Logf("%.2f %s", cost.value, cost.name); cost.value > cost.limit {
			t.Errorf("%.2f %s, expected at most %g", cost.value, cost.name, cost.limit)
		}
	}
}

// BenchmarkIngest derives the deltas of all hosts from their segments, and then restores each observation from both.
func BenchmarkIngest(b *testing.B) {
	c := newCluster(b, workloadtest.OpenOrSimulate(b, *workloadFlag, stormOptions))
	runStage := func(name string, work func(b *testing.B)) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				c.restartCollectors(b)
				work(b)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*c.packetCount), "ns/packet")
		})
	}
	runStage("deltas", func(b *testing.B) {
		c.records.Clear()
		c.runPasses(b, query.Deltas)
	})
	runStage("restore", func(b *testing.B) { c.countSentMessages(b) })
}
