package query_test

import (
	"slices"
	"testing"

	"kilntrace/internal/engine/trace"
	"kilntrace/internal/packets/packet"
	. "kilntrace/internal/sim/journeytest"
)

// The captures are also those of a gateway that cancels its call, and fails by itself.
func TestFailureAfterAPromptCloseOfAHalfClosedCallHasBothCauses(t *testing.T) {
	const callTime = 50010*millisecond + GatewayDelay
	site, outer, inner := newJourneySite(t, HTTP, 2*millisecond)
	setCallTimeout(site, 300*millisecond)
	site.Model.Rules[0].Mined = false // the timeout of a mined rule is only an estimate
	outer.Send(50010*millisecond, Client, Message{Type: "PlanJourney", Train: 1}, BothTaps)
	inner.Send(callTime, Client, Message{Type: "GetTrain", Train: 1}, BothTaps)
	inner.SendControl(callTime+millisecond/10, Client, packet.FIN|packet.ACK)
	inner.SendControl(callTime+2*millisecond, Server, packet.FIN|packet.ACK)
	outer.Send(callTime+2*millisecond+GatewayDelay, Server, Message{Type: "ServerError"}, BothTaps)
	answer := explainWithDeltas(t, site, 50*second, 51*second, failures)
	checkAnswer(t, answer, "complete; PlanJourney 1 (GetTrain 1 unanswered, ServerError)")
	failure := findStep(answer, "ServerError")
	isListed := slices.ContainsFunc(failure.CauseCandidates, func(candidate trace.Candidate) bool { return candidate.Type == "GetTrain" })
	if failure.CauseConfidence > 0.5 || !isListed {
		t.Errorf("the cause has the confidence %v and the candidates %+v, expected at most 0.5 and the call", failure.CauseConfidence, failure.CauseCandidates)
	}
}
