package observe_test

import (
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/ledger"
	"kilntrace/internal/engine/observe"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload/workloadtest"
)

func TestSlowCallBesideAHoleHasItsReplyOrMayBeLate(t *testing.T) {
	t.Parallel()
	w := workloadtest.Simulate(t, scenario.Options{
		Scenario: "long-activations", HostCount: 8, HostRate: 500, Seed: 9, Duration: 90 * time.Second, ProfileMessages: 30_000,
	})
	observer, coverage := observe.NewObserver(w.Model), getCoverage(t, w)
	store := observe.NewMemoryStore(t.Context(), observer, w.Captures)
	checkHost := func(t testing.TB, host deployment.HostIndex) {
		finder, calls := observer.NewLedger(store, host), map[wire.Ref]*wire.Event{}
		for tile := timeline.TileAt(coverage.Start); tile <= timeline.TileAt(coverage.End); tile++ {
			events := requireValue(observer.ReadObservation(store, host, tile))(t).Events
			for i := range events {
				if event := &events[i]; event.Kind == wire.KindCall {
					calls[event.Ref()] = event
				} else if event.Call != nil && event.Origin != wire.Lost && calls[*event.Call] != nil {
					if lookup, err := finder.FindReply(calls[*event.Call]); err != nil || lookup.Status != ledger.Found && lookup.Status != ledger.MissedOrLate {
						t.Errorf("host %d lacks the reply that came %s after its call; error: %v", host, time.Duration(event.Time-event.Call.Time), err)
					}
				}
			}
		}
	}
	checkHost(t, 0)
	testutil.ExpectFailure(t, "slow-reply-gap", func(t testing.TB) { checkHost(t, 6) }) // one reply is as long as two small ones
}
