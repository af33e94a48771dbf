package repair

import (
	"maps"
	"slices"
	"sync"
	"time"

	"kilntrace/internal/cluster/collector/replica"
	"kilntrace/internal/cluster/store"
)

const (
	// recentDelay is the age at which the copies of a new segment are counted. Its third write has ended by then.
	recentDelay = 2 * time.Second
	// recentBatchDelay is how long the first due segment waits for others, since a count asks every collector.
	recentBatchDelay = time.Second
	// maxRecentCount bounds the queue of new segments. Beyond it their whole partition is checked.
	maxRecentCount = 1 << 17
	// maxUrgentAttempts is the number of failed checks after which a partition no longer delays the third copies of the cluster.
	maxUrgentAttempts = 5
)

type recentSegment struct {
	store.Descriptor
	partition store.PartitionID
	storedAt  time.Time
}

// queue holds the local segments whose copies must be counted. It lives in memory, since a
// collector checks every partition after it starts.
type queue struct {
	mutex  sync.Mutex
	recent []recentSegment // oldest first
	// pending holds the partitions to check.
	pending map[store.PartitionID]bool
	// urgentAttempts counts the failed checks of the pending partitions that may have segments in a single zone.
	urgentAttempts map[store.PartitionID]int
	// shortages holds what partitions lack, from the check that found it until a complete check no longer does.
	shortages map[store.PartitionID]shortage
	// passRemainder is the rest of the current pass over pending, newest partition last. Partitions
	// that are added meanwhile wait for the next pass, so repeated failures starve none.
	passRemainder []store.PartitionID
}

func (q *queue) addRecent(stored replica.Stored) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.recent) >= maxRecentCount {
		q.pending[stored.Partition] = true
		return
	}
	now := time.Now()
	for i := range stored.Segments {
		q.recent = append(q.recent, recentSegment{stored.Segments[i].Descriptor, stored.Partition, now})
	}
}

// takeRecent removes the segments that have reached recentDelay, and groups them by partition.
func (q *queue) takeRecent() map[store.PartitionID][]store.Descriptor {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	due := map[store.PartitionID][]store.Descriptor{}
	if len(q.recent) == 0 || time.Since(q.recent[0].storedAt) < recentDelay+recentBatchDelay {
		return due
	}
	for cutoff := time.Now().Add(-recentDelay); len(q.recent) > 0 &&
		q.recent[0].storedAt.Before(cutoff); q.recent = q.recent[1:] {
		due[q.recent[0].partition] = append(due[q.recent[0].partition], q.recent[0].Descriptor)
	}
	return due
}

func (q *queue) addPending(partitions ...store.PartitionID) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, id := range partitions {
		q.pending[id] = true
	}
}

// addUrgent is addPending for partitions that may have segments in a single zone.
func (q *queue) addUrgent(partitions ...store.PartitionID) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, id := range partitions {
		q.pending[id], q.urgentAttempts[id] = true, 0
	}
}

// recordAttempt follows the check of a whole partition.
func (q *queue) recordAttempt(id store.PartitionID, hasSucceeded bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if count, isUrgent := q.urgentAttempts[id]; isUrgent && !hasSucceeded && count+1 < maxUrgentAttempts {
		q.urgentAttempts[id]++
	} else {
		delete(q.urgentAttempts, id)
	}
}

func (q *queue) hasUrgent() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.urgentAttempts) > 0
}

// listShortages returns the partitions with one of the given shortages.
func (q *queue) listShortages(kinds ...shortage) (partitions []store.PartitionID) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for id, remaining := range q.shortages {
		if slices.Contains(kinds, remaining) {
			partitions = append(partitions, id)
		}
	}
	return partitions
}

// retryShortages queues the partitions with one of the given shortages.
func (q *queue) retryShortages(kinds ...shortage) { q.addPending(q.listShortages(kinds...)...) }

// peekPending returns the next partition to check. It stays in the backlog until popPending.
func (q *queue) peekPending() (id store.PartitionID, found bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.passRemainder) == 0 {
		q.passRemainder = slices.Sorted(maps.Keys(q.pending))
	}
	if len(q.passRemainder) == 0 {
		return 0, false
	}
	id = q.passRemainder[len(q.passRemainder)-1]
	delete(q.pending, id)
	return id, true
}

func (q *queue) popPending() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.passRemainder = q.passRemainder[:len(q.passRemainder)-1]
}

// recordShortage takes the result of a check. Only one of the whole partition can lower its shortage.
func (q *queue) recordShortage(id store.PartitionID, remaining shortage, isWholePartition bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !isWholePartition {
		remaining = max(remaining, q.shortages[id])
	}
	if remaining == lacksNothing {
		delete(q.shortages, id)
	} else {
		q.shortages[id] = remaining
	}
}

func (q *queue) countBacklog() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return max(len(q.pending), len(q.passRemainder), q.countShortages(awaitsZoneCopies))
}

func (q *queue) countUnderReplicated() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.countShortages(lacksCopy)
}

// countShortages counts the partitions with at least minShortage. It requires the mutex.
func (q *queue) countShortages(minShortage shortage) (partitionCount int) {
	for _, remaining := range q.shortages {
		if remaining >= minShortage {
			partitionCount++
		}
	}
	return partitionCount
}

func (q *queue) hasRecent() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.recent) > 0
}
