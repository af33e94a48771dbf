package catalog

import (
	"slices"
	"testing"

	"kilntrace/internal/base/timeline"
)

func TestTimeBetweenTwoCapturesBecomesAHole(t *testing.T) {
	const second = 1e9
	spans := []Span{{Range: timeline.Range{Start: 10 * second, End: 20 * second}, Epoch: 1}, {Range: timeline.Range{Start: 30 * second, End: 40 * second}, Epoch: 2}}
	first, both := &State{Hosts: map[string]Host{"host": {Spans: spans[:1]}}}, &State{Hosts: map[string]Host{"host": {Spans: spans}}}
	for state, expected := range map[*State][]bool{first: {false, false}, both: {false, true, false}} {
		var areHoles []bool
		for _, absent := range MarkHoles(state.ListUnreadable("host", timeline.Range{End: 50 * second}), state.Hosts["host"].Spans) {
			areHoles = append(areHoles, absent.IsUnreadable())
		}
		if !slices.Equal(areHoles, expected) {
			t.Errorf("of the uncaptured ranges, %v are unreadable, expected %v", areHoles, expected)
		}
	}
	for span, expectsChange := range map[timeline.Range]bool{
		{Start: 5 * second, End: 20 * second}: false, {Start: 19 * second, End: 21 * second}: true, {Start: 22 * second, End: 23 * second}: true,
	} {
		if hasChanged := first.GetCoverageVersion(span, "host") != both.GetCoverageVersion(span, "host"); hasChanged != expectsChange {
			t.Errorf("the second capture changes the version of %v: %t, expected %t", span, hasChanged, expectsChange)
		}
	}
}
