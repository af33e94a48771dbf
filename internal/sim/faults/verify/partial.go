package verify

import (
	"context"
	"maps"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/engine/observe"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/sim/faults/history"
)

const (
	// maxOrdinaryWindow is the longest window that a collector may not refuse for its size alone.
	maxOrdinaryWindow = 10 * time.Second
	// maxInjectedSkew is how far from a fault with ExceedsSkew the ranges that it affects can lie.
	maxInjectedSkew = int64(10 * time.Second)
)

// hostRanges maps a host to ranges.
type hostRanges = map[string][]timeline.Range

func getMissingRange(missing trace.Missing) timeline.Range {
	return timeline.Range{Start: int64(missing.Start), End: int64(missing.End)}
}

// groupMissing returns the ranges of list that have none of the excluded reasons.
func groupMissing(list []trace.Missing, excluded ...timeline.Reason) hostRanges {
	ranges := hostRanges{}
	for _, missing := range list {
		if !slices.Contains(excluded, timeline.Reason(missing.Reason)) {
			ranges[missing.Host] = append(ranges[missing.Host], getMissingRange(missing))
		}
	}
	return ranges
}

// checkPartial checks that the partial answer encoded, which names the ranges in missing, names enough.
func (c *checker) checkPartial(ctx context.Context, o *oracle, event history.Query, missing []trace.Missing,
	encoded []byte) error {
	// Those ranges are not absent.
	named := groupMissing(missing, timeline.ClockSkew, timeline.NotUnderstood)
	unsent := hostRanges{}
	for host := range c.byHost {
		sent := c.listRanges(host, func(e *entry) bool { return e.seenAt <= event.Interval.End })
		unsent[host] = subtractFrom(timeline.Range{End: noTime}, sent)
	}
	c.checkWindowNamed(event, subtractByHost(unsent, named))
	// Before a host's first upload the cluster cannot distinguish unsent from uncaptured time, and reads less.
	if getDuration(event.Query.Range()) > maxOrdinaryWindow || !c.areEpochsRegistered(event.Interval.Start) {
		return nil
	}
	expected, err := o.explainWithout(ctx, event.Query, unsent)
	if err != nil {
		return err
	}
	if slices.Equal(missing, expected.Missing) {
		c.compareAnswers(event, encoded, expected)
		return nil
	}
	omitted := findNeeded(expected, subtractByHost(unsent, named))
	transient := groupMissing(missing, timeline.ClockSkew, timeline.NotUnderstood, timeline.NotCaptured)
	transient = subtractByHost(transient, c.listKnownDowntime(event.Interval.Start))
	return c.checkDependenciesNamed(ctx, o, partialAnswer{
		event:   event,
		missing: missing,
		encoded: encoded,
		unsent:  unsent,
		named:   transient,
	}, omitted)
}

// listKnownDowntime returns the downtime that was acknowledged before deadline. An answer that names it as not flushed
// must not hide it from the oracle.
func (c *checker) listKnownDowntime(deadline int64) hostRanges {
	downtime := hostRanges{}
	for host := range c.byHost {
		downtime[host] = c.listRanges(host, func(e *entry) bool {
			return e.Uncovered && e.storedAt < deadline && slices.Contains(e.outcomes, api.Stored)
		})
	}
	return downtime
}

// checkNamedRanges checks that no named range was acknowledged before the query and within reach.
func (c *checker) checkNamedRanges(event history.Query, list []trace.Missing) {
	for _, missing := range list {
		var flushed []timeline.Range
		for _, e := range c.byHost[missing.Host] {
			if e.storedAt < event.Interval.Start {
				flushed = append(flushed, c.listPromisedRanges(e)...)
			}
		}
		wrong := intersectRanges(getMissingRange(missing), flushed)
		if len(wrong) > 0 && !c.mayNameAcknowledged(event, missing) {
			c.report.AddViolation(WrongMissing, "%s names %s of host %s as %s, but it was acknowledged before",
				describeQuery(event), formatRange(wrong[0]), missing.Host, missing.Reason)
		}
	}
}

