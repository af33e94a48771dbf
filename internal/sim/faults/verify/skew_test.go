package verify

import (
	"testing"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/observe"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/sim/faults/history"
)

func TestSkewBelowTheLimitMayBeNamedOnlyForAnUndatedLossInAPause(t *testing.T) {
	t.Parallel()
	pause := history.Fault{Interval: makeRange(10, 12), Hosts: []string{"a"}, PausesMirror: true}
	offset := history.Fault{Interval: makeRange(0, 20), Skew: 2 * second}
	for name, test := range map[string]struct {
		faults       []history.Fault
		host, detail string
		span         timeline.Range
		isAccepted   bool
	}{
		"undated loss":     {[]history.Fault{pause, offset}, "a", observe.UndatedDetail, makeRange(8, 9), true},
		"no skew":          {[]history.Fault{pause}, "a", observe.UndatedDetail, makeRange(10, 11), false},
		"no pause":         {[]history.Fault{offset}, "a", observe.UndatedDetail, makeRange(10, 11), false},
		"another host":     {[]history.Fault{pause, offset}, "b", observe.UndatedDetail, makeRange(10, 11), false},
		"beyond the skew":  {[]history.Fault{pause, offset}, "a", observe.UndatedDetail, makeRange(7, 9), false},
		"beyond the limit": {[]history.Fault{pause, offset}, "a", "", makeRange(10, 11), false},
	} {
		c := &checker{History: &history.History{Faults: test.faults}}
		missing := trace.Missing{
			Host: test.host, Start: trace.Time(test.span.Start), End: trace.Time(test.span.End), Reason: string(timeline.ClockSkew), Detail: test.detail,
		}
		if actual := c.mayNameAcknowledged(history.Query{}, missing); actual != test.isAccepted {
			t.Errorf("%s: accepted is %t, expected %t", name, actual, test.isAccepted)
		}
	}
}
