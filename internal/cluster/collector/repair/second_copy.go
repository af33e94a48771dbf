package repair

import (
	"context"
	"slices"
	"time"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/collector/replica"
	"kilntrace/internal/cluster/hedge"
	"kilntrace/internal/cluster/placement"
	"kilntrace/internal/cluster/store"
)

// A read confirms only watermarks, which does not exclude the only copy of a failed upload below a later segment. A holder therefore
// serves an uncommitted segment only once it has found or made a second copy; see replica.Commit.

const (
	secondCopyTimeout = 2 * time.Second
	secondCopyDelay   = 250 * time.Millisecond // after which a further collector is sent the copy
	// adjacentKeyRadius is how far around the segments of a read their search for second copies extends.
	adjacentKeyRadius = int64(8 * time.Second)
)

// commitCounted commits those of keys that a repair among members has left on another collector. holderSets has the keys that
// lacked copies.
func (s *Service) commitCounted(members []api.Member, keys []store.Key, holderSets []*copyHolders) {
	isSingle := map[store.Key]bool{}
	for _, holderSet := range holderSets {
		isSingle[holderSet.key] = !slices.ContainsFunc(holderSet.holders, func(index int) bool { return !s.cluster.IsSelf(members[index]) })
	}
	s.replica.CommitKeys(slices.DeleteFunc(slices.Clone(keys), func(key store.Key) bool { return isSingle[key] }))
}

// SelectServable returns entries without the uncommitted segments of which no other collector has or takes a copy.
func (s *Service) SelectServable(ctx context.Context, entries []store.Entry) ([]store.Entry, error) {
	var keys []store.Key
	isChecked := map[store.Key]bool{}
	for _, entry := range entries {
		if s.needsSecondCopy(entry) {
			keys, isChecked[entry.Key] = append(keys, entry.Key), true
		}
	}
	for batch := range slices.Chunk(keys, maxCheckedKeys) {
		state := s.cluster.GetState()
		if single := s.findSecondCopies(ctx, state, batch); len(single) > 0 && s.sendSecondCopies(ctx, state, single) {
			s.replica.CommitKeys(single)
		}
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
	}
	return slices.DeleteFunc(entries, func(entry store.Entry) bool { return isChecked[entry.Key] && !s.replica.IsCommitted(entry.Key) }), nil
}

// needsSecondCopy excludes the live upload in progress, which the confirmation of watermarks covers.
func (s *Service) needsSecondCopy(entry store.Entry) bool {
	if entry.Flags&store.Uncovered != 0 || s.replica.IsCommitted(entry.Key) {
		return false
	}
	epoch := store.EpochKey{Host: entry.Host, Epoch: entry.Epoch}
	return s.replica.GetSilence(epoch) > replica.ActivityTimeout ||
		s.replica.HasBacklog(epoch) && (entry.End < s.replica.GetWatermark(epoch).End || s.replica.HasUploadAfter(epoch, entry.End))
}

// listAdjacentKeys returns the other segments near the first of keys that need a second copy, as far as they fit in one request
// with keys.
func (s *Service) listAdjacentKeys(keys []store.Key) (adjacent []store.Key) {
	entries, _ := s.replica.Lookup(keys[0].Host, keys[0].Widen(adjacentKeyRadius)) // their own reads return the error
	for _, entry := range entries {
		if len(keys)+len(adjacent) < maxCheckedKeys && s.needsSecondCopy(entry) && !slices.Contains(keys, entry.Key) {
			adjacent = append(adjacent, entry.Key)
		}
	}
	return adjacent
}

// findSecondCopies commits the segments of keys that another collector holds, and returns the others. It also commits adjacent
// ones, so that their reads send no request.
func (s *Service) findSecondCopies(ctx context.Context, state *catalog.State, keys []store.Key) (single []store.Key) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	single, keys = slices.Clone(keys), slices.Concat(keys, s.listAdjacentKeys(keys))
	peers := slices.DeleteFunc(slices.Clone(state.Roster.Members), s.cluster.IsSelf)
	for result := range hedge.RunAll(ctx, peers, func(member api.Member) ([]CopyAge, error) {
		ctx, cancel := s.cluster.BindToResponsivePeer(ctx, member, secondCopyTimeout/2)
		defer cancel()
		return s.findOnPeer(ctx, member, FindPath, keys)
	}) {
		var found []store.Key
		for i, key := range keys {
			if result.Err == nil && result.Value[i] != NoCopy {
				found = append(found, key)
			}
		}
		s.replica.CommitKeys(found)
		if single = slices.DeleteFunc(single, s.replica.IsCommitted); len(single) == 0 {
			break
		}
	}
	return single
}

// sendSecondCopies reports whether another collector has stored the segments of keys, which are of one host.
func (s *Service) sendSecondCopies(ctx context.Context, state *catalog.State, keys []store.Key) bool {
	entries, err := s.findEntries(keys)
	if err != nil {
		return false
	}
	ranked := s.cluster.RankWriteTargets(replica.IndexHostNames(state)[keys[0].Host], keys[0].Start)
	targets := slices.DeleteFunc(placement.Defer(ranked, s.cluster.IsSuspect), func(member api.Member) bool {
		return s.cluster.IsSelf(member) || s.cluster.GetPeer(member.ID).RefusesWrites()
	})
	ctx, cancel := context.WithTimeout(ctx, secondCopyTimeout)
	defer cancel()
	for result := range hedge.Run(ctx, targets, 1, secondCopyDelay, func(member api.Member) (struct{}, error) {
		return struct{}{}, s.replica.ReadBatches(entries, func(records []store.Record) error {
			return s.replica.SendCopies(ctx, member, records)
		})
	}) {
		if result.Err == nil {
			return true
		}
	}
	return false
}
