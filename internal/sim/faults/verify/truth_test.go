package verify

import (
	"testing"

	"kilntrace/internal/engine/trace"
	"kilntrace/internal/sim/faults/history"
	"kilntrace/internal/sim/truth"
)

func TestAcknowledgementWithTheSameFixtureTimeSelectsNoMessage(t *testing.T) {
	const fixtureTime, messageTime, acknowledgementTime = 7, 100, 110
	selector := trueSelector{
		traces:      []truth.Trace{{Steps: []truth.Step{{Evidence: []truth.Evidence{{Host: "host", CaptureTime: fixtureTime}}}}}},
		replayTimes: map[string]map[int64][]int64{"host": {fixtureTime: {messageTime, acknowledgementTime}}},
	}
	for start, expectedCount := range map[trace.Time]int{messageTime: 1, messageTime + 1: 0} {
		selected := selector.selectMessages(history.Query{Query: trace.Query{Start: start, End: 200}}).Selected
		if len(selected) != expectedCount {
			t.Errorf("a window from %d selects %d messages, expected %d", start, len(selected), expectedCount)
		}
	}
}
