package repair

import (
	"context"
	"fmt"
	"maps"
	"net/http"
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

// FindPath is the route of ServeFind.
const FindPath = "/peer/v1/find"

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
	isComplete = true
	transfers := map[api.Member][]store.Key{}
	for _, census := range censuses {
		for _, index := range census.ranked {
			member := members[index]
			if len(census.holders) < requiredCount && !slices.Contains(census.holders, index) &&
				!s.cluster.GetPeer(member.ID).RefusesWrites() {
				transfers[member], census.holders = append(transfers[member], census.key), append(census.holders, index)
			}
		}
		isComplete = isComplete && len(census.holders) >= requiredCount
	}
	var group errgroup.Group
	for member, keys := range transfers {
		group.Go(func() error { return s.sendCopies(ctx, member, keys) })
	}
	return isComplete, group.Wait()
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
		return s.findOnPeer(ctx, members[index], questions[index])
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

// findOnPeer returns one byte per census, which is not 0 if member holds the segment.
func (s *Service) findOnPeer(ctx context.Context, member api.Member, censuses []*copyCensus) ([]byte, error) {
	if len(censuses) == 0 {
		return nil, nil
	}
	var body []byte
	for _, census := range censuses {
		body = store.AppendKey(body, census.key)
	}
	ctx, cancel := s.cluster.BindToPeer(ctx, member, replica.TransferTimeout)
	defer cancel()
	found, err := s.cluster.GetBulkClient(member).Call(ctx, http.MethodPost, FindPath, body)
	if err == nil && len(found) != len(censuses) {
		err = fmt.Errorf("collector %s returned %d results for %d keys", member.Address, len(found), len(censuses))
	}
	return found, err
}

// ServeFind responds with one byte for each key of the request, which is not 0 if this collector holds the segment.
func (s *Service) ServeFind(w http.ResponseWriter, r *http.Request) error {
	body, err := api.ReadBody(w, r, maxCheckedKeys*store.KeySize)
	if err != nil {
		return err
	}
	keys := make([]store.Key, len(body)/store.KeySize)
	for i := range keys {
		keys[i] = store.DecodeKey(body[i*store.KeySize:])
	}
	entries, err := s.replica.Find(keys)
	if err != nil {
		return err
	}
	response := make([]byte, len(keys))
	for i, key := range keys {
		if _, found := entries[key]; found {
			response[i] = 1
		}
	}
	api.WriteBytes(w, response)
	return nil
}

func (s *Service) sendCopies(ctx context.Context, member api.Member, keys []store.Key) error {
	found, err := s.replica.Find(keys)
	if err != nil {
		return err
	}
	var entries []store.Entry
	for _, key := range keys {
		if entry, exists := found[key]; exists {
			entries = append(entries, entry)
		}
	}
	return s.replica.ReadBatches(entries, func(records []store.Record) error {
		err := s.replica.SendCopies(ctx, member, records)
		if err == nil {
			s.derived.CopyRecords(ctx, member, records)
		}
		return err
	})
}
