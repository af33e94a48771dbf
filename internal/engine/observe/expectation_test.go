package observe

import (
	"testing"

	"kilntrace/internal/model/wire"
)

func TestRecoveredActivationsAreNoSignOfAFilter(t *testing.T) {
	r := &reader{Observer: &Observer{getRequirements: func() [][]requirement { return [][]requirement{{{Trigger: 0}}} }}}
	for origin, expected := range map[wire.Origin]int{wire.Captured: 1, wire.Recovered: 0} {
		events := make([]wire.Event, 2)
		reply := &events[1]
		reply.Type, reply.Outbound, reply.Call, reply.Origin = 1, true, &wire.Ref{}, origin
		if groups := r.countSuccesses(events, []int32{-1, 0}); len(groups) != expected {
			t.Errorf("a reply of origin %v gives %d groups, expected %d", origin, len(groups), expected)
		}
	}
}
