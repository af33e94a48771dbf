package query_test

import (
	"bytes"
	"encoding/binary"
	"testing"
	"time"

	"kilntrace/internal/engine/trace"
	"kilntrace/internal/packets/packet"
	. "kilntrace/internal/sim/journeytest"
)

// The callee answers the copy with another initial sequence number. As on Linux, the caller repeats its last acknowledgement,
// and resets the second answer.
func TestSYNCopyAfterTheCloseIsNoConnectionAttempt(t *testing.T) {
	for _, at := range []time.Duration{50100 * millisecond, 50235 * millisecond} {
		site := NewSite(t, HTTP, 2*millisecond, 100*second)
		frames := map[packet.Flags][]byte{} // the latest with those flags
		const sequenceOffset, flagsOffset = 38, 47
		site.Alter = func(_ Host, _ time.Duration, frame []byte) { frames[packet.Flags(frame[flagsOffset])] = frame }
		inner := site.Connect(at, Timetable)
		opened := *inner
		inner.Send(at+millisecond, Client, Message{Type: "GetTrain", Train: 1}, BothTaps)
		inner.Send(at+3*millisecond, Server, Message{Type: "Ok"}, BothTaps)
		inner.SendControl(at+4*millisecond, Client, packet.FIN|packet.ACK)
		inner.SendControl(at+5*millisecond, Server, packet.FIN|packet.ACK)
		inner.SendControl(at+6*millisecond, Client, packet.ACK)
		site.Alter = func(_ Host, _ time.Duration, frame []byte) {
			if own := packet.Flags(frame[flagsOffset]); own&packet.SYN != 0 {
				copy(frame, frames[own])
				if own&packet.ACK != 0 {
					binary.BigEndian.PutUint32(frame[sequenceOffset:], binary.BigEndian.Uint32(frame[sequenceOffset:])+300_000)
				}
			}
		}
		inner.TransmitControl(at+25*millisecond, Client, packet.SYN, ReceiverTap)
		inner.TransmitControl(at+25*millisecond+2*Transit, Server, packet.SYN|packet.ACK, BothTaps)
		inner.SendControl(at+25*millisecond+4*Transit, Client, packet.ACK)
		inner.SendControl(at+25*millisecond+6*Transit, Server, packet.RST)
		inner.TransmitControl(at+1050*millisecond, Server, packet.SYN|packet.ACK, BothTaps)
		opened.SendControl(at+1050*millisecond+2*Transit, Client, packet.RST)
		checkAnswer(t, explainWithDeltas(t, site, 50*second, 51*second, trace.Query{}), "complete; GetTrain 1 (Ok)")
	}
}

// corruptTrain inverts a bit of the train 110 in the callee's tap.
func corruptTrain(host Host, _ time.Duration, frame []byte) {
	const payloadOffset = 54
	if index := max(bytes.LastIndex(frame, []byte("110")), bytes.LastIndexByte(frame, 110)); host == Timetable && index >= payloadOffset {
		frame[index] ^= 8
	}
}

// newCorruptSite returns a site whose callee captures one of two transmissions with another train, and acknowledges the other.
func newCorruptSite(t *testing.T, codec Codec, corruptTime, intactTime time.Duration) *Site {
	site, _, inner := newJourneySite(t, codec, 2*millisecond)
	call := Message{Type: "GetTrain", CallID: 1, Train: 110}
	site.Alter = corruptTrain
	inner.Transmit(corruptTime, Client, call, BothTaps)
	site.Alter = nil
	inner.Send(intactTime, Client, call, BothTaps)
	inner.Send(intactTime+2*millisecond, Server, Message{Type: "Ok", CallID: 1}, BothTaps)
	return site
}

func TestCorruptSegmentYieldsToItsIntactCopy(t *testing.T) {
	t.Parallel()
	const expected = "complete; GetTrain 110 (Ok)"
	filters := selectTrain(110)
	filters.Host = Timetable.String()
	runWithCodecs(t, streamCodecs, func(t *testing.T, codec Codec) {
		for _, at := range []time.Duration{50010 * millisecond, 50200 * millisecond} {
			for _, delay := range []time.Duration{205 * millisecond, 310 * millisecond, second, 3 * second} {
				for _, site := range []*Site{newCorruptSite(t, codec, at, at+delay), newCorruptSite(t, codec, at+delay, at)} {
					checkAnswer(t, explainWithDeltas(t, site, 50*second, 54*second, filters), expected)
					checkAnswer(t, site.Explain(50*second, 54*second, trace.Query{}), expected)
				}
			}
		}
	})
	site := newCorruptSite(t, HTTP, 50*second, 51*second)
	site.Model.Deployment.Hosts[Gateway].Captured = new(false)
	answer := site.Explain(50*second, 52*second, filters)
	checkAnswer(t, answer, expected)
}

