package verify

import (
	"slices"
	"testing"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
)

func TestOnlyUnflushedRangesOfABundleAreMergedAcrossDetails(t *testing.T) {
	t.Parallel()
	makeMissing := func(start, end int64, reason timeline.Reason, detail string) trace.Missing {
		return trace.Missing{Host: "a", Start: trace.Time(start), End: trace.Time(end), Reason: string(reason), Detail: detail}
	}
	unavailable := []trace.Missing{makeMissing(0, 1, timeline.Unavailable, "first"), makeMissing(1, 2, timeline.Unavailable, "second")}
	actual := removeAgentStates(append(slices.Clone(unavailable),
		makeMissing(2, 3, timeline.NotFlushed, "first"), makeMissing(3, 4, timeline.NotFlushed, ""), makeMissing(5, 6, timeline.NotFlushed, "")))
	expected := append(unavailable, makeMissing(2, 4, timeline.NotFlushed, ""), makeMissing(5, 6, timeline.NotFlushed, ""))
	if !slices.Equal(actual, expected) {
		t.Errorf("the ranges are %v, expected %v", actual, expected)
	}
}
