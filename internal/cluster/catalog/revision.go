package catalog

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
)

// A restoration only adds, except where a backup continues the history that the catalog has: the cluster's own after a recovery, or a
// predecessor's that is read late. Its removals, preferences and repeated imports then replace what the catalog has from before them.

// AddRevised adds to merged.Revised the time for which later has a decision that s lacks, and that s has not changed since. If later is the
// cluster's own, it also drops from merged the captures that s has replaced since, and sets merged.Discarded and merged.RecreatedHoldIDs.
func (s *State) AddRevised(merged *Backup, later StoredBackup) {
	order := s.newDecisionOrder(later)
	for _, hold := range later.Holds {
		// Only a creation that the log of s has too is known to precede a release in s.
		if index := later.HoldIndexes[hold.ID]; order.isOwn && (index == 0 || index >= order.forkIndex) {
			merged.RecreatedHoldIDs = append(merged.RecreatedHoldIDs, hold.ID)
		}
	}
	var rewritten []timeline.Range // the periods that have got objects in the discarded part of the log
	for start, period := range later.Periods {
		if order.isOwn && order.isNew(period.Index) {
			rewritten = append(rewritten, GetPeriod(start))
		}
	}
	for name, other := range later.Hosts {
		host, captured := s.Hosts[name], timeline.SubtractRanges(other.Archived, other.Downtime)
		knowsPreferences := order.isKnown(host.PreferenceIndex, other.PreferenceIndex)
		unarchived := later.listUnarchivedSpans(name)
		var revised []timeline.Range
		for _, span := range host.Spans {
			if host.isRenewedAfter(span.Epoch, later.WrittenAt) {
				continue
			}
			ranges := []timeline.Range{span.Range}
			var replaced []timeline.Range
			if removed := other.mergeRemovals(span.Epoch); order.isNew(removed.Index) && order.isKnown(host.mergeRemovals(span.Epoch).Index, removed.Index) {
				replaced = removed.Ranges
			}
			if knowsPreferences && order.isNew(other.PreferenceIndex) {
				replaced = append(replaced, other.ListRivalRanges(span.Epoch, ranges)...)
			}
			if knowsPreferences {
				replaced = append(replaced, intersectRanges(intersectRanges(clipRanges(host.Archived, span.Range), captured), rewritten)...)
			}
			kept := append(other.listOwned(span.Epoch, ranges), Host{Spans: unarchived}.listOwned(span.Epoch, ranges)...)
			revised = append(revised, timeline.SubtractRanges(intersectRanges(ranges, replaced), kept)...)
		}
		var held []timeline.Range
		for _, hold := range s.Holds {
			if _, isInherited := slices.BinarySearch(s.GetArchive().HoldIDs, hold.ID); !isInherited {
				held = append(held, hold.ListHeld(name)...)
			}
		}
		// Only another capture replaces what this cluster holds.
		revised = timeline.SubtractRanges(revised, timeline.SubtractRanges(held, captured))
		for _, span := range other.Spans { // of an epoch that was imported again
			if removed := host.mergeRemovals(span.Epoch); order.isKnown(removed.Index, other.mergeRemovals(span.Epoch).Index) {
				revised = append(revised, timeline.SubtractRanges(clipRanges(removed.Ranges, span.Range), listRanges(host.ClipSpans(span.Range)))...)
			}
		}
		// Time that was imported after its removal, but not archived, is lost rather than not captured.
		lost := intersectRanges(timeline.MergeRanges(host.ListRemovedRanges()), listRanges(unarchived))
		for _, removed := range host.Removed {
			if !order.isKnown(removed.Index, other.FindRemoved(removed.Epoch).Index) {
				lost = timeline.SubtractRanges(lost, removed.Ranges)
			}
		}
		revised = append(revised, timeline.SubtractRanges(lost, listRanges(host.Spans))...)
		if order.isOwn && s.RecoveryIndex > 0 {
			changes, replaced := order.planDiscarded(name, host, later, held)
			merged.Discarded[name], revised = changes, append(revised, replaced...)
			restored := merged.Hosts[name].dropOutdated(host, slices.Concat(rewritten, revised))
			if version, found := later.Versions[name]; found && !order.isNew(version) { // only its archived time can be new
				restored.Spans = subtractFromSpans(restored.Spans, restored.listForeign(host))
				restored.Unarchived, restored.Disputes, restored.Repeated = nil, nil, nil
				delete(merged.LiveSpans, name)
			}
			merged.Hosts[name] = restored
		}
		if len(revised) > 0 {
			merged.Revised[name] = timeline.MergeRanges(append(revised, merged.Revised[name]...))
		}
	}
}

// dropOutdated returns h, a host of the cluster's own backup, without the time outside changed that a bounded span of another epoch has
// in current. The catalog has seen that time archived, so the other epoch came later, such as an import after an expiry.
func (h Host) dropOutdated(current Host, changed []timeline.Range) Host {
	var outdated []timeline.Range
	for _, span := range current.Spans {
		if ranges := []timeline.Range{span.Range}; span.End != api.OpenEnd {
			outdated = append(outdated, timeline.SubtractRanges(ranges, h.listOwned(span.Epoch, ranges))...)
		}
	}
	h.Spans = subtractFromSpans(h.Spans, timeline.SubtractRanges(outdated, slices.Concat(changed, current.Expired, current.Downtime)))
	return h
}

// listForeign returns the owned time of h that has another owner in other, or none.
func (h Host) listForeign(other Host) (foreign []timeline.Range) {
	for _, span := range h.Spans {
		ranges := []timeline.Range{span.Range}
		foreign = append(foreign, timeline.SubtractRanges(ranges, other.listOwned(span.Epoch, ranges))...)
	}
	return foreign
}

// mergeRemovals returns the removals of epoch and its forks as one. A fork that a Preference has rejected leaves with the preferred one.
func (h Host) mergeRemovals(epoch uint64) (merged RemovedEpoch) {
	for _, removed := range h.Removed {
		if removed.Epoch == epoch || api.AreForks(removed.Epoch, epoch) {
			merged.Index, merged.Ranges = max(merged.Index, removed.Index), timeline.MergeRanges(append(merged.Ranges, removed.Ranges...))
		}
	}
	return merged
}

// clearTime returns h without any owner, dispute or archived time in ranges.
func (h Host) clearTime(ranges []timeline.Range) Host {
	if len(ranges) == 0 {
		return h
	}
	for _, r := range ranges {
		h = h.releaseRange(r)
	}
	h.HostArchive, h.Disputes = h.subtractRanges(ranges), slices.Clone(h.Disputes)
	for i := range h.Disputes {
		h.Disputes[i].Ranges = timeline.SubtractRanges(h.Disputes[i].Ranges, ranges)
	}
	h.Disputes = slices.DeleteFunc(h.Disputes, func(dispute Dispute) bool { return len(dispute.Ranges) == 0 })
	return h
}
