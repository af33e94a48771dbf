package verify

import (
	"slices"
	"testing"

	"kilntrace/internal/base/timeline"
)

func TestUnavailableSourceRelabelsOnlyTheGivenRanges(t *testing.T) {
	unavailable := timeline.Missing{Host: testHost, Range: makeRange(1, 2), Reason: timeline.Unavailable}
	source := unavailableSource{
		source:      &agentSource{pieces: map[string][]piece{testHost: nil}},
		unavailable: []timeline.Missing{unavailable, {Host: "other", Range: makeRange(0, 3)}},
	}
	window, err := source.ReadWindow(t.Context(), testHost, makeRange(0, 3))
	expected := []timeline.Missing{
		{Host: testHost, Range: makeRange(0, 1), Reason: timeline.NotFlushed},
		unavailable,
		{Host: testHost, Range: makeRange(2, 3), Reason: timeline.NotFlushed},
	}
	if err != nil || !slices.Equal(window.Missing, expected) {
		t.Errorf("missing ranges are %v with error %v, expected %v", window.Missing, err, expected)
	}
}

func TestMaskHidesDowntimeButNotTheTimeBeforeACapture(t *testing.T) {
	o := &oracle{source: &agentSource{
		pieces:     map[string][]piece{testHost: nil},
		uncaptured: hostRanges{testHost: {makeRange(0, 1), makeRange(1, 3)}},
		downtime:   hostRanges{testHost: {makeRange(1, 3)}},
	}}
	window, err := o.maskSource(hostRanges{testHost: {makeRange(0, 2)}}).ReadWindow(t.Context(), testHost, makeRange(0, 3))
	expected := []timeline.Missing{
		{Host: testHost, Range: makeRange(0, 1), Reason: timeline.NotCaptured},
		{Host: testHost, Range: makeRange(1, 2), Reason: timeline.NotFlushed},
		{Host: testHost, Range: makeRange(2, 3), Reason: timeline.NotCaptured},
	}
	if err != nil || !slices.Equal(window.Missing, expected) {
		t.Errorf("missing ranges are %v with error %v, expected %v", window.Missing, err, expected)
	}
}
