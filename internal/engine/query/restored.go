package query

import (
	"slices"
	"sync"
)

// A tile that a query has restored from its records is cheap to restore again, and later queries rarely read it. So it
// leaves the cache soon after its query. Otherwise a high rate of queries would evict the tiles of the passes, and each
// garbage collection would mark a full cache.

// restoredShare is the inverse of the share of the cache that the restored tiles of finished queries can keep.
const restoredShare = 16

type restoredEntry struct {
	key  resultKey
	size int64
}

// restoredQueue lists restored results, the oldest first. It is safe for concurrent use.
type restoredQueue struct {
	mutex   sync.Mutex
	entries []restoredEntry
	size    int64
}

func (q *restoredQueue) addEntries(added ...restoredEntry) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.entries = append(q.entries, added...)
	for _, entry := range added {
		q.size += entry.size
	}
}

// takeOldest removes and returns the entries by which q exceeds maxSize.
func (q *restoredQueue) takeOldest(maxSize int64) []restoredEntry {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	count := 0
	for ; q.size > maxSize; count++ {
		q.size -= q.entries[count].size
	}
	taken := slices.Clone(q.entries[:count])
	q.entries = q.entries[count:]
	return taken
}

// releaseRestored takes the results of a finished query from finished, and evicts those of earlier queries.
func (r *Resources) releaseRestored(finished *restoredQueue) {
	r.restored.addEntries(finished.takeOldest(0)...)
	for _, evicted := range r.restored.takeOldest(r.maxRestoredSize) {
		r.selectCache(evicted.key).Remove(evicted.key)
	}
}
