package query_test

import (
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/packets/packet"
	. "kilntrace/internal/sim/journeytest"
)

// explainBoundaryReceipt explains a reply that only its sender's tap holds. It is sent distance before the receiver's coverage
// ends for reason. It arrives after transit; the usual one is 50 µs, with an uncertainty of 10 µs.
func explainBoundaryReceipt(t *testing.T, reason timeline.Reason, distance, transit time.Duration) *trace.Answer {
	const coverageEnd = 56 * second
	site, outer, inner := newJourneySite(t, BinaryTCP, 2*millisecond)
	AddJourneys(outer, inner, listJourneys(119, 50*millisecond, 2*millisecond)...)
	sendTime := coverageEnd - distance
	inner.Send(sendTime-2*millisecond, Client, Message{Type: "GetTrain", CallID: 999, Train: 999}, BothTaps)
	inner.SendUnacknowledged(sendTime, Server, Message{Type: "Ok", CallID: 999, Train: 999}, SenderTap)
	inner.SendControl(sendTime+transit+10*time.Microsecond, Client, packet.ACK)
	site.RemoveRange(Gateway, coverageEnd, 100*second, reason)
	return explainWithDeltas(t, site, 50*second, coverageEnd, selectTrain(999))
}

func TestReceiptThatMayLieInAbsentCoverageIsNoCaptureLoss(t *testing.T) {
	checkGapCount := func(t testing.TB, answer *trace.Answer, expected int) {
		t.Helper()
		if answer.Status != trace.Partial || len(answer.Traces) != 1 || len(answer.Traces[0].Gaps) != expected {
			t.Errorf("answer %s, expected a partial one with one trace and %d gaps", answer.AppendJSON(nil), expected)
		}
	}
	for _, reason := range []timeline.Reason{timeline.Expired, timeline.NotCaptured, timeline.NotFlushed} {
		checkGapCount(t, explainBoundaryReceipt(t, reason, 55*time.Microsecond, Transit), 0)
		checkGapCount(t, explainBoundaryReceipt(t, reason, 10*millisecond, Transit), 1)
	}
	// A captured acknowledgement proves that the reply arrived in covered time. A delayed one has none.
	checkGapCount(t, explainBoundaryReceipt(t, timeline.Expired, 120*time.Microsecond, Transit), 1)
	checkGapCount(t, explainBoundaryReceipt(t, timeline.Expired, 120*time.Microsecond, millisecond), 0)
}
