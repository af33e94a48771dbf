package verify

import (
	"maps"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/sim/faults/history"
)

func (c *checker) listAudits(host string) []history.Audit {
	return slices.DeleteFunc(slices.Clone(c.Audits), func(audit history.Audit) bool { return audit.Host != host })
}

// checkDurability checks that each acknowledged segment of host has its copies at the end, and that
// every collector serves it.
func (c *checker) checkDurability(host string) {
	audits := c.listAudits(host)
	acknowledged := slices.DeleteFunc(slices.Clone(c.byHost[host]), func(e *entry) bool { return e.storedAt == noTime })
	if len(audits) == 0 || len(acknowledged) == 0 {
		c.report.AddViolation(Incomplete, "host %s has %d audits and %d acknowledged segments", host, len(audits),
			len(acknowledged))
		return
	}
	for _, audit := range audits {
		c.checkAudit(audit, audits[0])
	}
	served := map[history.SegmentID][]timeline.Range{}
	for _, piece := range audits[0].Pieces {
		served[piece.Segment] = append(served[piece.Segment], piece.Range)
	}
	c.report.Counts["segments acknowledged"] += len(acknowledged)
	for _, e := range acknowledged {
		// Where one agent took over from another, a part of the segment may belong to the other.
		shared := c.listCededRanges(e, audits[0])
		switch {
		case e.holderCount == 0:
			c.report.AddViolation(LostSegment, "%v was acknowledged at %s and is on no collector", e,
				formatTime(e.storedAt))
		case !e.Uncovered && (len(served[e.id]) == 0 ||
			len(subtractFrom(e.Range, append(shared, served[e.id]...))) > 0):
			c.report.AddViolation(LostSegment, "%v was acknowledged at %s and is not served", e, formatTime(e.storedAt))
		case e.holderCount < min(history.CopyCount, len(audits)):
			c.report.AddViolation(CopiesRestored, "%v has %d copies", e, e.holderCount)
		}
	}
}

// listCededRanges returns the time that e need not serve: audit serves it from another epoch, or that epoch has it as
// downtime or in a segment that was not rejected. Time that both epochs captured and were refused is lost. A segment with
// the outcome api.Stored cedes nothing.
func (c *checker) listCededRanges(e *entry, audit history.Audit) []timeline.Range {
	if slices.Contains(e.outcomes, api.Stored) {
		return nil
	}
	ceded := c.listRanges(e.Host, func(other *entry) bool {
		isRejected := slices.Contains(other.outcomes, api.NotOwned) ||
			!other.Uncovered && slices.Contains(other.outcomes, api.PartlyOwned)
		return other.Epoch != e.Epoch && other.Range.Overlaps(e.Range) && !isRejected
	})
	for _, piece := range audit.Pieces {
		if other := c.byID[piece.Segment]; other != nil && other.Epoch != e.Epoch && piece.Overlaps(e.Range) {
			ceded = append(ceded, piece.Intersect(other.Range))
		}
	}
	return ceded
}

func (c *checker) checkAudit(audit, reference history.Audit) {
	if !slices.Equal(audit.Pieces, reference.Pieces) {
		c.report.AddViolation(WrongAnswer, "%s and %s serve different segments for host %s", audit.Collector,
			reference.Collector, audit.Host)
	}
	for _, id := range audit.Copies {
		if c.byID[id] == nil {
			c.report.AddViolation(BadInput, "%s stores segment %s of host %s, which its agents never sent",
				audit.Collector, id, audit.Host)
		}
	}
	for index, piece := range audit.Pieces {
		if index > 0 && piece.Start < audit.Pieces[index-1].End {
			c.report.AddViolation(Duplicate, "%s serves a part of %s of host %s twice", audit.Collector,
				formatRange(piece.Range), audit.Host)
		}
	}
}

