package repair

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/hedge"
	"kilntrace/internal/cluster/placement"
	"kilntrace/internal/cluster/store"
)

// Repair leaves more than three copies if the collectors that it has replaced return. A holder deletes its copy if three others
// precede it in placement.RankByHash, which depends on no catalog state. Each decides only from the responses of all members, so
// all agree on the three that stay.

const (
	// A partition is rewritten if at least one in surplusDivisor of its segments is surplus, as a sample of sampleSize shows first.
	surplusDivisor = 20
	sampleSize     = 256
)

// surplusPass is the progress of DeleteSurplus.
type surplusPass struct {
	disks      string // the result of membership.Cluster.DescribeDisks, and the count of recoveries
	hasStarted bool
	remaining  []store.PartitionID
}

// DeleteSurplus deletes surplus copies until deadline. It checks each partition once after every outage, when repair has ended.
// A copy that is younger than another by over margin stays, since it lengthens the retention. The goroutine that expires
// partitions must call it.
func (s *Service) DeleteSurplus(ctx context.Context, margin time.Duration, deadline time.Time) error {
	state, pass := s.cluster.GetState(), &s.surplusPass
	disks, isSettled := s.describeSettledDisks(state)
	if disks != pass.disks {
		*pass = surplusPass{disks: disks}
		return nil
	}
	if !isSettled || len(state.Roster.Members) <= placement.CopyCount {
		return nil
	}
	if !pass.hasStarted {
		pass.hasStarted, pass.remaining = true, s.replica.ListPartitions()
	}
	for len(pass.remaining) > 0 && time.Now().Before(deadline) {
		id := pass.remaining[0]
		if s.replica.GetSealTime(id).IsZero() && s.replica.CountEntries(id) > 0 {
			return nil // it is the active one
		}
		if err := s.shrinkPartition(ctx, id, margin); err != nil {
			return err
		}
		pass.remaining = pass.remaining[1:]
	}
	return nil
}

// describeSettledDisks returns a surplusPass.disks, and whether every member is healthy and has no repair to do.
func (s *Service) describeSettledDisks(state *catalog.State) (disks string, isSettled bool) {
	disks, isSettled = s.cluster.DescribeDisks(state)
	lacksSpace := s.countSpareDisks(state) < len(state.Roster.Members) // repair may be waiting for this deletion
	for _, member := range state.Roster.Members {
		peer := s.cluster.GetPeer(member.ID)
		isSettled = isSettled && !peer.HasDiskError() && (peer.Status.RepairBacklog == 0 || lacksSpace)
	}
	return disks + strconv.FormatUint(s.cluster.CountRecoveries(), 10), isSettled && len(state.Draining) == 0
}

func (s *Service) shrinkPartition(ctx context.Context, id store.PartitionID, margin time.Duration) error {
	state, err := s.cluster.SyncState(ctx)
	if err != nil {
		return err
	}
	disks, isComplete := s.cluster.DescribeDisks(state)
	entries, err := s.replica.ListLatestEntries(id)
	if err != nil || len(entries) == 0 || !isComplete || len(state.Draining) > 0 {
		return err
	}
	var sample []store.Entry
	for index := 0; index < len(entries); index += 1 + len(entries)/sampleSize {
		sample = append(sample, entries[index])
	}
	isSurplus, err := s.findSurplus(ctx, state, sample, margin)
	if err != nil || len(isSurplus)*surplusDivisor < len(sample) {
		return err
	}
	if isSurplus, err = s.findSurplus(ctx, state, slices.Clone(entries), margin); err != nil {
		return err
	}
	err = s.replica.Compact(id, slices.DeleteFunc(entries, func(entry store.Entry) bool { return isSurplus[entry.Key] }))
	s.cluster.Logger.Info("deleted surplus copies", "partition", id, "segments", len(isSurplus), "error", err)
	// If a holder has failed or begun to drain meanwhile, the others may have counted the deleted copies.
	if latest, syncErr := s.cluster.SyncState(ctx); syncErr != nil {
		s.cluster.RequestRecount()
	} else if current, isComplete := s.cluster.DescribeDisks(latest); current != disks || !isComplete || len(latest.Draining) > 0 {
		s.cluster.RequestRecount()
	}
	return err
}

// findSurplus returns the keys of the entries that this collector may delete. It reorders entries.
func (s *Service) findSurplus(ctx context.Context, state *catalog.State, entries []store.Entry, margin time.Duration) (map[store.Key]bool, error) {
	slices.SortFunc(entries, func(a, b store.Entry) int { return cmp.Compare(b.ReceivedAt, a.ReceivedAt) })
	isSurplus, marginSeconds := map[store.Key]bool{}, int64(margin.Seconds())
	for len(entries) > 0 {
		var keys []store.Key
		latest := int64(entries[0].ReceivedAt)
		for ; len(entries) > 0 && len(keys) < maxCheckedKeys && int64(entries[0].ReceivedAt) >= latest-marginSeconds/2; entries = entries[1:] {
			keys = append(keys, entries[0].Key)
		}
		holders, err := s.listYoungHolders(ctx, state, keys, latest-marginSeconds)
		if err != nil {
			return nil, err
		}
		for i, key := range keys {
			if slices.IndexFunc(placement.RankByHash(holders[i], uint64(key.Host), timeline.SlotAt(key.Start)), s.cluster.IsSelf) >= placement.CopyCount {
				isSurplus[key] = true
			}
		}
	}
	return isSurplus, nil
}

// listYoungHolders returns the members that hold each of keys, or none if one of them received it before cutoff.
func (s *Service) listYoungHolders(ctx context.Context, state *catalog.State, keys []store.Key, cutoff int64) ([][]api.Member, error) {
	holders, hasOldCopy := make([][]api.Member, len(keys)), map[int]bool{}
	for result := range hedge.RunAll(ctx, state.Roster.Members, func(member api.Member) ([]CopyAge, error) {
		return s.findOnPeer(ctx, member, makeSurveyPath(cutoff), keys)
	}) {
		if result.Err != nil {
			return nil, result.Err
		}
		for i, age := range result.Value {
			if age == YoungCopy {
				holders[i] = append(holders[i], result.Target)
			} else if age != NoCopy {
				hasOldCopy[i] = true
			}
		}
	}
	for i := range hasOldCopy {
		holders[i] = nil
	}
	return holders, ctx.Err()
}
