package query_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/engine/trace"
	"kilntrace/internal/packets/packet"
	. "kilntrace/internal/sim/journeytest"
)

// checkOutcomes compares the outcomes that step allows, the most probable first.
func checkOutcomes(t *testing.T, step trace.Step, expected ...string) {
	t.Helper()
	var actual []string
	for _, candidate := range step.OutcomeCandidates {
		actual = append(actual, candidate.Outcome)
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("%s has the outcome %q and the candidates %q, expected the candidates %q", step.Type, step.Outcome, actual, expected)
	}
}

func TestSilenceWithinAChunkedBodyIsAFeedOrAHang(t *testing.T) {
	t.Parallel()
	feedFirst, hangFirst := []string{trace.Answered, trace.Unanswered}, []string{trace.Unanswered, trace.Answered}
	for _, test := range []struct {
		mediaType  string
		chunks     []string
		isFailure  bool
		candidates []string
	}{
		{"application/json", nil, true, feedFirst},
		{"application/json", []string{"{}\n"}, true, feedFirst},
		{"text/xml", []string{"<stops><stop>1</stop>", "<stop>2</stop><stop na"}, true, feedFirst},
		{"text/plain", []string{"[INFO] started\n[INFO] loading ro"}, true, feedFirst},
		{"application/json", []string{"[{}\n"}, true, hangFirst},
		{"application/json", []string{"[1,2"}, true, hangFirst},
		{"application/json", []string{`{"stops":`}, true, nil},
		{"application/json", []string{"{}", ""}, false, nil},
		{"text/event-stream", []string{"data: 1\n\n"}, false, nil},
	} {
		t.Run(fmt.Sprint(test.mediaType, test.chunks), func(t *testing.T) {
			t.Parallel()
			site, _, inner := newJourneySite(t, HTTP, 2*millisecond)
			inner.Send(50*second, Client, Message{Type: "GetTrain", Train: 1}, BothTaps)
			inner.SendBytes(50002*millisecond, Server, []byte("HTTP/1.1 200 OK\r\nContent-Type: "+test.mediaType+"\r\nTransfer-Encoding: chunked\r\n\r\n"), BothTaps)
			for index, chunk := range test.chunks {
				inner.SendBytes(50003*millisecond+time.Duration(index)*1200*millisecond, Server, fmt.Appendf(nil, "%x\r\n%s\r\n", len(chunk), chunk), BothTaps)
			}
			checkOutcomes(t, findStep(explainWithDeltas(t, site, 50*second, 51*second, trace.Query{}), "GetTrain"), test.candidates...)
			if count := len(explainWithDeltas(t, site, 50*second, 51*second, failures).Traces); (count > 0) != test.isFailure {
				t.Errorf("a query for failures has %d traces, expected a possible failure: %t", count, test.isFailure)
			}
		})
	}
}

func TestCloseWithoutAReplyAbortsAHalfClosedCall(t *testing.T) {
	t.Parallel()
	runWithCodecs(t, []Codec{HTTP, BinaryTCP}, func(t *testing.T, codec Codec) {
		for _, closeDelay := range []time.Duration{150 * millisecond, 3 * second} {
			for finDelay, outcome := range map[time.Duration]string{millisecond: trace.Aborted, 100 * millisecond: trace.Unanswered} {
				site, _, inner := newJourneySite(t, codec, 2*millisecond)
				inner.Send(50*second, Client, Message{Type: "GetTrain", Train: 1}, BothTaps)
				inner.SendControl(50*second+finDelay, Client, packet.FIN|packet.ACK)
				if closeDelay > second { // otherwise the acknowledgement of the FIN is delayed until the close
					inner.SendControl(50*second+finDelay+millisecond, Server, packet.ACK)
				}
				inner.SendControl(50*second+closeDelay, Server, packet.FIN|packet.ACK)
				checkAnswer(t, explainWithDeltas(t, site, 50*second, 51*second, failures), "complete; GetTrain 1 "+outcome)
			}
		}
	})
}

