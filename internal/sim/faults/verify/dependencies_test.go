package verify

import (
	"testing"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/sim/faults/history"
)

func TestUnavailableTimeIsAWatermarkOnlyIfAFaultExplainsTwoSilentCollectors(t *testing.T) {
	t.Parallel()
	answer := partialAnswer{
		event: history.Query{Interval: makeRange(5, 6), Collector: "queried"},
		missing: []trace.Missing{
			{Host: "a", Start: trace.Time(4 * second), End: trace.Time(5 * second), Reason: string(timeline.Unavailable), Detail: timeline.SilentCollectorsDetail},
		},
	}
	for name, test := range map[string]struct {
		impaired    []string
		isWatermark bool
	}{
		"none":        {nil, false},
		"another":     {[]string{"first"}, false},
		"two others":  {[]string{"first", "second"}, true},
		"the queried": {[]string{"queried"}, true},
	} {
		c, err := newChecker(&history.History{Faults: []history.Fault{{Interval: makeRange(4, 7), Collectors: test.impaired}}})
		testutil.NoError(t, err)
		if tails, _ := c.listWatermarkTails(answer); len(tails) > 0 != test.isWatermark {
			t.Errorf("%s impaired: the tails are %v, expected one: %t", name, tails, test.isWatermark)
		}
	}
}
