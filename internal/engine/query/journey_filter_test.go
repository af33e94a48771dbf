package query_test

import (
	"encoding/binary"
	"slices"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/packet"
	. "kilntrace/internal/sim/journeytest"
)

// The offsets in the frames of a Site.
const (
	protocolOffset = 23
	portsOffset    = 34
	flagsOffset    = 47
	payloadOffset  = 66
)

func lacksTimetablePort(_ Host, frame packet.Frame) bool {
	return binary.BigEndian.Uint16(frame.Data[portsOffset:]) != 8082 && binary.BigEndian.Uint16(frame.Data[portsOffset+2:]) != 8082
}

func checkStatus(t testing.TB, answer *trace.Answer, expected string) {
	t.Helper()
	if actual, _, _ := strings.Cut(DescribeAnswer(answer), ";"); actual != expected {
		t.Errorf("the answer is %q, expected %q", actual, expected)
	}
}

func TestCommonFilterIsNamedAtAnyRateAndForAnyHost(t *testing.T) {
	for _, interval := range []time.Duration{20 * millisecond, 125 * millisecond, 3 * second} {
		site, outer, inner := newJourneySite(t, HTTP, 2*millisecond)
		AddJourneys(outer, inner, listJourneys(int(20*second/interval), interval, 2*millisecond)...)
		for _, filters := range []trace.Query{{}, {Host: Timetable.String()}, {Component: "timetable"}, {Type: "GetTrain"}} {
			site.Filter = nil
			checkStatus(t, site.Explain(62*second, 63*second, filters), "complete")
			site.Filter = lacksTimetablePort
			checkStatus(t, explainWithDeltas(t, site, 62*second, 63*second, filters), "partial not_understood")
		}
	}
}

func TestInterruptionOfASteadyCaptureIsNamed(t *testing.T) {
	for _, test := range []struct{ interval, length time.Duration }{
		{20 * millisecond, 3 * second}, {400 * millisecond, 3 * second}, {20 * millisecond, 25 * second},
	} {
		site, outer, inner := newJourneySite(t, HTTP, 2*millisecond)
		AddJourneys(outer, inner, listJourneys(int(40*second/test.interval), test.interval, 2*millisecond)...)
		pause := NewRange(55*second, 55*second+test.length)
		site.Filter = func(_ Host, frame packet.Frame) bool { return !pause.Contains(frame.Time) }
		for _, start := range []time.Duration{56 * second, 53*second + test.length} {
			checkStatus(t, site.Explain(start, start+second/2, failures), "partial not_understood")
		}
	}
}

func TestPausedHostsAreNoInterruption(t *testing.T) {
	site, outer, inner := newJourneySite(t, HTTP, 2*millisecond)
	journeys := listJourneys(600, 20*millisecond, 2*millisecond)
	AddJourneys(outer, inner, append(journeys[:249], journeys[400:]...)...)
	site.Filter = func(_ Host, frame packet.Frame) bool { return !NewRange(55*second, 58*second).Contains(frame.Time) }
	checkStatus(t, site.Explain(56*second, 57*second, failures), "complete")
}

func TestFilterThatHidesHandshakesIsNamed(t *testing.T) {
	for name, passesTCP := range map[string]func(data []byte) bool{
		"none":         func([]byte) bool { return true },
		"no SYN":       func(data []byte) bool { return packet.Flags(data[flagsOffset])&(packet.SYN|packet.RST) == 0 },
		"payload only": func(data []byte) bool { return len(data) > payloadOffset },
		"no SYN or empty ACK": func(data []byte) bool {
			return len(data) > payloadOffset || packet.Flags(data[flagsOffset])&packet.FIN != 0
		},
	} {
		site, outer, inner := newJourneySite(t, HTTP, 2*millisecond)
		for _, journey := range listJourneys(200, 100*millisecond, 2*millisecond) {
			if journey.Train == 120 {
				inner = site.Connect(journey.Time-millisecond, Timetable)
			}
			if strings.HasPrefix(name, "no SYN") {
				outer.SendControl(journey.Time-90*millisecond, Client, packet.FIN|packet.ACK)
				outer = site.Connect(journey.Time-millisecond, Gateway)
			}
			AddJourneys(outer, inner, journey)
		}
		site.Filter = func(_ Host, frame packet.Frame) bool {
			return frame.Data[protocolOffset] != byte(packet.TCP) || passesTCP(frame.Data)
		}
		expected := "partial not_understood"
		if name == "none" {
			expected = "complete"
		}
		t.Run(name, func(t *testing.T) { checkStatus(t, site.Explain(62*second, 62100*millisecond, failures), expected) })
	}
}

