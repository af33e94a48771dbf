package incidents

import (
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/timespec"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/search"
	"kilntrace/internal/sim/journeytest"
)

// The gateway has one connection to its callee. It awaits one call without a timeout, and fails all other requests.
func TestCalleeThatHangsSinceBeforeTheWindowIsTheIncident(t *testing.T) {
	t.Parallel()
	site := journeytest.NewSite(t, journeytest.HTTP, serviceTime, siteLength)
	incidents := listSiteIncidents(t, site, func(j *journey, position int) {
		if position == 0 {
			j.completeCall(journeytest.GatewayDelay, faultEnd-faultStart)
		} else {
			j.sendReply(j.outer, journeytest.GatewayDelay, "ServerError")
		}
	})
	if len(incidents) != 1 || incidents[0].Host != "app-2" {
		t.Fatalf("without a window the incidents are %q, expected one of app-2", describeIncidents(incidents))
	}
	extent, window := journeytest.NewRange(0, siteLength), journeytest.NewRange(faultStart+3*time.Second, 18*time.Second)
	node := &search.FileNode{Source: site, Engine: site.NewEngine(), Extents: map[string]timeline.Range{"app-1": extent, "app-2": extent}}
	service := search.NewService(t.Context(), node, search.Options{Directory: t.TempDir()})
	defer service.Close()
	request := search.Request{Window: timespec.Window{Start: trace.Time(window.Start).String(), End: trace.Time(window.End).String()}}
	result, err := service.ListIncidents(t.Context(), request, nil)
	testutil.NoError(t, err)
	testutil.ExpectFailure(t, "incident-grouping", func(t testing.TB) {
		if len(result.Incidents) != 1 || result.Incidents[0].Host != "app-2" {
			t.Errorf("the incidents are %q, expected one of app-2", describeIncidents(result.Incidents))
		}
	})
}
