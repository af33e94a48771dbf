package observe_test

import (
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/observe"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/packet"
)

// TestCallInUnreadableTimeIsNotLost pauses a site while calls are open, and hides the time before the pause.
func TestCallInUnreadableTimeIsNotLost(t *testing.T) {
	const pauseLength = int64(1500 * time.Millisecond)
	s := newSite(t, simulateWorkload(t, "full"))
	pauseStart := timeline.TileAt(s.coverage.Start + int64(time.Second)).Range().Start
	s.changeFrames(func(frame *packet.Frame) bool {
		if frame.Time >= pauseStart {
			frame.Time += pauseLength
		}
		return true
	}, s.listCapturedHosts()...)
	observer := observe.NewObserver(s.model)
	for _, reason := range []timeline.Reason{timeline.Expired, timeline.NotFlushed} {
		store := observe.NewMemoryStore(t.Context(), observer, sourceFunc(func(host string, span timeline.Range) (capture.Window, error) {
			if span.Start < pauseStart {
				return capture.Window{Missing: []timeline.Missing{{Host: host, Range: span, Reason: reason}}}, nil
			}
			return s.ReadWindow(t.Context(), host, span)
		}))
		orphanCount := 0
		for _, host := range s.listCapturedHosts() {
			observation := requireValue(observer.ReadObservation(store, host, timeline.TileAt(pauseStart+pauseLength)))(t)
			if len(observation.PossibleLoss) > 0 { // the scenario has tap loss
				continue
			}
			for _, event := range observation.Events {
				if event.Origin == wire.Lost {
					t.Errorf("%s: host %d has the lost message %v, expected none", reason, host, event.ID)
				} else if event.Kind == wire.KindReply && event.Call == nil {
					orphanCount++
					if !timeline.HasReason(observation.Missing, reason) {
						t.Errorf("host %d has a reply without a call and lacks %v, expected the reason %s", host, observation.Missing, reason)
					}
				}
			}
		}
		if orphanCount == 0 {
			t.Errorf("%s: every reply has a call, expected some from before the pause", reason)
		}
	}
	store := observe.NewMemoryStore(t.Context(), observer, sourceFunc(func(host string, span timeline.Range) (capture.Window, error) {
		if span.Start < pauseStart && span.Start >= pauseStart-2*timeline.TileLength {
			return capture.Window{Missing: []timeline.Missing{{Host: host, Range: span, Reason: timeline.NotCaptured}}}, nil
		}
		return s.ReadWindow(t.Context(), host, span)
	}))
	lostCount := 0
	for _, host := range s.listCapturedHosts() {
		observation := requireValue(observer.ReadObservation(store, host, timeline.TileAt(pauseStart+pauseLength)))(t)
		for _, event := range observation.Events {
			if event.Origin == wire.Lost && len(observation.PossibleLoss) == 0 {
				lostCount++
			}
		}
	}
	if lostCount > 0 {
		t.Errorf("%d calls in a short downtime are lost messages, expected none", lostCount)
	}
}
