package query_test

import (
	"flag"
	"io"
	"testing"

	"kilntrace/internal/engine/query"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload"
	"kilntrace/internal/sim/workload/workloadtest"
)

var workloadDirectory = flag.String("workload", "",
	"directory from kilnsim simulate for the benchmarks (default: 60 simulated hosts)")

func openBenchmarkWorkload(b *testing.B) *workloadtest.Workload {
	w := workloadtest.OpenOrSimulate(b, *workloadDirectory, scenario.Options{HostCount: 60, Seed: 1})
	for _, host := range w.Captures.Hosts() {
		if _, err := w.Captures.Recording(host); err != nil {
			b.Fatal(err)
		}
	}
	return w
}

// BenchmarkExplain times one query, from indexed capture files to JSON. A cold query starts with an empty
// cache, and a warm one finds every tile solved.
func BenchmarkExplain(b *testing.B) {
	w := openBenchmarkWorkload(b)
	resources := query.NewResources(16<<30, query.DefaultMaxSteps)
	engine := w.NewEngine(b, w.Captures, query.Options{Resources: resources})
	for _, fileName := range []string{workload.QueriesFile, workload.WindowQueriesFile} {
		queries := w.ReadQueries(b, fileName)
		queries = queries[:min(len(queries), 20)]
		explain := func(index int) {
			workloadtest.Explain(b, engine,
				queries[index%len(queries)]).WriteJSON(io.Discard)
		}
		b.Run(fileName+"/cold", func(b *testing.B) {
			var cachedSize int64
			for index := 0; b.Loop(); index++ {
				resources.ReplaceCache(16 << 30)
				explain(index)
				cachedSize += resources.CacheStatistics().Size
			}
			b.ReportMetric(float64(cachedSize)/1e6/float64(b.N), "cached-MB/op")
		})
		b.Run(fileName+"/warm", func(b *testing.B) {
			for index := range queries {
				explain(index)
			}
			for index := 0; b.Loop(); index++ {
				explain(index)
			}
		})
	}
}
