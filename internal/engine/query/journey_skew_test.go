package query_test

import (
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	. "kilntrace/internal/sim/journeytest"
)

// inner is older than the capture. In its first tile the tap of Timetable misses one alarm, and stamps the next 50 µs early.
func TestSegmentRecoveredAfterItsSuccessorGivesTheSameAnswerFromRecords(t *testing.T) {
	site := NewSite(t, BinaryTCP, 2*millisecond, 100*second)
	outer, inner := site.Connect(45*second, Gateway), site.Connect(-second, Timetable)
	AddJourneys(outer, inner, Journey{Time: 51020 * millisecond, ServiceTime: 2 * millisecond})
	inner.SendUnacknowledged(51100*millisecond, Client, Message{Type: "Alarm", Train: 1}, SenderTap)
	site.Offsets[Timetable] = -50 * time.Microsecond
	inner.Send(51100010*time.Microsecond, Client, Message{Type: "Alarm", Train: 2}, BothTaps)
	checkAnswer(t, explainWithDeltas(t, site, 51*second, 52*second, selectTrain(2)), "complete; Alarm 2")
}

// The clock of Timetable is 1.9 s ahead, and its tap stamps one journey 5 ms late.
func TestCompleteObservationStaysCompleteWhenASkewedPeerFlushes(t *testing.T) {
	for _, peerWatermark := range []time.Duration{54500 * millisecond, 57 * second} {
		site, outer, inner := newJourneySite(t, BinaryTCP, 2*millisecond)
		for _, journey := range listJourneys(400, 20*millisecond, 2*millisecond) {
			if site.Offsets[Timetable] = 1900 * millisecond; journey.Train == 155 {
				site.Offsets[Timetable] += 5 * millisecond
			}
			AddJourneys(outer, inner, journey)
		}
		site.RemoveRange(Gateway, 54500*millisecond, 100*second, timeline.NotFlushed)
		site.RemoveRange(Timetable, peerWatermark, 100*second, timeline.NotFlushed)
		session := site.NewEngine().NewSession(query.SessionOptions{})
		host, _ := site.Model.Deployment.FindHost(Gateway.String())
		observation, err := session.ReadObservation(t.Context(), host, timeline.TileAt(StartTime+int64(53120*millisecond)))
		if testutil.NoError(t, err); len(observation.Missing) > 0 {
			t.Errorf("with the peer's watermark at %s the observation lacks %v, expected nothing", peerWatermark, observation.Missing)
		}
	}
}

// The clock of Gateway is 1.9 s ahead. Both mirror ports pause, and the tap of Gateway misses every packet of inner.
func TestMirrorPauseUnderSkewIsNoCaptureFilter(t *testing.T) {
	testutil.ExpectFailure(t, "5.5", func(t testing.TB) {
		site := NewSite(t, BinaryTCP, 2*millisecond, 100*second)
		site.Offsets[Gateway] = 1900 * millisecond
		site.Misses = func(host Host, at time.Duration) bool {
			return at+site.Offsets[host] > 54*second && at+site.Offsets[host] < 58*second
		}
		outer, inner := site.Connect(45*second, Gateway), site.Connect(52500*millisecond, Timetable)
		for _, journey := range listJourneys(500, 20*millisecond, 2*millisecond) {
			if journey.Time > 52500*millisecond && journey.Time < 54*second {
				AddJourneys(outer, inner, journey)
			} else {
				outer.Send(journey.Time, Client, Message{Type: "Alarm", Train: journey.Train}, BothTaps)
			}
		}
		for _, missing := range site.Explain(52500*millisecond, 53500*millisecond, trace.Query{Host: Gateway.String()}).Missing {
			if strings.Contains(missing.Detail, "capture filter") {
				t.Fatalf("the answer lacks %+v, expected no capture filter", missing)
			}
		}
	})
}

// The clock of Timetable steps from 1.9 s to 2.2 s ahead, or behind, between a call and its reply.
func TestSkewThatPassesTheLimitDuringACallDoublesNoReply(t *testing.T) {
	runWithCodecs(t, []Codec{HTTP, BinaryTCP, BinaryUDP}, func(t *testing.T, codec Codec) {
		for _, sign := range []time.Duration{1, -1} {
			site, outer, inner := newJourneySite(t, codec, 400*millisecond)
			site.Offsets[Timetable] = sign * 1900 * millisecond
			AddJourneys(outer, inner, listJourneys(3, second, 400*millisecond)...)
			outer.Send(55*second, Client, Message{Type: "PlanJourney", CallID: 99, Train: 99}, BothTaps)
			inner.Send(55*second+GatewayDelay, Client, Message{Type: "GetTrain", CallID: 99, Train: 99}, BothTaps)
			site.Offsets[Timetable] = sign * 2200 * millisecond
			inner.Send(55400*millisecond+GatewayDelay, Server, Message{Type: "Ok", CallID: 99}, BothTaps)
			outer.Send(55400*millisecond+2*GatewayDelay, Server, Message{Type: "Ok", CallID: 99}, BothTaps)
			checkAnswer(t, site.Explain(55*second, 56*second, selectTrain(99)), "complete; PlanJourney 99 (GetTrain 99 (Ok), Ok)")
		}
	})
}

// Both hosts send datagrams during a link interruption from 55 s to 59 s. One waits in a queue, and arrives when that ends.
func TestDatagramDelayedByALinkInterruptionIsNoClockSkew(t *testing.T) {
	site, _, inner := newJourneySite(t, BinaryUDP, 2*millisecond)
	for _, journey := range listJourneys(600, 20*millisecond, 0) {
		taps, alarm := BothTaps, Message{Type: "Alarm", Train: journey.Train}
		if journey.Time > 55*second && journey.Time < 59*second {
			taps = SenderTap
		}
		if inner.Send(journey.Time, Server, alarm, taps); journey.Time == 57100*millisecond {
			inner.SendWithLatency(journey.Time, 1900*millisecond, Client, alarm)
		} else {
			inner.Send(journey.Time, Client, alarm, taps)
		}
	}
	for _, missing := range site.Explain(55*second, 59*second, trace.Query{}).Missing {
		if missing.Reason == string(timeline.ClockSkew) {
			t.Fatalf("the answer lacks %+v, expected no clock skew", missing)
		}
	}
}
