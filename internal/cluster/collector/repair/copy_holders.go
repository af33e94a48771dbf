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
	lacksNothing     shortage = iota
	lacksZone                 // they are in fewer zones than the cluster has, and have enough copies until those return
	awaitsZoneCopies          // their third copies are deferred
	awaitsSender              // another holder is still sending its share of their missing copies
	lacksCopy
	lacksSecondZone // the loss of one zone would lose them, although the cluster has a tiebreaker
)

// copyGoal is the copies that each segment needs, and the collectors whose copies count.
type copyGoal struct {
	members              []api.Member
	copyCount, zoneCount int
	// awaitsZone says that a whole zone of several collectors is down. Its copies would take half as much space again on two others,
	// and are probably intact, so two copies are enough.
	awaitsZone bool
	// zoneCandidates are the collectors in whose zones a segment must have a copy if it is in only one. It is nil without a tiebreaker.
	zoneCandidates []api.Member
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
	if len(state.Tiebreakers) > 0 {
		self := s.cluster.Self()
		goal.zoneCandidates = slices.DeleteFunc(state.ListStorageMembers(), func(member api.Member) bool {
			// A drain must not take the only copy from a zone whose other collectors are down.
			return !slices.Contains(goal.members, member) && !(state.IsDraining(self.ID) && member.SharesZone(self))
		})
	}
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

// needsCopy reports whether holders are too few, whatever their zones.
func (g copyGoal) needsCopy(holders []int) bool {
	return len(holders) < g.copyCount && !(g.awaitsZone && len(holders) == placement.AcknowledgeCount)
}

// measureShortage ranks the holders of a segment.
func (g copyGoal) measureShortage(holders []int) shortage {
	zoneCount := 0
	for i, holder := range holders {
		if g.addsZone(holders[:i], holder) {
			zoneCount++
		}
	}
	switch {
	case zoneCount == 1 && slices.ContainsFunc(g.zoneCandidates, func(member api.Member) bool { return !member.SharesZone(g.members[holders[0]]) }):
		return lacksSecondZone
	case g.needsCopy(holders):
		return lacksCopy
	case len(holders) < g.copyCount || zoneCount < g.zoneCount:
		return lacksZone
	}
	return lacksNothing
}

// copyTargets is what the members of a copyGoal can take, by index.
type copyTargets struct {
	takesWrites, hasSpareSpace    []bool
	isDraining, defersThirdCopies bool // of this collector
}

// chooseTarget returns the first collector of order that brings holders nearer to the goal. It prefers a zone without a copy. Only
// a second zone, a second copy and a drain may use the space for ingest.
func (g copyGoal) chooseTarget(holders, order []int, targets copyTargets) (target int, found bool) {
	findFirst := func(isEligible []bool, mustAddZone bool) {
		for _, index := range order {
			if !found && isEligible[index] && !slices.Contains(holders, index) && (!mustAddZone || g.addsZone(holders, index)) {
				target, found = index, true
			}
		}
	}
	remaining, isSingle := g.measureShortage(holders), len(holders) < placement.AcknowledgeCount
	if remaining == lacksSecondZone { // regardless of spare space, which changes too fast for the holders to agree on a target
		findFirst(targets.takesWrites, true)
	}
	if remaining == lacksNothing || targets.defersThirdCopies && !isSingle {
		return target, found
	}
	tiers := [][]bool{targets.hasSpareSpace}
	if isSingle || targets.isDraining {
		tiers = append(tiers, targets.takesWrites)
	}
	for _, isEligible := range tiers {
		findFirst(isEligible, true)
		if g.needsCopy(holders) {
			findFirst(isEligible, false)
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
	targets := copyTargets{
		takesWrites: make([]bool, len(goal.members)), hasSpareSpace: make([]bool, len(goal.members)),
		isDraining: s.cluster.GetState().IsDraining(s.cluster.Self().ID), defersThirdCopies: s.defersThirdCopies,
	}
	for index, member := range goal.members {
		peer := s.cluster.GetPeer(member.ID)
		targets.takesWrites[index] = !peer.RefusesWrites() && !s.cluster.Health.IsExcluded(sendCall, member)
		targets.hasSpareSpace[index] = targets.takesWrites[index] && peer.Status.HasSpareSpace()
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
			index, found := goal.chooseTarget(holderSet.holders, order, targets)
			if !found {
				break
			}
			holderSet.holders = append(holderSet.holders, index)
			planned := transfers[index]
			planned.usesReserve = !targets.hasSpareSpace[index] || targets.defersThirdCopies
			if sender == ownIndex {
				planned.own = append(planned.own, holderSet.key)
			} else {
				planned.shared = append(planned.shared, sharedKey{holderSet.key, goal.members[sender]})
			}
			transfers[index] = planned
		}
		lacking := goal.measureShortage(holderSet.holders)
		if targets.defersThirdCopies && (lacking == lacksZone || lacking == lacksCopy) {
			lacking = awaitsZoneCopies
		}
		remaining = max(remaining, lacking)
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
