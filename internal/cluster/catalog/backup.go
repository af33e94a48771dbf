package catalog

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
)

// Backup is the part of a State that interprets archived time. Its hosts own only archived or expired time.
type Backup struct {
	Hosts   map[string]Host  `json:"hosts,omitempty"`
	Periods map[int64]Period `json:"periods,omitempty"`
	Holds   []api.Hold       `json:"holds,omitempty"`
	Models  []Model          `json:"models,omitempty"`

	// The backups of protocol 5 lack the fields below, and Host.Unarchived.

	Revocations map[string]api.Revocation `json:"revocations,omitempty"`
	Ancestry    Ancestry                  `json:"ancestry,omitzero"`
	// ListsAllObjects is false if the cluster may have forgotten archived time, as a recovery under protocol 5 did.
	ListsAllObjects bool `json:"lists_all_objects,omitempty"`
	// LiveSpans is the open span of each host that has one. After MergeBackups, it starts at the time of the restore.
	LiveSpans map[string]Span `json:"live_spans,omitempty"`
	// UnarchivedSpans is, by host, the owned part of Host.Unarchived with its owners. MergeBackups omits it.
	UnarchivedSpans map[string][]Span `json:"unarchived_spans,omitempty"`
	// History is State.GetRecoveryTime, RestoredIndex that of Archive, and Versions the Host.getDecisionIndex of each host.
	History       int64             `json:"history,omitempty"`
	RestoredIndex uint64            `json:"restored_index,omitempty"`
	Versions      map[string]uint64 `json:"versions,omitempty"`
	Positions     Positions         `json:"positions,omitempty"`
	// HoldIndexes is, by id, the Change.Index of each hold that has one.
	HoldIndexes map[string]uint64 `json:"hold_indexes,omitempty"`
	// RecreatedHoldIDs are the Holds that may be later than their release in the catalog. Only State.AddRevised sets it.
	RecreatedHoldIDs []string `json:"recreated_hold_ids,omitempty"`
	// Discarded is by host. Only State.AddRevised sets it.
	Discarded map[string]DiscardedChanges `json:"discarded,omitempty"`
	// Revised is, by host, the time that Hosts replaces in the catalog. Only State.AddRevised sets it, so no stored backup has it.
	Revised map[string][]timeline.Range `json:"revised,omitempty"`
}

// Ancestry says which backups a cluster has taken over. Times are in Unix nanoseconds.
type Ancestry struct {
	AttachedAt int64            `json:",omitempty"` // 0 after an attachment under protocol 5
	Sources    map[string]int64 `json:",omitempty"` // the StoredBackup.WrittenAt of each cluster
	HoldIDs    []string         `json:",omitempty"` // of the holds that were taken over from Sources, sorted
	// Skipped is the StoredBackup.WrittenAt of the cluster's own backups that a recovery could not read. They are kept until one is read.
	Skipped []int64 `json:",omitempty"`
	// Unread is, by cluster, the Skipped of the other clusters that neither they nor this one have read since.
	Unread map[string][]int64 `json:",omitempty"`
	// Unscanned is, by cluster, the sorted starts of the periods in which a scan could not read an object that may be intact.
	Unscanned map[string][]int64 `json:",omitempty"`
	// Positions is that of the cluster's own backups that it has taken over.
	Positions Positions `json:",omitempty"`
	// LocationHash is the XXH3-64 of the archive's URL at the attachment, or 0 if an earlier version has attached it.
	LocationHash uint64 `json:",omitempty"`
	// IsMarked says that only its marker identifies the archive, since a location without the Sources has backups of the cluster too.
	IsMarked bool `json:",omitempty"`
	// LacksAuditLog says that the restoration of the audit log has failed, and has to be repeated.
	LacksAuditLog bool `json:",omitempty"`
}