// checkResends checks that each segment that was spooled or sent got a final outcome, and that no epoch
// describes an instant twice.
func (c *checker) checkResends(host string) {
	entries := c.byHost[host]
	for index, e := range entries {
		if len(e.outcomes) > 1 {
			c.report.Counts["segments acknowledged again"]++
		}
		isCompetitor := func(other *entry) bool { return other.Epoch != e.Epoch && other.Range.End >= e.Range.End }
		switch {
		case !e.isFinished:
			c.report.AddViolation(Resend, "%v existed at %s, and its agent never got an acknowledgement", e,
				formatTime(e.seenAt))
		case slices.Contains(e.outcomes, api.NotOwned) && !slices.ContainsFunc(entries, isCompetitor):
			c.report.AddViolation(Resend, "%v was rejected, although no other epoch reached its time", e)
		case slices.Contains(e.outcomes, api.PartlyOwned) && len(c.listSharedRanges(e)) == 0:
			c.report.AddViolation(Resend, "%v was rejected in part, although no other epoch has its time", e)
		case slices.Contains(e.outcomes, api.Conflict), index > 0 && entries[index-1].Epoch == e.Epoch &&
			entries[index-1].Range.Overlaps(e.Range):
			c.report.AddViolation(Duplicate, "%v overlaps another segment of its epoch", e)
		}
	}
}

// checkRecovery measures each death of one collector that coincided with no other fault.
func (c *checker) checkRecovery() {
	for _, fault := range c.Faults {
		if !fault.Crash || len(fault.Collectors) != 1 || len(c.listFaults(fault.Interval)) > 1 {
			continue
		}
		if fault.RepairedAt != 0 {
			c.report.addSample(repairDuration, time.Duration(fault.RepairedAt-fault.Interval.Start).Seconds())
		}
		if stop, slowest := c.findLongestWait(fault.Interval); slowest != nil {
			c.report.addSample(acknowledgementStop, stop.Seconds())
			if stop > MaxAcknowledgementStop {
				c.report.AddViolation(RecoveryTime, "%v waited %v after the %s of %s at %s", slowest, stop, fault.Kind,
					fault.Collectors[0], formatTime(fault.Interval.Start))
			}
		}
	}
}

// findLongestWait returns the longest wait for an acknowledgement that overlapped interval, counted from
// the start of interval at the earliest, and until the next fault at the latest. It ignores epochs that
// were not registered before interval.
func (c *checker) findLongestWait(interval timeline.Range) (longest time.Duration, slowest *entry) {
	nextFaultStart := int64(noTime)
	for _, fault := range c.listFaults(timeline.Range{Start: interval.End, End: noTime}) {
		nextFaultStart = min(nextFaultStart, fault.Interval.Start)
	}
	for _, host := range slices.Sorted(maps.Keys(c.byHost)) {
		isRegistered := map[uint64]bool{}
		for _, e := range c.byHost[host] {
			isRegistered[e.Epoch] = isRegistered[e.Epoch] || e.storedAt < interval.Start
			duration := time.Duration(min(e.storedAt, nextFaultStart) - max(e.seenAt, interval.Start))
			if isRegistered[e.Epoch] && e.seenAt < interval.End && e.storedAt != noTime && duration > longest {
				longest, slowest = duration, e
			}
		}
	}
	return longest, slowest
}

// checkBalance compares the stored bytes of the collectors, after a long run in which none was impaired.
func (c *checker) checkBalance() {
	collectorSizes := map[string]int{}
	hostSizes := map[string]int{}
	span := timeline.Range{Start: noTime}
	for _, audit := range c.Audits {
		size := 0
		for _, id := range audit.Copies {
			if e := c.byID[id]; e != nil {
				size += e.size
				span = timeline.Range{
					Start: min(span.Start, e.Range.Start), End: max(span.End, e.Range.End),
				}
			}
		}
		collectorSizes[audit.Collector] += size
		hostSizes[audit.Host] += size
	}
	if getDuration(span) < MinBalanceDuration || len(c.listImpaired(timeline.Range{End: noTime})) > 0 {
		return
	}
	c.report.addSample(hostSkew, computePeakRatio(hostSizes))
	ratio := computePeakRatio(collectorSizes)
	c.report.addSample(imbalance, ratio)
	if ratio > MaxImbalance {
		c.report.AddViolation(Balance, "the busiest collector stores %.2f times the mean: %v", ratio, collectorSizes)
	}
}

// computePeakRatio returns the largest of sizes over their mean.
func computePeakRatio(sizes map[string]int) float64 {
	largest, total := 0, 0
	for _, size := range sizes {
		largest, total = max(largest, size), total+size
	}
	return float64(largest*len(sizes)) / float64(total)
}
