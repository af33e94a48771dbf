package observe_test

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/observe"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/packet"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload/workloadtest"
)

// stepFirstHost adds step to the clock of host 0 from instant on, and reports all its time as covered.
func stepFirstHost(w *workloadtest.Workload, instant, step int64) capture.Source {
	return sourceFunc(func(host string, span timeline.Range) (capture.Window, error) {
		if host != w.Model.Deployment.Hosts[0].Name {
			return w.Captures.ReadWindow(context.Background(), host, span)
		}
		var stepped packet.Frames
		for offset, period := range map[int64]timeline.Range{0: {End: instant}, step: {Start: instant, End: math.MaxInt64}} {
			frames, err := capture.ReadFrames(context.Background(), w.Captures, host,
				timeline.Range{Start: span.Start - offset, End: span.End - offset})
			if err != nil {
				return capture.Window{}, err
			}
			for _, frame := range frames {
				if period.Contains(frame.Time) {
					frame.Time += offset
					stepped = append(stepped, frame)
				}
			}
		}
		slices.SortStableFunc(stepped, func(a, b packet.Frame) int { return cmp.Compare(a.Time, b.Time) })
		return capture.Window{Frames: stepped}, nil
	})
}

// countFalseRecoveries returns the number of recovered messages of host in span that its own tap holds too.
func countFalseRecoveries(
	t *testing.T, observer *observe.Observer, store observe.Store, host deployment.HostIndex, span timeline.Range,
) (count int) {
	isCaptured := map[wire.ID]bool{}
	for tile := timeline.TileAt(span.Start); tile <= timeline.TileAt(span.End); tile++ {
		for _, event := range requireValue(observer.ReadTap(store, host, tile))(t).Events {
			isCaptured[event.ID] = event.Origin == wire.Captured
		}
	}
	for tile := timeline.TileAt(span.Start); tile <= timeline.TileAt(span.End); tile++ {
		for _, event := range requireValue(observer.ReadObservation(store, host, tile))(t).Events {
			if event.Origin == wire.Recovered && isCaptured[event.ID] {
				count++
			}
		}
	}
	return count
}

func TestClockStepDoesNotDuplicateMessages(t *testing.T) {
	for hostRate, application := range map[float64]string{100: "random", 400: "signalling", 1500: "random"} {
		w := workloadtest.Simulate(t, scenario.Options{
			Application:     application,
			HostCount:       8,
			HostRate:        hostRate,
			Seed:            101,
			ProfileMessages: 3000,
		})
		observer := observe.NewObserver(w.Model)
		coverage := getCoverage(t, w)
		for index, milliseconds := range []int64{150, 400, 1000, 1990, -150, -400, -1000, -1990} {
			t.Run(fmt.Sprintf("rate %v step %d ms", hostRate, milliseconds), func(t *testing.T) {
				t.Parallel()
				instant := coverage.Start + int64(2900-26*index)*int64(time.Millisecond) // at varying offsets in a tile
				source := stepFirstHost(w, instant, milliseconds*int64(time.Millisecond))
				store := observe.NewMemoryStore(t.Context(), observer, source)
				var counts []int
				for host := range deployment.HostIndex(len(w.Captures.Hosts())) {
					counts = append(counts, countFalseRecoveries(t, observer, store, host, coverage.Widen(int64(2*time.Second))))
				}
				if slices.Max(counts) > 0 {
					t.Errorf("messages that are both captured and recovered, by host: %v", counts)
				}
			})
		}
	}
}
