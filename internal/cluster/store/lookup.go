package store

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math"
	"math/bits"
	"slices"

	"kilntrace/internal/base/timeline"
)

var allKeys = bucketRange{0, math.MaxUint64}.selectAllHosts()

// Lookup returns the segments of host that overlap span, sorted by start. Its time is linear in
// the stored time in span.
func (s *Store) Lookup(host HostKey, span timeline.Range) ([]Entry, error) {
	var entries []Entry
	ranges := listBucketRanges(span)
	for _, match := range s.matchPartitions(ranges[:]...) {
		for remaining := match.Bits; remaining != 0; remaining &= remaining - 1 {
			key := indexKey{bucket(match.Group*bucketsPerMask) + bucket(bits.TrailingZeros64(remaining)), host}
			found, err := s.searchPartition(match.partition, keyRange{key, key})
			if err != nil {
				return nil, err
			}
			found = slices.DeleteFunc(found, func(entry Entry) bool { return !entry.Overlaps(span) })
			if entries == nil {
				entries = found
			} else {
				entries = append(entries, found...)
			}
		}
	}
	return removeDuplicates(entries), nil
}

// Find returns the entries of those keys that are stored.
func (s *Store) Find(keys []Key) (map[Key]Entry, error) {
	if s.areAboveWatermarks(keys) {
		return nil, nil
	}
	return s.searchKeys(keys)
}

// areAboveWatermarks reports whether every key ends after all stored records of its epoch, as a live upload does.
func (s *Store) areAboveWatermarks(keys []Key) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return !slices.ContainsFunc(keys, func(key Key) bool {
		return key.End <= s.watermarks[EpochKey{key.Host, key.Epoch}].End
	})
}

func (s *Store) searchKeys(keys []Key) (map[Key]Entry, error) {
	hostsByBucket, isRequested := map[bucket][]HostKey{}, make(map[Key]bool, len(keys))
	for _, key := range keys {
		index := makeIndexKey(key)
		hostsByBucket[index.bucket] = append(hostsByBucket[index.bucket], index.host)
		isRequested[key] = true
	}
	result := make(map[Key]Entry, len(keys))
	for bucket, hosts := range hostsByBucket {
		ranges := listKeyRanges(bucket, hosts)
		for _, match := range s.matchPartitions(bucketRange{bucket, bucket}) {
			for _, searched := range ranges {
				entries, err := s.searchPartition(match.partition, searched)
				if err != nil {
					return nil, err
				}
				for _, entry := range entries {
					if !isRequested[entry.Key] {
						continue
					}
					if other, found := result[entry.Key]; !found || compareCopies(entry, other) < 0 {
						result[entry.Key] = entry
					}
				}
			}
		}
	}
	return result, nil
}

// listKeyRanges returns the searches that find hosts in a bucket. For many hosts, one search reads all.
func listKeyRanges(bucket bucket, hosts []HostKey) (ranges []keyRange) {
	const maxSearchCount = 3
	slices.Sort(hosts)
	hosts = slices.Compact(hosts)
	if len(hosts) > maxSearchCount {
		return []keyRange{{indexKey{bucket, hosts[0]}, indexKey{bucket, hosts[len(hosts)-1]}}}
	}
	for _, host := range hosts {
		ranges = append(ranges, keyRange{indexKey{bucket, host}, indexKey{bucket, host}})
	}
	return ranges
}

// Scan calls visit with batches of the entries of every host that overlap span, roughly in time
// order. A segment may be visited more than once. Scan stops at the first error of visit.
func (s *Store) Scan(span timeline.Range, visit func([]Entry) error) error {
	return s.ScanLong(span, 0, visit)
}

