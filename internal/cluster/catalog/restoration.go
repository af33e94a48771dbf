package catalog

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
)

// restorationBatchSize is the encoded size at which a Restoration takes no further element, in bytes.
const restorationBatchSize = 1 << 20

// Restoration adds a part of a backup, if Archive.RestoredIndex is still PreviousIndex. It only adds, outside Backup.Revised, so a series can be interrupted and
// repeated. A Result ends the series, after which a late copy cannot undo an operator's change.
type Restoration struct {
	Backup
	PreviousIndex uint64 `json:"previous_index,omitempty"`
	// IsOwn says that this cluster has written the backup, in a part of its log that a recovery may have discarded.
	IsOwn bool `json:"own,omitempty"`
	// MayBeStored says that this cluster has written the objects, so that its collectors may have their segments. IsOwn implies it.
	MayBeStored bool      `json:"may_be_stored,omitempty"`
	Result      *Ancestry `json:"result,omitempty"`
	// InheritedModels are models of the catalog that an attachment under protocol 5 has taken over.
	InheritedModels []api.ModelInfo `json:"inherited_models,omitempty"`
}

// IsAttached reports whether the first series of Restorations has ended.
func (s *State) IsAttached() bool {
	return s.Archive != nil && (s.Archive.RestoredIndex > 0 || s.Archive.BackupIndex > 0 || !s.HasProtocol6())
}

// HasAttachment is IsAttached, or an attachment under an earlier protocol without a backup. The first series is then repeated, but s has
// what that protocol has taken over.
func (s *State) HasAttachment() bool { return s.IsAttached() || s.GetArchive().PrecedesProtocol6 }

// IsRecovering reports whether the cluster's own backup may have changes that a recovery has discarded.
func (s *State) IsRecovering() bool { return s.RecoveryIndex > s.GetArchive().RestoredIndex }

// NeedsRestoration reports whether the archive may have time that s lacks. That includes a catalog that was attached under protocol 5.
// Until then, a new backup or an expiry could destroy that time.
func (s *State) NeedsRestoration() bool {
	return s.Archive == nil || s.IsRecovering() || s.HasProtocol6() && s.Archive.RestoredIndex == 0
}

// SplitBackup returns parts of backup that fit one command each. Revocations come first, and periods precede their hosts.
func SplitBackup(backup Backup) (parts []Backup) {
	size := 0
	selectPart := func(element any) *Backup {
		encoded, _ := json.Marshal(element) // it was decoded from JSON
		if size += len(encoded); len(parts) == 0 || size > restorationBatchSize {
			parts = append(parts, makeEmptyBackup())
			size = len(encoded)
		}
		return &parts[len(parts)-1]
	}
	for serial, revocation := range backup.Revocations {
		selectPart(revocation).Revocations[serial] = revocation
	}
	for _, hold := range backup.Holds {
		part := selectPart(hold)
		if part.Holds = append(part.Holds, hold); slices.Contains(backup.RecreatedHoldIDs, hold.ID) {
			part.RecreatedHoldIDs = append(part.RecreatedHoldIDs, hold.ID)
		}
	}
	for _, model := range backup.Models {
		part := selectPart(model)
		part.Models = append(part.Models, model)
	}
	for start, period := range backup.Periods {
		selectPart(period).Periods[start] = period
	}
	for name, host := range backup.Hosts {
		part := selectPart([]any{host, backup.Revised[name], backup.Discarded[name]})
		part.Hosts[name], part.Revised[name] = host, backup.Revised[name]
		if changes, found := backup.Discarded[name]; found {
			part.Discarded[name] = changes
		}
		if live, found := backup.LiveSpans[name]; found {
			part.LiveSpans[name] = live
		}
	}
	return parts
}

