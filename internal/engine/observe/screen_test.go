package observe_test

import (
	"reflect"
	"testing"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/observe"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/sim/workload/workloadtest"
)

// checkScreen screens each instant at which host 0 captured a message.
func checkScreen(t *testing.T, w *workloadtest.Workload) {
	observer, span := observe.NewObserver(w.Model), getCoverage(t, w)
	store := observe.NewMemoryStore(t.Context(), observer, w.Captures)
	finder, callCount, excludedCount := observer.NewReplyFinder(store, 0), 0, 0
	isPossible := func(target *wire.Event, relevance observe.Relevance) bool {
		possible, _, err := observer.ScreenTap(store, 0, timeline.Range{Start: target.Time, End: target.Time + 1}, func(event *wire.Event) observe.Relevance {
			if event.ID == target.ID && event.Type == target.Type && reflect.DeepEqual(event.Fields, target.Fields) {
				return relevance
			}
			return observe.Irrelevant
		})
		return requireValue(possible, err)(t)
	}
	for tile := timeline.TileAt(span.Start); tile <= timeline.TileAt(span.End); tile++ {
		for _, event := range requireValue(observer.ReadObservation(store, 0, tile))(t).Events {
			if event.Origin != wire.Captured {
				continue
			}
			if !isPossible(&event, observe.Relevant) {
				t.Fatalf("the screen excludes the captured message %v", event.ID)
			}
			if event.Kind != wire.KindCall {
				continue
			}
			if callCount++; !isPossible(&event, observe.RelevantIfUnanswered) {
				excludedCount++
				if reply, _, err := finder.FindReply(&event); reply == nil {
					t.Fatalf("the screen excludes the unanswered call %v (error %v)", event.ID, err)
				}
			}
		}
	}
	if excludedCount < callCount/2 || callCount == 0 {
		t.Errorf("the screen excludes %d of %d calls, expected most", excludedCount, callCount)
	}
}

func TestScreenExcludesNoRelevantMessage(t *testing.T) {
	for _, name := range []string{"loss", "controller-death"} {
		t.Run(name, func(t *testing.T) { checkScreen(t, simulateWorkload(t, name)) })
	}
	t.Run("sample", func(t *testing.T) { checkScreen(t, workloadtest.Open(t, "../../../../shared/workloads/sample")) })
}