// ScanLong is Scan for the segments of at least minLength nanoseconds. It reads no bucket of shorter ones.
func (s *Store) ScanLong(span timeline.Range, minLength int64, visit func([]Entry) error) error {
	isExcluded := func(entry Entry) bool { return !entry.Overlaps(span) || entry.End-entry.Start < minLength }
	for level, buckets := range listBucketRanges(span) {
		if bucketLengths[level] < minLength {
			continue
		}
		visited := map[*partition]bool{}
		for _, match := range s.matchPartitions(buckets) {
			if visited[match.partition] {
				continue
			}
			visited[match.partition] = true
			entries, err := s.searchPartition(match.partition, buckets.selectAllHosts())
			if err == nil {
				err = visit(slices.DeleteFunc(entries, isExcluded))
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// ListEntries returns the entries of a partition in file order. A deleted partition has none.
func (s *Store) ListEntries(id PartitionID) ([]Entry, error) {
	p := s.getPartition(id)
	if p == nil {
		return nil, nil
	}
	entries, err := s.searchPartition(p, allKeys)
	slices.SortFunc(entries, func(a, b Entry) int { return cmp.Compare(a.offset, b.offset) })
	return entries, err
}

// ListLatestEntries is ListEntries without the records that a later one with the same key has superseded.
func (s *Store) ListLatestEntries(id PartitionID) ([]Entry, error) {
	entries, err := s.ListEntries(id)
	if err != nil {
		return nil, err
	}
	keys := make([]Key, len(entries))
	for i, entry := range entries {
		keys[i] = entry.Key
	}
	latest, err := s.Find(keys)
	return slices.DeleteFunc(entries, func(entry Entry) bool { return latest[entry.Key] != entry }), err
}

// CountEntries returns the number of records in a partition, corrupt and superseded ones included.
func (s *Store) CountEntries(id PartitionID) int {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if p := s.partitions[id]; p != nil {
		return p.EntryCount
	}
	return 0
}

func (s *Store) getPartition(id PartitionID) *partition {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.partitions[id]
}

// removeDuplicates sorts entries by start and keeps the most recently received one of each key.
func removeDuplicates(entries []Entry) []Entry {
	slices.SortFunc(entries, func(a, b Entry) int {
		return cmp.Or(cmp.Compare(a.Start, b.Start), cmp.Compare(a.End, b.End), cmp.Compare(a.Epoch, b.Epoch),
			compareCopies(a, b))
	})
	return slices.CompactFunc(entries, func(a, b Entry) bool { return a.Key == b.Key })
}

// compareCopies orders the entries of one segment by preference: the latest first.
func compareCopies(a, b Entry) int {
	return cmp.Or(cmp.Compare(b.ReceivedAt, a.ReceivedAt), cmp.Compare(b.Partition, a.Partition),
		cmp.Compare(b.offset, a.offset))
}

type partitionMatch struct {
	partition *partition
	bucketMask
}

// matchPartitions returns the partitions that have entries in the buckets of ranges, and in which of them.
func (s *Store) matchPartitions(ranges ...bucketRange) (matches []partitionMatch) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, buckets := range ranges {
		for group := range s.iterateGroups(uint64(buckets.first/bucketsPerMask), uint64(buckets.last/bucketsPerMask)) {
			for _, p := range s.byGroup[group] {
				index, _ := p.findMask(group)
				if bits := p.Masks[index].Bits & maskRange(group, buckets); bits != 0 {
					matches = append(matches, partitionMatch{p, bucketMask{group, bits}})
				}
			}
		}
	}
	return matches
}

// iterateGroups yields, in order, at least the keys of byGroup from first to last. Its time does not grow with empty
// time between them. It requires the mutex.
func (s *Store) iterateGroups(first, last uint64) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		if last <= first+uint64(len(s.byGroup)) {
			for group := first; group <= last && yield(group); group++ {
			}
			return
		}
		for _, group := range slices.Sorted(maps.Keys(s.byGroup)) {
			if first <= group && group <= last && !yield(group) {
				return
			}
		}
	}
}

// searchPartition returns the intact entries of p in keys.
func (s *Store) searchPartition(p *partition, keys keyRange) ([]Entry, error) {
	entries, err := s.searchOrRebuild(p, keys)
	if err != nil {
		return nil, err
	}
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if len(p.CorruptOffsets) == 0 {
		return entries, nil
	}
	return slices.DeleteFunc(entries, func(entry Entry) bool { return p.CorruptOffsets[entry.offset] }), nil
}

// searchOrRebuild returns all entries of p in keys. It rebuilds a corrupt index file.
func (s *Store) searchOrRebuild(p *partition, keys keyRange) ([]Entry, error) {
	entries, err := s.searchIndexOf(p, keys)
	if errors.Is(err, ErrCorrupt) && !s.isDiskFailure(err) {
		s.maintenanceMutex.Lock()
		if entries, err = s.searchIndexOf(p, keys); errors.Is(err, ErrCorrupt) {
			s.options.Logger.Warn("rebuilding corrupt index", "partition", p.ID, "error", err)
			if err = s.rebuildIndex(p); err == nil {
				entries, err = s.searchIndexOf(p, keys)
			}
		}
		s.maintenanceMutex.Unlock()
	}
	if err != nil {
		return nil, fmt.Errorf("search %s: %w", p.ID.indexName(), err)
	}
	for i := range entries {
		entries[i].Partition = p.ID
	}
	return entries, nil
}

func (s *Store) searchIndexOf(p *partition, keys keyRange) ([]Entry, error) {
	s.mutex.RLock()
	entryCount := p.EntryCount
	if p.memory != nil || s.partitions[p.ID] != p { // a deleted partition is empty
		defer s.mutex.RUnlock()
		return p.memory.searchEntries(keys), nil
	}
	s.mutex.RUnlock()
	return s.searchIndexFile(p.ID, entryCount, keys)
}
