package repair

import (
	"cmp"
	"maps"
	"time"

	"kilntrace/internal/cluster/collector/membership"
	"kilntrace/internal/cluster/store"
)

// Retention deletes whole partitions, by their seal time. Repair, a drain and rebalanceDisk append old copies to the active
// partition, where they would stay for another period. Such a partition is split by the time of receipt once its oldest copy
// has reached its retention, so each copy is rewritten at most once, and at the rate at which it was received.

// splitAgedPartitions splits the partitions with copies that would outlive their retention, until deadline. Other partitions span
// about margin.
func (s *Service) splitAgedPartitions(margin time.Duration, deadline time.Time) (failure error) {
	clocks := s.cluster.ListClocks()
	if len(clocks) < 2 {
		return nil
	}
	now, _ := membership.FindMedians(clocks)
	cutoff := now.Add(-s.retention)
	maps.DeleteFunc(s.oldestReceipts, func(id store.PartitionID, _ time.Time) bool { return s.replica.GetSealTime(id).IsZero() })
	for _, id := range s.replica.ListPartitions() {
		sealedAt := s.replica.GetSealTime(id)
		// A receipt is rounded to a second.
		isDue := func(oldest time.Time) bool {
			return oldest.Before(cutoff) && oldest.Before(sealedAt.Add(-margin*3/2-time.Second))
		}
		if oldest, isKnown := s.oldestReceipts[id]; !sealedAt.After(cutoff) || isKnown && !isDue(oldest) {
			continue
		} else if time.Now().After(deadline) {
			break
		}
		entries, err := s.replica.ListLatestEntries(id)
		if err == nil {
			s.oldestReceipts[id] = sealedAt
			if len(entries) > 0 {
				s.oldestReceipts[id], _ = store.BoundReceipts(entries)
			}
			if isDue(s.oldestReceipts[id]) {
				err = s.replica.SplitByReceipt(id, entries, margin)
				s.queue.addPending(id) // a deleted partition leaves the backlog
			}
		}
		failure = cmp.Or(failure, err)
	}
	return failure
}
