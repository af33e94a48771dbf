package repair

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/hedge"
	"kilntrace/internal/cluster/placement"
	"kilntrace/internal/cluster/store"
)

// A holder first marks the copies that it may delete, and then deletes those of which three others have an unmarked one. Of
// two that do so at once, the later sees the earlier's mark, so three copies remain whatever their reasons.

// stayingParameter of FindPath makes the response omit the marked copies.
const stayingParameter = "staying"

// deleteCopies deletes those of candidates from a partition that three other collectors hold, in as many zones as with this one.
// entries are all of that partition. Only one call may be in progress.
func (s *Service) deleteCopies(ctx context.Context, id store.PartitionID, entries, candidates []store.Entry, margin time.Duration) error {
	state, err := s.cluster.SyncState(ctx)
	if err != nil {
		return err
	}
	disks, isComplete := s.cluster.DescribeDisks(state)
	if !isComplete || state.HasDrainingCollector() || len(candidates) == 0 {
		return nil
	}
	deletedCount, err := s.deleteRedundant(ctx, state.Roster.Members, id, entries, candidates, margin, func(others []api.Member) bool {
		return len(others) >= placement.CopyCount && s.keepsZones(others)
	})
	if deletedCount == 0 {
		return err
	}
	s.cluster.Logger.Info("deleted copies that three other collectors hold", "partition", id, "segments", deletedCount, "error", err)
	// If a holder has failed or begun to drain meanwhile, the others may have counted the deleted copies.
	if latest, syncErr := s.cluster.SyncState(ctx); syncErr != nil {
		s.cluster.RequestRecount()
	} else if current, isComplete := s.cluster.DescribeDisks(latest); current != disks || !isComplete || latest.HasDrainingCollector() {
		s.cluster.RequestRecount()
	}
	return err
}

// deleteRedundant marks candidates, and deletes those whose other holders among members satisfy isRedundant. It returns their number,
// even if the deletion fails.
func (s *Service) deleteRedundant(ctx context.Context, members []api.Member, id store.PartitionID, entries, candidates []store.Entry,
	margin time.Duration, isRedundant func(others []api.Member) bool) (deletedCount int, err error) {
	isMarked, isDeleted := map[store.Key]bool{}, map[store.Key]bool{}
	for _, entry := range candidates {
		isMarked[entry.Key] = true
	}
	s.markedKeys.Store(&isMarked)
	defer s.markedKeys.Store(nil)
	err = s.visitHolders(ctx, members, candidates, margin, func(entry store.Entry, others []api.Member) {
		if isRedundant(others) {
			isDeleted[entry.Key] = true
		}
	})
	if err != nil || len(isDeleted) == 0 {
		return 0, err
	}
	return len(isDeleted), s.replica.Compact(id, slices.DeleteFunc(slices.Clone(entries), func(entry store.Entry) bool { return isDeleted[entry.Key] }))
}

// ShrinkPartitions lets old copies expire in time, deletes surplus ones, and moves segments off a full disk, until deadline. A copy
// that is younger than another by over margin stays. The goroutine that expires partitions must call it.
func (s *Service) ShrinkPartitions(ctx context.Context, margin time.Duration, deadline time.Time) error {
	return errors.Join(s.splitAgedPartitions(margin, deadline), s.deleteSurplus(ctx, margin, deadline), s.rebalanceDisk(ctx, margin, deadline),
		s.FreeZoneSpace(ctx, margin, deadline))
}

// keepsZones reports whether others are in as many zones as a segment needs, or as with this collector.
func (s *Service) keepsZones(others []api.Member) bool {
	return placement.CountZones(others) >= placement.CopyCount || slices.ContainsFunc(others, s.cluster.Self().SharesZone)
}

// visitHolders calls visit with the other members that hold an unmarked copy of each of entries. It skips an entry with a copy that is
// older by over margin, since the local one lengthens its retention. All of members must respond.
func (s *Service) visitHolders(ctx context.Context, members []api.Member, entries []store.Entry, margin time.Duration,
	visit func(entry store.Entry, others []api.Member)) error {
	entries = slices.SortedFunc(slices.Values(entries), func(a, b store.Entry) int { return cmp.Compare(b.ReceivedAt, a.ReceivedAt) })
	peers, marginSeconds := slices.DeleteFunc(slices.Clone(members), s.cluster.IsSelf), int64(margin.Seconds())
	for len(entries) > 0 {
		var keys []store.Key
		latest := int64(entries[0].ReceivedAt)
		for _, entry := range entries[:min(len(entries), maxCheckedKeys)] {
			if int64(entry.ReceivedAt) >= latest-marginSeconds/2 {
				keys = append(keys, entry.Key)
			}
		}
		holders, hasOldCopy := make([][]api.Member, len(keys)), make([]bool, len(keys))
		for result := range hedge.RunAll(ctx, peers, func(member api.Member) ([]CopyAge, error) {
			return s.findOnPeer(ctx, member, makeSurveyPath(latest-marginSeconds)+"&"+stayingParameter, keys)
		}) {
			if result.Err != nil {
				return result.Err
			}
			for i, age := range result.Value {
				if age == YoungCopy {
					holders[i] = append(holders[i], result.Target)
				} else if age != NoCopy {
					hasOldCopy[i] = true
				}
			}
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
		for i := range keys {
			if !hasOldCopy[i] {
				visit(entries[i], holders[i])
			}
		}
		entries = entries[len(keys):]
	}
	return nil
}
