package catalog

import (
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
)

// A recovery can discard the claim of time that is not archived. The cluster's own backup names its owner, but only the collectors, which
// may return much later, know whether they have its segments. Such time is therefore Host.Adoptable, until one of them adopts it.

// DiscardedChanges is what the cluster's own backup adds to a host besides its archived time.
type DiscardedChanges struct {
	Adoptable []Span `json:"adoptable,omitempty"` // replaces Host.Adoptable
	// Disputes replace all others with HasAllDisputes, and otherwise those of the same two epochs within their ranges.
	HasAllDisputes bool             `json:"all_disputes,omitempty"`
	Disputes       []Dispute        `json:"disputes,omitempty"`
	Repeated       []timeline.Range `json:"repeated,omitempty"`
}

// listUnarchivedSpans returns the owners of the unarchived time of a host. A backup of protocol 5 shows only those that a Preference has chosen.
func (b Backup) listUnarchivedSpans(name string) []Span {
	host := b.Hosts[name]
	if b.ListsAllObjects {
		return overlaySpans(b.UnarchivedSpans[name], host.Adoptable)
	}
	spans := b.UnarchivedSpans[name]
	for _, dispute := range host.Disputes {
		if dispute.IsResolved {
			spans = Host{Spans: spans}.assignRanges(timeline.SubtractRanges(dispute.Ranges, append(listRanges(host.Spans), host.ListRemovedRanges()...)), dispute.Owner)
		}
	}
	return spans
}

// overlaySpans returns spans with added, which take precedence.
func overlaySpans(spans, added []Span) []Span {
	return normalizeSpans(slices.Concat(subtractFromSpans(spans, listRanges(added)), added))
}

// planDiscarded returns the DiscardedChanges of host, which is called name in own, and the time that they revise. Only another owner
// revises the time in held.
func (o decisionOrder) planDiscarded(name string, host Host, own StoredBackup, held []timeline.Range) (changes DiscardedChanges, revised []timeline.Range) {
	other, version, unarchived := own.Hosts[name], own.Versions[name], own.listUnarchivedSpans(name)
	owners := Host{Spans: overlaySpans(other.Spans, unarchived)}
	knowsPreferences := o.isKnown(host.PreferenceIndex, other.PreferenceIndex)
	var removedLater []timeline.Range
	for _, removed := range host.Removed {
		if !o.isKnown(removed.Index, other.mergeRemovals(removed.Epoch).Index) {
			removedLater = append(removedLater, removed.Ranges...)
		}
	}
	var rejected []timeline.Range
	for _, dispute := range other.Disputes {
		dispute.Ranges = timeline.SubtractRanges(dispute.Ranges, removedLater)
		switch {
		case knowsPreferences && o.isNew(max(version, other.PreferenceIndex)):
		case !own.ListsAllObjects || !dispute.IsResolved && o.isNew(version): // no index orders it
			dispute.Ranges = host.listUndecided(dispute)
		default:
			continue
		}
		if len(dispute.Ranges) > 0 {
			changes.Disputes = append(changes.Disputes, dispute)
		}
		if dispute.IsResolved && dispute.Rival != dispute.Owner {
			rejected = append(rejected, host.listOwned(dispute.Rival, owners.listOwned(dispute.Owner, dispute.Ranges))...)
		}
	}
	if revised = rejected; !o.isNew(version) {
		changes.Adoptable = host.Adoptable
	} else if o.isKnown(host.getDecisionIndex(), version) { // own has every decision of host, and later ones
		ended := Host{Spans: removeMatches(host.Spans, func(span Span) bool { return span.End == api.OpenEnd })}
		revised = append(revised, timeline.SubtractRanges(ended.listForeign(owners), timeline.SubtractRanges(held, listRanges(owners.Spans)))...)
		changes.HasAllDisputes = true
	}
	for _, span := range subtractFromSpans(unarchived, timeline.MergeRanges(removedLater)) {
		var retained, replaced []timeline.Range
		for _, existing := range host.ClipSpans(span.Range) {
			ranges := []timeline.Range{existing.Range}
			switch {
			case !o.isNew(version) && existing.Epoch != span.Epoch, host.isRenewedAfter(existing.Epoch, own.WrittenAt):
				retained = append(retained, timeline.SubtractRanges(ranges, rejected)...)
			case existing.Epoch == span.Epoch:
				if o.isNew(version) {
					replaced = append(replaced, intersectRanges(ranges, host.Expired)...)
				}
			// An agent may have uploaded since the recovery, so its time changes its owner only where segments are adopted.
			case span.End != api.OpenEnd && (o.isKnown(host.Version, version) || len(owners.listSpansOf(existing.Epoch)) > 0):
				replaced = append(replaced, existing.Range)
			}
		}
		if !knowsPreferences {
			retained = append(retained, timeline.SubtractRanges(host.ListRivalRanges(span.Epoch, []timeline.Range{span.Range}), rejected)...)
		}
		adoptable := subtractFromSpans([]Span{{Range: span.Range, Epoch: span.Epoch}}, timeline.MergeRanges(retained))
		changes.Adoptable, revised = overlaySpans(changes.Adoptable, adoptable), append(revised, timeline.SubtractRanges(replaced, retained)...)
		if knowsPreferences {
			changes.Repeated = append(changes.Repeated, intersectRanges(other.Repeated, listRanges(adoptable))...)
		}
	}
	return changes, revised
}

