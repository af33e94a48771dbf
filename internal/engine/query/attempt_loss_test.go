package query_test

import (
	"strings"
	"testing"
	"time"

	"kilntrace/internal/engine/trace"
	. "kilntrace/internal/sim/journeytest"
)

// Timetable has no tap, and that of Gateway misses the request just before the SYN.
func TestBurstGivesAConnectionAttemptNoReply(t *testing.T) {
	runWithCodecs(t, streamCodecs, func(t *testing.T, codec Codec) {
		site := NewEditedSite(t, codec, 2*millisecond, 100*second, strings.NewReplacer("name: app-2,", "name: app-2, captured: false,"))
		site.CaptureOffice()
		outer, inner := site.Connect(45*second, Gateway), site.Connect(45*second, Timetable)
		AddJourneys(outer, inner, listJourneys(5, 300*millisecond, 2*millisecond)...)
		at := 52100 * millisecond
		outer.Send(at, Client, Message{Type: "PlanJourney", CallID: 9, Train: 9}, SenderTap)
		site.ConnectLate(Timetable, SenderTap, at+GatewayDelay, at+second, time.Hour)
		outer.Send(at+2*second, Server, Message{Type: "ServerError", CallID: 9}, BothTaps)
		checkAnswer(t, explainWithDeltas(t, site, 52*second, 53*second, selectTrain(9)),
			"complete; PlanJourney 9 capture_loss@app-1 (GetTrain connection_timeout, ServerError)")
	})
}

func TestRefusedCallKeepsItsTypeIfTheCallersTapMissesTheSYN(t *testing.T) {
	runWithCodecs(t, streamCodecs, func(t *testing.T, codec Codec) {
		site, outer, inner := newJourneySite(t, codec, 2*millisecond)
		AddJourneys(outer, inner, listJourneys(5, 300*millisecond, 2*millisecond)...)
		at := 52100 * millisecond
		site.Misses = func(host Host, time time.Duration) bool { return host == Gateway && time == at+GatewayDelay }
		outer.Send(at, Client, Message{Type: "PlanJourney", CallID: 9, Train: 9}, BothTaps)
		site.RefuseConnection(at+GatewayDelay, Timetable)
		outer.Send(at+2*GatewayDelay, Server, Message{Type: "ServerError", CallID: 9}, BothTaps)
		checkAnswer(t, explainWithDeltas(t, site, 52*second, 53*second, trace.Query{Failures: true, Type: "GetTrain"}),
			"complete; PlanJourney 9 (GetTrain connection_refused capture_loss@app-1, ServerError)")
	})
}
