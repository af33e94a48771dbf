package observe_test

import (
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/observe"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/sim/journeytest"
)

func TestDatagramThatExpiresBeforeItsChecksumIsReadIsNamed(t *testing.T) {
	const receiver, sendTime = deployment.HostIndex(journeytest.Timetable), journeytest.StartTime + int64(5*time.Second)
	site := journeytest.NewSite(t, journeytest.BinaryUDP, time.Millisecond, time.Minute)
	site.Connect(0, journeytest.Timetable).Send(5*time.Second, journeytest.Client, journeytest.Message{Type: "Alarm"}, journeytest.BothTaps)
	site.NewEngine() // sorts the frames
	observer := observe.NewObserver(site.Model)
	observation := requireValue(observer.ReadObservation(observe.NewMemoryStore(t.Context(), observer, site), receiver, timeline.TileAt(sendTime)))(t)
	site.RemoveRange(journeytest.Gateway, 0, 6*time.Second, timeline.Expired)
	store := observe.NewMemoryStore(t.Context(), observer, site)
	missing := requireValue(observer.DiagnoseCorruptSender(store, receiver, &observation.Events[0], sendTime))(t)
	if len(missing) != 1 || missing[0].Reason != timeline.Expired || !missing[0].Contains(sendTime) {
		t.Errorf("the missing ranges are %v, expected the expired send time", missing)
	}
}
