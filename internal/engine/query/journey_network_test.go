package query_test

import (
	"strings"
	"testing"
	"time"

	"kilntrace/internal/engine/trace"
	"kilntrace/internal/packets/packet"
	. "kilntrace/internal/sim/journeytest"
)

// These tests distinguish what the network does to packets from what a tap misses.

var getTrain999, ok999 = Message{Type: "GetTrain", CallID: 999, Train: 999}, Message{Type: "Ok", CallID: 999, Train: 999}

// newBusyJourneySite returns a site with a journey every 50 ms from 50 s to 55 s, which measure its clocks.
func newBusyJourneySite(t *testing.T, codec Codec) *Site {
	site, outer, inner := newJourneySite(t, codec, 2*millisecond)
	AddJourneys(outer, inner, listJourneys(100, 50*millisecond, 2*millisecond)...)
	return site
}

func TestBurstOfDatagramsThatTheNetworkLostIsNotDelivered(t *testing.T) {
	t.Parallel()
	site := newBusyJourneySite(t, BinaryUDP)
	connection := site.Connect(45*second, Timetable)
	for index := range 3 {
		connection.Send(51020*millisecond+time.Duration(index)*millisecond, Client, Message{Type: "GetTrain", CallID: 900 + index, Train: 999}, SenderTap)
	}
	checkAnswer(t, explainWithDeltas(t, site, 50*second, 52*second, selectTrain(999)),
		"complete"+strings.Repeat("; GetTrain 999 unanswered not_delivered network_loss@app-2", 3))
}

func TestRefusalThatTheNetworkLostIsNoAttempt(t *testing.T) {
	t.Parallel()
	site := NewSite(t, HTTP, 2*millisecond, 100*second)
	connection := site.ConnectAfterLostRefusal(50*second, 51030*millisecond, Timetable)
	connection.Send(51031*millisecond, Client, getTrain999, BothTaps)
	connection.Send(51033*millisecond, Server, ok999, BothTaps)
	checkAnswer(t, explainWithDeltas(t, site, 49*second, 52*second, trace.Query{}), "complete; GetTrain 999 (Ok)")
}

func TestSlowOriginalBeforeARetransmissionIsNoCaptureLoss(t *testing.T) {
	t.Parallel()
	site := newBusyJourneySite(t, BinaryTCP)
	connection := site.Connect(45*second, Timetable)
	retransmitting := *connection
	connection.SendWithLatency(51010*millisecond, 7*millisecond, Client, getTrain999)
	connection.TransmitControl(51017010*time.Microsecond, Server, packet.ACK, SenderTap)
	retransmitting.Transmit(51215*millisecond, Client, getTrain999, BothTaps)
	connection.Send(51217*millisecond, Server, ok999, BothTaps)
	checkAnswer(t, explainWithDeltas(t, site, 50*second, 52*second, selectTrain(999)), "complete; GetTrain 999 (Ok)")
}

func TestFastRetransmissionOfALostOriginalIsNoCaptureLoss(t *testing.T) {
	t.Parallel()
	site := NewSite(t, BinaryTCP, 2*millisecond, 100*second)
	connection := site.Connect(45*second, Timetable)
	for train := range 40 {
		at := 50*second + time.Duration(train)*25*millisecond
		at = connection.SendWithLatency(at, 3*millisecond, Client, Message{Type: "GetTrain", CallID: train, Train: train})
		connection.SendWithLatency(at+2*millisecond, 3*millisecond, Server, Message{Type: "Ok", CallID: train})
	}
	connection.Transmit(51010*millisecond, Client, getTrain999, SenderTap)
	at := connection.SendWithLatency(51220*millisecond, 2*millisecond, Client, getTrain999)
	connection.AcknowledgeWithLatency(at+10*time.Microsecond, 3*millisecond, Server)
	connection.SendWithLatency(at+2*millisecond, 3*millisecond, Server, ok999)
	checkAnswer(t, explainWithDeltas(t, site, 50*second, 52*second, selectTrain(999)), "complete; GetTrain 999 (Ok)")
}

// The copy of the SYN follows the close, in the next tile.
func TestMirrorCopyOfAShortConnectionIsNoSecondConnection(t *testing.T) {
	t.Parallel()
	const openTime = 50249 * millisecond
	site := NewSite(t, HTTP, 2*millisecond, 100*second)
	connection := site.Connect(openTime, Timetable)
	connection.Send(openTime+6*Transit, Client, getTrain999, BothTaps)
	connection.Send(openTime+2*millisecond, Server, ok999, BothTaps)
	connection.SendControl(openTime+2500*time.Microsecond, Server, packet.RST|packet.ACK)
	site.DuplicateFrames(4 * millisecond)
	checkAnswer(t, explainWithDeltas(t, site, 50*second, 52*second, trace.Query{}), "complete; GetTrain 999 (Ok)")
}

func TestPacketMissedBeforeAnIdleTimeIsNoCaptureInterruption(t *testing.T) {
	t.Parallel()
	site := NewSite(t, BinaryTCP, 2*millisecond, 100*second)
	site.Filter = isTCPFrame
	connection := site.Connect(45*second, Timetable)
	for train := range 8 {
		connection.Send(50*second+time.Duration(train)*millisecond, Client, Message{Type: "GetTrain", CallID: train, Train: train}, BothTaps)
	}
	for train := range 8 {
		at, taps := 50010*millisecond+time.Duration(train)*millisecond, BothTaps
		if train >= 4 {
			taps = ReceiverTap
		}
		connection.Send(at, Server, Message{Type: "Ok", CallID: train}, taps)
	}
	connection.Send(50600*millisecond, Client, getTrain999, BothTaps)
	connection.Send(50602*millisecond, Server, ok999, BothTaps)
	checkStatus(t, explainWithDeltas(t, site, 50*second, 52*second, trace.Query{}), "complete")
}

