package repair

import (
	"context"
	"slices"
	"strconv"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/placement"
	"kilntrace/internal/cluster/store"
)

// Repair leaves more than three copies if the collectors that it has replaced return. A holder deletes its copy if three others
// precede it in placement.RankByHash.

const (
	// A partition is rewritten if at least one in surplusDivisor of its segments is surplus, as a sample of sampleSize shows first.
	surplusDivisor = 20
	sampleSize     = 256
)

// surplusPass is the progress of deleteSurplus.
type surplusPass struct {
	disks      string // the result of membership.Cluster.DescribeDisks, and the count of recoveries
	hasStarted bool
	remaining  []store.PartitionID
}

// deleteSurplus deletes surplus copies until deadline. It checks each partition once after every outage, when repair has ended.
func (s *Service) deleteSurplus(ctx context.Context, margin time.Duration, deadline time.Time) error {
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
	return disks + strconv.FormatUint(s.cluster.CountRecoveries(), 10), isSettled && !state.HasDrainingCollector()
}

func (s *Service) shrinkPartition(ctx context.Context, id store.PartitionID, margin time.Duration) error {
	entries, err := s.replica.ListLatestEntries(id)
	if err != nil {
		return err
	}
	var sample []store.Entry
	for index := 0; index < len(entries); index += 1 + len(entries)/sampleSize {
		sample = append(sample, entries[index])
	}
	surplus, err := s.findSurplus(ctx, sample, margin)
	if err != nil || len(surplus) == 0 || len(surplus)*surplusDivisor < len(sample) {
		return err
	}
	if surplus, err = s.findSurplus(ctx, entries, margin); err != nil {
		return err
	}
	return s.deleteCopies(ctx, id, entries, surplus, margin)
}

// findSurplus returns those of entries for which three other holders precede this collector.
func (s *Service) findSurplus(ctx context.Context, entries []store.Entry, margin time.Duration) (surplus []store.Entry, err error) {
	err = s.visitHolders(ctx, s.cluster.GetState().Roster.Members, entries, margin, func(entry store.Entry, others []api.Member) {
		ranked := placement.RankByHash(append(others, s.cluster.Self()), s.cluster.GetWeights(), uint64(entry.Host), timeline.SlotAt(entry.Start))
		if slices.IndexFunc(ranked, s.cluster.IsSelf) >= placement.CopyCount {
			surplus = append(surplus, entry)
		}
	})
	return surplus, err
}
