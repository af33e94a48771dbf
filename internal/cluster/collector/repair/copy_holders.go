package repair

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/collector/replica"
	"kilntrace/internal/cluster/health"
	"kilntrace/internal/cluster/hedge"
	"kilntrace/internal/cluster/placement"
	"kilntrace/internal/cluster/store"
)

// copyHolders records which collectors hold one segment, as indexes into those whose copies count.
type copyHolders struct {
	key             store.Key
	ranked, holders []int
}

// shortage is what some segments still lack after a repair.
type shortage int

const (
	lacksNothing shortage = iota
	lacksZone             // they are in fewer zones than the cluster has, and have enough copies until those return
	awaitsSender          // another holder is still sending its share of their missing copies
	lacksCopy
)

// copyGoal is the copies that each segment needs, and the collectors whose copies count.
type copyGoal struct {
	members              []api.Member
	copyCount, zoneCount int
	// awaitsZone says that a whole zone of several collectors is down. Its copies would take half as much space again on two others,
	// and are probably intact, so two copies are enough.
	awaitsZone bool
}

func (s *Service) newCopyGoal(state *catalog.State) copyGoal {
	members := state.ListStorageMembers()
	goal := copyGoal{
		copyCount: min(placement.CopyCount, max(len(members), placement.AcknowledgeCount)),
		zoneCount: min(placement.CopyCount, placement.CountZones(members)),
	}
	zoneSizes, upCounts := map[string]int{}, map[string]int{}
	for _, member := range members {
		if zoneSizes[member.Zone]++; !s.cluster.IsDown(member) {
			upCounts[member.Zone]++
		}
	}
	for zone, size := range zoneSizes {
		goal.awaitsZone = goal.awaitsZone || zone != "" && size > 1 && upCounts[zone] == 0 && !state.HasDrainingCollector()
	}
	goal.members = slices.DeleteFunc(members, func(member api.Member) bool {
		return s.hasLostCopies(member) || s.cluster.Health.IsExcluded(findCall, member)
	})
	return goal
}

// hasLostCopies reports whether member is down or has a disk error.
func (s *Service) hasLostCopies(member api.Member) bool {
	peer := s.cluster.GetPeer(member.ID)
	return peer.IsDown() || peer.HasDiskError()
}

// addsZone reports whether the member at index is in another zone than all of holders.
func (g copyGoal) addsZone(holders []int, index int) bool {
	return !slices.ContainsFunc(holders, func(holder int) bool { return g.members[holder].SharesZone(g.members[index]) })
}

func (g copyGoal) measureShortage(holders []int) shortage {
	if g.awaitsZone && len(holders) == placement.AcknowledgeCount {
		return lacksZone
	} else if len(holders) < g.copyCount {
		return lacksCopy
	}
	zoneCount := 0
	for i, holder := range holders {
		if g.addsZone(holders[:i], holder) {
			zoneCount++
		}
	}
	if zoneCount < g.zoneCount {
		return lacksZone
	}
	return lacksNothing
}

// chooseTarget returns the first collector of order that takes writes and brings holderSet nearer to the goal. It prefers a zone
// without a copy.
func (g copyGoal) chooseTarget(holderSet *copyHolders, order []int, takesWrites []bool) (target int, found bool) {
	remaining := g.measureShortage(holderSet.holders)
	for _, index := range order {
		switch {
		case remaining == lacksNothing || !takesWrites[index] || slices.Contains(holderSet.holders, index):
		case g.addsZone(holderSet.holders, index):
			return index, true
		case remaining == lacksCopy && !found:
			target, found = index, true
		}
	}
	return target, found
}

// restoreCopies counts the copies of local segments and sends the missing ones, if isRecent to the best-ranked collectors. Copies
// anywhere count, so adding a collector to a zone moves no data. A collector whose requests keep failing is left out.
func (s *Service) restoreCopies(ctx context.Context, state *catalog.State, keys []store.Key, isRecent bool) (shortage, error) {
	goal := s.newCopyGoal(state)
	members := goal.members
	holderSets := s.newHolderSets(state, members, keys)
	topCount := min(len(members), placement.CopyCount)
	for _, ranks := range [][2]int{{0, topCount}, {topCount, len(members)}} {
		if err := s.countCopies(ctx, members, holderSets, ranks[0], ranks[1]); err != nil {
			return lacksCopy, err
		}
		holderSets = slices.DeleteFunc(holderSets, func(holderSet *copyHolders) bool {
			return goal.measureShortage(holderSet.holders) == lacksNothing
		})
	}
	transfers, remaining := s.planTransfers(goal, holderSets, isRecent)
	leftOver, err := callMembers(ctx, s.cluster.Health, sendCall, members, slices.Collect(maps.Keys(transfers)),
		func(index int) (shortage, error) { return s.runTransfer(ctx, members[index], transfers[index]) })
	remaining = slices.Max(slices.AppendSeq([]shortage{remaining}, maps.Values(leftOver)))
	if _, isMember := state.FindMember(s.cluster.Self().ID); err == nil && isMember && s.cluster.HasJoined() {
		s.commitCounted(members, keys, holderSets)
	}
	return remaining, err
}