func TestFirstCallThatEveryTapMissedIsPossibleLoss(t *testing.T) {
	site, outer, inner := newJourneySite(t, HTTP, 2*millisecond)
	journeys := listJourneys(9, second, 2*millisecond)
	journeys[5].IsRefused = true
	AddJourneys(outer, inner, journeys...)
	site.Filter = func(host Host, frame packet.Frame) bool {
		return lacksTimetablePort(host, frame) || !NewRange(55*second, 56*second).Contains(frame.Time)
	}
	answer := site.Explain(54*second, 57*second, trace.Query{})
	checkStatus(t, answer, "complete")
	for index, found := range answer.Traces {
		if index == 2 { // its call ends the idle time in which the exchange was missed
			if len(found.PossibleLoss) == 0 {
				t.Errorf("the trace %q has no possible loss", DescribeTrace(&found))
			}
			found.PossibleLoss = slices.DeleteFunc(found.PossibleLoss, func(loss trace.PossibleLoss) bool {
				return NewRange(54020*millisecond, 54030*millisecond).Contains(int64(loss.Start)) && int64(loss.End) < StartTime+int64(56030*millisecond)
			})
		}
		if hasLoss := len(found.Gaps)+len(found.PossibleLoss) > 0; hasLoss != (index == 1) {
			t.Errorf("the trace %q has the possible loss %+v", DescribeTrace(&found), found.PossibleLoss)
		}
	}
}

// The next message of the flow shows the hole.
func TestEventThatEveryTapMissedOnAnIdleFlowIsReported(t *testing.T) {
	checkLoss := func(tb testing.TB, codec Codec, interval time.Duration, middleTaps Taps) {
		site, _, inner := newJourneySite(tb, codec, 2*millisecond)
		for train, taps := range []Taps{BothTaps, middleTaps, BothTaps} {
			inner.Send(50*second+time.Duration(train)*interval, Client, Message{Type: "Alarm", Train: train}, taps)
		}
		missed := NewRange(50*second+interval, 50*second+interval+millisecond)
		site.Filter = func(_ Host, frame packet.Frame) bool { return middleTaps != NoTap || !missed.Contains(frame.Time) }
		answer := explainWithDeltas(t, site, 49*second, 52*second+2*interval, failures)
		checkStatus(tb, answer, "complete")
		isReported := slices.ContainsFunc(answer.Traces, func(found trace.Trace) bool {
			return slices.ContainsFunc(found.PossibleLoss, func(loss trace.PossibleLoss) bool {
				return int64(loss.Start) < missed.Start-int64(interval/2) && missed.End < int64(loss.End)
			})
		})
		if isReported != (middleTaps == NoTap) {
			tb.Errorf("%s, interval %s, taps %d: the idle time is possible loss: %v", codec, interval, middleTaps, isReported)
		}
	}
	for _, codec := range []Codec{BinaryUDP, BinaryTCP} {
		for _, taps := range []Taps{NoTap, BothTaps, ReceiverTap} {
			checkLoss(t, codec, 300*millisecond, taps)
			checkLoss(t, codec, second, taps)
			checkLoss(t, codec, 3*second, taps)
			checkLoss(t, codec, 15*second, taps)
		}
	}
}

