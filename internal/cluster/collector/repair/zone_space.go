package repair

import (
	"cmp"
	"context"
	"slices"
	"time"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/placement"
	"kilntrace/internal/cluster/store"
)

// A copy in a second zone ranks above a third copy. A zone that is too full for the former therefore deletes the copies that it
// has twice. Repair makes those again wherever space remains.

// lacksZoneCopies reports whether a collector of another zone has segments that no second zone has taken.
func (s *Service) lacksZoneCopies(state *catalog.State) bool {
	return len(state.Tiebreakers) > 0 && slices.ContainsFunc(state.Roster.Members, func(member api.Member) bool {
		return !member.SharesZone(s.cluster.Self()) && !s.hasLostCopies(member) && s.cluster.GetPeer(member.ID).LacksSecondZone
	})
}

// FreeZoneSpace, if this zone takes no writes and lacksZoneCopies, deletes copies that another collector of this zone and one of
// another zone hold. It stops once this disk has spare space, or at deadline. The oldest go first. It does no I/O unless a partition
// is unchecked, so the goroutine that expires partitions calls it between its steps too.
func (s *Service) FreeZoneSpace(ctx context.Context, margin time.Duration, deadline time.Time) (failure error) {
	state, self := s.cluster.GetState(), s.cluster.Self()
	if !s.lacksZoneCopies(state) {
		clear(s.checkedEntryCounts)
		return nil
	} else if slices.ContainsFunc(state.ListStorageMembers(), func(member api.Member) bool {
		return member.SharesZone(self) && !s.cluster.GetPeer(member.ID).RefusesWrites()
	}) {
		return nil
	}
	for _, id := range s.replica.ListPartitions() {
		entryCount := s.replica.CountEntries(id)
		if s.checkedEntryCounts[id] == entryCount {
			continue
		}
		if own := s.replica.DescribeStorage(); own.HasSpareSpace() && own.State != api.CollectorFull || time.Now().After(deadline) {
			break
		}
		state, err := s.cluster.SyncState(ctx)
		if err != nil || !s.lacksZoneCopies(state) {
			return cmp.Or(failure, err)
		}
		// The copies of a collector that is down or draining do not count.
		members := slices.DeleteFunc(state.ListStorageMembers(), s.hasLostCopies)
		candidates, err := s.findZoneDuplicates(ctx, members, id, margin)
		if err == nil && len(candidates) == 0 {
			s.checkedEntryCounts[id] = entryCount
		} else if err == nil {
			var deletedCount int
			if deletedCount, err = s.deleteZoneDuplicates(ctx, members, id, candidates, margin); deletedCount > 0 {
				s.cluster.Logger.Warn("deleted second copies in this zone, to take segments that it lacks; add disk space",
					"partition", id, "segments", deletedCount, "error", err)
				defer s.cluster.RequestRecount()
			}
		}
		failure = cmp.Or(failure, err) // an unreadable partition must not withhold the space of the later ones
	}
	return failure
}

// isZoneDuplicate reports whether others, the other holders of a segment, are in this zone and in another.
func (s *Service) isZoneDuplicate(others []api.Member) bool {
	return slices.ContainsFunc(others, s.cluster.Self().SharesZone) && placement.CountZones(others) > 1
}

// findZoneDuplicates returns the entries of a partition that isZoneDuplicate, and that this collector is the one to delete.
func (s *Service) findZoneDuplicates(ctx context.Context, members []api.Member, id store.PartitionID,
	margin time.Duration) (duplicates []store.Entry, _ error) {
	entries, err := s.replica.ListLatestEntries(id)
	if err != nil {
		return nil, err
	}
	err = s.visitHolders(ctx, members, entries, margin, func(entry store.Entry, others []api.Member) {
		if s.isZoneDuplicate(others) && s.isMover(entry, others) {
			duplicates = append(duplicates, entry)
		}
	})
	return duplicates, err
}

// deleteZoneDuplicates is deleteRedundant for a partition that may be the active one. It lists the entries to keep after the seal.
func (s *Service) deleteZoneDuplicates(ctx context.Context, members []api.Member, id store.PartitionID, candidates []store.Entry,
	margin time.Duration) (deletedCount int, _ error) {
	sealErr := s.replica.SealPartition(id) // without space for its index file, it is sealed all the same
	entries, err := s.replica.ListLatestEntries(id)
	if err == nil {
		isLatest := map[store.Entry]bool{} // a later copy of a candidate may have arrived, with a longer retention
		for _, entry := range entries {
			isLatest[entry] = true
		}
		candidates = slices.DeleteFunc(candidates, func(entry store.Entry) bool { return !isLatest[entry] })
		deletedCount, err = s.deleteRedundant(ctx, members, id, entries, candidates, margin, s.isZoneDuplicate)
	}
	return deletedCount, cmp.Or(err, sealErr)
}
