package coordinator

import (
	"testing"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
)

// steppedNode is a cluster in which the host "stepped" has passed all time twice.
type steppedNode struct{ Node }

func (steppedNode) ListRepeatedRanges(span timeline.Range, isSelected func(string) bool) []timeline.Missing {
	if !isSelected("stepped") {
		return nil
	}
	return []timeline.Missing{{Host: "stepped", Range: span, Reason: timeline.NotCaptured}}
}

func TestAnswerThatDependsOnRepeatedTimeIsPartial(t *testing.T) {
	for _, test := range []struct {
		selectedHost, tracedHost string
		expected                 trace.Status
	}{{"", "other", trace.Partial}, {"stepped", "other", trace.Partial}, {"other", "stepped", trace.Partial}, {"other", "other", trace.Complete}} {
		answer := &trace.Answer{Status: trace.Complete, Traces: []trace.Trace{{Clocks: []trace.Clock{{Host: test.tracedHost}}}}}
		(&Coordinator{node: steppedNode{}}).addRepeatedRanges(answer, trace.Query{Host: test.selectedHost}, timeline.Range{Start: 1, End: 2})
		if answer.Status != test.expected || (len(answer.Missing) > 0) != (test.expected == trace.Partial) {
			t.Errorf("%+v: status %s with the missing ranges %v", test, answer.Status, answer.Missing)
		}
	}
}
