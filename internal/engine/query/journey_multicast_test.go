package query_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/engine/trace"
	. "kilntrace/internal/sim/journeytest"
)

// newMulticastSite returns a site with three taps, whose gateway sends an Alarm to a group every 50 ms from 50 s on. Component 4
// is on its own host. describe gives the id of the receiver of each train's Alarm, and the taps that miss it. desk gets
// the reply to a call instead.
func newMulticastSite(t *testing.T, describe func(train int) (receiverID byte, missedBy []Host)) *Site {
	const addressOffset, receiverOffset = 30, 49
	site := NewEditedSite(t, BinaryUDP, 2*millisecond, 100*second,
		strings.NewReplacer("components:\n", "components:\n  - {id: 4, name: display, class: Timetable, host: app-1, peers: []}\n"))
	site.CaptureOffice()
	outer, inner := site.Connect(0, Gateway), site.Connect(0, Timetable)
	for train := range 60 {
		at, message := 50*second+time.Duration(train)*50*millisecond, Message{Type: "Alarm", Train: train}
		receiverID, missedBy := describe(train)
		if receiverID == 1 {
			site.Misses, site.Alter = nil, nil
			outer.Send(at-millisecond, Client, Message{Type: "PlanJourney", CallID: train, Train: train}, BothTaps)
			message = Message{Type: "ServerError", CallID: train}
		}
		var sent []byte
		site.Misses = func(host Host, _ time.Duration) bool { return slices.Contains(missedBy, host) }
		site.Alter = func(_ Host, _ time.Duration, frame []byte) {
			copy(frame, sent)
			copy(frame[addressOffset:], []byte{233, 252, 0, 1})
			frame[receiverOffset], sent = receiverID, frame
		}
		inner.Send(at, Client, message, BothTaps)
		outer.Send(at, Server, message, ReceiverTap)
	}
	return site
}

// The first datagram of each tile is for timetable.
func TestMulticastIsRecoveredOnlyFromTheTapOfItsReceiver(t *testing.T) {
	for expected, missedBy := range map[string][]Host{
		"complete; PlanJourney 31 (ServerError capture_loss@app-1)": {Gateway},
		"complete; PlanJourney 31 (?)":                              {Gateway, Office},
	} {
		site := newMulticastSite(t, func(train int) (byte, []Host) {
			if train == 31 {
				return 1, missedBy
			} else if train%5 == 1 {
				return 1, nil
			}
			return 3, nil
		})
		checkAnswer(t, explainWithDeltas(t, site, 51*second, 52*second, selectTrain(31)), expected)
	}
}

func TestMulticastFailureToTheSendersHostIsNotOmittedSilently(t *testing.T) {
	site := newMulticastSite(t, func(train int) (byte, []Host) {
		if train == 11 {
			return 4, nil
		}
		return 3, nil
	})
	answer := explainWithDeltas(t, site, 50540*millisecond, 50560*millisecond, failures)
	checkStatus(t, answer, "partial not_understood")
	checkAnswer(t, site.Explain(52540*millisecond, 52560*millisecond, trace.Query{}), "complete; Alarm 51")
	testutil.ExpectFailure(t, "local-multicast", func(t testing.TB) { checkAnswer(t, answer, "complete; Alarm 11") })
}
