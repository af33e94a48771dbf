package access

import (
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/engine/trace"
)

// queryInterval stays below the rate at which queries wait for a shared confirmation of the catalog, which would hide the write.
const queryInterval = 12 * time.Millisecond

// BenchmarkCachedQuery times the cheapest query, in which the audit log has its largest share.
func BenchmarkCachedQuery(b *testing.B) {
	f := startFixture(b)
	client, err := api.NewClient(f.Collectors[0].Address, f.loadIdentity("readers/alice"))
	testutil.NoError(b, err)
	defer client.Close()
	query := trace.Query{Trace: f.findTraceID()}
	time.Sleep(5 * time.Second) // the backfill of the import ends
	var latencies []time.Duration
	initialTime := f.sumProcessorTime()
	for b.Loop() {
		time.Sleep(queryInterval)
		start := time.Now()
		if _, status, err := client.ExplainJSON(b.Context(), query, ""); err != nil || status != trace.Complete {
			b.Fatalf("status %q and error %v, expected a complete answer", status, err)
		}
		latencies = append(latencies, time.Since(start))
	}
	slices.Sort(latencies)
	b.ReportMetric(float64(latencies[len(latencies)/2].Microseconds()), "p50-µs")
	b.ReportMetric(float64(latencies[len(latencies)*99/100].Microseconds()), "p99-µs")
	b.ReportMetric(float64((f.sumProcessorTime()-initialTime).Microseconds())/float64(b.N), "cpu-µs/op")
}

func (f *fixture) sumProcessorTime() (total time.Duration) {
	for _, collector := range f.Collectors {
		total += collector.ReadUsage().CPUTime
	}
	return total
}
