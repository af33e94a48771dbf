package catalog

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
)

// The catalog records which time is in the archive, but not in which objects: their names say that. Archived time keeps its owner,
// and its move changes no coverage version, so every derived result stays valid.

// PeriodLength is the length of the periods of capture time by which objects are listed and expired.
const PeriodLength = int64(10 * time.Minute)

// GetPeriod returns the period that contains instant, which must not be negative.
func GetPeriod(instant int64) timeline.Range {
	start := instant / PeriodLength * PeriodLength
	return timeline.Range{Start: start, End: start + PeriodLength}
}

// SplitByPeriod returns the parts of ranges that lie in one period each.
func SplitByPeriod(ranges ...timeline.Range) (parts []timeline.Range) {
	for _, r := range ranges {
		for ; !r.IsEmpty(); r.Start = GetPeriod(r.Start).End {
			parts = append(parts, r.Intersect(GetPeriod(r.Start)))
		}
	}
	return parts
}

// Archive is the state of the cluster's archive. It is immutable.
type Archive struct {
	Periods map[int64]Period `json:",omitempty"` // by start
	// BackupIndex is the index of the latest state that is verified in the archive.
	BackupIndex uint64 `json:",omitempty"`
	// The fields below stay zero until State.HasProtocol6.

	// RestoredIndex is the index of the last Restoration with a Result.
	RestoredIndex uint64 `json:",omitempty"`
	// PrecedesProtocol6 says that an earlier protocol has attached it. No command's effect depends on it.
	PrecedesProtocol6 bool `json:",omitempty"`
	Ancestry
}

// Period describes the objects of one period.
type Period struct {
	Index      uint64   // of the last addition
	ArchivedAt int64    // the time of the last addition, in Unix seconds
	Clusters   []string // the ids of the clusters that have written them
	// Copiers are the ids of the clusters that have copied held time from the objects of Clusters. It requires State.HasProtocol6.
	Copiers []string `json:",omitempty"`
}

// ListWriters returns the sorted ids of the clusters that may have objects of p.
func (p Period) ListWriters() []string { return mergeIDs(p.Clusters, p.Copiers) }

