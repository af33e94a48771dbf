package query_test

import (
	"fmt"
	"testing"
	"time"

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
	checkAnswer(t, answer, expected)
}

func TestAttemptWhoseFirstSYNTheCallersTapMissedStaysInItsTrace(t *testing.T) {
	runWithCodecs(t, streamCodecs, func(t *testing.T, codec Codec) {
		for _, synTime := range []time.Duration{50020 * millisecond, 50245 * millisecond, 50251 * millisecond} {
			site, outer := newJourneyWithMissedSYN(t, codec, synTime)
			site.IgnoreConnection(Timetable, synTime, synTime+1020*millisecond, synTime+3060*millisecond)
			outer.Send(synTime+5*second, Server, Message{Type: "ServerError", CallID: 1}, BothTaps)
			checkAnswer(t, explainWithDeltas(t, site, 50*second, 60*second, trace.Query{}),
				"complete; PlanJourney 1 (GetTrain connection_timeout capture_loss@app-1, ServerError)")
		}
	})
}

// newJourneyWithMissedSYN returns a site in which gateway receives a call, and its tap misses the packet at synTime.
func newJourneyWithMissedSYN(t *testing.T, codec Codec, synTime time.Duration) (site *Site, outer *Connection) {
	site, outer, inner := newJourneySite(t, codec, 2*millisecond)
	AddJourneys(outer, inner, Journey{Time: 49900 * millisecond, ServiceTime: 2 * millisecond})
	site.Misses = func(host Host, at time.Duration) bool { return host == Gateway && at == synTime }
	outer.Send(synTime-GatewayDelay, Client, Message{Type: "PlanJourney", CallID: 1, Train: 1}, BothTaps)
	return site, outer
}

// The later SYN times put five tiles before the retransmission, and a tile boundary near the SYN.
func TestCallAfterAMissedFirstSYNStaysInItsTrace(t *testing.T) {
	runWithCodecs(t, streamCodecs, func(t *testing.T, codec Codec) {
		for _, synTime := range []time.Duration{50020 * millisecond, 50245 * millisecond, 50251 * millisecond} {
			backoff := []time.Duration{synTime, synTime + 1020*millisecond, synTime + 3060*millisecond, synTime + 7100*millisecond}
			for synCount := 2; synCount <= len(backoff); synCount++ {
				t.Run(fmt.Sprint(synTime, synCount), func(t *testing.T) {
					site, outer := newJourneyWithMissedSYN(t, codec, synTime)
					inner, writeTime := site.ConnectLate(Timetable, BothTaps, backoff[:synCount]...), backoff[synCount-1]+6*Transit
					inner.Send(writeTime, Client, Message{Type: "GetTrain", CallID: 1, Train: 1}, BothTaps)
					inner.Send(writeTime+2*millisecond, Server, Message{Type: "Ok", CallID: 1}, BothTaps)
					outer.Send(writeTime+2*millisecond+GatewayDelay, Server, Message{Type: "Ok", CallID: 1}, BothTaps)
					const expected = "complete; PlanJourney 1 (GetTrain 1 (Ok), Ok)"
					checkAnswer(t, site.Explain(50*second, 60*second, failures), "complete")
					checkAnswer(t, site.Explain(writeTime, writeTime+millisecond, trace.Query{}), expected)
					answer := explainWithDeltas(t, site, 50*second, 60*second, trace.Query{})
					checkAnswer(t, answer, expected)
					if evidence := findStep(answer, "GetTrain").Evidence[0]; int64(evidence.CaptureTime) != NewRange(writeTime, writeTime).Start {
						t.Errorf("the evidence at the caller is %+v, expected its write at %s", evidence, writeTime)
					}
				})
			}
		}
	})
}

func TestMissedFirstSYNWithALongTimeoutStaysInItsTrace(t *testing.T) {
	const synTime, writeTime = 50020 * millisecond, 53020*millisecond + 6*Transit
	site, outer := newJourneyWithMissedSYN(t, HTTP, synTime)
	inner := site.ConnectLate(Timetable, BothTaps, synTime, synTime+3*second)
	inner.Send(writeTime, Client, Message{Type: "GetTrain", Train: 1}, BothTaps)
	inner.Send(writeTime+2*millisecond, Server, Message{Type: "Ok"}, BothTaps)
	outer.Send(writeTime+2*millisecond+GatewayDelay, Server, Message{Type: "Ok"}, BothTaps)
	answer := site.Explain(50*second, 60*second, trace.Query{})
	checkAnswer(t, answer, "complete; PlanJourney 1 (GetTrain 1 (Ok), Ok)")
}
