package observe_test

import (
	"context"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/observe"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/packet"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload/workloadtest"
)

// idleSourceWithHole has no packet, and covers all time but its hole.
type idleSourceWithHole struct{ hole timeline.Range }

func (s idleSourceWithHole) ReadWindow(_ context.Context, host string, span timeline.Range) (capture.Window, error) {
	hole := timeline.Missing{Host: host, Range: s.hole, Reason: timeline.NotCaptured, Detail: timeline.HoleDetail}
	return capture.Window{Frames: packet.Frames(nil), Missing: []timeline.Missing{hole}}.Clip(span), nil
}

func TestHoleHidesABlockOnlyUntilItsNextRetransmission(t *testing.T) {
	w := workloadtest.Simulate(t, scenario.Options{HostCount: 6, HostRate: 100, Seed: 1, ProfileMessages: 5000})
	observer := observe.NewObserver(w.Model)
	const end = int64(1000 * time.Second)
	for length, hiddenTime := range map[time.Duration]time.Duration{3 * time.Second: 6 * time.Second, 40 * time.Second: 43 * time.Second} {
		store := observe.NewMemoryStore(t.Context(), observer, idleSourceWithHole{timeline.Range{Start: end - int64(length), End: end}})
		for age := 500 * time.Millisecond; age < 130*time.Second; age += time.Second {
			_, missing, err := observer.ListRecentBlocks(store, 0, timeline.TileAt(end+int64(age)))
			if isNamed := len(missing) > 0; err != nil || isNamed != (age < hiddenTime) {
				t.Errorf("%v after a hole of %v, the search names %v, with the error %v", age, length, missing, err)
			}
		}
	}
}
