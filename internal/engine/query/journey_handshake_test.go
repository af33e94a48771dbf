package query_test

import (
	"fmt"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/engine/trace"
	. "kilntrace/internal/sim/journeytest"
)

// The network loses the first SYN, and four calls wait for the same connection.
func TestEveryCallThatWaitedForAHandshakeStaysInItsTrace(t *testing.T) {
	const synTime, establishTime, callCount = 50020 * millisecond, 51040 * millisecond, 4
	site, expected := NewSite(t, BinaryTCP, 2*millisecond, 100*second), "complete"
	outer, inner := site.Connect(45*second, Gateway), site.ConnectLate(Timetable, SenderTap, synTime, establishTime)
	for index := range callCount {
		outer.Send(synTime-GatewayDelay+time.Duration(index)*200*millisecond, Client, Message{Type: "PlanJourney", CallID: index, Train: 1000 + index}, BothTaps)
	}
	for index := range callCount {
		writeTime, train := establishTime+6*Transit+time.Duration(index)*3*millisecond, 1000+index
		inner.Send(writeTime, Client, Message{Type: "GetTrain", CallID: index, Train: train}, BothTaps)
		inner.Send(writeTime+2*millisecond, Server, Message{Type: "Ok", CallID: index}, BothTaps)
		outer.Send(writeTime+2*millisecond+GatewayDelay, Server, Message{Type: "Ok", CallID: index}, BothTaps)
		expected += fmt.Sprintf("; PlanJourney %d (GetTrain %d (Ok), Ok)", train, train)
	}
	answer := explainWithDeltas(t, site, 49*second, 53*second, trace.Query{})
	testutil.ExpectFailure(t, "queued-calls", func(t testing.TB) { checkAnswer(t, answer, expected) })
}
