package rpc

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// RegisterMetrics exports the counts of e.
func (e *Endpoint) RegisterMetrics(metrics promauto.Factory) {
	exportCount := func(name, help string, count *atomic.Uint64) {
		metrics.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help}, func() float64 {
			return float64(count.Load())
		})
	}
	exportCount("peer_calls_total", "Tasks, reads and other calls sent to other collectors for queries.", &e.CallCount)
	exportCount("peer_writes_total", "Network writes that carried such calls or their responses.", &e.WriteCount)
	exportCount("peer_hedges_total", "Calls that were duplicated because their collector was slow.", &e.HedgeCount)
}
