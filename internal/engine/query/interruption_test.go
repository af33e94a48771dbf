package query_test

import (
	"fmt"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/packets/packet"
	. "kilntrace/internal/sim/journeytest"
)

func TestInterruptionOfDatagramTrafficIsNamed(t *testing.T) {
	for _, test := range []struct {
		resumedTrain int // the first that is sent after 55 s
		isRestart    bool
		expected     string
	}{{249, false, "partial not_understood"}, {400, false, "complete"}, {400, true, "complete"}} {
		site, _, inner := newJourneySite(t, BinaryUDP, 2*millisecond)
		inner = inner.WithSequence(0)
		for _, journey := range listJourneys(600, 20*millisecond, 0) {
			if journey.Train == test.resumedTrain && test.isRestart {
				inner = inner.WithSequence(0)
			}
			if journey.Train < 249 || journey.Train >= test.resumedTrain {
				inner.Send(journey.Time, Client, Message{Type: "Alarm", Train: journey.Train}, BothTaps)
			}
		}
		site.Filter = func(_ Host, frame packet.Frame) bool { return !NewRange(55*second, 58*second).Contains(frame.Time) }
		checkStatus(t, explainWithDeltas(t, site, 56*second, 57*second, failures), test.expected)
	}
}

// The replies to the slow journey 99 pass the taps at 55.31 s. The next journey on its flows is at 56.02 s.
func TestDatagramReplyThatEveryTapMissedOnAnIdleFlowIsAGap(t *testing.T) {
	for _, test := range []struct {
		serviceTime time.Duration
		replyTaps   [2]Taps
		expected    string
	}{
		{3300 * millisecond, [2]Taps{NoTap, NoTap}, "complete; PlanJourney 99 (GetTrain 99 (?), ?)"},
		{3300 * millisecond, [2]Taps{BothTaps, NoTap}, "complete; PlanJourney 99 (GetTrain 99 (Ok), ?)"},
		{time.Hour, [2]Taps{}, "complete; PlanJourney 99 unanswered (GetTrain 99 unanswered)"},
	} {
		site, outer, inner := newJourneySite(t, BinaryUDP, 3300*millisecond)
		slow := Journey{Time: 52010 * millisecond, ServiceTime: test.serviceTime, Train: 99, Taps: [4]Taps{2: test.replyTaps[0], 3: test.replyTaps[1]}}
		AddJourneys(outer, inner, append(listJourneys(4, 6*second, 2*millisecond), slow)...)
		checkAnswer(t, explainWithDeltas(t, site, 52*second, 53*second, selectTrain(99)), test.expected)
	}
}

// Only the tap of Gateway can hold the reply to desk, and their connection has no later packet.
func TestBurstThatTakesANestedReplyCanTakeTheReplyOfASlowCall(t *testing.T) {
	runWithCodecs(t, streamCodecs, func(t *testing.T, codec Codec) {
		for missStart, expected := range map[time.Duration]string{
			53310 * millisecond:         "complete; PlanJourney 99 (GetTrain 99 (Ok capture_loss@app-1), ?)",
			53310800 * time.Microsecond: "complete; PlanJourney 99 unanswered (GetTrain 99 (Ok))", // as if gateway hung
		} {
			site, outer, inner := newJourneySite(t, codec, 3300*millisecond)
			site.Misses = func(host Host, at time.Duration) bool {
				return host == Gateway && at > missStart && at < 53312*millisecond
			}
			AddJourneys(outer, inner, Journey{Time: 50010 * millisecond, ServiceTime: 3300 * millisecond, Train: 99})
			checkAnswer(t, explainWithDeltas(t, site, 50*second, 51*second, selectTrain(99)), expected)
		}
	})
}

func TestUncapturedTimeHidesNoSignOfAFilter(t *testing.T) {
	for name, filter := range map[string]func(Host, packet.Frame) bool{
		"no filter":              nil,
		"every tap lacks a port": lacksTimetablePort,
		"one tap lacks a port":   func(host Host, frame packet.Frame) bool { return host == Gateway || lacksTimetablePort(host, frame) },
		"payload only": func(_ Host, frame packet.Frame) bool {
			return frame.Data[protocolOffset] != byte(packet.TCP) || len(frame.Data) > payloadOffset
		},
	} {
		for _, interval := range []time.Duration{600 * millisecond, 3 * second} {
			t.Run(fmt.Sprint(name, " ", interval), func(t *testing.T) {
				site, outer, inner := newJourneySite(t, HTTP, 2*millisecond)
				AddJourneys(outer, inner, listJourneys(int(40*second/interval), interval, 2*millisecond)...)
				site.RemoveRange(Gateway, 70*second, 73*second, timeline.NotCaptured)
				site.RemoveRange(Timetable, 70*second, 73*second, timeline.NotCaptured)
				site.Filter = filter
				expected := "partial not_understood"
				if filter == nil {
					expected = "complete"
				}
				checkStatus(t, site.Explain(74*second, 75*second, failures), expected)
			})
		}
	}
}

// From the callee's reply on, the network drops everything. The callee resets the connection, and the caller repeats its call.
func TestRetransmissionsInAPartitionAreNoClockOffset(t *testing.T) {
	runWithCodecs(t, streamCodecs, func(t *testing.T, codec Codec) {
		for _, interval := range []time.Duration{100 * millisecond, 3 * second} {
			for phase := 13 * millisecond; phase < 250*millisecond; phase += 50 * millisecond {
				site, outer, inner := newJourneySite(t, codec, 2*millisecond)
				AddJourneys(outer, inner, listJourneys(3, interval, 2*millisecond)...)
				at, call := 50*second+3*interval+phase, Message{Type: "GetTrain", CallID: 99, Train: 99}
				outer.Send(at-GatewayDelay, Client, Message{Type: "PlanJourney", CallID: 99, Train: 99}, BothTaps)
				caller := *inner
				site.Misses = func(host Host, time time.Duration) bool { return host == Gateway && time > at }
				inner.Send(at, Client, call, BothTaps)
				site.Misses = func(host Host, time time.Duration) bool { return host == Gateway || time != at+69*millisecond }
				inner.Send(at+69*millisecond, Server, Message{Type: "Ok", CallID: 99}, SenderTap) // without its acknowledgement
				inner.SendControl(at+69*millisecond, Server, packet.RST|packet.ACK)
				site.Misses = nil
				for _, delay := range []time.Duration{208, 420, 848, 1680, 3344, 6700} {
					caller.Transmit(at+delay*millisecond, Client, call, SenderTap)
				}
				answer := site.Explain(at-second, at+second, selectTrain(99))
				checkAnswer(t, answer, "complete; PlanJourney 99 unanswered (GetTrain 99 unanswered (Ok not_delivered network_loss@app-1))")
			}
		}
	})
}

func TestEndOfDatagramsOnAnOtherwiseSilentTapAwaitsNothing(t *testing.T) {
	site, outer, inner := newJourneySite(t, BinaryUDP, 2*millisecond)
	AddJourneys(outer, inner, listJourneys(150, 20*millisecond, 2*millisecond)...)
	site.Filter = func(_ Host, frame packet.Frame) bool { return len(frame.Data) > 42 } // without the other service
	site.RemoveRange(Gateway, 57*second, 100*second, timeline.NotFlushed)
	site.RemoveRange(Timetable, 57*second, 100*second, timeline.NotFlushed)
	checkStatus(t, site.Explain(52*second, 53100*millisecond, selectTrain(149)), "complete")
}
