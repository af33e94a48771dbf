package repair

import (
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

// freeZoneSpace, if this zone takes no writes and lacksZoneCopies, deletes copies that another collector of this zone and one of
// another zone hold. It stops once this disk has spare space, or at deadline. The oldest go first.
func (s *Service) freeZoneSpace(ctx context.Context, margin time.Duration, deadline time.Time) error {
	state, self := s.cluster.GetState(), s.cluster.Self()
	if !s.lacksZoneCopies(state) {
		clear(s.partitionsWithoutDuplicates)
		return nil
	} else if slices.ContainsFunc(state.ListStorageMembers(), func(member api.Member) bool {
		return member.SharesZone(self) && !s.cluster.GetPeer(member.ID).RefusesWrites()
	}) {
		return nil
	}
	isDuplicate := func(others []api.Member) bool {
		return slices.ContainsFunc(others, self.SharesZone) && placement.CountZones(others) > 1
	}
	for _, id := range s.replica.ListPartitions() {
		if s.partitionsWithoutDuplicates[id] || s.replica.GetSealTime(id).IsZero() {
			continue
		}
		state, err := s.cluster.SyncState(ctx)
		own := s.replica.DescribeStorage()
		if err != nil || !s.lacksZoneCopies(state) || own.HasSpareSpace() && own.State != api.CollectorFull || time.Now().After(deadline) {
			return err
		}
		entries, err := s.replica.ListLatestEntries(id)
		if err != nil {
			return err
		}
		// The copies of a collector that is down or draining do not count.
		members := slices.DeleteFunc(state.ListStorageMembers(), s.hasLostCopies)
		var candidates []store.Entry
		if err := s.visitHolders(ctx, members, entries, margin, func(entry store.Entry, others []api.Member) {
			if isDuplicate(others) && s.isMover(entry, others) {
				candidates = append(candidates, entry)
			}
		}); err != nil {
			return err
		}
		if s.partitionsWithoutDuplicates[id] = len(candidates) == 0; len(candidates) == 0 {
			continue
		}
		deletedCount, err := s.deleteRedundant(ctx, members, id, entries, candidates, margin, isDuplicate)
		if deletedCount > 0 {
			s.cluster.Logger.Warn("deleted second copies in this zone, to take segments that it lacks; add disk space",
				"partition", id, "segments", deletedCount, "error", err)
			defer s.cluster.RequestRecount()
		}
		if err != nil {
			return err
		}
	}
	return nil
}
