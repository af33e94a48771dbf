package observe_test

import (
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/observe"
	"kilntrace/internal/sim/journeytest"
)

// The gateway repeats each SYN once, and then gives up without a packet.
func TestAbandonedHandshakeProvesAnInterruptionOnlyUntilTheLastAttempt(t *testing.T) {
	for _, starts := range [][]time.Duration{{50 * time.Second}, {50 * time.Second, 52 * time.Second}} {
		site := journeytest.NewSite(t, journeytest.HTTP, time.Millisecond, 100*time.Second)
		for _, start := range starts {
			site.IgnoreConnection(journeytest.Timetable, start, start+time.Second)
		}
		site.NewEngine()
		observer := observe.NewObserver(site.Model)
		store := observe.NewMemoryStore(t.Context(), observer, site)
		host, _ := site.Model.Deployment.FindHost(journeytest.Gateway.String())
		expected := journeytest.NewRange(starts[0], max(starts[0]+time.Second, starts[len(starts)-1]))
		blocks, _, err := observer.ListRecentBlocks(store, host, timeline.TileAt(expected.Start+int64(time.Second)))
		if err != nil || len(blocks) != 1 {
			t.Fatalf("the blocks are %v, with the error %v; expected one", blocks, err)
		}
		actual, err := observer.FindProvenRange(store, host, &blocks[0])
		testutil.NoError(t, err)
		if actual != expected {
			t.Errorf("with attempts at %v, the interruption is proven in %v, expected %v", starts, actual, expected)
		}
	}
}
