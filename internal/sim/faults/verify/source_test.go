package verify

import (
	"slices"
	"testing"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/packets/segment"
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

// A second agent has declared downtime, whose packets the first agent delivers later.
func TestDowntimeLastsUntilItsPacketsArrive(t *testing.T) {
	c := &checker{ledger: &ledger{byHost: map[string][]*entry{testHost: {
		{Header: segment.Header{Epoch: 1, Range: makeRange(0, 2)}, storedAt: 2},
		{Header: segment.Header{Epoch: 2, Range: makeRange(1, 2), Uncovered: true}, storedAt: 1},
	}}}}
	for instant, expected := range map[int64][]timeline.Missing{
		0: nil, 1: {{Host: testHost, Range: makeRange(1, 2), Reason: timeline.NotCaptured, Detail: timeline.HoleDetail}}, 2: nil,
	} {
		absent, downtime := c.listAbsentRanges(func(e *entry) bool { return e.storedAt <= instant })
		if isAbsent := len(intersectRanges(makeRange(1, 2), absent[testHost])) > 0; isAbsent != (instant < 2) || !slices.Equal(downtime, expected) {
			t.Errorf("at instant %d, %v is absent and the downtime is %v, expected %v", instant, absent, downtime, expected)
		}
	}
}
