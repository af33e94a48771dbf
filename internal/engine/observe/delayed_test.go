package observe_test

import (
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/observe"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload/workloadtest"
)

// The first tap of a simulation mirrors only the ingress, so that its receivers have no holes that could delay a message.
func TestMessageThatTheSwitchLostIsReadAtItsLastRetransmission(t *testing.T) {
	t.Parallel()
	site := workloadtest.Simulate(t, scenario.Options{
		Scenario: "switch-interruption", Seed: 1, HostCount: 6, HostsPerTap: 6, HostRate: 100, ProfileMessages: 2000,
	})
	observer, host := observe.NewObserver(site.Model), site.Model.Deployment.Hosts[0].Name
	store := observe.NewMemoryStore(t.Context(), observer, site.Captures)
	extents, err := site.Captures.ReadExtents(t.Context(), []string{host})
	testutil.NoError(t, err)
	var longestDelay time.Duration
	for tile := timeline.TileAt(extents[host].Start); tile < timeline.TileAt(extents[host].End); tile++ {
		observation, err := observer.ReadObservation(store, 0, tile)
		testutil.NoError(t, err)
		for _, event := range observation.Events {
			if !event.Outbound && site.Model.Deployment.ShareTap(0, event.Peer) {
				longestDelay = max(longestDelay, time.Duration(event.EffectiveTime-event.Time))
			}
		}
	}
	if longestDelay < time.Second {
		t.Errorf("host %s reads each message at most %v after its first copy, expected a delay of over 1s", host, longestDelay)
	}
}
