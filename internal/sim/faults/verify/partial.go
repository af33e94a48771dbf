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
	named, unnamed := groupMissing(missing), hostRanges{}
	for host := range c.byHost {
		sent := c.listRanges(host, func(e *entry) bool { return e.seenAt <= event.Interval.End })
		unnamed[host] = subtractFrom(timeline.Range{End: never}, append(sent, named[host]...))
	}
	c.checkWindowNamed(event, unnamed)
	// Before a host's first upload the cluster cannot tell unsent from uncaptured time, and reads less.
	if getDuration(event.Query.Range()) > maxOrdinaryWindow || !c.areEpochsRegistered(event.Interval.Start) {
		return nil
	}
	return c.checkDependenciesNamed(ctx, o, event, named, unnamed)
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

// checkDependenciesNamed recomputes the answer without the ranges that it named or that were not sent
// yet. If that computation needs an unsent range, the answer had to name it too.
func (c *checker) checkDependenciesNamed(ctx context.Context, o *oracle, event history.Query, named, unnamed hostRanges) error {
	masks := hostRanges{}
	for host := range unnamed {
		masks[host] = slices.Concat(named[host], unnamed[host])
	}
	engine, err := query.NewEngine(o.model, maskedSource{o.source, masks}, query.Options{})
	if err != nil {
		return err
	}
	expected, err := engine.Explain(ctx, event.Query)
	if err != nil {
		return err
	}
	c.report.Counts["partial answers recomputed"]++
	for _, missing := range expected.Missing {
		omitted := intersectRanges(getMissingRange(missing), unnamed[missing.Host])
		if len(omitted) > 0 && missing.Reason != string(timeline.NotCaptured) {
			c.report.AddViolation(WrongMissing, "%s depends on %s of host %s, which was not sent yet, and does not name it",
				describeQuery(event), formatRange(omitted[0]), missing.Host)
		}
	}
	return nil
}
