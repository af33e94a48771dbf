package presolve

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"kilntrace/internal/engine/query"
)

// RegisterMetrics adds the metrics of p to registerer.
func (p *Presolver) RegisterMetrics(registerer prometheus.Registerer) {
	factory := promauto.With(prometheus.WrapRegistererWithPrefix("kilntrace_presolve_", registerer))
	addCounter := func(name, help string, read func() uint64) {
		factory.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() float64 {
			return float64(read())
		})
	}
	addCounter("stored_tiles_total", "Tiles whose decisions were stored.", p.storedCounts[query.Decisions].Load)
	addCounter("stored_deltas_total", "Tiles whose delta was stored.", p.storedCounts[query.Deltas].Load)
	addCounter("skipped_tiles_total", "Live tiles that were left to the backfill, counted for each column.",
		p.skippedCount.Load)
	addCounter("defects_total", "Slots that a defect of this program has kept from being stored.", p.failureCount.Load)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "backlog_seconds",
		Help: "Captured time that has changed, and that the backfill has yet to visit."},
		func() float64 { return time.Duration(p.backlogCount.Load() * blockLength).Seconds() })
	for hosts, queue := range map[string]*slotQueue{"hot": &p.hotSlots, "cold": &p.coldSlots} {
		factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name:        "queued_slots",
			Help:        "Slots of one host whose skipped decisions await a core. Queries are slow without those of hot hosts.",
			ConstLabels: prometheus.Labels{"hosts": hosts},
		}, func() float64 { return float64(queue.countSlots()) })
	}
	for column := range query.ColumnCount {
		factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name:        "lag_seconds",
			Help:        "Distance of the slowest pass from its host's watermark.",
			ConstLabels: prometheus.Labels{"column": column.String()},
		}, func() float64 { return time.Duration(p.lags[column].Load()).Seconds() })
	}
}