// MakeBackup returns the Backup of s.
func (s *State) MakeBackup() Backup {
	archive := s.GetArchive()
	backup := Backup{
		Hosts: map[string]Host{}, Periods: archive.Periods, Holds: s.Holds, Models: s.Models, Revocations: s.Revocations,
		Ancestry: archive.Ancestry, ListsAllObjects: archive.RestoredIndex > 0, LiveSpans: map[string]Span{},
		UnarchivedSpans: map[string][]Span{}, History: s.GetRecoveryTime(), RestoredIndex: archive.RestoredIndex,
		Versions: map[string]uint64{}, Positions: s.getPositions(), HoldIndexes: map[string]uint64{},
	}
	for _, hold := range s.Holds {
		if index := s.getHoldIndex(hold.ID); index > 0 {
			backup.HoldIndexes[hold.ID] = index
		}
	}
	for name, host := range s.Hosts {
		described := timeline.MergeRanges(slices.Concat(host.Archived, host.Expired))
		saved := Host{
			Repeated: host.Repeated, Expired: host.Expired, Disputes: host.Disputes, Removed: host.Removed, PreferenceIndex: host.PreferenceIndex,
			Unarchived:  timeline.SubtractRanges(append(listRanges(host.Spans), host.Unarchived...), described),
			HostArchive: HostArchive{Archived: host.Archived, Downtime: host.Downtime}, Adoptable: host.Adoptable,
		}
		for _, r := range described {
			saved.Spans = append(saved.Spans, host.ClipSpans(r)...)
		}
		if spans := subtractFromSpans(host.Spans, described); len(spans) > 0 {
			backup.UnarchivedSpans[name] = spans
		}
		if last := len(host.Spans) - 1; last >= 0 && host.Spans[last].End == api.OpenEnd {
			backup.LiveSpans[name] = host.Spans[last]
		}
		if len(saved.Spans)+len(saved.Removed)+len(saved.Unarchived) > 0 {
			backup.Hosts[name], backup.Versions[name] = saved, host.getDecisionIndex()
		}
	}
	return backup
}

// StoredBackup is the latest readable backup of a cluster.
type StoredBackup struct {
	Backup
	ClusterID string
	WrittenAt int64
	Outlived  map[string]int64 // by cluster, the WrittenAt of the last backup that it has seen appear while it ran
}

// succeeds reports whether b has taken over the final state of other, and so continues its history.
func (b StoredBackup) succeeds(other StoredBackup) bool {
	writtenAt, isSource := b.Ancestry.Sources[other.ClusterID]
	return isSource && writtenAt >= other.WrittenAt && other.Outlived[b.ClusterID] == 0
}

// outlasts reports whether b has taken over some state of other, and was written after other had stopped, as in a migration.
func (b StoredBackup) outlasts(other StoredBackup) bool {
	_, isSource := b.Ancestry.Sources[other.ClusterID]
	return b.succeeds(other) || isSource && b.WrittenAt > max(other.WrittenAt, other.Outlived[b.ClusterID])
}

// IsCurrent reports whether b is the end of a history that no other of all has replaced.
func (b StoredBackup) IsCurrent(all []StoredBackup) bool {
	return b.getPrecedence(all) == currentPrecedence
}

// listKeptHolds returns the holds of b without those that a cluster which outlasts it has taken over and released, or that
// b has taken over from a cluster which has run longer and released them.
func (b StoredBackup) listKeptHolds(all []StoredBackup) []api.Hold {
	return removeMatches(b.Holds, func(hold api.Hold) bool {
		return b.isReleasedBySource(hold.ID, all) || slices.ContainsFunc(all, func(other StoredBackup) bool {
			return other.hasInherited(hold.ID) && other.outlasts(b) && other.getPrecedence(all) != forkPrecedence && !other.hasHold(hold.ID)
		})
	})
}

func (b Backup) hasHold(id string) bool {
	return slices.ContainsFunc(b.Holds, func(hold api.Hold) bool { return hold.ID == id })
}

