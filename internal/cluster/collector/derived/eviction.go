package derived

import (
	"slices"
	"time"

	"kilntrace/internal/cluster/store"
)

// The search index and the incident alert need the records of live time, so a store at its limit deletes its oldest partition.
// It then drops the records of the time that it has evicted: the backfill would otherwise replace recent records by those.

const (
	// minPartitionCount gives the size of a partition, and so of one eviction, from the limit.
	minPartitionCount = 16
	// liveAge is the age up to which a record is always stored, even if a clock that is ahead has dated the evicted ones.
	liveAge = time.Minute
)

// makeSpace returns those of records that should be stored, and evicts partitions until they fit the limit. Only flushPending
// calls it.
func (s *Store) makeSpace(records []store.Record) ([]store.Record, error) {
	if s.maxBytes == 0 {
		return records, nil
	} else if s.Records.GetUsage().StoredBytes < s.maxBytes/4*3 { // retention has freed space
		s.evictedEnd = 0
	}
	for {
		records = slices.DeleteFunc(records, func(record store.Record) bool { return record.End <= s.evictedEnd })
		size := s.Records.GetUsage().StoredBytes
		for _, record := range records {
			size += int64(len(record.Data)) + recordOverhead
		}
		if size <= s.maxBytes || len(records) == 0 {
			return records, nil
		}
		if err := s.Records.Seal(); err != nil {
			return records, err
		}
		ids := s.Records.ListPartitions()
		if len(ids) == 0 {
			return records, nil
		}
		entries, _ := s.Records.ListEntries(ids[0]) // an unreadable partition is deleted too
		liveStart := time.Now().Add(-liveAge).UnixNano()
		for _, entry := range entries {
			s.evictedEnd = max(s.evictedEnd, min(entry.End, liveStart))
		}
		s.evictionWarning.Do(func() {
			s.cluster.Logger.Warn("derived records have reached a quarter of --max-disk; the oldest are deleted, so queries of their time are slower")
		})
		if err := s.Records.Delete(ids[0]); err != nil {
			return records, err
		}
	}
}
