package store

import (
	"fmt"
	"time"
)

// BoundReceipts returns the earliest and the latest receipt of entries, which must not be empty. A receipt counts as no earlier than
// the end of its segment, so that one clock that is behind does not shorten the life of a live capture.
func BoundReceipts(entries []Entry) (earliest, latest time.Time) {
	minimum, maximum := entries[0].getReceipt(), int64(0)
	for _, entry := range entries {
		minimum, maximum = min(minimum, entry.getReceipt()), max(maximum, entry.getReceipt())
	}
	return time.Unix(0, minimum), time.Unix(0, maximum)
}

// getReceipt returns Unix nanoseconds.
func (e Entry) getReceipt() int64 { return max(int64(e.ReceivedAt)*int64(time.Second), e.End) }

// SplitByReceipt replaces a sealed partition by one for each interval in which some of entries were received. Each counts as sealed
// at its latest receipt, unless the old one was sealed earlier. entries are the result of ListLatestEntries. If all are in one
// interval, nothing is rewritten. It may use the reserved space, like Compact.
func (s *Store) SplitByReceipt(id PartitionID, entries []Entry, interval time.Duration) error {
	sealedAt := s.GetSealTime(id)
	s.mutex.RLock()
	old := s.partitions[id]
	mayRecover := old != nil && old.retry.mayRecover()
	s.mutex.RUnlock()
	if mayRecover {
		return fmt.Errorf("split %s: %w", id.dataName(), errUnreadable)
	} else if old == nil || sealedAt.IsZero() || len(entries) == 0 {
		return nil
	}
	earliest, _ := BoundReceipts(entries)
	groups := map[int64][]Entry{}
	for _, entry := range entries {
		index := (min(entry.getReceipt(), sealedAt.UnixNano()) - earliest.UnixNano()) / int64(interval)
		groups[index] = append(groups[index], entry)
	}
	if len(groups) == 1 {
		s.backdatePartition(old, entries)
		return nil
	}
	for _, group := range groups {
		err := s.fillPartition(func(w *writer) error {
			if err := s.moveRecords(w, old, group); err != nil {
				return err
			}
			s.backdatePartition(w.partition, group)
			return nil
		})
		if err != nil {
			return fmt.Errorf("split %s: %w", id.dataName(), err)
		}
	}
	return s.Delete(id)
}

// backdatePartition moves the seal time of p to the latest receipt of entries, if that is earlier.
func (s *Store) backdatePartition(p *partition, entries []Entry) {
	_, latest := BoundReceipts(entries)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	p.SealedAt, s.manifestStale = min(p.SealedAt, latest.UnixNano()), true
}
