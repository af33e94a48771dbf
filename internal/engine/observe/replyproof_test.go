package observe_test

import (
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/ledger"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload/workloadtest"
)

func TestSlowCallBesideAHoleHasItsCapturedReply(t *testing.T) {
	t.Parallel()
	w := workloadtest.Simulate(t, scenario.Options{
		Scenario: "long-activations", HostCount: 8, HostRate: 500, Seed: 9, Duration: 90 * time.Second, ProfileMessages: 30_000,
	})
	session, coverage := w.NewEngine(t, w.Captures, query.Options{}).NewSession(query.SessionOptions{}), getCoverage(t, w)
	for _, host := range []deployment.HostIndex{0, 2, 6} {
		calls := map[wire.Ref]*wire.Event{}
		for tile := timeline.TileAt(coverage.Start); tile <= timeline.TileAt(coverage.End); tile++ {
			events := requireValue(session.ReadObservation(t.Context(), host, tile))(t).Events
			for i := range events {
				if event := &events[i]; event.Kind == wire.KindCall {
					calls[event.Ref()] = event
				} else if event.Call != nil && event.Origin != wire.Lost && calls[*event.Call] != nil {
					lookup, err := session.FindReply(t.Context(), host, calls[*event.Call])
					// Without a tap of the caller, the lost reply to a much older call gives the same captures until the late reply.
					statesBoth := lookup.Status == ledger.ProbablyMissed && !w.Model.Deployment.Hosts[event.Peer].IsCaptured()
					if err != nil || lookup.Status != ledger.Found && !statesBoth {
						t.Errorf("host %d lacks the reply that came %s after its call; error: %v", host, time.Duration(event.Time-event.Call.Time), err)
					}
				}
			}
		}
	}
}
