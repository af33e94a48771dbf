package query_test

import (
	"strings"
	"testing"
	"time"

	"kilntrace/internal/engine/trace"
	. "kilntrace/internal/sim/journeytest"
)

// sendAlarms sends an alarm for each of trains, 2 ms apart.
func sendAlarms(connection *Connection, start time.Duration, taps Taps, trains ...int) {
	for index, train := range trains {
		connection.Send(start+time.Duration(index)*2*millisecond, Client, Message{Type: "Alarm", Train: train}, taps)
	}
}

// The sender starts again with the same port and sequence numbers. One that resends its datagrams gives the same packets.
func TestEqualDatagramsOfARestartedSenderAreStepsOrNamed(t *testing.T) {
	t.Parallel()
	for _, firstNumber := range []uint32{0, 1, 77} {
		for _, delay := range []time.Duration{30 * millisecond, 150 * millisecond, 400 * millisecond, 1500 * millisecond} {
			for _, trains := range [][]int{{0, 1, 2}, {9, 1, 2}} {
				site, _, inner := newJourneySite(t, BinaryUDP, 2*millisecond)
				sendAlarms(inner.WithSequence(firstNumber), 50*second, BothTaps, 0, 1, 2)
				sendAlarms(inner.WithSequence(firstNumber), 50*second+delay, BothTaps, trains...)
				answer := explainWithDeltas(t, site, 49*second, 56*second, trace.Query{})
				isNamed := len(answer.Missing) > 0 && strings.Contains(answer.Missing[0].Detail, "restarted")
				if isNamed != (delay < second) || !isNamed && len(answer.Traces) != 6 {
					t.Errorf("firstNumber %d, delay %s, trains %v: the answer is %q", firstNumber, delay, trains, DescribeAnswer(answer))
				}
			}
		}
	}
}

func TestRepeatedDatagramsThatNoRestartExplainsAreCopies(t *testing.T) {
	t.Parallel()
	site, _, inner := newJourneySite(t, BinaryUDP, 2*millisecond)
	sendAlarms(inner, 45*second, BothTaps, 9)
	resender := *inner
	sendAlarms(inner, 50*second, BothTaps, 0, 1)
	sendAlarms(&resender, 50100*millisecond, BothTaps, 0, 1)
	checkAnswer(t, site.Explain(49*second, 56*second, trace.Query{}), "complete; Alarm 0; Alarm 1")

	site, _, inner = newJourneySite(t, BinaryUDP, 2*millisecond)
	sendAlarms(inner.WithSequence(0), 50*second, BothTaps, 0, 1)
	sendAlarms(inner.WithSequence(0), 50100*millisecond, ReceiverTap, 0, 1)
	checkAnswer(t, site.Explain(49*second, 56*second, trace.Query{}), "complete; Alarm 0; Alarm 1")
}