func (b Backup) hasInherited(holdID string) bool {
	_, isInherited := slices.BinarySearch(b.Ancestry.HoldIDs, holdID)
	return isInherited
}

// isReleasedBySource reports whether b has inherited a hold that a source which has run longer has had, and lacks.
func (b StoredBackup) isReleasedBySource(holdID string, all []StoredBackup) bool {
	sources := removeMatches(all, func(other StoredBackup) bool { return b.Ancestry.Sources[other.ClusterID] == 0 })
	// If no source has the hold, it came from one that has changed since.
	isAbsent := len(sources) == len(b.Ancestry.Sources) && !slices.ContainsFunc(sources, func(source StoredBackup) bool { return source.hasHold(holdID) })
	return b.hasInherited(holdID) && slices.ContainsFunc(sources, func(source StoredBackup) bool {
		return !b.outlasts(source) && source.WrittenAt > b.Ancestry.Sources[source.ClusterID] && !source.hasHold(holdID) &&
			(isAbsent || source.hasInherited(holdID))
	})
}

// AddHolds records that holds were taken over.
func (a *Ancestry) AddHolds(holds []api.Hold) {
	ids := slices.Clone(a.HoldIDs)
	for _, hold := range holds {
		ids = append(ids, hold.ID)
	}
	slices.Sort(ids)
	a.HoldIDs = slices.Compact(ids)
}

// AddUnread records the backups that source has skipped or not read, unless a successor among all has taken over that record.
func (a *Ancestry) AddUnread(source StoredBackup, all []StoredBackup) {
	if source.getPrecedence(all) == supersededPrecedence {
		return
	}
	unread := map[string][]int64{}
	for _, byCluster := range []map[string][]int64{a.Unread, source.Ancestry.Unread, {source.ClusterID: source.Ancestry.Skipped}} {
		for id, times := range byCluster {
			if len(times) > 0 {
				unread[id] = slices.Compact(slices.Sorted(slices.Values(slices.Concat(unread[id], times))))
			}
		}
	}
	a.Unread = unread
}

// MayLackHolds reports whether an unreadable backup may have holds that the catalog lacks.
func (a Ancestry) MayLackHolds() bool { return len(a.Skipped)+len(a.Unread) > 0 }

// The precedence of a backup decides only between two captures of one instant, or between a capture and its removal.
const (
	currentPrecedence    = iota
	retiredPrecedence    // it ran beside a cluster that had taken it over, and stopped first
	forkPrecedence       // its cluster has taken over another that ran longer, as a test of the restore does
	supersededPrecedence // its successor has all its holds and unarchived time that still count
)

func (b StoredBackup) getPrecedence(all []StoredBackup) int {
	switch {
	case slices.ContainsFunc(all, func(other StoredBackup) bool { return other.succeeds(b) }):
		return supersededPrecedence
	case slices.ContainsFunc(all, b.isForkOf):
		return forkPrecedence
	case slices.ContainsFunc(all, func(other StoredBackup) bool { return other.outlasts(b) }):
		return retiredPrecedence
	}
	return currentPrecedence
}

// isTrial reports whether b was restored from a cluster that has run longer and has archived no less recent time, and that is no such fork
// itself. The source of a migration can run longer too, but its agents have moved.
func (b StoredBackup) isTrial(all []StoredBackup) bool {
	return slices.ContainsFunc(all, func(source StoredBackup) bool {
		return b.isForkOf(source) && !slices.ContainsFunc(all, source.isForkOf) &&
			source.getCaptureEnd(b.Backup, b.WrittenAt) >= b.getCaptureEnd(source.Backup, b.WrittenAt)
	})
}

func (b StoredBackup) isForkOf(other StoredBackup) bool {
	_, isSource := b.Ancestry.Sources[other.ClusterID]
	return isSource && !b.outlasts(other)
}

