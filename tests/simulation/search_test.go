package simulation_test

import (
	"encoding/json"
	"net/url"
	"sync"
	"testing"
	"time"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/cluster/memnet"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/search"
)

// checkSearch checks that a collector has a complete result for the second that ended age ago.
func (s *site) checkSearch(index int, age, maxLatency time.Duration) {
	start := time.Now()
	window := url.Values{"start": {start.Add(-age - time.Second).Format(time.RFC3339Nano)}, "end": {start.Add(-age).Format(time.RFC3339Nano)}}
	var result search.Result
	response, err := s.NewHTTPClient().Get("http://" + s.Addresses[index] + api.SearchPath + "?" + window.Encode())
	if err == nil {
		defer response.Body.Close()
		err = json.NewDecoder(response.Body).Decode(&result)
	}
	if err != nil || result.Status != trace.Complete || time.Since(start) > maxLatency {
		s.t.Errorf("the search of collector %d at %v is %q after %v, with error %v and missing %v; expected complete within %v",
			index, start.Sub(captureStart), result.Status, time.Since(start), err, result.Missing[:min(1, len(result.Missing))], maxLatency)
	}
}

// The others still connect to the impaired collector, and receive its heartbeats.
func TestCollectorThatCannotOpenConnectionsSpoilsNoSearch(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		const impaired, faultTime, healTime, duration = 1, 14 * time.Second, 23 * time.Second, 26 * time.Second
		s := startSite(t, siteOptions{collectorCount: 5, duration: duration})
		var searches sync.WaitGroup
		searches.Go(func() {
			sleepUntil(faultTime)
			s.Network.SetCondition(s.Machines[impaired:impaired+1], s.Machines, memnet.Condition{BlocksConnections: true})
			sleepUntil(healTime)
			s.Heal()
		})
		sleepUntil(faultTime)
		for count := 0; time.Since(captureStart) < duration; count++ {
			searches.Go(func() { s.checkSearch((impaired+1+count%4)%5, 7*time.Second, 3*time.Second) })
			time.Sleep(250 * time.Millisecond)
		}
		searches.Wait()
	})
}
