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

// copyCensus records which collectors hold one segment, as indexes into those that are up and not draining.
type copyCensus struct {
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
	censuses := s.newCensuses(state, members, keys)
	topCount := min(len(members), placement.CopyCount)
	for _, ranks := range [][2]int{{0, topCount}, {topCount, len(members)}} {
		if err := s.countCopies(ctx, members, censuses, ranks[0], ranks[1]); err != nil {
			return false, err
		}
		censuses = slices.DeleteFunc(censuses, func(census *copyCensus) bool {
			return len(census.holders) >= requiredCount
		})
	}
	transfers, isComplete := s.planTransfers(members, censuses, requiredCount)
	var group errgroup.Group
	for index, planned := range transfers {
		group.Go(func() error { return s.runTransfer(ctx, members[index], planned) })
	}
	return isComplete, group.Wait()
}

// planTransfers returns the missing copies by the index of their target, and whether every one has a target.
func (s *Service) planTransfers(members []api.Member, censuses []*copyCensus,
	requiredCount int) (transfers map[int]transfer, isComplete bool) {
	transfers, isComplete = map[int]transfer{}, true
	ownIndex := slices.Index(members, s.cluster.Self())
	for _, census := range censuses {
		// The holders agree on one of them, by the slot so that each reads neighbouring records.
		slices.Sort(census.holders)
		slot := uint64(census.key.Host) + uint64(timeline.SlotAt(census.key.Start))
		isSender := len(census.holders) == 0 || census.holders[slot%uint64(len(census.holders))] == ownIndex
		for _, index := range census.ranked {
			isCandidate := !slices.Contains(census.holders, index) &&
				!s.cluster.GetPeer(members[index].ID).RefusesWrites()
			if !isCandidate || len(census.holders) >= requiredCount {
				continue
			}
			census.holders = append(census.holders, index)
			planned := transfers[index]
			if isSender {
				planned.own = append(planned.own, census.key)
			} else {
				planned.shared = append(planned.shared, census.key)
			}
			transfers[index] = planned
		}
		isComplete = isComplete && len(census.holders) >= requiredCount
	}
	return transfers, isComplete
}

// newCensuses returns a census of each key that counts only the local copy. The keys of one slot share a ranking.
func (s *Service) newCensuses(state *catalog.State, members []api.Member, keys []store.Key) []*copyCensus {
	type hostSlot struct {
		host store.HostKey
		slot timeline.Slot
	}
	censuses, rankings := make([]*copyCensus, len(keys)), map[hostSlot][]int{}
	ownIndex, names := slices.Index(members, s.cluster.Self()), replica.IndexHostNames(state)
	for i, key := range keys {
		group := hostSlot{key.Host, timeline.SlotAt(key.Start)}
		if rankings[group] == nil {
			for _, member := range placement.RankHolders(members, uint64(key.Host), group.slot,
				state.Owners[names[key.Host]]) {
				rankings[group] = append(rankings[group], slices.Index(members, member))
			}
		}
		censuses[i] = &copyCensus{key: key, ranked: rankings[group], holders: make([]int, 0, placement.CopyCount)}
		if ownIndex >= 0 {
			censuses[i].holders = append(censuses[i].holders, ownIndex)
		}
	}
	return censuses
}

// countCopies asks the collectors at the ranks [firstRank, endRank) of each census whether they hold its segment.
func (s *Service) countCopies(ctx context.Context, members []api.Member, censuses []*copyCensus, firstRank,
	endRank int) error {
	questions, ownIndex := map[int][]*copyCensus{}, slices.Index(members, s.cluster.Self())
	for _, census := range censuses {
		for _, index := range census.ranked[firstRank:endRank] {
			if index != ownIndex {
				questions[index] = append(questions[index], census)
			}
		}
	}
	for result := range hedge.RunAll(ctx, slices.Collect(maps.Keys(questions)), func(index int) ([]byte, error) {
		keys := make([]store.Key, len(questions[index]))
		for i, census := range questions[index] {
			keys[i] = census.key
		}
		return s.findOnPeer(ctx, members[index], keys)
	}) {
		if result.Err != nil {
			return result.Err
		}
		for i, census := range questions[result.Target] {
			if result.Value[i] != 0 {
				census.holders = append(census.holders, result.Target)
			}
		}
	}
	return ctx.Err()
}