// mayNameAcknowledged reports whether a fault allows the answer to event to name acknowledged data in missing.
func (c *checker) mayNameAcknowledged(event history.Query, missing trace.Missing) bool {
	switch timeline.Reason(missing.Reason) {
	case timeline.NotCaptured, timeline.Expired:
		return false
	case timeline.ClockSkew, timeline.NotUnderstood: // above the skew limit, a host can seem to lack its peers' traffic
		nearby := timeline.Range{
			Start: int64(missing.Start) - maxInjectedSkew, End: int64(missing.End) + maxInjectedSkew,
		}
		return slices.ContainsFunc(c.listFaults(nearby), func(fault history.Fault) bool {
			return fault.ExceedsSkew || explainsByPause(fault, missing) || c.hidesFirstPackets(fault, missing)
		})
	default:
		return !event.Final && !c.mustReachData(event.Collector, event.Interval)
	}
}

// explainsByPause reports whether missing is time that is not understood because fault paused the mirror of its host.
func explainsByPause(fault history.Fault, missing trace.Missing) bool {
	span := getMissingRange(missing)
	return fault.PausesMirror && missing.Reason == string(timeline.NotUnderstood) &&
		slices.Contains(fault.Hosts, missing.Host) && fault.Interval.Widen(timeline.TileLength).Intersect(span) == span
}

// hidesFirstPackets reports whether missing is the undated loss that fault causes under a skew below the limit: it paused the mirror of
// that host no further than the skew from missing.
func (c *checker) hidesFirstPackets(fault history.Fault, missing trace.Missing) bool {
	span := getMissingRange(missing)
	return fault.PausesMirror && missing.Detail == observe.UndatedDetail && slices.Contains(fault.Hosts, missing.Host) &&
		slices.ContainsFunc(c.Faults, func(offset history.Fault) bool {
			return offset.Skew > 0 && fault.Interval.Widen(offset.Skew+timeline.TileLength).Intersect(span) == span
		})
}

// checkWindowNamed checks that the query's window has no range that was neither sent nor named.
func (c *checker) checkWindowNamed(event history.Query, unnamed hostRanges) {
	for _, host := range slices.Sorted(maps.Keys(unnamed)) {
		omitted := intersectRanges(event.Query.Range(), unnamed[host])
		if len(omitted) > 0 && (event.Query.Host == "" || event.Query.Host == host) {
			c.report.AddViolation(WrongMissing, "%s does not name %s of host %s, which was deleted or not sent yet",
				describeQuery(event), formatRange(omitted[0]), host)
		}
	}
}

// areEpochsRegistered reports whether every epoch with an acknowledgement had its first before deadline.
func (c *checker) areEpochsRegistered(deadline int64) bool {
	isRegistered := map[uint64]bool{}
	for _, e := range c.byID {
		if e.storedAt != noTime {
			isRegistered[e.Epoch] = isRegistered[e.Epoch] || e.storedAt < deadline
		}
	}
	return !slices.Contains(slices.Collect(maps.Values(isRegistered)), false)
}

// explainWithout answers request while the ranges of masks are not flushed.
func (o *oracle) explainWithout(ctx context.Context, request trace.Query, masks ...hostRanges) (*trace.Answer, error) {
	return o.explainFrom(ctx, request, o.maskSource(masks...))
}

func (o *oracle) maskSource(masks ...hostRanges) capture.Source {
	var source capture.Source = o.source
	for _, mask := range masks {
		source = maskedSource{source, mask, o.source.downtime}
	}
	return source
}

func (o *oracle) explainFrom(ctx context.Context, request trace.Query, source capture.Source) (*trace.Answer, error) {
	engine, err := query.NewEngine(o.model, source, query.Options{})
	if err != nil {
		return nil, err
	}
	return engine.Explain(ctx, request)
}

// findNeeded returns the captured parts of candidates that answer names as missing.
func findNeeded(answer *trace.Answer, candidates hostRanges) hostRanges {
	needed := groupMissing(answer.Missing, timeline.NotCaptured)
	return subtractByHost(candidates, subtractByHost(candidates, needed))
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
