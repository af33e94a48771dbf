package coordinator

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"kilntrace/internal/engine/infer"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
)

type metrics struct {
	durations *prometheus.HistogramVec
	steps     *prometheus.CounterVec
}

func newMetrics(registerer prometheus.Registerer, resources *query.Resources) *metrics {
	factory := promauto.With(prometheus.WrapRegistererWithPrefix("kilntrace_query_", registerer))
	addCounter := func(name, help string, read func() uint64) {
		factory.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() float64 { return float64(read()) })
	}
	addCounter("cache_hits_total", "Derived tiles served from the cache.", func() uint64 { return resources.CacheStatistics().HitCount })
	addCounter("cache_misses_total", "Derived tiles computed.", func() uint64 { return resources.CacheStatistics().MissCount })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "cache_bytes", Help: "Size of the cached derived tiles."},
		func() float64 { return float64(resources.CacheStatistics().Size) })
	return &metrics{
		durations: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "duration_seconds", Help: "Time to answer a query, by status: complete, partial, refused or error.",
		}, []string{"status"}),
		steps: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "steps_total", Help: "Nodes of answered traces, by kind: observed, inferred, unmodeled or gap.",
		}, []string{"kind"}),
	}
}

// recordQuery counts a finished query. answer is nil after an error.
func (m *metrics) recordQuery(answer *trace.Answer, duration time.Duration) {
	if answer == nil {
		m.durations.WithLabelValues("error").Observe(duration.Seconds())
		return
	}
	m.durations.WithLabelValues(string(answer.Status)).Observe(duration.Seconds())
	counts := map[string]int{}
	for _, answered := range answer.Traces {
		counts["gap"] += len(answered.Gaps)
		for index := range answered.Steps {
			if step := &answered.Steps[index]; step.Rule == infer.UnmodeledRule {
				counts[infer.UnmodeledRule]++
			} else {
				counts[step.Label]++
			}
		}
	}
	for kind, count := range counts {
		m.steps.WithLabelValues(kind).Add(float64(count))
	}
}
