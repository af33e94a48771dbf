package query_test

import (
	"testing"

	"kilntrace/internal/engine/trace"
	. "kilntrace/internal/sim/journeytest"
)

// checkNamedCall requires that the last trace of answer is a reply that names a call of callType.
func checkNamedCall(t *testing.T, answer *trace.Answer, callType string) {
	t.Helper()
	reply := answer.Traces[len(answer.Traces)-1].Steps[0]
	if len(reply.Alternatives) != 1 || reply.Alternatives[0].Rule != "late_reply" || reply.Alternatives[0].Type != callType || reply.Alternatives[0].Trace == "" {
		t.Errorf("%s has the alternatives %+v, expected the call %s", reply.Type, reply.Alternatives, callType)
	}
}

func TestReplyAfterTheLongestActivationNamesItsCall(t *testing.T) {
	t.Parallel()
	runWithCodecs(t, []Codec{HTTP, BinaryTCP, BinaryUDP}, func(t *testing.T, codec Codec) {
		site := NewSite(t, codec, 2*millisecond, 160*second)
		inner := site.Connect(45*second, Timetable)
		inner.Send(50*second, Client, Message{Type: "GetTrain", CallID: 1, Train: 1}, BothTaps)
		inner.Send(110*second, Server, Message{Type: "Ok", CallID: 1}, BothTaps)
		checkAnswer(t, site.Explain(50*second, 51*second, trace.Query{}), "complete; GetTrain 1 unanswered")
		answer := explainWithDeltas(t, site, 109*second, 111*second, trace.Query{})
		checkAnswer(t, answer, "complete; Ok")
		checkNamedCall(t, answer, "GetTrain")
	})
}