func mergeIDs(a, b []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

// HostArchive is the time of one host that the archive has of its owners. Each list is sorted and disjoint.
type HostArchive struct {
	Archived []timeline.Range `json:",omitempty"`
	// Downtime is the part of Archived that its owner has recorded as uncovered. It has no objects.
	Downtime []timeline.Range `json:",omitempty"`
	// Evicted is the part of Archived that is read from the archive, so that the collectors may delete its segments.
	Evicted []timeline.Range `json:",omitempty"`
}

// ArchiveUpdate is one change of the archive's state. Exactly one field is set.
type ArchiveUpdate struct {
	// Restore requires State.HasProtocol6. The first one sets State.Archive.
	Restore *Restoration `json:"restore,omitempty"`
	// Inherit and Attach take its place in logs of protocol 5.
	Inherit *Model           `json:"inherit,omitempty"`
	Attach  *Backup          `json:"attach,omitempty"`
	Add     *ArchiveAddition `json:"add,omitempty"`
	// Rewrite names archived time that has further objects: of a rival, or in place of unreadable ones. It requires State.HasProtocol6.
	Rewrite *ArchiveAddition `json:"rewrite,omitempty"`
	// Fill names time of which its owner has delivered packets. Its downtime is archived again. It requires State.HasProtocol6.
	Fill []EpochRanges `json:"fill,omitempty"`
	// Adopt names time of which a collector has segments; see applyAdoption. It requires State.HasProtocol6.
	Adopt []EpochRanges `json:"adopt,omitempty"`
	// Copy adds this cluster to the Period.Copiers of the periods with these starts. It requires State.HasProtocol6.
	Copy []int64 `json:"copy,omitempty"`
	// Move sets Ancestry.IsMarked, unless time is evicted. It requires State.HasProtocol6.
	Move bool `json:"move,omitempty"`
	// Revert, in logs of protocol 5, names time that is archived again unless it is evicted.
	Revert      []EpochRanges `json:"revert,omitempty"`
	BackupIndex uint64        `json:"backup_index,omitempty"`
	// Expire ends the retention of the evicted time of a period that no hold keeps.
	Expire *PeriodVersion `json:"expire,omitempty"`
	// Forget removes a period without archived time, whose objects are deleted.
	Forget *PeriodVersion `json:"forget,omitempty"`
}

// ArchiveAddition is time whose objects are verified, and downtime.
type ArchiveAddition struct {
	ArchivedAt int64         `json:"archived_at"` // in Unix seconds
	Captured   []EpochRanges `json:"captured,omitempty"`
	Downtime   []EpochRanges `json:"downtime,omitempty"`
}

// PeriodVersion names a period, if its Period.Index is still Index.
type PeriodVersion struct {
	Start int64  `json:"start"`
	Index uint64 `json:"index"`
}

// intersectRanges returns the instants that lie in both a and b.
func intersectRanges(a, b []timeline.Range) []timeline.Range {
	return timeline.SubtractRanges(a, timeline.SubtractRanges(a, b))
}

// ClipArchive returns the part of h.HostArchive that lies in r.
func (h Host) ClipArchive(r timeline.Range) HostArchive {
	return HostArchive{clipRanges(h.Archived, r), clipRanges(h.Downtime, r), clipRanges(h.Evicted, r)}
}

func (a HostArchive) subtractRanges(removed []timeline.Range) HostArchive {
	return HostArchive{timeline.SubtractRanges(a.Archived, removed), timeline.SubtractRanges(a.Downtime, removed),
		timeline.SubtractRanges(a.Evicted, removed)}
}

// listOwned returns the time in ranges that epoch owns.
func (h Host) listOwned(epoch uint64, ranges []timeline.Range) (owned []timeline.Range) {
	for _, r := range ranges {
		for _, span := range h.ClipSpans(r) {
			if span.Epoch == epoch {
				owned = append(owned, span.Range)
			}
		}
	}
	return owned
}

// ListArchivedDowntime returns the time in ranges that is archived as downtime of epoch. An agent that restarts from an old spool
// records as downtime what another spool of its epoch may still deliver.
func (h Host) ListArchivedDowntime(epoch uint64, ranges []timeline.Range) []timeline.Range {
	if len(ranges) == 0 {
		return nil
	}
	return h.listOwned(epoch, intersectRanges(ranges, h.Downtime))
}

// dropReassigned returns h without the archived time that has another owner than in previous.
func (h Host) dropReassigned(previous Host) Host {
	var reassigned []timeline.Range
	for _, archived := range h.Archived {
		for _, span := range previous.ClipSpans(archived) {
			owned := []timeline.Range{span.Range}
			reassigned = append(reassigned, timeline.SubtractRanges(owned, h.listOwned(span.Epoch, owned))...)
		}
	}
	if len(reassigned) > 0 {
		h.HostArchive = h.subtractRanges(reassigned)
	}
	return h
}

// GetArchivedEnd returns the end of the archived time in r, or 0. It is below the watermark, which no collector may know any more.
func (h Host) GetArchivedEnd(r timeline.Range) (end int64) {
	for _, archived := range clipRanges(h.Archived, r) {
		end = archived.End
	}
	return end
}

// applyArchiveUpdate leaves Host.Version unchanged, except where Restore, Attach or Adopt changes an owner.
func (s *State) applyArchiveUpdate(update ArchiveUpdate) {
	switch {
	case update.Inherit != nil:
		s.inheritModel(*update.Inherit)
		return
	case update.Restore != nil:
		if update.Restore.PreviousIndex != s.GetArchive().RestoredIndex {
			return
		}
	case s.Archive == nil && update.Attach == nil, s.Archive != nil && update.Attach != nil:
		return
	}
	archive := s.GetArchive()
	periods, hosts := map[int64]Period{}, map[string]Host{}
	maps.Copy(periods, archive.Periods)
	maps.Copy(hosts, s.Hosts)
	archive.Periods, archive.BackupIndex = periods, max(archive.BackupIndex, update.BackupIndex)
	s.Archive, s.Hosts = &archive, hosts
	switch {
	case update.Restore != nil:
		s.applyRestoration(*update.Restore)
	case update.Attach != nil:
		s.restoreBackup(*update.Attach)
	case update.Add != nil:
		s.addArchived(update.Add.Captured, update.Add.ArchivedAt, false)
		s.addArchived(update.Add.Downtime, update.Add.ArchivedAt, true)
	case update.Rewrite != nil:
		s.applyRewrite(*update.Rewrite)
	case update.Expire != nil && periods[update.Expire.Start].Index == update.Expire.Index:
		s.expirePeriod(GetPeriod(update.Expire.Start))
	case update.Forget != nil && periods[update.Forget.Start].Index == update.Forget.Index:
		delete(periods, update.Forget.Start)
	case update.Move && !s.HasEvicted():
		archive.IsMarked = true
	}
	for _, start := range update.Copy {
		if period, found := periods[start]; found {
			periods[start] = period.merge(Period{Copiers: []string{s.ClusterID}})
		}
	}
	for _, filled := range update.Fill {
		if host, found := hosts[filled.Host]; found {
			host.HostArchive = host.subtractRanges(host.ListArchivedDowntime(filled.Epoch, filled.Ranges))
			hosts[filled.Host] = host
		}
	}
	for _, stored := range update.Adopt {
		s.applyAdoption(stored)
	}
	for _, reverted := range update.Revert {
		if host, found := hosts[reverted.Host]; found {
			host.HostArchive = host.subtractRanges(timeline.SubtractRanges(host.listOwned(reverted.Epoch, reverted.Ranges), host.Evicted))
			hosts[reverted.Host] = host
		}
	}
}

func (s *State) addArchived(additions []EpochRanges, archivedAt int64, isDowntime bool) {
	for _, addition := range additions {
		host := s.Hosts[addition.Host]
		added := timeline.SubtractRanges(host.listOwned(addition.Epoch, addition.Ranges), slices.Concat(host.Expired, host.Archived))
		if len(added) == 0 {
			continue
		}
		host.Archived = timeline.MergeRanges(slices.Concat(added, host.Archived))
		if isDowntime {
			host.Downtime = timeline.MergeRanges(slices.Concat(added, host.Downtime))
		}
		s.Hosts[addition.Host] = host
		s.recordWrite(added, archivedAt)
	}
}

// recordWrite records that this cluster has written objects of ranges.
func (s *State) recordWrite(ranges []timeline.Range, archivedAt int64) {
	for _, part := range SplitByPeriod(ranges...) {
		start := GetPeriod(part.Start).Start
		s.Archive.Periods[start] = s.Archive.Periods[start].merge(Period{Index: s.Index, ArchivedAt: archivedAt, Clusters: []string{s.ClusterID}})
	}
}

func (s *State) applyRewrite(rewrite ArchiveAddition) {
	for _, captured := range rewrite.Captured {
		s.recordWrite(intersectRanges(captured.Ranges, s.Hosts[captured.Host].Archived), rewrite.ArchivedAt)
	}
	// A preferred epoch can have downtime where the previous owner has packets.
	for _, downtime := range rewrite.Downtime {
		host := s.Hosts[downtime.Host]
		for _, dispute := range host.Disputes {
			if dispute.IsResolved && dispute.Owner == downtime.Epoch {
				added := host.listOwned(downtime.Epoch, intersectRanges(downtime.Ranges, intersectRanges(dispute.Ranges, host.Archived)))
				host.Downtime = timeline.MergeRanges(append(added, host.Downtime...))
				s.Hosts[downtime.Host] = host
			}
		}
	}
}

// merge returns the Period that has the objects of both p and other.
func (p Period) merge(other Period) Period {
	return Period{max(p.Index, other.Index), max(p.ArchivedAt, other.ArchivedAt), mergeIDs(p.Clusters, other.Clusters), mergeIDs(p.Copiers, other.Copiers)}
}

// ListInheritedHeld returns, by epoch, the held and captured time of a host in the periods with objects of other clusters. That includes
// the rivals of disputed time.
func (s *State) ListInheritedHeld(name string) (inherited []EpochRanges) {
	host := s.Hosts[name]
	held := timeline.SubtractRanges(intersectRanges(listHeld(s.Holds, name), host.Archived), host.Downtime)
	held = timeline.MergeRanges(slices.DeleteFunc(SplitByPeriod(held...), func(part timeline.Range) bool {
		return !slices.ContainsFunc(s.Archive.Periods[GetPeriod(part.Start).Start].Clusters, func(id string) bool { return id != s.ClusterID })
	}))
	byEpoch := map[uint64][]timeline.Range{}
	for _, part := range held {
		for _, owner := range host.ClipSpans(part) {
			byEpoch[owner.Epoch] = append(byEpoch[owner.Epoch], owner.Range)
		}
	}
	for _, dispute := range host.Disputes {
		byEpoch[dispute.Rival] = append(byEpoch[dispute.Rival], host.ListRivalRanges(dispute.Rival, held)...)
	}
	for _, epoch := range slices.Sorted(maps.Keys(byEpoch)) {
		inherited = append(inherited, EpochRanges{name, epoch, timeline.MergeRanges(byEpoch[epoch])})
	}
	return inherited
}

// listHeld returns the time of a host that any of holds keeps.
func listHeld(holds []api.Hold, name string) (held []timeline.Range) {
	for _, hold := range holds {
		held = append(held, hold.ListHeld(name)...)
	}
	return timeline.MergeRanges(held)
}

// ListArchiveExpiring returns the evicted time of a host in period that no hold keeps.
func (s *State) ListArchiveExpiring(name string, period timeline.Range) []timeline.Range {
	expiring := clipRanges(s.Hosts[name].Evicted, period)
	for _, hold := range s.Holds {
		if len(expiring) > 0 {
			expiring = timeline.SubtractRanges(expiring, hold.ListHeld(name))
		}
	}
	return expiring
}

func (s *State) expirePeriod(period timeline.Range) {
	for name, host := range s.Hosts {
		if expiring := s.ListArchiveExpiring(name, period); len(expiring) > 0 {
			host.HostArchive = host.subtractRanges(expiring)
			host.Expired = timeline.MergeRanges(append(expiring, host.Expired...))
			s.Hosts[name], s.CoverageIndex = host, s.Index
		}
	}
}

// ListEvictable returns the part of candidate that is archived, and that a verified backup interprets.
func (s *State) ListEvictable(candidate EpochRanges) []timeline.Range {
	parts := SplitByPeriod(intersectRanges(candidate.Ranges, s.Hosts[candidate.Host].Archived)...)
	return slices.DeleteFunc(parts, func(part timeline.Range) bool {
		return s.Archive.Periods[GetPeriod(part.Start).Start].Index > s.Archive.BackupIndex
	})
}

// HasEvicted reports whether the archive has the only copy of any time.
func (s *State) HasEvicted() bool {
	for _, host := range s.Hosts {
		if len(host.Evicted) > 0 {
			return true
		}
	}
	return false
}

// GetArchive returns State.Archive, or its zero value.
func (s *State) GetArchive() Archive { return *cmp.Or(s.Archive, &Archive{}) }
