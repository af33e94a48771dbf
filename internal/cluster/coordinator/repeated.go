package coordinator

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
)

// addRepeatedRanges makes answer partial if a host that request selects, or that is in one of the traces,
// passed window twice after a backward clock step.
func (c *Coordinator) addRepeatedRanges(answer *trace.Answer, request trace.Query, window timeline.Range) {
	missing := c.node.ListRepeatedRanges(window, func(host string) bool {
		return request.Host == host || request.Host == "" && request.Trace == "" ||
			slices.ContainsFunc(answer.Traces, func(found trace.Trace) bool {
				return slices.ContainsFunc(found.Clocks, func(clock trace.Clock) bool { return clock.Host == host })
			})
	})
	if len(missing) == 0 || answer.Status == trace.Refused {
		return
	}
	for _, absent := range answer.Missing {
		span := timeline.Range{Start: int64(absent.Start), End: int64(absent.End)}
		missing = append(missing, timeline.Missing{Host: absent.Host, Range: span, Reason: timeline.Reason(absent.Reason)})
	}
	answer.Status, answer.Missing = trace.Partial, trace.ConvertMissing(timeline.NormalizeMissing(missing))
}