// applyRestoration changes s.Hosts and s.Archive, which the caller has copied.
func (s *State) applyRestoration(restoration Restoration) {
	for name, restored := range restoration.Hosts {
		previous := s.Hosts[name].clearTime(restoration.Revised[name])
		host := previous.mergeTime(restored, restoration.IsOwn, restoration.Revised[name])
		// The agent is expected again, unless this cluster has heard of its epoch, or has given the time to another.
		if live, found := restoration.LiveSpans[name]; found && len(host.ClipSpans(live.Range)) == 0 &&
			!slices.ContainsFunc(host.listSpansOf(live.Epoch), func(span Span) bool { return !span.Settled }) {
			host.Spans = host.assignRanges([]timeline.Range{live.Range}, live.Epoch)
			host.Unarchived = timeline.SubtractRanges(host.Unarchived, []timeline.Range{live.Range})
		}
		host.Adoptable = host.dropAdopted(previous)
		if changes, found := restoration.Discarded[name]; found {
			host = host.applyDiscarded(changes)
		}
		// Time of which the collectors may have segments is evicted by their retention, after a verification. A live agent does not
		// send again what another cluster has acknowledged.
		stored := slices.DeleteFunc(previous.ListReadable(timeline.Range{End: api.OpenEnd}), func(span Span) bool {
			return span.End == api.OpenEnd && !restoration.IsOwn && !restoration.MayBeStored
		})
		unevicted := timeline.SubtractRanges(previous.Archived, previous.Evicted)
		for _, span := range stored {
			unevicted = append(unevicted, host.listOwned(span.Epoch, []timeline.Range{span.Range})...)
		}
		unevicted = append(unevicted, host.listUnverified(s.Hosts[name], restoration.IsOwn || restoration.MayBeStored)...)
		host.Evicted = timeline.SubtractRanges(host.Archived, unevicted)
		host.Fenced, host.Version = false, s.Index // the new version invalidates a takeover in progress
		s.Hosts[name], s.CoverageIndex = host, s.Index
	}
	for start, period := range restoration.Periods {
		period = s.Archive.Periods[start].merge(period)
		period.Index = s.Index // the other index is of another log
		s.Archive.Periods[start] = period
	}
	var holds []api.Hold
	for _, hold := range restoration.Holds {
		index := s.getHoldIndex(hold.ID)
		if isReleased := index > 0 && !slices.ContainsFunc(s.Holds, func(existing api.Hold) bool { return existing.ID == hold.ID }); isReleased {
			if index > s.RecoveryIndex || !slices.Contains(restoration.RecreatedHoldIDs, hold.ID) {
				continue
			}
			// Without this Change, Backup.HoldIndexes would have the index of the release.
			s.recordChange(Command{AddHold: &hold}, Request{ID: fmt.Sprintf("restoration %d", s.Index)})
		}
		holds = append(holds, hold)
	}
	s.Holds = mergeHolds(s.Holds, holds)
	s.markInherited(restoration.InheritedModels)
	for _, model := range restoration.Models {
		s.Models = insertModel(s.Models, model)
	}
	if len(restoration.Revocations) > 0 {
		s.Revocations = mergeRevocations(s.Revocations, restoration.Revocations)
	}
	if restoration.Result != nil {
		s.Archive.RestoredIndex, s.Archive.Ancestry = s.Index, *restoration.Result
		for name, host := range s.Hosts {
			if len(host.Skipped) > 0 {
				s.Hosts[name], s.CoverageIndex = host.resolveSkipped(), s.Index
			}
		}
	}
}

// resolveSkipped returns h with Skipped in Unarchived, where it is neither owned nor removed.
func (h Host) resolveSkipped() Host {
	lost := timeline.SubtractRanges(h.Skipped, append(listRanges(h.Spans), h.ListRemovedRanges()...))
	h.Unarchived, h.Skipped = timeline.MergeRanges(append(lost, h.Unarchived...)), nil
	return h
}