func TestCorruptRetransmissionBeforeADelayedACKIsIgnored(t *testing.T) {
	filters := selectTrain(110)
	filters.Host = Timetable.String()
	runWithCodecs(t, streamCodecs, func(t *testing.T, codec Codec) {
		for _, at := range []time.Duration{50010 * millisecond, 50240 * millisecond} {
			site, _, inner := newJourneySite(t, codec, 30*millisecond)
			call := Message{Type: "GetTrain", CallID: 1, Train: 110}
			inner.Transmit(at, Client, call, BothTaps)
			site.Alter = corruptTrain
			inner.Send(at+25*millisecond, Client, call, BothTaps)
			site.Alter = nil
			inner.Send(at+30*millisecond, Server, Message{Type: "Ok", CallID: 1}, BothTaps)
			checkAnswer(t, explainWithDeltas(t, site, 50*second, 51*second, filters), "complete; GetTrain 110 (Ok)")
		}
	})
}

func TestRepeatedReplyAfterALowerCallIDProvesNoLostCall(t *testing.T) {
	runWithCodecs(t, []Codec{BinaryUDP, BinaryTCP}, func(t *testing.T, codec Codec) {
		for _, laterID := range []int{7, 899_999} {
			site, _, inner := newJourneySite(t, codec, 2*millisecond)
			for index, callID := range []int{900_000, laterID} {
				at := 50*second + time.Duration(index)*50*millisecond
				inner.Send(at, Client, Message{Type: "GetTrain", CallID: callID}, BothTaps)
				inner.Send(at+2*millisecond, Server, Message{Type: "Ok", CallID: callID}, BothTaps)
			}
			inner.Send(50120*millisecond, Server, Message{Type: "Ok", CallID: 900_000}, BothTaps)
			checkAnswer(t, explainWithDeltas(t, site, 50100*millisecond, 51*second, trace.Query{}), "complete; Ok")
		}
	})
}

func TestMirroredFramesPlaceAMissedCallUnderSkew(t *testing.T) {
	for _, skew := range []time.Duration{50 * millisecond, 400 * millisecond, -400 * millisecond} {
		site, outer, inner := newJourneySite(t, HTTP, 2*millisecond)
		site.Offsets[Timetable] = skew
		journeys := listJourneys(20, 100*millisecond, 2*millisecond)
		journeys[10].Taps[1] = ReceiverTap
		AddJourneys(outer, inner, journeys...)
		site.DuplicateFrames(3 * time.Microsecond)
		checkAnswer(t, site.Explain(50*second, 53*second, selectTrain(10)), "complete; PlanJourney 10 (GetTrain 10 capture_loss@app-1 (Ok), Ok)")
	}
}

func TestOtherReplyWithAReusedCallIDProvesALostCall(t *testing.T) {
	site, _, inner := newJourneySite(t, BinaryUDP, 2*millisecond)
	for index, callID := range []int{2, 3, 1} {
		at := 50*second + time.Duration(index)*20*millisecond
		inner.Send(at, Client, Message{Type: "GetTrain", CallID: callID}, BothTaps)
		inner.Send(at+2*millisecond, Server, Message{Type: "Ok", CallID: callID}, BothTaps)
	}
	inner.Send(50120*millisecond, Client, Message{Type: "GetTrain", CallID: 2}, NoTap)
	inner.Send(50122*millisecond, Server, Message{Type: "ServerError", CallID: 2}, BothTaps)
	checkAnswer(t, explainWithDeltas(t, site, 50100*millisecond, 51*second, trace.Query{}), "complete; ? (ServerError)")
}

// The copies leave no anchor, so the skew is unknown, and makes each segment of the other tap seem late.
func TestCopiesInASkewedTapAreNoRetransmissions(t *testing.T) {
	t.Parallel()
	site := NewSite(t, BinaryTCP, 2*millisecond, 100*second)
	site.Offsets[Gateway] = -50 * millisecond
	AddJourneys(site.Connect(45*second, Gateway), site.Connect(45*second, Timetable), Journey{Time: 50100 * millisecond, ServiceTime: 2 * millisecond, Train: 1})
	site.DuplicateFrames(200 * time.Microsecond)
	checkAnswer(t, site.Explain(50*second, 51*second, trace.Query{}), "complete; PlanJourney 1 (GetTrain 1 (Ok), Ok)")
}
