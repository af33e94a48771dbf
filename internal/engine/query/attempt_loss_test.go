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

// The model has no retry. gateway ignores the ICMP error, and sends the same datagram again.
func TestDatagramResentAfterAnICMPErrorStaysInItsTrace(t *testing.T) {
	explainResend := func(delay time.Duration, sequenceSize int) *trace.Answer {
		site, outer, inner := newJourneySite(t, BinaryUDP, 2*millisecond)
		header := site.Model.Protocol.Protocols[0].Header
		header.Sequence.Offset, header.Sequence.Size = 16-sequenceSize, sequenceSize
		AddJourneys(outer, inner, listJourneys(10, 100*millisecond, 2*millisecond)...)
		at, call := 52100*millisecond, Message{Type: "GetTrain", CallID: 99, Train: 99}
		outer.Send(at-GatewayDelay, Client, Message{Type: "PlanJourney", CallID: 99, Train: 99}, BothTaps)
		inner.Transmit(at, Client, call, BothTaps)
		inner.Reject(at + 2*Transit)
		inner.Send(at+delay, Client, call, BothTaps)
		inner.Send(at+delay+2*millisecond, Server, Message{Type: "Ok", CallID: 99}, BothTaps)
		outer.Send(at+delay+2*millisecond+GatewayDelay, Server, Message{Type: "Ok", CallID: 99}, BothTaps)
		return explainWithDeltas(t, site, 52*second, 55*second, trace.Query{})
	}
	for delay, sequenceSize := range map[time.Duration]int{100 * millisecond: 1, 200 * millisecond: 1, 500 * millisecond: 4, second: 2} {
		checkAnswer(t, explainResend(delay, sequenceSize), "complete; PlanJourney 99 (GetTrain 99 (Ok), Ok)")
	}
	// An 8-bit number identifies no copy after 500 ms, so the resend is a retry of its own.
	answer := explainResend(500*millisecond, 1)
	checkAnswer(t, answer, "complete; PlanJourney 99 (GetTrain 99 host_unreachable, GetTrain 99 (Ok), Ok)")
	if !findStep(answer, "GetTrain").Recovered {
		t.Error("the rejected call is not recovered")
	}
}