func TestLastRetransmissionThatTheSendersTapMissedIsNoSecondMessage(t *testing.T) {
	t.Parallel()
	site := newBusyJourneySite(t, BinaryTCP)
	connection := site.Connect(45*second, Timetable)
	for _, delay := range []time.Duration{0, 208, 420, 848, 1680, 3344} {
		connection.Transmit(51010*millisecond+delay*millisecond, Client, Message{Type: "Alarm", Train: 999}, SenderTap)
	}
	connection.Send(57710*millisecond, Client, Message{Type: "Alarm", Train: 999}, ReceiverTap)
	checkAnswer(t, explainWithDeltas(t, site, 50*second, 60*second, selectTrain(999)), "complete; Alarm 999")
}

// The caller's tap has no frame between two retransmissions of its first segment, and then the acknowledgement of them all.
func TestNetworkInterruptionIsNoCaptureInterruption(t *testing.T) {
	t.Parallel()
	site := NewSite(t, BinaryTCP, 2*millisecond, 100*second)
	site.Filter = isTCPFrame
	connection := site.Connect(45*second, Timetable)
	retransmitting := *connection
	for train := range 30 {
		connection.SendUnacknowledged(50*second+time.Duration(train)*millisecond, Client, Message{Type: "Alarm", Train: train}, BothTaps)
	}
	for index := range 25 {
		retransmitting.Transmit(50300*millisecond+time.Duration(index)*millisecond, Client, Message{Type: "Alarm"}, SenderTap)
	}
	connection.Send(51200*millisecond, Server, Message{Type: "Alarm", Train: 999}, BothTaps)
	checkStatus(t, explainWithDeltas(t, site, 50*second, 52*second, trace.Query{}), "complete")
}

// isTCPFrame is a Site.Filter that removes the traffic of other services.
func isTCPFrame(_ Host, frame packet.Frame) bool {
	const protocolOffset = 23
	return len(frame.Data) > protocolOffset && frame.Data[protocolOffset] == byte(packet.TCP)
}

func TestUnansweredDatagramInALossBurstHasAnUnknownDelivery(t *testing.T) {
	t.Parallel()
	site := newBusyJourneySite(t, BinaryUDP)
	connection := site.Connect(45*second, Timetable)
	connection.Send(51020*millisecond, Client, getTrain999, SenderTap)
	connection.Send(51021*millisecond, Server, Message{Type: "Alarm"}, ReceiverTap)
	if step := findStep(site.Explain(50*second, 52*second, selectTrain(999)), "GetTrain"); step.Delivery != trace.UnknownDelivery {
		t.Errorf("the delivery is %q, expected %q", step.Delivery, trace.UnknownDelivery)
	}
}

// The network loses every packet of the callee, so the taps share only SYNs.
func TestOneWayOutageIsNoClockSkew(t *testing.T) {
	t.Parallel()
	site := NewSite(t, BinaryTCP, 2*millisecond, 100*second)
	for index := range time.Duration(3) {
		site.LoseSYNACK(50*second+index*700*millisecond, Timetable)
	}
	checkStatus(t, site.Explain(49*second, 54*second, trace.Query{}), "complete")
}

func TestCallMissedOnTheFirstConnectionKeepsItsTraceUnderSkew(t *testing.T) {
	t.Parallel()
	for _, skew := range []time.Duration{-677 * millisecond, 677 * millisecond} {
		site := NewSite(t, BinaryTCP, 2*millisecond, 100*second)
		site.Offsets[Timetable] = skew
		const sendTime = 50200 * millisecond
		outer, inner := site.Connect(45*second, Gateway), site.Connect(sendTime-6*Transit, Timetable)
		outer.Send(sendTime-GatewayDelay, Client, Message{Type: "PlanJourney", CallID: 999, Train: 999}, BothTaps)
		inner.Send(sendTime, Client, getTrain999, ReceiverTap)
		inner.SendControl(sendTime+2*millisecond, Server, packet.RST|packet.ACK)
		outer.Send(sendTime+2*millisecond+GatewayDelay, Server, Message{Type: "ServerError", CallID: 999}, BothTaps)
		checkAnswer(t, explainWithDeltas(t, site, 49*second, 52*second, trace.Query{}),
			"complete; PlanJourney 999 (GetTrain 999 aborted capture_loss@app-1, ServerError)")
	}
}

// The sender's tap holds the datagram on both sides of a tile boundary, and the skew puts both into one tile of the receiver.
func TestMissedDatagramThatAMirrorRepeatsIsRecoveredOnce(t *testing.T) {
	t.Parallel()
	site := NewSite(t, BinaryUDP, 2*millisecond, 100*second)
	site.Offsets[Timetable] = millisecond
	connection := site.Connect(45*second, Timetable)
	for train := range 10 {
		connection.Send(49900*millisecond+time.Duration(train)*5*millisecond, Client, Message{Type: "Alarm", Train: train}, BothTaps)
	}
	connection.Transmit(49999500*time.Microsecond, Client, getTrain999, SenderTap)
	connection.Send(50003*millisecond, Client, getTrain999, SenderTap)
	connection.Send(50004*millisecond, Server, ok999, BothTaps)
	checkAnswer(t, explainWithDeltas(t, site, 49*second, 51*second, selectTrain(999)), "complete; GetTrain 999 capture_loss@app-2 (Ok)")
}