// getCaptureEnd returns the end of the latest archived or expired time. It ignores each span that ends after now, at the same time as a
// span of its host in other: both clusters have that from a clock that was ahead, so it does not show which one has the agents.
func (b Backup) getCaptureEnd(other Backup, now int64) (end int64) {
	for name, host := range b.Hosts {
		for _, span := range slices.Backward(host.Spans) {
			if span.End <= now || !slices.ContainsFunc(other.Hosts[name].Spans, func(shared Span) bool { return shared.End == span.End }) {
				end = max(end, span.End)
				break
			}
		}
	}
	return end
}

func sortByPrecedence(backups []StoredBackup) []StoredBackup {
	return slices.SortedFunc(slices.Values(backups), func(a, b StoredBackup) int {
		return cmp.Or(cmp.Compare(a.getPrecedence(backups), b.getPrecedence(backups)), cmp.Compare(b.WrittenAt, a.WrittenAt),
			cmp.Compare(a.ClusterID, b.ClusterID))
	})
}

// MergeBackups returns the union of backups, whatever their order. No expiry cancels archived time, except that of every cluster which
// has written its objects. The unarchived time of a live epoch ends at now, in Unix nanoseconds, where its open span starts.
func MergeBackups(backups []StoredBackup, now int64) Backup {
	merged, disputes := makeEmptyBackup(), KnownDisputes{}
	for _, next := range sortByPrecedence(backups) {
		isSuperseded, inherited := next.getPrecedence(backups) == supersededPrecedence, next.groupInherited(backups)
		var holds []api.Hold
		if !isSuperseded {
			holds = next.listKeptHolds(backups)
		}
		for name, host := range next.Hosts {
			host = host.dropDeleted(name, inherited, holds)
			if !next.ListsAllObjects {
				host.Unarchived = slices.Concat(host.listEpochGaps(), host.Unarchived, listRanges(next.listUnarchivedSpans(name)))
			}
			if host.Unarchived = timeline.MergeRanges(host.Unarchived); isSuperseded {
				host.Unarchived = nil
			} else if last := len(host.Unarchived) - 1; last >= 0 && host.Unarchived[last].End == api.OpenEnd {
				live, isLive := next.LiveSpans[name]
				_, hasLive := merged.LiveSpans[name]
				if host.Unarchived[last].End = now; isLive && len(merged.Hosts[name].listSpansOf(live.Epoch)) > 0 {
					host.Unarchived[last].End = next.WrittenAt // a backup with precedence says whether the epoch has continued
				} else if isLive && !hasLive {
					merged.LiveSpans[name] = Span{Range: timeline.Range{Start: max(now, live.Start, host.Unarchived[last].Start), End: api.OpenEnd}, Epoch: live.Epoch}
				}
			}
			merged.Hosts[name] = merged.Hosts[name].mergeTime(host.dropRejected(name, disputes), false, nil)
		}
		disputes.addHosts(next.Hosts)
		for start, period := range next.Periods {
			merged.Periods[start] = merged.Periods[start].merge(period)
		}
		merged.Holds = mergeHolds(merged.Holds, holds)
		isTrial := next.isTrial(backups)
		for _, model := range next.Models {
			model.IsInherited, model.IsTrial = true, model.IsTrial || isTrial
			merged.Models = insertModel(merged.Models, model)
		}
		merged.Revocations = mergeRevocations(merged.Revocations, next.Revocations)
	}
	return merged
}

func makeEmptyBackup() Backup {
	return Backup{
		Hosts: map[string]Host{}, Periods: map[int64]Period{}, Revocations: map[string]api.Revocation{}, LiveSpans: map[string]Span{},
		Revised: map[string][]timeline.Range{}, Discarded: map[string]DiscardedChanges{},
	}
}

// inheritedPeriods are periods of a backup whose objects only other clusters have written, each of which has a backup.
type inheritedPeriods struct {
	ranges  []timeline.Range
	copied  []timeline.Range // those with Period.Copiers
	writers []StoredBackup
}

