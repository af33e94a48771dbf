package status

import (
	"context"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/store"
)

// maxScanGap is the distance up to which two ranges share one scan of the indexes.
const maxScanGap = int64(10 * time.Minute)

// ListDeleted returns the time that was uploaded, is older than cutoff, and precedes every stored segment of its epoch
// that can expire. Retention deletes in that order, so a later hole is lost data until its predecessors expire. It
// returns nothing unless every collector responds from a working disk.
func (r *Reporter) ListDeleted(ctx context.Context, state *catalog.State, cutoff time.Time) []catalog.EpochRanges {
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
	storedByEpoch := map[store.EpochKey][]timeline.Range{}
	for _, window := range timeline.MergeRanges(windows) {
		window.End -= maxScanGap
		stored := r.collectInventory(ctx, state, window)
		if stored.silentCount > 0 {
			return nil
		}
		for class, ranges := range stored.ranges {
			storedByEpoch[class.EpochKey] = append(storedByEpoch[class.EpochKey], ranges...)
		}
	}
	for i, candidate := range candidates {
		stored := storedByEpoch[store.EpochKey{Host: store.HashHost(candidate.Host), Epoch: candidate.Epoch}]
		absent := timeline.SubtractRanges(candidate.Ranges, stored)
		if present := timeline.SubtractRanges(candidate.Ranges, absent); len(present) > 0 {
			absent = slices.DeleteFunc(absent, func(span timeline.Range) bool { return span.Start > present[0].Start })
		}
		candidates[i].Ranges = absent
	}
	return slices.DeleteFunc(candidates, func(candidate catalog.EpochRanges) bool { return len(candidate.Ranges) == 0 })
}

// listOverdue returns the time before cutoff that can expire, and that its agent is known to have uploaded.
func (r *Reporter) listOverdue(ctx context.Context, state *catalog.State,
	cutoff time.Time) (overdue []catalog.EpochRanges) {
	for _, host := range r.gatherHostProgress(ctx, state, state.ListHostNames()) {
		isListed := map[uint64]bool{}
		for i, span := range host.spans {
			if isListed[span.Epoch] {
				continue
			}
			isListed[span.Epoch] = true
			uploaded := timeline.Range{End: min(cutoff.UnixNano(), host.progress[i].GetPendingStart())}
			candidate := catalog.EpochRanges{Host: host.name, Epoch: span.Epoch, Ranges: []timeline.Range{uploaded}}
			if candidate.Ranges = state.ListExpiring(candidate, cutoff.Unix()); len(candidate.Ranges) > 0 {
				overdue = append(overdue, candidate)
			}
		}
	}
	return overdue
}
