package observe_test

import (
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/observe"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/packets/packet"
	"kilntrace/internal/sim/journeytest"
)

func TestCloseIsIgnoredUnlessTheCalleeClosesPromptly(t *testing.T) {
	t.Parallel()
	const callTime, closeTime, never = 5100 * time.Millisecond, 5400 * time.Millisecond, 0
	for calleeDelay, expected := range map[time.Duration]bool{time.Millisecond: false, 3 * time.Second: true, never: true} {
		site := journeytest.NewSite(t, journeytest.HTTP, time.Millisecond, time.Minute)
		connection := site.Connect(time.Second, journeytest.Timetable)
		connection.Send(callTime, journeytest.Client, journeytest.Message{Type: "GetTrain"}, journeytest.BothTaps)
		connection.SendControl(closeTime, journeytest.Client, packet.FIN|packet.ACK)
		if calleeDelay != never {
			connection.SendControl(closeTime+calleeDelay, journeytest.Server, packet.FIN|packet.ACK)
		}
		site.NewEngine() // sorts the frames
		observer, host := observe.NewObserver(site.Model), deployment.HostIndex(journeytest.Timetable)
		store := observe.NewMemoryStore(t.Context(), observer, site)
		call := requireValue(observer.ReadObservation(store, host, timeline.TileAt(journeytest.StartTime+int64(callTime))))(t).Events[0]
		if lookup := requireValue(observer.NewLedger(store, host).FindReply(&call))(t); lookup.IsCloseIgnored != expected {
			t.Errorf("the callee closes after %v: the ending is %+v", calleeDelay, lookup.Ending)
		}
	}
}
