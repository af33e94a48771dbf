package coordinator

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"kilntrace/internal/engine/query"
)

// Prometheus computes no increase from the first sample of a series.
func TestStepCountersExistBeforeTheFirstAnswer(t *testing.T) {
	series := make(chan prometheus.Metric, 16)
	newMetrics(prometheus.NewRegistry(), query.NewResources(1<<20, maxSteps)).steps.Collect(series)
	if len(series) != 4 {
		t.Errorf("%d series of steps_total, expected one for each of the 4 kinds", len(series))
	}
}
