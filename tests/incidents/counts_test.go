package incidents

import (
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timespec"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/search"
	"kilntrace/internal/search/incident"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload/workloadtest"
)

func TestRequestCountsOnceAndOnlyInItsWindow(t *testing.T) {
	t.Parallel()
	w := workloadtest.Simulate(t, scenario.Options{Scenario: "link-interruption", HostCount: 12, HostRate: 500, Seed: 1, QueryCount: 1, ProfileMessages: 30_000})
	node, err := search.NewFileNode(t.Context(), w.NewEngine(t, w.Captures, query.Options{}), w.Captures)
	testutil.NoError(t, err)
	service := search.NewService(t.Context(), node, search.Options{Directory: t.TempDir()})
	defer service.Close()
	countRequests := func(host string, start, end int64) int64 {
		format := func(instant int64) string { return time.Unix(0, instant).UTC().Format(time.RFC3339Nano) }
		result, err := service.ListIncidents(t.Context(), search.Request{Window: timespec.Window{Start: format(start), End: format(end)}}, nil)
		testutil.NoError(t, err)
		position := slices.IndexFunc(result.Incidents, func(found incident.Incident) bool { return found.Host == host })
		if position < 0 {
			t.Fatalf("the incidents from %s to %s are %+v, expected one of %s", format(start), format(end), result.Incidents, host)
		}
		return result.Incidents[position].FailedRequests
	}
	for _, fault := range loadFaults(t, w) {
		host, start, end := fault.Hosts[0], fault.Start-int64(time.Second), *fault.End+3*int64(time.Second)
		whole := countRequests(host, start, end)
		// The truth lacks the requests that met the fault without sending a failure message.
		if ratio := float64(whole) / float64(fault.FailedRequests); ratio < 0.9 || ratio > 1.1 {
			t.Errorf("%s has %d failed requests, expected about %d", host, whole, fault.FailedRequests)
		}
		cut := (fault.Start+*fault.End)/2/int64(time.Second)*int64(time.Second) + int64(time.Second/2)
		if sum := countRequests(host, start, cut) + countRequests(host, cut, end); sum != whole {
			t.Errorf("%s has %d failed requests in the two halves of a window with %d", host, sum, whole)
		}
	}
}