// callMembers calls the members at indexes concurrently, waits for all of them, and records the outcomes in table.
func callMembers[Value any](ctx context.Context, table *health.Table[api.Member], kind health.Kind, members []api.Member, indexes []int,
	call func(index int) (Value, error)) (values map[int]Value, err error) {
	values = map[int]Value{}
	start := time.Now()
	for result := range hedge.RunAll(ctx, indexes, call) {
		table.RecordResult(kind, members[result.Target], time.Since(start), result.Err != nil)
		values[result.Target], err = result.Value, cmp.Or(err, result.Err)
	}
	return values, cmp.Or(err, ctx.Err())
}

// planTransfers returns the missing copies by the index of their target, and what has no target.
func (s *Service) planTransfers(goal copyGoal, holderSets []*copyHolders, isRecent bool) (map[int]transfer, shortage) {
	transfers, remaining := map[int]transfer{}, lacksNothing
	ownIndex := slices.IndexFunc(goal.members, s.cluster.IsSelf)
	isDraining := s.cluster.GetState().IsDraining(s.cluster.Self().ID)
	takesWrites, hasSpareSpace := make([]bool, len(goal.members)), make([]bool, len(goal.members))
	for index, member := range goal.members {
		peer := s.cluster.GetPeer(member.ID)
		takesWrites[index] = !peer.RefusesWrites() && !s.cluster.Health.IsExcluded(sendCall, member)
		hasSpareSpace[index] = takesWrites[index] && peer.Status.HasSpareSpace()
	}
	for _, holderSet := range holderSets {
		// The holders agree on one of them, by the slot so that each reads neighbouring records.
		slices.Sort(holderSet.holders)
		slot := uint64(holderSet.key.Host) + uint64(timeline.SlotAt(holderSet.key.Start))
		sender := ownIndex
		if len(holderSet.holders) > 0 {
			sender = holderSet.holders[slot%uint64(len(holderSet.holders))]
		}
		order := holderSet.ranked
		if !isRecent { // a new collector ranks high for many old segments, so its link would limit the repair
			order = listIndexes(goal.members, placement.RankByHash(goal.members, s.cluster.GetWeights(), ^slot, 0))
		}
		for {
			index, found := goal.chooseTarget(holderSet, order, hasSpareSpace)
			if !found && (len(holderSet.holders) < placement.AcknowledgeCount || isDraining) { // a second copy, or a drain
				index, found = goal.chooseTarget(holderSet, order, takesWrites)
			}
			if !found {
				break
			}
			holderSet.holders = append(holderSet.holders, index)
			planned := transfers[index]
			planned.usesReserve = !hasSpareSpace[index]
			if sender == ownIndex {
				planned.own = append(planned.own, holderSet.key)
			} else {
				planned.shared = append(planned.shared, sharedKey{holderSet.key, goal.members[sender]})
			}
			transfers[index] = planned
		}
		remaining = max(remaining, goal.measureShortage(holderSet.holders))
	}
	return transfers, remaining
}

// newHolderSets returns the copyHolders of each key that counts only the local copy. The keys of one slot share a ranking.
func (s *Service) newHolderSets(state *catalog.State, members []api.Member, keys []store.Key) []*copyHolders {
	type hostSlot struct {
		host store.HostKey
		slot timeline.Slot
	}
	holderSets, rankings := make([]*copyHolders, len(keys)), map[hostSlot][]int{}
	ownIndex := slices.IndexFunc(members, s.cluster.IsSelf)
	names := replica.IndexHostNames(state)
	for i, key := range keys {
		group := hostSlot{key.Host, timeline.SlotAt(key.Start)}
		if rankings[group] == nil {
			rankings[group] = listIndexes(members,
				placement.RankHolders(members, s.cluster.GetWeights(), uint64(key.Host), group.slot, state.Owners[names[key.Host]]))
		}
		holderSets[i] = &copyHolders{key: key, ranked: rankings[group], holders: make([]int, 0, placement.CopyCount)}
		if ownIndex >= 0 {
			holderSets[i].holders = append(holderSets[i].holders, ownIndex)
		}
	}
	return holderSets
}

// listIndexes returns the index in members of each of ranked.
func listIndexes(members, ranked []api.Member) []int {
	indexes := make([]int, len(ranked))
	for rank, member := range ranked {
		indexes[rank] = slices.Index(members, member)
	}
	return indexes
}

// countCopies asks the collectors at the ranks [firstRank, endRank) of each copyHolders whether they hold its segment.
func (s *Service) countCopies(ctx context.Context, members []api.Member, holderSets []*copyHolders, firstRank,
	endRank int) error {
	requests := map[int][]*copyHolders{}
	ownIndex := slices.IndexFunc(members, s.cluster.IsSelf)
	for _, holderSet := range holderSets {
		for _, index := range holderSet.ranked[firstRank:endRank] {
			if index != ownIndex {
				requests[index] = append(requests[index], holderSet)
			}
		}
	}
	responses, err := callMembers(ctx, s.cluster.Health, findCall, members, slices.Collect(maps.Keys(requests)),
		func(index int) ([]CopyAge, error) {
			keys := make([]store.Key, len(requests[index]))
			for i, holderSet := range requests[index] {
				keys[i] = holderSet.key
			}
			return s.findOnPeer(ctx, members[index], FindPath, keys)
		})
	if err != nil {
		return err
	}
	for index, ages := range responses {
		for i, holderSet := range requests[index] {
			if ages[i] != NoCopy {
				holderSet.holders = append(holderSet.holders, index)
			}
		}
	}
	return nil
}
