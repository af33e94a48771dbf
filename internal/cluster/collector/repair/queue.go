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
	// pending holds the partitions to check, and underReplicated those for which the last check
	// found no collector to take a missing copy.
	pending, underReplicated map[store.PartitionID]bool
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

func (q *queue) retryUnderReplicated() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	maps.Copy(q.pending, q.underReplicated)
}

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
	delete(q.underReplicated, id)
	return id, true
}

func (q *queue) popPending() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.passRemainder = q.passRemainder[:len(q.passRemainder)-1]
}

func (q *queue) markUnderReplicated(id store.PartitionID) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.underReplicated[id] = true
}

func (q *queue) countBacklog() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return max(len(q.pending), len(q.passRemainder), len(q.underReplicated))
}

func (q *queue) countUnderReplicated() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.underReplicated)
}

func (q *queue) hasRecent() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.recent) > 0
}