// A proxy closes the connection of a caller that has cancelled its request.
func TestImmediateAnswerToAnEarlyFINMayBeNoAbort(t *testing.T) {
	t.Parallel()
	site, _, inner := newJourneySite(t, HTTP, 2*millisecond)
	inner.Send(50*second, Client, Message{Type: "GetTrain", Train: 1}, BothTaps)
	inner.SendControl(50001*millisecond, Client, packet.FIN|packet.ACK)
	inner.SendControl(50002*millisecond, Server, packet.FIN|packet.ACK)
	answer := explainWithDeltas(t, site, 50*second, 51*second, failures)
	checkAnswer(t, answer, "complete; GetTrain 1 unanswered")
	checkOutcomes(t, findStep(answer, "GetTrain"), trace.Unanswered, trace.Aborted)
}

// Of three responses that the hole could hold, it holds one.
func TestResponseAfterAHoleInAPipelineIsUncertain(t *testing.T) {
	t.Parallel()
	site, _, inner := newJourneySite(t, HTTP, 2*millisecond)
	for train := range 5 {
		inner.Send(50*second+time.Duration(train)*millisecond, Client, Message{Type: "GetTrain", Train: train}, BothTaps)
	}
	for index, taps := range []Taps{BothTaps, NoTap, BothTaps} {
		inner.Send(50010*millisecond+time.Duration(index)*millisecond, Server, Message{Type: "Ok"}, taps)
	}
	for train := 3; train < 5; train++ {
		checkOutcomes(t, findStep(explainWithDeltas(t, site, 50*second, 51*second, selectTrain(train)), "GetTrain"), trace.Answered, trace.Unanswered)
	}
}

// Windows repeats a refused SYN twice, with the same sequence number.
func TestCallOnAConnectionThatWasFirstRefusedHasItsReply(t *testing.T) {
	t.Parallel()
	runWithCodecs(t, []Codec{HTTP, BinaryTCP}, func(t *testing.T, codec Codec) {
		for _, interval := range []time.Duration{30 * millisecond, 100 * millisecond, 500 * millisecond} {
			site, at := NewSite(t, codec, 2*millisecond, 100*second), 50240*millisecond
			inner := site.ConnectAfterRefusals(Timetable, at, at+interval, at+2*interval)
			inner.Send(at+2*interval+millisecond, Client, Message{Type: "GetTrain", Train: 1}, BothTaps)
			inner.Send(at+2*interval+3*millisecond, Server, Message{Type: "Ok"}, BothTaps)
			checkAnswer(t, explainWithDeltas(t, site, 50*second, 52*second, trace.Query{}), "complete; GetTrain 1 (Ok)")
		}
	})
}

// The connection is older than the history. If the caller never pauses, any number of its requests can be open.
func TestPairsOfAConnectionThatIsNeverIdleAreNotConfident(t *testing.T) {
	t.Parallel()
	for serviceTime, isConfident := range map[time.Duration]bool{2 * millisecond: true, 9 * millisecond: false} {
		site, _, inner := newJourneySite(t, HTTP, serviceTime)
		for train := range 400 {
			at := 50*second + time.Duration(train)*11*millisecond
			inner.Send(at, Client, Message{Type: "GetTrain", Train: train}, BothTaps)
			inner.Send(at+serviceTime, Server, Message{Type: "Ok"}, BothTaps)
		}
		answer := explainWithDeltas(t, site, 54*second, 55*second, selectTrain(390))
		if confidence := findStep(answer, "Ok").Confidence; (confidence >= trace.Confident) != isConfident {
			t.Errorf("service time %s: the reply has the confidence %v, expected a confident one: %t", serviceTime, confidence, isConfident)
		}
	}
}

// The capture lacks the SYN, and the request is the first packet of its tile.
func TestFirstExchangeAfterALongSilenceIsConfident(t *testing.T) {
	t.Parallel()
	for _, serviceTime := range []time.Duration{20 * millisecond, 200 * millisecond} {
		site, _, inner := newJourneySite(t, HTTP, serviceTime)
		site.Filter = func(_ Host, frame packet.Frame) bool { return !NewRange(0, 49*second).Contains(frame.Time) }
		inner.Send(50001*millisecond, Client, Message{Type: "GetTrain", Train: 1}, BothTaps)
		inner.Send(50001*millisecond+serviceTime, Server, Message{Type: "Ok"}, BothTaps)
		if confidence := findStep(explainWithDeltas(t, site, 50*second, 51*second, trace.Query{}), "Ok").Confidence; confidence < trace.Confident {
			t.Errorf("service time %s: the reply has the confidence %v", serviceTime, confidence)
		}
	}
}
