package store

import "kilntrace/internal/base/fileutil"

// evictionStep is the least amount that is evicted at once, in bytes.
const evictionStep = 4 << 20

// cachedRange is a written part of a data file.
type cachedRange struct {
	partition  PartitionID
	start, end int64
}

// writtenRanges lists what appends have left in the page cache, the oldest first. Its zero value is empty.
type writtenRanges struct {
	ranges []cachedRange
	size   int64
}

// addRange records a write. It returns the oldest ranges beyond maxSize, and forgets them.
func (w *writtenRanges) addRange(written cachedRange, maxSize int64) (excess []cachedRange) {
	w.size += written.end - written.start
	last := len(w.ranges) - 1
	if last >= 0 && w.ranges[last].partition == written.partition && w.ranges[last].end-w.ranges[last].start < evictionStep {
		w.ranges[last].end = written.end
	} else {
		w.ranges = append(w.ranges, written)
	}
	for ; w.size > maxSize; w.ranges = w.ranges[1:] {
		excess = append(excess, w.ranges[0])
		w.size -= w.ranges[0].end - w.ranges[0].start
	}
	return excess
}

// evictRanges drops synced ranges from the page cache. The kernel then gives the same pages to the next appends, and
// need not reclaim those of index files and of queried data.
func (s *Store) evictRanges(ranges []cachedRange) {
	for _, evicted := range ranges {
		file, err := s.openFiles.acquireFile(s.files, fileKey{partition: evicted.partition})
		if err != nil {
			continue // it has expired
		}
		// The kernel skips a partly covered folio, so the range starts within the previous one.
		fileutil.EvictFromCache(file.File, max(0, evicted.start-evictionStep), evicted.end)
		file.release()
	}
}
