package verify

import (
	"context"
	"maps"
	"slices"
	"time"

	"kilntrace/internal/query"
	"kilntrace/internal/sim/faults/history"
	"kilntrace/internal/timeline"
	"kilntrace/internal/trace"
)

// maxOrdinaryWindow is the longest window that a collector may not refuse for its size alone.
const maxOrdinaryWindow = 10 * time.Second

// hostRanges maps a host to ranges.
type hostRanges = map[string][]timeline.Range

func getMissingRange(missing trace.Missing) timeline.Range {
	return timeline.Range{Start: int64(missing.Start), End: int64(missing.End)}
}

func groupMissing(list []trace.Missing) hostRanges {
	ranges := hostRanges{}
	for _, missing := range list {
		ranges[missing.Host] = append(ranges[missing.Host], getMissingRange(missing))
	}
	return ranges
}

// checkPartial checks that a partial answer names neither too much nor too little.
func (c *checker) checkPartial(ctx context.Context, o *oracle, event history.Query, missing []trace.Missing) error {
	c.checkNamedRanges(event, missing)
	named, unsent := groupMissing(missing), hostRanges{}
	for host := range c.byHost {
		sent := c.listRanges(host, func(e *entry) bool { return e.seenAt <= event.Interval.End })
		unsent[host] = subtractFrom(timeline.Range{End: never}, sent)
	}
	c.checkWindowNamed(event, subtractByHost(unsent, named))
	// Before a host's first upload the cluster cannot tell unsent from uncaptured time, and reads less.
	if getDuration(event.Query.Range()) > maxOrdinaryWindow || !c.areEpochsRegistered(event.Interval.Start) {
		return nil
	}
	return c.checkDependenciesNamed(ctx, o, event, named, unsent)
}

// checkNamedRanges checks that no named range was acknowledged before the query and within reach.
func (c *checker) checkNamedRanges(event history.Query, list []trace.Missing) {
	mustReachData := event.Final || c.mustReachData(event.Collector, event.Interval)
	for _, missing := range list {
		flushed := c.listRanges(missing.Host, func(e *entry) bool { return !e.Uncovered && e.storedAt < event.Interval.Start })
		wrong := intersectRanges(getMissingRange(missing), flushed)
		rule := Availability
		if missing.Reason == string(timeline.NotCaptured) {
			rule = WrongMissing // no fault excuses this
		}
		if len(wrong) > 0 && (mustReachData || rule == WrongMissing) {
			c.report.AddViolation(rule, "%s names %s of host %s as %s, but it was acknowledged before",
				describeQuery(event), formatRange(wrong[0]), missing.Host, missing.Reason)
		}
	}
}

// checkWindowNamed checks that the query's window has no range that was neither sent nor named.
func (c *checker) checkWindowNamed(event history.Query, unnamed hostRanges) {
	for _, host := range slices.Sorted(maps.Keys(unnamed)) {
		omitted := intersectRanges(event.Query.Range(), unnamed[host])
		if len(omitted) > 0 && (event.Query.Host == "" || event.Query.Host == host) {
			c.report.AddViolation(WrongMissing, "%s does not name %s of host %s, which was not sent yet", describeQuery(event), formatRange(omitted[0]), host)
		}
	}
}

// areEpochsRegistered reports whether every epoch with an acknowledgement had its first before deadline.
func (c *checker) areEpochsRegistered(deadline int64) bool {
	isRegistered := map[uint64]bool{}
	for _, e := range c.byID {
		if e.storedAt != never {
			isRegistered[e.Epoch] = isRegistered[e.Epoch] || e.storedAt < deadline
		}
	}
	return !slices.Contains(slices.Collect(maps.Values(isRegistered)), false)
}

// checkDependenciesNamed checks that the answer names each unsent range that it needs. A named range may
// have arrived during the query, so a range counts as needed if the oracle needs it both without the
// named ranges and with those of them that were sent.
func (c *checker) checkDependenciesNamed(ctx context.Context, o *oracle, event history.Query, named, unsent hostRanges) error {
	c.report.Counts["partial answers recomputed"]++
	sentSource, omitted := maskedSource{o.source, unsent}, subtractByHost(unsent, named)
	for _, source := range []maskedSource{{sentSource, named}, sentSource} {
		needed, err := o.findUnavailable(ctx, source, event.Query)
		if omitted = subtractByHost(omitted, subtractByHost(omitted, needed)); err != nil || len(omitted) == 0 {
			return err
		}
	}
	host := slices.Min(slices.Collect(maps.Keys(omitted)))
	c.report.AddViolation(WrongMissing, "%s depends on %s of host %s, which was not sent yet, and does not name it",
		describeQuery(event), formatRange(omitted[host][0]), host)
	return nil
}

// findUnavailable returns the captured ranges that request needs and source lacks.
func (o *oracle) findUnavailable(ctx context.Context, source maskedSource, request trace.Query) (hostRanges, error) {
	engine, err := query.NewEngine(o.model, source, query.Options{})
	if err != nil {
		return nil, err
	}
	answer, err := engine.Explain(ctx, request)
	if err != nil {
		return nil, err
	}
	return groupMissing(slices.DeleteFunc(answer.Missing, func(missing trace.Missing) bool { return missing.Reason == string(timeline.NotCaptured) })), nil
}

// subtractByHost returns the parts of from outside removed, for the hosts that have any.
func subtractByHost(from, removed hostRanges) hostRanges {
	remaining := hostRanges{}
	for host, ranges := range from {
		if parts := timeline.SubtractRanges(ranges, timeline.MergeRanges(slices.Clone(removed[host]))); len(parts) > 0 {
			remaining[host] = parts
		}
	}
	return remaining
}