// listUnverified returns the disputed time of h that previous has not evicted under the same owner, and of which the collectors may have
// segments. It counts as archived once either capture has objects, so only an eviction shows that the owner's has them.
func (h Host) listUnverified(previous Host, mayBeStored bool) (unverified []timeline.Range) {
	for _, dispute := range h.Disputes {
		owned := h.clipDispute(dispute, timeline.Range{End: api.OpenEnd})
		if !mayBeStored {
			owned = previous.ListRivalRanges(dispute.Owner, owned)
		}
		unverified = append(unverified, timeline.SubtractRanges(owned, previous.listOwned(dispute.Owner, intersectRanges(owned, previous.Evicted)))...)
	}
	return unverified
}

// mergeTime returns h with the time of other, a host of a Backup. It does not maintain Evicted. isOwn is Restoration.IsOwn.
// No removal that h knows applies to the time in revised.
func (h Host) mergeTime(other Host, isOwn bool, revised []timeline.Range) Host {
	previous, captured := h, timeline.SubtractRanges(other.Archived, other.Downtime)
	var taken []timeline.Range
	for _, span := range other.Spans {
		free := previous.listFreeTime(span, other, isOwn, revised)
		for _, part := range slices.Concat(intersectRanges(free.forCaptured, captured), intersectRanges(free.forDowntime, other.Downtime),
			intersectRanges(free.forExpired, other.Expired)) {
			h.Spans = normalizeSpans(append(h.removeSpans(part), Span{Range: part, Epoch: span.Epoch, Settled: true}))
			taken = append(taken, part)
		}
	}
	replace := func(own, restored []timeline.Range) []timeline.Range {
		return timeline.MergeRanges(append(timeline.SubtractRanges(own, taken), intersectRanges(restored, taken)...))
	}
	h.Archived, h.Downtime, h.Expired = replace(h.Archived, other.Archived), replace(h.Downtime, other.Downtime), replace(h.Expired, other.Expired)
	// A second pass or a rival that either side knows of counts, wherever both have the same owner.
	var shared, retained []timeline.Range
	for _, span := range h.Spans {
		shared = append(shared, other.listOwned(span.Epoch, []timeline.Range{span.Range})...)
		retained = append(retained, previous.listOwned(span.Epoch, []timeline.Range{span.Range})...)
	}
	h.Repeated = timeline.MergeRanges(append(intersectRanges(h.Repeated, retained), intersectRanges(other.Repeated, shared)...))
	for _, dispute := range other.Disputes {
		if dispute.Ranges = h.ListUnrecorded(Dispute{dispute.Owner, dispute.Rival, intersectRanges(dispute.Ranges, shared), false}); len(dispute.Ranges) > 0 {
			h.Disputes = h.addDispute(dispute)
		}
	}
	h.Unarchived = slices.Concat(h.Unarchived, timeline.SubtractRanges(other.Unarchived, timeline.SubtractRanges(h.ListRemovedRanges(), revised)))
	h.Unarchived = timeline.SubtractRanges(h.Unarchived, listRanges(h.Spans))
	for _, removed := range other.Removed {
		if index := slices.IndexFunc(h.Removed, func(existing RemovedEpoch) bool { return existing.Epoch == removed.Epoch }); index >= 0 {
			h.Removed = slices.Clone(h.Removed)
			h.Removed[index].Ranges = timeline.MergeRanges(slices.Concat(h.Removed[index].Ranges, removed.Ranges))
		} else {
			removed.Index = 0 // the index is of another log
			h.Removed = append(slices.Clip(h.Removed), removed)
		}
	}
	return h
}

// freeTime is the parts of a backup's span that a host takes, by what the backup has there.
type freeTime struct{ forCaptured, forDowntime, forExpired []timeline.Range }

