package repair

import (
	"context"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/collector/replica"
	"kilntrace/internal/cluster/hedge"
	"kilntrace/internal/cluster/placement"
	"kilntrace/internal/cluster/store"
)

// copyHolders records which collectors hold one segment, as indexes into those that are up and not draining.
type copyHolders struct {
	key             store.Key
	ranked, holders []int
}

// restoreCopies counts the copies of local segments and sends the missing ones to the best-ranked
// collectors. Copies anywhere count, so adding a collector moves no data. It reports whether every
// segment now has enough copies.
func (s *Service) restoreCopies(ctx context.Context, state *catalog.State,
	keys []store.Key) (isComplete bool, err error) {
	members := state.ListStorageMembers()
	requiredCount := min(placement.CopyCount, max(len(members), placement.AcknowledgeCount))
	members = slices.DeleteFunc(members, s.cluster.IsDown)
	holderSets := s.newHolderSets(state, members, keys)
	topCount := min(len(members), placement.CopyCount)
	for _, ranks := range [][2]int{{0, topCount}, {topCount, len(members)}} {
		if err := s.countCopies(ctx, members, holderSets, ranks[0], ranks[1]); err != nil {
			return false, err
		}
		holderSets = slices.DeleteFunc(holderSets, func(holderSet *copyHolders) bool {
			return len(holderSet.holders) >= requiredCount
		})
	}
	transfers, isComplete := s.planTransfers(members, holderSets, requiredCount)
	var group errgroup.Group
	for index, planned := range transfers {
		group.Go(func() error { return s.runTransfer(ctx, members[index], planned) })
	}
	return isComplete, group.Wait()
}

// planTransfers returns the missing copies by the index of their target, and whether every one has a target.
func (s *Service) planTransfers(members []api.Member, holderSets []*copyHolders,
	requiredCount int) (transfers map[int]transfer, isComplete bool) {
	transfers, isComplete = map[int]transfer{}, true
	ownIndex := slices.Index(members, s.cluster.Self())
	for _, holderSet := range holderSets {
		// The holders agree on one of them, by the slot so that each reads neighbouring records.
		slices.Sort(holderSet.holders)
		slot := uint64(holderSet.key.Host) + uint64(timeline.SlotAt(holderSet.key.Start))
		isSender := len(holderSet.holders) == 0 || holderSet.holders[slot%uint64(len(holderSet.holders))] == ownIndex
		for _, index := range holderSet.ranked {
			isCandidate := !slices.Contains(holderSet.holders, index) &&
				!s.cluster.GetPeer(members[index].ID).RefusesWrites()
			if !isCandidate || len(holderSet.holders) >= requiredCount {
				continue
			}
			holderSet.holders = append(holderSet.holders, index)
			planned := transfers[index]
			if isSender {
				planned.own = append(planned.own, holderSet.key)
			} else {
				planned.shared = append(planned.shared, holderSet.key)
			}
			transfers[index] = planned
		}
		isComplete = isComplete && len(holderSet.holders) >= requiredCount
	}
	return transfers, isComplete
}

// newHolderSets returns the copyHolders of each key that counts only the local copy. The keys of one slot share a ranking.
func (s *Service) newHolderSets(state *catalog.State, members []api.Member, keys []store.Key) []*copyHolders {
	type hostSlot struct {
		host store.HostKey
		slot timeline.Slot
	}
	holderSets, rankings := make([]*copyHolders, len(keys)), map[hostSlot][]int{}
	ownIndex := slices.Index(members, s.cluster.Self())
	names := replica.IndexHostNames(state)
	for i, key := range keys {
		group := hostSlot{key.Host, timeline.SlotAt(key.Start)}
		if rankings[group] == nil {
			for _, member := range placement.RankHolders(members, uint64(key.Host), group.slot,
				state.Owners[names[key.Host]]) {
				rankings[group] = append(rankings[group], slices.Index(members, member))
			}
		}
		holderSets[i] = &copyHolders{key: key, ranked: rankings[group], holders: make([]int, 0, placement.CopyCount)}
		if ownIndex >= 0 {
			holderSets[i].holders = append(holderSets[i].holders, ownIndex)
		}
	}
	return holderSets
}

// countCopies asks the collectors at the ranks [firstRank, endRank) of each copyHolders whether they hold its segment.
func (s *Service) countCopies(ctx context.Context, members []api.Member, holderSets []*copyHolders, firstRank,
	endRank int) error {
	requests := map[int][]*copyHolders{}
	ownIndex := slices.Index(members, s.cluster.Self())
	for _, holderSet := range holderSets {
		for _, index := range holderSet.ranked[firstRank:endRank] {
			if index != ownIndex {
				requests[index] = append(requests[index], holderSet)
			}
		}
	}
	for result := range hedge.RunAll(ctx, slices.Collect(maps.Keys(requests)), func(index int) ([]byte, error) {
		keys := make([]store.Key, len(requests[index]))
		for i, holderSet := range requests[index] {
			keys[i] = holderSet.key
		}
		return s.findOnPeer(ctx, members[index], keys)
	}) {
		if result.Err != nil {
			return result.Err
		}
		for i, holderSet := range requests[result.Target] {
			if result.Value[i] != 0 {
				holderSet.holders = append(holderSet.holders, result.Target)
			}
		}
	}
	return ctx.Err()
}
