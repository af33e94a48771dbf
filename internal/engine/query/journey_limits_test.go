package query_test

import (
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/packets/packet"
	. "kilntrace/internal/sim/journeytest"
)

func TestExchangeThatItsCallerMissedOnAnIdleFlowKeepsItsTraceUnderSkew(t *testing.T) {
	checkTrace := func(t testing.TB, idleTime, skew time.Duration) {
		site := NewSite(t, HTTP, 2*millisecond, 150*second)
		site.Offsets[Timetable] = skew
		journeys := listJourneys(3, idleTime, 2*millisecond)
		start := journeys[1].Time + GatewayDelay
		site.Misses = func(host Host, at time.Duration) bool {
			return host == Gateway && at >= start && at < start+2200*time.Microsecond
		}
		AddJourneys(site.Connect(45*second, Gateway), site.Connect(45*second, Timetable), journeys...)
		checkAnswer(t, site.Explain(start-second, start+2*second, trace.Query{}),
			"complete; PlanJourney 1 (GetTrain 1 capture_loss@app-1 (Ok capture_loss@app-1), Ok)")
	}
	checkTrace(t, 6*second, 900*millisecond)
	checkTrace(t, 12*second, 5*millisecond)
	testutil.ExpectFailure(t, "5.5", func(t testing.TB) { checkTrace(t, 12*second, 900*millisecond) })
}

func TestEqualDatagramsWithAWrappingSequenceAreJoinedUnderSkew(t *testing.T) {
	checkFirstDatagram := func(t testing.TB, skew time.Duration) {
		site := NewSite(t, BinaryUDP, 2*millisecond, 100*second)
		site.Offsets[Timetable] = skew
		inner := site.Connect(45*second, Timetable)
		for index := range time.Duration(1000) { // the sequence number wraps after 1,024 ms
			inner.Send(50*second+index*4*millisecond, Client, Message{Type: "Alarm"}, BothTaps)
		}
		checkAnswer(t, site.Explain(50*second, 50*second+millisecond, trace.Query{}), "complete; Alarm 0")
	}
	checkFirstDatagram(t, 5*millisecond)
	testutil.ExpectFailure(t, "5.5", func(t testing.TB) { checkFirstDatagram(t, 900*millisecond) })
}

func TestFieldThatIsCorruptInTheSendersTapGivesNoCompleteAnswerWithThatValue(t *testing.T) {
	const trainOffset = 42 + 19
	site, outer, inner := newJourneySite(t, BinaryUDP, 2*millisecond)
	journeys := listJourneys(30, 50*millisecond, 2*millisecond)
	site.Alter = func(host Host, at time.Duration, frame []byte) {
		if host == Gateway && at == journeys[15].Time+GatewayDelay {
			frame[trainOffset] ^= 64
		}
	}
	AddJourneys(outer, inner, journeys...)
	answer := site.Explain(journeys[15].Time, journeys[16].Time, trace.Query{})
	testutil.ExpectFailure(t, "5.6", func(t testing.TB) {
		if answer.Status == trace.Complete {
			checkAnswer(t, answer, "complete; PlanJourney 15 (GetTrain 15 (Ok), Ok)")
		}
	})
}

func TestHoleWithMessagesOfSeveralSizesHoldsNoReplyThatComesLater(t *testing.T) {
	site, outer, inner := newJourneySite(t, BinaryTCP, 2*millisecond)
	journeys := listJourneys(701, 10*millisecond, 2*millisecond)
	start, end := journeys[100].Time, journeys[700].Time
	AddJourneys(outer, inner, journeys[:100]...)
	outer.Send(start, Client, Message{Type: "PlanJourney", CallID: 100, Train: 100}, BothTaps)
	inner.Send(start+GatewayDelay, Client, Message{Type: "GetTrain", CallID: 100, Train: 100}, BothTaps)
	inner.Send(start+millisecond, Client, Message{Type: "GetTrain", CallID: 101, Train: 101}, BothTaps)
	inner.Send(start+2*millisecond, Server, Message{Type: "Ok", CallID: 101}, NoTap)
	inner.Send(start+3*millisecond, Server, Message{Type: "Alarm"}, NoTap)
	AddJourneys(outer, inner, journeys[102:700]...)
	inner.Send(end, Server, Message{Type: "Ok", CallID: 100}, BothTaps)
	outer.Send(end+GatewayDelay, Server, Message{Type: "Ok", CallID: 100}, BothTaps)
	answer := site.Explain(50*second, 59*second, selectTrain(100))
	testutil.ExpectFailure(t, "5.2", func(t testing.TB) { checkAnswer(t, answer, "complete; PlanJourney 100 (GetTrain 100 (Ok), Ok)") })
}

func TestInterruptionOfOverAMinuteIsNamedThroughout(t *testing.T) {
	checkInterruption := func(t testing.TB, length time.Duration) {
		site := NewSite(t, HTTP, 2*millisecond, 160*second)
		AddJourneys(site.Connect(45*second, Gateway), site.Connect(45*second, Timetable), listJourneys(1000, 100*millisecond, 2*millisecond)...)
		site.Filter = func(_ Host, frame packet.Frame) bool {
			return !NewRange(55*second, 55*second+length).Contains(frame.Time)
		}
		checkStatus(t, site.Explain(60*second, 61*second, failures), "partial not_understood")
	}
	checkInterruption(t, 25*second)
	testutil.ExpectFailure(t, "5.7", func(t testing.TB) { checkInterruption(t, 70*second) })
}

func TestEventToAnUnlistedUnicastAddressIsNotUnderstood(t *testing.T) {
	const lastAddressByteOffset = 33
	checkAddress := func(t testing.TB, lastByte byte) {
		site, outer, inner := newJourneySite(t, BinaryUDP, 2*millisecond)
		AddJourneys(outer, inner, listJourneys(30, 50*millisecond, 2*millisecond)...)
		site.Alter = func(_ Host, _ time.Duration, frame []byte) { frame[lastAddressByteOffset] = lastByte }
		site.Connect(45*second, Timetable).Send(50600*millisecond, Client, Message{Type: "Alarm"}, SenderTap)
		checkStatus(t, site.Explain(50*second, 51*second, failures), "partial not_understood")
	}
	checkAddress(t, 254)
	testutil.ExpectFailure(t, "6.7", func(t testing.TB) { checkAddress(t, 255) })
}
