package repair

import (
	"context"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/collector/replica"
	"kilntrace/internal/cluster/hedge"
	"kilntrace/internal/cluster/placement"
	"kilntrace/internal/cluster/store"
)

// A failed upload can leave one copy of a segment. A read confirms only watermarks, which does not exclude such a copy below
// a later segment. Its holder therefore serves it only once it has a second copy, so that an answer outlasts the holder.

const (
	secondCopyTimeout = 2 * time.Second
	secondCopyDelay   = 250 * time.Millisecond // after which a further collector is sent the copy
	// adjacentKeyRadius is how far around the segments of a read their search for second copies extends.
	adjacentKeyRadius = int64(8 * time.Second)
)

// recordReceipts adds the segments of a write to s.singles.
func (s *Service) recordReceipts(stored replica.Stored) {
	state := s.cluster.GetState()
	next := receipt{storedAt: time.Now(), departureIndex: state.DepartureIndex}
	isSenderUp := s.isSenderUp(stored.SenderID)
	for _, member := range state.Roster.Members {
		peer := s.cluster.GetPeer(member.ID)
		if peer.IsDown() && isSenderUp && s.cluster.IsUnreachable(member) || !peer.IsDown() && peer.HasDiskError() {
			next.failedIDs = append(next.failedIDs, member.ID)
		}
	}
	for epoch, ranges := range store.GroupRanges(listKeys(stored.Segments)) {
		next.ranges = ranges
		s.singles.addReceipt(epoch, next)
	}
}

// isSenderUp reports whether Cluster.IsUnreachable covers the links of the sender of a write. A collector that is down here may still
// take uploads, store them and send their copies.
func (s *Service) isSenderUp(senderID string) bool {
	return senderID != "" && !s.cluster.GetPeer(senderID).IsDown()
}

// recordResend removes segments from s.singles if their sender may acknowledge them with a copy that no count can find.
func (s *Service) recordResend(segments []replica.Segment, senderID string) {
	if !s.isSenderUp(senderID) {
		s.singles.applyCount(copyCount{replicated: listKeys(segments)}, s.replica.HasBacklog)
	}
}

func listKeys(segments []replica.Segment) []store.Key {
	keys := make([]store.Key, len(segments))
	for i := range segments {
		keys[i] = segments[i].Key
	}
	return keys
}

// restoreReceipts adds the time that was unacknowledged when the previous process stopped.
func (s *Service) restoreReceipts() {
	for epoch, span := range s.replica.ListUnacknowledged() {
		s.singles.addReceipt(epoch, receipt{ranges: []timeline.Range{span}, storedAt: time.Now()})
	}
}

// recordHolders applies a repair of keys among members to s.singles. holderSets has the keys that lacked copies.
func (s *Service) recordHolders(state *catalog.State, members []api.Member, keys []store.Key, holderSets []*copyHolders) {
	count, isSingle := copyCount{departureIndex: state.DepartureIndex}, map[store.Key]bool{}
	for _, holderSet := range holderSets {
		if len(holderSet.holders) == 0 || len(holderSet.holders) == 1 && s.cluster.IsSelf(members[holderSet.holders[0]]) {
			count.single, isSingle[holderSet.key] = append(count.single, holderSet.key), true
		}
	}
	count.replicated = slices.DeleteFunc(slices.Clone(keys), func(key store.Key) bool { return isSingle[key] })
	for _, member := range state.Roster.Members {
		if !s.cluster.IsSelf(member) && !slices.Contains(members, member) {
			count.silentIDs = append(count.silentIDs, member.ID)
		}
	}
	s.singles.applyCount(count, s.replica.HasBacklog)
}

// SelectServable returns entries without the segments that have never had a second copy, and of which no collector takes one now.
func (s *Service) SelectServable(ctx context.Context, entries []store.Entry) ([]store.Entry, error) {
	var keys []store.Key
	for _, entry := range entries {
		if s.needsSecondCopy(entry) {
			keys = append(keys, entry.Key)
		}
	}
	isWithheld := map[store.Key]bool{}
	for batch := range slices.Chunk(keys, maxCheckedKeys) {
		count := s.ensureSecondCopies(ctx, batch)
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		s.singles.applyCount(count, s.replica.HasBacklog)
		for _, key := range count.single {
			isWithheld[key] = s.singles.containsKey(key)
		}
	}
	return slices.DeleteFunc(entries, func(entry store.Entry) bool { return isWithheld[entry.Key] }), nil
}

// needsSecondCopy excludes an epoch's latest segment during its upload, which the confirmation of watermarks covers.
func (s *Service) needsSecondCopy(entry store.Entry) bool {
	epoch := store.EpochKey{Host: entry.Host, Epoch: entry.Epoch}
	if entry.Flags&store.Uncovered != 0 || !s.singles.containsKey(entry.Key) || !s.replica.HasBacklog(epoch) {
		return false
	}
	return entry.End < s.replica.GetWatermark(epoch).End || s.replica.HasUploadAfter(epoch, entry.End) ||
		s.replica.GetSilence(epoch) > replica.ActivityTimeout
}

// ensureSecondCopies searches the other collectors for keys, and copies the segments that none holds to one of them.
func (s *Service) ensureSecondCopies(ctx context.Context, keys []store.Key) copyCount {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	state := s.cluster.GetState()
	peers := slices.DeleteFunc(slices.Clone(state.Roster.Members), s.cluster.IsSelf)
	count := s.findSecondCopies(ctx, peers, keys, s.cluster.BindToResponsivePeer)
	isUp := func(id string) bool { return !s.cluster.GetPeer(id).IsDown() }
	if len(count.single) > 0 && s.sendSecondCopies(ctx, state, count.single) {
		count.replicated, count.single = keys, nil
	} else if len(count.single) > 0 && slices.ContainsFunc(count.silentIDs, isUp) { // it may only be slow
		count = s.findSecondCopies(ctx, peers, keys, s.cluster.BindToPeer)
	}
	count.departureIndex = state.DepartureIndex
	return count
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

// findSecondCopies counts the copies of keys. The adjacent segments that the same responses show on a peer leave s.singles, so that
// their reads send no request.
func (s *Service) findSecondCopies(ctx context.Context, peers []api.Member, keys []store.Key,
	bindContext func(context.Context, api.Member, time.Duration) (context.Context, context.CancelFunc)) copyCount {
	count, isFound := copyCount{single: slices.Clone(keys)}, map[store.Key]bool{}
	adjacent := s.listAdjacentKeys(keys)
	for result := range hedge.RunAll(ctx, peers, func(member api.Member) ([]CopyAge, error) {
		ctx, cancel := bindContext(ctx, member, secondCopyTimeout/2)
		defer cancel()
		return s.findOnPeer(ctx, member, FindPath, slices.Concat(keys, adjacent))
	}) {
		if result.Err != nil {
			count.silentIDs = append(count.silentIDs, result.Target.ID)
			continue
		}
		for i, key := range keys {
			if result.Value[i] != NoCopy && !isFound[key] {
				count.replicated, isFound[key] = append(count.replicated, key), true
			}
		}
		var adjacentCount copyCount
		for i, key := range adjacent {
			if result.Value[len(keys)+i] != NoCopy {
				adjacentCount.replicated = append(adjacentCount.replicated, key)
			}
		}
		s.singles.applyCount(adjacentCount, s.replica.HasBacklog)
		if count.single = slices.DeleteFunc(count.single, func(key store.Key) bool { return isFound[key] }); len(count.single) == 0 {
			break
		}
	}
	return count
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