func (b StoredBackup) groupInherited(all []StoredBackup) []inheritedPeriods {
	byWriters := map[string]inheritedPeriods{}
	for start, period := range b.Periods {
		writers := removeMatches(all, func(other StoredBackup) bool {
			return other.ClusterID == b.ClusterID || !slices.Contains(period.Clusters, other.ClusterID)
		})
		if key := strings.Join(period.Clusters, " "); len(writers) == len(period.Clusters) && len(writers) > 0 {
			group := inheritedPeriods{append(byWriters[key].ranges, GetPeriod(start)), byWriters[key].copied, writers}
			if len(period.Copiers) > 0 {
				group.copied = append(group.copied, GetPeriod(start))
			}
			byWriters[key] = group
		}
	}
	groups := slices.Collect(maps.Values(byWriters))
	for i := range groups {
		groups[i].ranges = timeline.MergeRanges(groups[i].ranges)
	}
	return groups
}

// dropDeleted returns h without the inherited time that all its writers have expired or removed, and so may have deleted. The time of holds
// stays where it has been copied.
func (h Host) dropDeleted(name string, groups []inheritedPeriods, holds []api.Hold) Host {
	var deleted, copied []timeline.Range
	for _, group := range groups {
		copied = append(copied, group.copied...)
		for _, span := range h.Spans {
			ranges := clipRanges(group.ranges, span.Range)
			for _, writer := range group.writers {
				host := writer.Hosts[name]
				ranges = intersectRanges(ranges, slices.Concat(host.Expired, host.FindRemoved(span.Epoch).Ranges))
				ranges = timeline.SubtractRanges(ranges, host.listOwned(span.Epoch, intersectRanges(ranges, host.Archived)))
			}
			deleted = append(deleted, ranges...)
		}
	}
	deleted = timeline.SubtractRanges(intersectRanges(deleted, h.Archived), intersectRanges(listHeld(holds, name), copied))
	h.Spans, h.HostArchive = subtractFromSpans(h.Spans, deleted), h.subtractRanges(deleted)
	return h
}

// listEpochGaps returns the time between two spans of one epoch, which that epoch has owned unless it was removed.
func (h Host) listEpochGaps() (gaps []timeline.Range) {
	for i := 1; i < len(h.Spans); i++ {
		if h.Spans[i-1].Epoch == h.Spans[i].Epoch {
			gaps = append(gaps, timeline.Range{Start: h.Spans[i-1].End, End: h.Spans[i].Start})
		}
	}
	return timeline.SubtractRanges(gaps, h.ListRemovedRanges())
}

// ListRemovedRanges returns the time from which any epoch was removed.
func (h Host) ListRemovedRanges() (ranges []timeline.Range) {
	for _, removed := range h.Removed {
		ranges = append(ranges, removed.Ranges...)
	}
	return ranges
}

// SelectRevivable returns the archived time of backup that s has expired under the same owner, with its periods.
func (s *State) SelectRevivable(backup Backup) Backup {
	revivable := Backup{Hosts: map[string]Host{}, Periods: map[int64]Period{}}
	for name, host := range backup.Hosts {
		var ranges []timeline.Range
		for _, span := range host.Spans {
			ranges = append(ranges, s.Hosts[name].listOwned(span.Epoch, clipRanges(s.Hosts[name].Expired, span.Range))...)
		}
		if ranges = intersectRanges(ranges, host.Archived); len(ranges) == 0 {
			continue
		}
		others := timeline.SubtractRanges(listRanges(host.Spans), ranges)
		revivable.Hosts[name] = Host{
			Spans: subtractFromSpans(host.Spans, others), Repeated: host.Repeated, Disputes: host.Disputes, HostArchive: host.subtractRanges(others),
		}
		for _, part := range SplitByPeriod(ranges...) {
			revivable.Periods[GetPeriod(part.Start).Start] = backup.Periods[GetPeriod(part.Start).Start]
		}
	}
	return revivable
}
