package stitch

import (
	"slices"

	"kilntrace/internal/engine/trace"
)

// formatUnexplainedDelays returns the stalls that any of several components can have caused. The estimated times of the hidden
// steps spread such a delay over all of them.
func (t *tree) formatUnexplainedDelays() (delays []trace.UnexplainedDelay) {
	for _, n := range t.nodes {
		if n.sender == nil || n.sender.Stall == 0 {
			continue
		}
		delay := trace.UnexplainedDelay{Step: n.id, Host: t.getHostName(n.from), DurationNS: n.sender.Stall}
		for pending := []*node{n}; len(pending) > 0; pending = pending[1:] {
			if name := t.getComponentName(pending[0].from); !slices.Contains(delay.Components, name) {
				delay.Components = append(delay.Components, name)
			}
			for _, earlier := range pending[0].after {
				if earlier.isHidden() && !slices.Contains(pending, earlier) {
					pending = append(pending, earlier)
				}
			}
		}
		if slices.Sort(delay.Components); len(delay.Components) > 1 {
			delays = append(delays, delay)
		}
	}
	return delays
}

// estimateStallLocation returns the most that may be stated for a stall at the receiver of message, which explains failure. If message
// is hidden, no packet shows whether its receiver, one of that one's callees or a caller waited.
func (t *tree) estimateStallLocation(message, failure *node) float64 {
	switch {
	case !message.isHidden():
		return 1
	case t.hasContinuation(message):
		return conflictConfidence
	}
	return failure.step.CauseConfidence
}
