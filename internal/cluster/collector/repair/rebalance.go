package repair

import (
	"context"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/placement"
	"kilntrace/internal/cluster/store"
)

// Expiry evens out the disks within one retention period, so segments move only from a disk without spare space to one with it.
// The newest move first, since they would keep it full the longest.

// rebalancePass is the progress of rebalanceDisk while the same collectors have spare space.
type rebalancePass struct {
	targets   []api.Member
	isChecked map[store.PartitionID]bool
}

// rebalanceDisk moves segments to other collectors until this one has spare space, or until deadline.
func (s *Service) rebalanceDisk(ctx context.Context, margin time.Duration, deadline time.Time) error {
	for _, id := range slices.Backward(s.replica.ListPartitions()) {
		state, pass := s.cluster.GetState(), &s.rebalancePass
		targets := s.listRebalanceTargets(state)
		if _, isSettled := s.describeSettledDisks(state); !isSettled || len(targets) == 0 || s.replica.DescribeStorage().HasSpareSpace() {
			*pass = rebalancePass{}
			return nil
		} else if !slices.Equal(targets, pass.targets) {
			*pass = rebalancePass{targets, map[store.PartitionID]bool{}}
		}
		if time.Now().After(deadline) {
			return nil
		} else if pass.isChecked[id] || s.replica.GetSealTime(id).IsZero() {
			continue
		}
		isFinal, err := s.movePartition(ctx, state, id, targets, margin)
		if err != nil {
			return err
		}
		pass.isChecked[id] = isFinal
	}
	return nil
}

func (s *Service) listRebalanceTargets(state *catalog.State) []api.Member {
	return slices.DeleteFunc(state.ListStorageMembers(), func(member api.Member) bool {
		peer := s.cluster.GetPeer(member.ID)
		return s.cluster.IsSelf(member) || peer.RefusesWrites() || !peer.Status.HasSpareSpace()
	})
}

// isMover reports whether this collector is the one that moves entry, among the holders in its zone that lack spare space. If several
// tried, each would see the others' marks and keep its copy.
func (s *Service) isMover(entry store.Entry, others []api.Member) bool {
	self := s.cluster.Self()
	rivals := slices.DeleteFunc(slices.Clone(others), func(other api.Member) bool {
		return other.Zone != self.Zone || s.cluster.GetPeer(other.ID).Status.HasSpareSpace()
	})
	return placement.RankByHash(append(rivals, self), nil, ^uint64(entry.Host), timeline.SlotAt(entry.Start))[0] == self
}

// movePartition moves no more bytes than this collector lacks, nor more to a target than is spare. isFinal says that it has
// found nothing to move.
func (s *Service) movePartition(ctx context.Context, state *catalog.State, id store.PartitionID, targets []api.Member,
	margin time.Duration) (isFinal bool, err error) {
	entries, err := s.replica.ListLatestEntries(id)
	if err != nil {
		return false, err
	}
	// A partition is rewritten for each move, so a move frees a margin beyond what the disk lacks, which no other move takes.
	getMargin := func(disk api.CollectorStatus) int64 { return (disk.StoredBytes + disk.FreeBytes) / 100 }
	own := s.replica.DescribeStorage()
	lackingBytes, spareBytes := getMargin(own)-own.GetSpareBytes(), map[api.Member]int64{}
	for _, target := range targets {
		disk := s.cluster.GetPeer(target.ID).Status
		spareBytes[target] = disk.GetSpareBytes() - 2*getMargin(disk)
	}
	var candidates []store.Entry
	transfers := map[api.Member][]store.Key{}
	err = s.visitHolders(ctx, state.Roster.Members, entries, margin, func(entry store.Entry, others []api.Member) {
		ranked := placement.RankByHash(targets, s.cluster.GetWeights(), uint64(entry.Host), timeline.SlotAt(entry.Start))
		index := slices.IndexFunc(ranked, func(target api.Member) bool {
			return spareBytes[target] > int64(entry.Size) && !slices.Contains(others, target) && s.keepsZones(append(slices.Clip(others), target))
		})
		isSurplus := len(others) >= placement.CopyCount && s.keepsZones(others)
		if lackingBytes <= 0 || !s.isMover(entry, others) || !isSurplus && (index < 0 || len(others) < placement.CopyCount-1) {
			return
		}
		candidates, lackingBytes = append(candidates, entry), lackingBytes-int64(entry.Size)
		if !isSurplus {
			transfers[ranked[index]] = append(transfers[ranked[index]], entry.Key)
			spareBytes[ranked[index]] -= int64(entry.Size)
		}
	})
	if err != nil || len(candidates) == 0 {
		return err == nil, err
	}
	for target, keys := range transfers {
		if err := s.sendCopies(ctx, target, keys, false); err != nil {
			s.cluster.Logger.Debug("cannot move segments", "target", target.Address, "error", err) // others may have filled it
		}
	}
	return false, s.deleteCopies(ctx, id, entries, candidates, margin)
}
