package search

import (
	"context"
	"math"
	"sync"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/packets/segment"
	"kilntrace/internal/search/index"
)

const (
	// settleDelay is how long a block must have received no segment before it is built.
	settleDelay = 5 * time.Second
	// sweepInterval is the period of expiry, and of the search for blocks that no collector holds.
	sweepInterval = 5 * time.Minute
	pollInterval  = 400 * time.Millisecond
	// maxQueuedBlocks bounds the queue. A block that does not fit is built when a search needs it.
	maxQueuedBlocks = 50_000
	// maxConcurrentBlocks bounds the builds that one collector awaits. With one, a build that takes as long as its
	// block would leave no turn for any earlier block.
	maxConcurrentBlocks = 3
)

// blockQueue holds the blocks that await a background build, with the time at which each is due.
type blockQueue struct {
	mutex    sync.Mutex
	dueTimes map[index.Block]time.Time
}

func (q *blockQueue) scheduleBlock(block index.Block, delay time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.dueTimes) < maxQueuedBlocks {
		q.dueTimes[block] = time.Now().Add(delay)
	}
}

// takeLatestDue removes the latest block that is due, so that a backlog never delays live data.
func (q *blockQueue) takeLatestDue() (latest index.Block, found bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	latest, now := math.MinInt64, time.Now()
	for block, due := range q.dueTimes {
		if block > latest && !due.After(now) {
			latest, found = block, true
		}
	}
	delete(q.dueTimes, latest)
	return latest, found
}

// CountQueuedBlocks returns the number of blocks that await a background build.
func (s *Service) CountQueuedBlocks() int {
	s.queue.mutex.Lock()
	defer s.queue.mutex.Unlock()
	return len(s.queue.dueTimes)
}

// NotifyStored schedules the block of a segment that this collector has taken from an agent.
func (s *Service) NotifyStored(header segment.Header, isFirst bool) {
	if isFirst {
		s.queue.scheduleBlock(index.BlockAt(header.Range.Start), settleDelay)
	}
}

// RunIndexer builds queued blocks until the service stops. Unless retention is 0, it also removes older
// files, and rebuilds the blocks that the cluster has lost.
func (s *Service) RunIndexer(retention time.Duration) {
	var builders sync.WaitGroup
	defer builders.Wait()
	for range maxConcurrentBlocks {
		builders.Go(func() { s.buildQueuedBlocks(s.lifetime) })
	}
	for retention > 0 && wait.Sleep(s.lifetime, sweepInterval) {
		s.sweepIndex(s.lifetime, retention)
	}
}

func (s *Service) buildQueuedBlocks(ctx context.Context) {
	for ctx.Err() == nil {
		if block, found := s.queue.takeLatestDue(); found {
			s.indexBlock(ctx, block)
		} else {
			wait.SleepUntilTick(ctx, pollInterval)
		}
	}
}

func (s *Service) indexBlock(ctx context.Context, block index.Block) {
	store, err := s.findStore("", block.Range().End-1)
	if err != nil {
		return // no model applies yet; a later sweep or search builds the block
	}
	stored, err := task{s, store, true}.requestBlock(ctx, blockRequest{block, math.MaxInt64})
	if err != nil {
		s.logBuildFailure(ctx, block, err)
	}
	// A call that is still open is decided only once the longest activation has passed.
	remaining := time.Until(time.Unix(0, block.Range().End+store.Model.Parameters.MaxActivation))
	if remaining > 0 && timeline.HasReason(stored.Missing, timeline.NotFlushed) {
		s.queue.scheduleBlock(block, remaining+settleDelay)
	}
}

func (s *Service) logBuildFailure(ctx context.Context, block index.Block, err error) {
	if ctx.Err() == nil {
		s.Logger.Warn("cannot build search index block", "start", time.Unix(0, block.Range().Start), "error", err)
	}
}

// sweepIndex removes expired files, and schedules the blocks that this collector owns and none holds.
func (s *Service) sweepIndex(ctx context.Context, retention time.Duration) {
	now := time.Now()
	if err := index.RemoveExpired(s.Directory, now.Add(-retention)); err != nil {
		s.Logger.Warn("cannot remove expired search index files", "error", err)
	}
	span := timeline.Range{Start: now.Add(-retention).UnixNano(), End: now.Add(-time.Minute).UnixNano()}
	parts, _ := s.splitByModel("", listCapturedBlocks(s.node.GetExtents(ctx), span)) // without a model there is no index
	for _, part := range parts {
		stored := part.locateBlocks(ctx, part.blocks)
		for _, block := range part.blocks {
			if _, found := stored[block]; !found && s.findBlockOwner(block).ID == s.getSelf().ID {
				s.queue.scheduleBlock(block, 0)
			}
		}
	}
}
