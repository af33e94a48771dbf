package search

import (
	"math"
	"sync"
	"time"

	"kilntrace/internal/search/index"
)

const (
	// maxQueuedBlocks bounds the queue. A block that does not fit is built when a search needs it.
	maxQueuedBlocks = 50_000
	// maxTrackedAge is the age up to which an unindexed block counts as lag, and is retried.
	maxTrackedAge = time.Hour
)

// blockQueue holds the blocks that await a background build. It is safe for concurrent use.
type blockQueue struct {
	mutex    sync.Mutex
	dueTimes map[index.Block]time.Time
	// unindexed holds the recent blocks that have changed since their last whole build.
	unindexed map[index.Block]bool
}

func newBlockQueue() *blockQueue {
	return &blockQueue{dueTimes: map[index.Block]time.Time{}, unindexed: map[index.Block]bool{}}
}

// scheduleBlock makes a block that has changed due after delay, in place of any other time. A live block is not postponed, since its
// entries can keep arriving for minutes.
func (q *blockQueue) scheduleBlock(block index.Block, delay time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.dueTimes) >= maxQueuedBlocks {
		return
	}
	due := time.Now().Add(delay)
	if earlier, isQueued := q.dueTimes[block]; !isQueued || due.Before(earlier) || !isLiveBlock(block) {
		q.dueTimes[block] = due
	}
	if measureAge(block.Range().Start).Abs() < maxTrackedAge {
		q.unindexed[block] = true
	}
}

// scheduleRetry makes block due after delay, unless it is queued.
func (q *blockQueue) scheduleRetry(block index.Block, delay time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if _, isQueued := q.dueTimes[block]; !isQueued && len(q.dueTimes) < maxQueuedBlocks {
		q.dueTimes[block] = time.Now().Add(delay)
	}
}

// markIndexed records a whole build of block. It also forgets the blocks that are no longer tracked.
func (q *blockQueue) markIndexed(block index.Block) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	delete(q.unindexed, block)
	for other := range q.unindexed {
		if measureAge(other.Range().Start) >= maxTrackedAge {
			delete(q.unindexed, other)
		}
	}
}

// takeLatestDue removes the latest block that is due, and for which isLiveBlock gives isLive.
func (q *blockQueue) takeLatestDue(isLive bool) (latest index.Block, found bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	latest = math.MinInt64
	now := time.Now()
	for block, due := range q.dueTimes {
		if block > latest && !due.After(now) && isLiveBlock(block) == isLive {
			latest, found = block, true
		}
	}
	delete(q.dueTimes, latest)
	return latest, found
}

func (q *blockQueue) countQueued() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.dueTimes)
}

func (q *blockQueue) measureLag(now time.Time) (lag time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for block := range q.unindexed {
		lag = max(lag, now.Sub(time.Unix(0, block.Range().Start)))
	}
	return min(lag, maxTrackedAge)
}
