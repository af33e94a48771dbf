package load

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"

	"kilntrace/internal/cluster/api"
)

func TestCPUTimeIsSummedAcrossARestartAndAnOutage(t *testing.T) {
	cpuSeconds := []int{100, 110, -1, 3, 7} // -1: the collector is down
	var requestCount atomic.Int64
	collector := startCollector(t, func(writer http.ResponseWriter, _ *http.Request) {
		value := cpuSeconds[requestCount.Add(1)-1]
		if value < 0 {
			http.Error(writer, "down", http.StatusInternalServerError)
			return
		}
		fmt.Fprintln(writer, cpuMetric, value)
	})
	meter := &usageMeter{collectors: []*api.Client{collector}, readings: make([]*consumption, 1)}
	var last checkpoint
	for range cpuSeconds {
		last = meter.scrapeCollectors(t.Context())
	}
	if last.cpuSeconds != 17 {
		t.Errorf("got %g s of CPU time, expected 10 before the restart and 7 after it", last.cpuSeconds)
	}
}
