package presolve

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// RegisterMetrics adds the metrics of presolving and of the run cache to registerer.
func (s *Scheduler) RegisterMetrics(registerer prometheus.Registerer) {
	factory := promauto.With(prometheus.WrapRegistererWithPrefix("kilntrace_presolve_", registerer))
	addCounter := func(name, help string, count *atomic.Uint64) {
		factory.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() float64 { return float64(count.Load()) })
	}
	addCounter("stored_tiles_total", "Tiles added to the run cache.", &s.storedCount)
	addCounter("skipped_tiles_total", "Live tiles left to the backfill, for lack of cores or coverage.", &s.skippedCount)
	addCounter("hits_total", "Lookups of a run that the run cache answered.", &s.resources.CachedRunCount)
	addCounter("misses_total", "Lookups of a run that a query computed.", &s.resources.ComputedRunCount)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "cache_bytes", Help: "Size of the run cache on disk."},
		func() float64 { return float64(s.resources.Runs.Statistics().Size) })
}