// listFreeTime returns the freeTime of h for span, which belongs to other. Packets replace time that is known to have none, and
// nothing replaces what may be another epoch's packets, except that the cluster's own backup shows a takeover or a removal.
func (h Host) listFreeTime(span Span, other Host, isOwn bool, revised []timeline.Range) (free freeTime) {
	unowned := timeline.SubtractRanges([]timeline.Range{span.Range}, listRanges(h.ClipSpans(span.Range)))
	replaceable := slices.Clone(unowned)
	for _, existing := range h.ClipSpans(span.Range) {
		ranges := []timeline.Range{existing.Range}
		unarchived, downtime := timeline.SubtractRanges(ranges, h.Archived), clipRanges(h.Downtime, existing.Range)
		// The agent of the other cluster claims its epoch from the start, although it does not send that time again.
		var claimed []timeline.Range
		if last := h.Spans[len(h.Spans)-1]; !isOwn && existing.Epoch == last.Epoch && last.End == api.OpenEnd && len(other.listSpansOf(last.Epoch)) > 0 {
			claimed = unarchived
		}
		if existing.Epoch == span.Epoch {
			free.forCaptured, free.forDowntime = slices.Concat(free.forCaptured, unarchived, downtime), append(free.forDowntime, unarchived...)
			free.forExpired = append(free.forExpired, claimed...)
			continue
		}
		unowned = append(unowned, claimed...)
		replaceable = slices.Concat(replaceable, claimed, downtime, clipRanges(h.Expired, existing.Range))
		if isOwn {
			replaceable = slices.Concat(replaceable, unarchived, clipRanges(other.FindRemoved(existing.Epoch).Ranges, existing.Range))
		}
	}
	rejected := timeline.SubtractRanges(h.mergeRemovals(span.Epoch).Ranges, revised)
	for _, dispute := range h.Disputes {
		if dispute.Rival == span.Epoch && dispute.Owner != span.Epoch {
			rejected = append(rejected, dispute.Ranges...)
		}
	}
	// An import that was not archived may have filled downtime.
	unowned = timeline.SubtractRanges(unowned, rejected)
	free.forDowntime = append(free.forDowntime, timeline.SubtractRanges(unowned, h.Unarchived)...)
	free.forCaptured, free.forExpired = append(free.forCaptured, timeline.SubtractRanges(replaceable, rejected)...), append(free.forExpired, unowned...)
	return free
}

// mergeHolds returns holds with added. Of two with one id it keeps the earlier start, since an extension changes only that.
func mergeHolds(holds, added []api.Hold) []api.Hold {
	holds = slices.Clone(holds)
	for _, hold := range added {
		if index := slices.IndexFunc(holds, func(existing api.Hold) bool { return existing.ID == hold.ID }); index < 0 {
			holds = append(holds, hold)
		} else if existing := holds[index]; hold.Start.Before(existing.Start) || existing.Inputs == nil && hold.Inputs != nil && hold.Start.Equal(existing.Start) {
			holds[index] = hold
		}
	}
	return holds
}

// insertModel returns models with added, in order of publication and with those of trials and then the inherited ones first.
func insertModel(models []Model, added Model) []Model {
	isLater := func(model Model) bool {
		if model.IsTrial != added.IsTrial {
			return added.IsTrial
		} else if model.IsInherited != added.IsInherited {
			return added.IsInherited
		}
		return model.PublishedAt.After(added.PublishedAt)
	}
	isEqual := func(model Model) bool { return model.isSamePublication(added.ModelInfo) }
	if index := slices.IndexFunc(models, isEqual); index >= 0 &&
		(isLater(models[index]) || models[index].IsTrial == added.IsTrial && !added.PublishedAt.After(models[index].PublishedAt)) {
		return models
	}
	models = removeMatches(models, isEqual)
	index := len(models)
	for index > 0 && isLater(models[index-1]) {
		index--
	}
	return slices.Insert(models, index, added)
}

// mergeRevocations returns the union, with the element of revocations for a serial number that both have.
func mergeRevocations(revocations, added map[string]api.Revocation) map[string]api.Revocation {
	merged := map[string]api.Revocation{}
	maps.Copy(merged, added)
	maps.Copy(merged, revocations)
	return merged
}
