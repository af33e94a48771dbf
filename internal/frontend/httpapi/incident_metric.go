package httpapi

import (
	"context"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"kilntrace/internal/base/wait"
	"kilntrace/internal/search"
	"kilntrace/internal/search/incident"
)

// incidentInterval is the time between two updates of the metric of open incidents.
const incidentInterval = 3 * time.Second

// The labels omit the id and the onset, which change once an incident is older than the window in which it is found.
var incidentDescription = prometheus.NewDesc("kilntrace_incident_failed_requests",
	"Failed requests of each open incident in the last 15 minutes. One collector reports them.", []string{"kind", "hosts", "component"}, nil)

// incidentCollector is the prometheus.Collector of the latest open incidents.
type incidentCollector struct {
	incidents atomic.Pointer[[]incident.Incident]
}

// startIncidentMetric registers the metric of open incidents, and updates it until ctx ends.
func startIncidentMetric(ctx context.Context, service *search.Service, registry prometheus.Registerer) {
	collector := &incidentCollector{}
	collector.incidents.Store(new([]incident.Incident))
	registry.MustRegister(collector)
	go func() {
		for wait.Sleep(ctx, incidentInterval) {
			updateCtx, cancel := context.WithTimeout(ctx, searchTimeout)
			if incidents, err := service.ListOpenIncidents(updateCtx); err == nil { // an overload resolves no alert
				collector.incidents.Store(&incidents)
			}
			cancel()
		}
	}()
}

func (c *incidentCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- incidentDescription
}

func (c *incidentCollector) Collect(metrics chan<- prometheus.Metric) {
	counts := map[[3]string]int64{{}: 0} // the metric exists before the first incident
	for _, open := range *c.incidents.Load() {
		labels := [3]string{string(open.Kind), strings.Join(open.ListHosts(), ",")}
		if open.Kind != incident.HostUnreachable && open.Kind != incident.LinkInterrupted {
			labels[2] = strings.Join(open.Components, ",")
		}
		counts[labels] += open.FailedRequests
	}
	for labels, count := range counts {
		metrics <- prometheus.MustNewConstMetric(incidentDescription, prometheus.GaugeValue, float64(count), labels[:]...)
	}
}