// isRenewedAfter reports whether an import of epoch has run after instant, in Unix nanoseconds.
func (h Host) isRenewedAfter(epoch uint64, instant int64) bool {
	return h.FindRenewal(epoch).ReceivedAt > time.Unix(0, instant).Unix()
}

// listUndecided returns the ranges of candidate for which h has no dispute of the same epochs that is as late: a dispute is first one of
// a single epoch, then unresolved, and then resolved.
func (h Host) listUndecided(candidate Dispute) []timeline.Range {
	for _, dispute := range h.Disputes {
		isForked := candidate.Owner == candidate.Rival && (dispute.Owner == candidate.Owner || dispute.Rival == candidate.Owner)
		if (dispute.hasSamePair(candidate) || isForked) && (dispute.IsResolved || !candidate.IsResolved) {
			candidate.Ranges = timeline.SubtractRanges(candidate.Ranges, dispute.Ranges)
		}
	}
	return candidate.Ranges
}

// hasSamePair is hasSameEpochs for either order of the two epochs.
func (d Dispute) hasSamePair(other Dispute) bool {
	return d.hasSameEpochs(other) || d.hasSameEpochs(Dispute{Owner: other.Rival, Rival: other.Owner})
}

func (h Host) applyDiscarded(changes DiscardedChanges) Host {
	h.Disputes = removeMatches(h.Disputes, func(Dispute) bool { return changes.HasAllDisputes })
	for i, dispute := range h.Disputes {
		var replaced []timeline.Range
		for _, added := range changes.Disputes {
			if dispute.hasSamePair(added) {
				replaced = append(replaced, added.Ranges...)
			}
		}
		h.Disputes[i].Ranges = timeline.SubtractRanges(dispute.Ranges, replaced)
	}
	for _, added := range changes.Disputes {
		h.Disputes = h.addDispute(added)
	}
	h.Disputes = slices.DeleteFunc(h.Disputes, func(dispute Dispute) bool { return len(dispute.Ranges) == 0 })
	h.Repeated, h.Adoptable = timeline.MergeRanges(slices.Concat(h.Repeated, changes.Repeated)), nil
	for _, span := range changes.Adoptable {
		h.Adoptable = append(h.Adoptable, subtractFromSpans([]Span{span}, h.listOwned(span.Epoch, []timeline.Range{span.Range}))...)
	}
	return h
}

// dropAdopted returns Adoptable without the time that has got an owner since previous.
func (h Host) dropAdopted(previous Host) []Span {
	if len(h.Adoptable) == 0 {
		return nil
	}
	return subtractFromSpans(h.Adoptable, h.listForeign(previous))
}

// FindDiscardedTakeover returns the open Adoptable time of an epoch that owns the time before it, and the live epoch that has it instead.
// It does not set the Host of the former.
func (h Host) FindDiscardedTakeover() (successor api.Epoch, previous uint64, found bool) {
	if len(h.Adoptable) == 0 || len(h.Spans) < 2 {
		return successor, 0, false
	}
	adoptable, adopted, live := h.Adoptable[len(h.Adoptable)-1], h.Spans[len(h.Spans)-2], h.Spans[len(h.Spans)-1]
	return api.Epoch{ID: adoptable.Epoch, Start: adoptable.Start, End: adoptable.End}, live.Epoch,
		live.End == api.OpenEnd && live.Range == adoptable.Range && adopted.Epoch == adoptable.Epoch && live.Epoch != adoptable.Epoch
}

// applyAdoption gives the epoch of stored its Host.Adoptable time, and ends the eviction of the time that it owns.
func (s *State) applyAdoption(stored EpochRanges) {
	host, found := s.Hosts[stored.Host]
	if !found {
		return
	}
	host.Evicted = timeline.SubtractRanges(host.Evicted, host.listOwned(stored.Epoch, stored.Ranges))
	s.Hosts[stored.Host], s.CoverageIndex = host, s.Index
	adopted := Host{Spans: host.Adoptable}.listOwned(stored.Epoch, stored.Ranges)
	if len(adopted) == 0 {
		return
	}
	host.Spans, host.Expired = host.assignRanges(adopted, stored.Epoch), timeline.SubtractRanges(host.Expired, adopted)
	host.Fenced = false // the new version invalidates the takeover in progress
	s.setHost(stored.Host, host)
}
