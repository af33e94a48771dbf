package status

import (
	"context"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/collector/replica"
	"kilntrace/internal/cluster/store"
)

// maxScanGap is the distance up to which two ranges share one scan of the indexes.
const maxScanGap = int64(10 * time.Minute)

// overdueTime is the time of an epoch that is old enough to expire.
type overdueTime struct {
	catalog.EpochRanges
	pendingStart int64 // from which the epoch may not have delivered it
}

// ListDeleted returns the time before cutoff that has no stored segments, and that overdueTime.selectAbsent lets expire. It
// returns nothing unless every collector responds from a working disk.
func (r *Reporter) ListDeleted(ctx context.Context, state *catalog.State, cutoff time.Time) (deleted []catalog.EpochRanges) {
	if slices.ContainsFunc(state.Roster.Members, func(member api.Member) bool {
		return r.cluster.GetPeer(member.ID).HasDiskError()
	}) {
		return nil
	}
	candidates := r.listOverdue(ctx, state, cutoff)
	var windows []timeline.Range
	for _, candidate := range candidates {
		for _, span := range candidate.Ranges {
			windows = append(windows, timeline.Range{Start: span.Start, End: span.End + maxScanGap})
		}
	}
	windows = timeline.MergeRanges(windows)
	for i := range windows {
		windows[i].End -= maxScanGap
	}
	stored, isComplete := r.collectStored(ctx, state, windows)
	if !isComplete {
		return nil
	}
	held := r.listHeldEdges(ctx, state, windows)
	for _, candidate := range candidates {
		key := store.EpochKey{Host: store.HashHost(candidate.Host), Epoch: candidate.Epoch}
		candidate.Ranges = timeline.SubtractRanges(candidate.Ranges, held[key])
		if candidate.Ranges = candidate.selectAbsent(stored[key]); len(candidate.Ranges) > 0 {
			deleted = append(deleted, candidate.EpochRanges)
		}
	}
	return deleted
}

// collectStored returns the whole ranges of the segments that overlap windows, if every collector responds.
func (r *Reporter) collectStored(ctx context.Context, state *catalog.State,
	windows []timeline.Range) (storedByEpoch map[store.EpochKey][]timeline.Range, isComplete bool) {
	storedByEpoch = map[store.EpochKey][]timeline.Range{}
	for _, window := range windows {
		stored := r.collectInventory(ctx, state, window)
		if stored.silentCount > 0 {
			return nil, false
		}
		for class, ranges := range stored.ranges {
			storedByEpoch[class.EpochKey] = append(storedByEpoch[class.EpochKey], ranges...)
		}
	}
	return storedByEpoch, true
}

// listHeldEdges returns the ranges of the first and the last segments of the holds that touch windows. They are kept whole,
// so their time outside the hold does not show how far retention has come.
func (r *Reporter) listHeldEdges(ctx context.Context, state *catalog.State, windows []timeline.Range) map[store.EpochKey][]timeline.Range {
	var edges []timeline.Range
	for _, hold := range state.Holds {
		for _, held := range hold.ListRanges() {
			span := held.Range()
			if slices.ContainsFunc(windows, timeline.Range{Start: span.Start - 1, End: span.End + 1}.Overlaps) {
				edges = append(edges, timeline.Range{Start: span.Start, End: span.Start + 1}, timeline.Range{Start: span.End - 1, End: span.End})
			}
		}
	}
	held, _ := r.collectStored(ctx, state, timeline.MergeRanges(edges)) // without them, less time expires
	holds := replica.CompileHolds(state.Holds)
	for key, ranges := range held {
		held[key] = slices.DeleteFunc(ranges, func(span timeline.Range) bool { return !holds.CoversKey(store.Key{Host: key.Host, Range: span}) })
	}
	return held
}

// selectAbsent returns the ranges of o outside stored that expire. Retention deletes in order, so a hole in uploaded time is
// lost data until all its predecessors have expired. Undelivered time waits only for the segment that it directly follows.
func (o overdueTime) selectAbsent(stored []timeline.Range) []timeline.Range {
	absent := timeline.SubtractRanges(o.Ranges, stored)
	present := timeline.SubtractRanges(o.Ranges, absent)
	return slices.DeleteFunc(absent, func(span timeline.Range) bool {
		return slices.ContainsFunc(present, func(other timeline.Range) bool {
			return other.End == span.Start || other.End < span.Start && span.Start < o.pendingStart
		})
	})
}

// listOverdue returns the time before cutoff that can expire: what an agent is known to have uploaded, and what an ended,
// inactive epoch has left undelivered, as with a lost spool. A later upload renews it.
func (r *Reporter) listOverdue(ctx context.Context, state *catalog.State, cutoff time.Time) (overdue []overdueTime) {
	for _, host := range r.gatherHostProgress(ctx, state, state.ListHostNames()) {
		isListed := map[uint64]bool{}
		for i, span := range host.spans {
			if isListed[span.Epoch] {
				continue
			}
			isListed[span.Epoch] = true
			end, pendingStart, last := cutoff.UnixNano(), host.progress[i].GetPendingStart(), host.spans[len(host.spans)-1]
			if last.Epoch == span.Epoch && last.End == api.OpenEnd || host.progress[i].IsActive() {
				end = min(end, pendingStart)
			}
			candidate := catalog.EpochRanges{Host: host.name, Epoch: span.Epoch, Ranges: []timeline.Range{{End: end}}}
			if candidate.Ranges = state.ListExpiring(candidate, cutoff.Unix()); len(candidate.Ranges) > 0 {
				overdue = append(overdue, overdueTime{candidate, pendingStart})
			}
		}
	}
	return overdue
}
