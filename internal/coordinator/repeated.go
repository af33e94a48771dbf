package coordinator

import (
	"slices"

	"kilntrace/internal/query"
	"kilntrace/internal/timeline"
	"kilntrace/internal/trace"
)

// addRepeatedRanges makes answer partial if a host that the plan selects, or that is in one of the traces,
// passed the plan's window twice after a backward clock step.
func (c *Coordinator) addRepeatedRanges(answer *trace.Answer, plan *query.Plan) {
	missing := c.node.ListRepeatedRanges(plan.Window(), func(host string) bool {
		return plan.Query.Host == host || plan.Query.Host == "" && plan.Query.Trace == "" ||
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
