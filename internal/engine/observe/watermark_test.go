package observe_test

import (
	"maps"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/observe"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload/workloadtest"
)

// TestCompleteObservationDoesNotChangeWithTheWatermark flushes the tiles of all hosts in order.
func TestCompleteObservationDoesNotChangeWithTheWatermark(t *testing.T) {
	w := workloadtest.Simulate(t, scenario.Options{HostCount: 6, HostRate: 1500, Duration: 4 * time.Second, Seed: 2, ProfileMessages: 5000})
	changes := maps.Clone(accidents)
	for _, mistake := range mistakes {
		if mistake.expected != "interrupted" { // until the capture resumes, the host looks idle
			changes[mistake.name] = mistake.apply
		}
	}
	for name, apply := range changes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSite(t, w)
			apply(s)
			observer, first := observe.NewObserver(s.model), timeline.TileAt(s.coverage.Start)
			final := readObservations(t, observer, observe.NewMemoryStore(t.Context(), observer, s), 0, s.coverage)
			for watermark := first + 1; watermark < timeline.TileAt(s.coverage.End); watermark += 2 {
				store := observe.NewMemoryStore(t.Context(), observer, s.limitToWatermark(watermark))
				flushed := timeline.Range{Start: s.coverage.Start, End: watermark.Range().Start}
				for index, early := range readObservations(t, observer, store, 0, flushed) {
					if len(early.Missing) == 0 && !isSameObservation(early, final[index]) {
						t.Errorf("tile %d is complete after %d tiles, and changes later", index, watermark-first)
					}
					if len(early.TapMissing) == 0 && len(final[index].TapMissing) > 0 {
						t.Errorf("tile %d has no TapMissing after %d tiles, and later has %+v", index, watermark-first, final[index].TapMissing)
					}
				}
			}
		})
	}
}

// limitToWatermark returns the captures of s, in which the tiles from watermark on are not flushed.
func (s *site) limitToWatermark(watermark timeline.Tile) capture.Source {
	return sourceFunc(func(host string, span timeline.Range) (capture.Window, error) {
		if timeline.TileAt(span.Start) >= watermark {
			return capture.Window{Missing: []timeline.Missing{{Host: host, Range: span, Reason: timeline.NotFlushed}}}, nil
		}
		return s.ReadWindow(s.Context(), host, span)
	})
}
