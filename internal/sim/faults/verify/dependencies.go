package verify

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/sim/faults/history"
)

// maxWatermarkAge is how long before its start a query's watermarks can have been read.
const maxWatermarkAge = int64(time.Second)

// partialAnswer is an answer whose missing ranges differ from those that the oracle has with all that was sent.
type partialAnswer struct {
	event         history.Query
	missing       []trace.Missing
	encoded       []byte
	unsent, named hostRanges
}

// checkDependenciesNamed checks that answer names each unsent range that it needs. The oracle needs omitted if it has
// all that was sent. The query may have seen less, so a range counts only if the oracle also needs it in each view that
// the query may have had.
func (c *checker) checkDependenciesNamed(ctx context.Context, o *oracle, answer partialAnswer,
	omitted hostRanges) error {
	c.report.Counts["answers partial and recomputed"]++
	fromFirst, fromLast := c.listWatermarkTails(answer)
	for _, tails := range []hostRanges{nil, fromFirst, fromLast} {
		if len(omitted) == 0 {
			return nil
		}
		recomputed, err := o.explainWithout(ctx, answer.event.Query, answer.unsent, answer.named, tails)
		if err != nil {
			return err
		}
		omitted = findNeeded(recomputed, omitted)
	}
	if len(omitted) == 0 {
		return nil
	}
	var isExplained bool
	var err error
	if len(c.listImpaired(answer.event.Interval)) > 0 { // otherwise no range can be unavailable
		isExplained, err = o.reproduceAnswer(ctx, answer, fromFirst)
	}
	if err == nil && !isExplained {
		isExplained, err = c.findEarlierWatermark(ctx, o, answer, fromFirst)
	}
	if err == nil && !isExplained {
		isExplained, err = c.findEarlierPoll(ctx, o, answer)
	}
	if err == nil && !isExplained {
		host := slices.Min(slices.Collect(maps.Keys(omitted)))
		c.report.AddViolation(WrongMissing, "%s depends on %s of host %s, which was not sent yet, and does not name it",
			describeQuery(answer.event), formatRange(omitted[host][0]), host)
	}
	return err
}

// listWatermarkTails returns, for each host of which answer names unflushed time, all time from the tile of the first
// such range, and all time from the last. A query reads nothing above the watermark that it fixed at its start. That
// watermark precedes the first range, unless holes below it are named too. No tail covers what was acknowledged before.
// While two collectors do not respond, the time above a watermark is unavailable instead of unflushed. That counts only
// if a fault explains it.
func (c *checker) listWatermarkTails(answer partialAnswer) (fromFirst, fromLast hostRanges) {
	fromFirst, fromLast = hostRanges{}, hostRanges{}
	mayMeetSilence := !c.mustAnswer(answer.event.Collector, answer.event.Interval)
	for _, missing := range answer.missing { // in time order
		if missing.Reason != string(timeline.NotFlushed) && (missing.Detail != timeline.SilentCollectorsDetail || !mayMeetSilence) {
			continue
		}
		storedEnd := int64(0)
		for _, e := range c.byHost[missing.Host] {
			if e.storedAt < answer.event.Interval.Start {
				storedEnd = max(storedEnd, e.Range.End)
			}
		}
		start := int64(missing.Start)
		if fromFirst[missing.Host] == nil {
			fromFirst[missing.Host] = makeTail(max(storedEnd, timeline.TileAt(start).Range().Start))
		}
		fromLast[missing.Host] = makeTail(max(storedEnd, start))
	}
	return fromFirst, fromLast
}

func makeTail(start int64) []timeline.Range { return []timeline.Range{{Start: start, End: noTime}} }

// reproduceAnswer reports whether the oracle gives exactly the bytes of answer without tails, if the ranges that answer names
// as unavailable have that reason. The engine evaluates the relevance of each missing range by itself, so it can drop an
// irrelevant one that would have been merged with its neighbour if both were not flushed. The ranges of downtime lie in tails, and keep their reason.
func (o *oracle) reproduceAnswer(ctx context.Context, answer partialAnswer, tails hostRanges, downtime ...timeline.Missing) (bool, error) {
	source := unavailableSource{source: o.maskSource(answer.unsent, answer.named, tails), unavailable: downtime}
	for _, missing := range answer.missing {
		if missing.Reason == string(timeline.Unavailable) {
			source.unavailable = append(source.unavailable, timeline.Missing{
				Host: missing.Host, Range: getMissingRange(missing), Reason: timeline.Unavailable,
				Detail: missing.Detail,
			})
		}
	}
	recomputed, err := o.explainFrom(ctx, answer.event.Query, source)
	return err == nil && bytes.Equal(answer.encoded, recomputed.AppendJSON(nil)), err
}

// findEarlierWatermark reports whether the oracle gives exactly the bytes of answer if one host's watermark lies before
// one of the segments that it had sent. An answer does not state the watermark of a host that it does not name.
func (c *checker) findEarlierWatermark(ctx context.Context, o *oracle, answer partialAnswer,
	tails hostRanges) (bool, error) {
	for host, entries := range c.byHost {
		for _, e := range entries {
			if e.seenAt > answer.event.Interval.End || e.storedAt < answer.event.Interval.Start-maxWatermarkAge {
				continue
			}
			recomputed, err := o.explainWithout(ctx, answer.event.Query, answer.unsent, answer.named, tails,
				hostRanges{host: makeTail(e.Range.Start)})
			if err != nil || bytes.Equal(answer.encoded, recomputed.AppendJSON(nil)) {
				return err == nil, err
			}
		}
	}
	return false, nil
}

// findEarlierPoll reports whether the oracle gives exactly the bytes of answer with only the segments that had been sent, or
// acknowledged, at some instant of the query. The watermarks of all hosts are then earlier than at its end.
func (c *checker) findEarlierPoll(ctx context.Context, o *oracle, answer partialAnswer) (bool, error) {
	for _, getTime := range []func(*entry) int64{func(e *entry) int64 { return e.seenAt }, func(e *entry) int64 { return e.storedAt }} {
		var instants []int64
		for _, e := range c.byID {
			if answer.event.Interval.Contains(getTime(e)) {
				instants = append(instants, getTime(e))
			}
		}
		slices.Sort(instants)
		for _, instant := range slices.Backward(instants) {
			absent, downtime := c.listAbsentRanges(func(e *entry) bool { return getTime(e) < instant })
			if isEqual, err := o.reproduceAnswer(ctx, answer, absent, downtime...); err != nil || isEqual {
				return isEqual, err
			}
		}
	}
	return false, nil
}

// listAbsentRanges returns the time for which no captured segment has arrived, and the part of it that an arrived segment declares as
// downtime. After a takeover, a later segment of the other agent can still supply that part.
func (c *checker) listAbsentRanges(hasArrived func(*entry) bool) (absent hostRanges, downtime []timeline.Missing) {
	absent = hostRanges{}
	for host := range c.byHost {
		captured := c.listRanges(host, func(e *entry) bool { return !e.Uncovered && hasArrived(e) })
		absent[host] = subtractFrom(timeline.Range{End: noTime}, captured)
		for _, span := range timeline.SubtractRanges(c.listRanges(host, hasArrived), captured) {
			declared := []timeline.Missing{{Host: host, Range: span, Reason: timeline.NotCaptured}}
			downtime = append(downtime, timeline.MarkHoles(declared, c.getLiveExtent(host))...)
		}
	}
	return absent, downtime
}