func TestDropCountOfAWholeFileHidesNoFilter(t *testing.T) {
	for name, filter := range map[string]func(Host, packet.Frame) bool{
		"one tap lacks a port": func(host Host, frame packet.Frame) bool { return host == Gateway || lacksTimetablePort(host, frame) },
		"payload only": func(_ Host, frame packet.Frame) bool {
			return frame.Data[protocolOffset] != byte(packet.TCP) || len(frame.Data) > payloadOffset
		},
	} {
		site, outer, inner := newJourneySite(t, HTTP, 2*millisecond)
		AddJourneys(outer, inner, listJourneys(40, 600*millisecond, 2*millisecond)...)
		for at := time.Duration(0); at < 100*second; at += 250 * millisecond {
			site.Drops[Timetable] = append(site.Drops[Timetable], capture.Drop{Range: NewRange(at, at+250*millisecond), Count: 1})
		}
		site.Filter = filter
		t.Run(name, func(t *testing.T) {
			answer := site.Explain(62*second, 64*second, trace.Query{Host: Timetable.String()})
			if !slices.ContainsFunc(answer.Missing, func(missing trace.Missing) bool {
				return missing.Host == Timetable.String() && missing.Reason == string(timeline.NotUnderstood)
			}) {
				t.Errorf("the answer lacks %+v, expected time of %s that is not understood", answer.Missing, Timetable)
			}
		})
	}
}

func TestReplyInAMirrorPauseLeavesItsCallUndecided(t *testing.T) {
	site, outer, inner := newJourneySite(t, BinaryTCP, 2*millisecond)
	AddJourneys(outer, inner, listJourneys(600, 20*millisecond, 2*millisecond)...)
	AddJourneys(site.Connect(45*second, Gateway), site.Connect(45*second, Timetable), Journey{Time: 52010 * millisecond, ServiceTime: 4 * second, Train: 999})
	site.Filter = func(_ Host, frame packet.Frame) bool { return !NewRange(55*second, 58*second).Contains(frame.Time) }
	checkAnswer(t, site.Explain(52*second, 53*second, failures), "partial not_understood")
}

// Only the tap of Gateway, which is no peer of archive, can show that every tap lacks a port.
func TestQueryOfASilentComponentAwaitsItsWitness(t *testing.T) {
	site := NewEditedSite(t, HTTP, 2*millisecond, 100*second, strings.NewReplacer(
		"hosts:\n", "hosts:\n  - {name: app-3, addresses: [198.51.100.4]}\n  - {name: remote, addresses: [198.51.100.5], captured: false}\n",
		"components:\n", "components:\n  - {id: 4, name: archive, class: Archive, host: app-3, peers: []}\n"+
			"  - {id: 5, name: viewer, class: Viewer, host: remote, peers: [archive]}\n"))
	filters := trace.Query{Component: "archive", Failures: true}
	checkStatus(t, site.Explain(62*second, 63*second, filters), "complete")
	site.RemoveRange(Gateway, 60*second, 100*second, timeline.NotFlushed)
	checkStatus(t, site.Explain(62*second, 63*second, filters), "partial "+string(timeline.NotFlushed))
}

// explainDrainedPool returns the answer for six connections that carry one more exchange after idleTime, and close.
func explainDrainedPool(t *testing.T, idleTime time.Duration) *trace.Answer {
	site := NewSite(t, HTTP, 2*millisecond, 100*second+idleTime)
	for train := range 6 {
		at := 50*second + time.Duration(train)*300*millisecond
		inner := site.Connect(at-millisecond, Timetable)
		for _, sendTime := range []time.Duration{at, at + idleTime} {
			inner.Send(sendTime, Client, Message{Type: "GetTrain", Train: train}, BothTaps)
			inner.Send(sendTime+2*millisecond, Server, Message{Type: "Ok"}, BothTaps)
		}
		inner.SendControl(at+idleTime+3*millisecond, Client, packet.FIN|packet.ACK)
		inner.SendControl(at+idleTime+4*millisecond, Server, packet.FIN|packet.ACK)
		inner.SendControl(at+idleTime+5*millisecond, Client, packet.ACK)
	}
	return site.Explain(50*second+idleTime, 52*second+idleTime, trace.Query{})
}

func TestIdleConnectionsOfAPoolAreNoFilter(t *testing.T) {
	checkStatus(t, explainDrainedPool(t, 30*second), "complete")
	checkStatus(t, explainDrainedPool(t, 180*second), "complete")
}
