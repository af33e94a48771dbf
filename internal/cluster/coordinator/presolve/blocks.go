package presolve

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/model/deployment"
)

const (
	slotsPerBlock = 8
	// blockLength is the time that the backfill derives in order, so that its tiles share their inputs.
	blockLength = slotsPerBlock * timeline.SlotLength
	// blockMargin is how far outside a block its records usually read.
	blockMargin = int64(4 * time.Second)
	// expiryMargin is the time after an expired range that gets no backfill, so that no block reads expired time.
	expiryMargin = blockLength + blockMargin
	// maxBlockCount bounds the blocks that are tracked, the newest first. They span 18 days.
	maxBlockCount = 100_000
)

// block is the backfill's state of blockLength of all hosts.
type block struct {
	span timeline.Range
	// signature changes with everything on which the block's records depend: its coverage, the watermarks in it and its
	// model.
	signature uint64
	isSettled bool // signature was the same at the previous listing
	// isTrusted says that a record which exists is probably valid, so that it need not be read.
	isTrusted bool
	isDone    bool
	// awaitsDecisions says that a visit has derived only its deltas.
	awaitsDecisions bool
	// hasEarlyVisit says that its time before the start of this collector was visited while it was not settled.
	hasEarlyVisit bool
	retryAt       time.Time
	retryDelay    time.Duration
	// arrivingCount is the number of running agents whose backlog the latest visit has found.
	arrivingCount    int64
	arrivalChangedAt time.Time

	version, generation uint64        // of the coverage
	failureCounts       failureCounts // of the tiles that visits have sampled, until it is done
}

// failureCounts holds numbers of failures by host. Its zero value is ready for concurrent use.
type failureCounts struct {
	mutex  sync.Mutex
	byHost map[deployment.HostIndex]int64
	total  int64
}

func (c *failureCounts) addCount(host deployment.HostIndex, count int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if count == 0 {
		return
	} else if c.byHost == nil {
		c.byHost = map[deployment.HostIndex]int64{}
	}
	c.byHost[host] += count
	c.total += count
}

func (c *failureCounts) getCount(host deployment.HostIndex) int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.byHost[host]
}

// blockList holds the blocks with any coverage.
type blockList struct {
	cluster Cluster
	blocks  []*block // the newest first
	// trustedEnd is the time before which the records that the first listing finds are trusted.
	trustedEnd int64
	startSlot  timeline.Slot // in which this collector has started
}

// updateBlocks lists the blocks of the hosts of engine again.
func (l *blockList) updateBlocks(ctx context.Context, engine *query.Engine, pending []api.PendingRange) {
	previous := make(map[int64]*block, len(l.blocks))
	for _, known := range l.blocks {
		previous[known.span.Start] = known
	}
	byStart := slices.SortedFunc(slices.Values(pending), func(a, b api.PendingRange) int {
		return cmp.Compare(a.Start, b.Start)
	})
	l.blocks = nil
	for _, covered := range slices.Backward(l.listCovered(ctx, engine, pending)) {
		first := max(covered.Start, covered.End-int64(maxBlockCount-len(l.blocks))*blockLength)
		for start := covered.End - blockLength; start >= first; start -= blockLength {
			current := previous[start]
			if current == nil {
				current = &block{span: timeline.Range{Start: start, End: start + blockLength},
					isTrusted: start < l.trustedEnd}
			}
			l.updateSignature(current, byStart)
			l.blocks = append(l.blocks, current)
		}
	}
	if len(l.blocks) > 0 {
		l.trustedEnd = 0
	}
}

// getDueSpan returns the part of a block that is worth a visit. A block is not settled until 20 s after its start. A crash
// loses the records of its last seconds, so the time just before this collector's start does not wait for that.
func (l *blockList) getDueSpan(next *block) timeline.Range {
	start := l.startSlot.Range().Start
	switch {
	case next.isSettled:
		return next.span
	case next.hasEarlyVisit || next.span.End+blockMargin < start:
		return timeline.Range{}
	}
	return next.span.Intersect(timeline.Range{End: start - timeline.SlotLength})
}

// listDue returns the blocks that need a visit at now, the newest first, but those that lack only decisions last, and among them those with the
// most failures first. The blocks whose starts are in demandedBlocks precede all others, in the same order. A query reads the hosts
// of every collector, so all sweep the same block.
func (l *blockList) listDue(now time.Time, demandedBlocks map[int64]bool) (changed, trusted []*block) {
	var deferred []*block
	for _, next := range l.blocks {
		switch {
		case next.isDone || l.getDueSpan(next).IsEmpty() || now.Before(next.retryAt):
		case next.awaitsDecisions:
			deferred = append(deferred, next)
		case next.isTrusted && !demandedBlocks[next.span.Start]:
			trusted = append(trusted, next)
		default:
			changed = append(changed, next)
		}
	}
	slices.SortStableFunc(deferred, func(a, b *block) int { return cmp.Compare(b.failureCounts.total, a.failureCounts.total) })
	var demanded, others []*block
	for _, next := range slices.Concat(changed, deferred) {
		if demandedBlocks[next.span.Start] {
			demanded = append(demanded, next)
		} else {
			others = append(others, next)
		}
	}
	return append(demanded, others...), trusted
}

// listCovered returns the time that some host has delivered, widened to whole blocks.
func (l *blockList) listCovered(ctx context.Context, engine *query.Engine,
	pending []api.PendingRange) []timeline.Range {
	absent := map[string][]timeline.Range{}
	for _, next := range pending {
		absent[next.Host] = append(absent[next.Host], next.Range)
	}
	var covered []timeline.Range
	for _, host := range engine.Model().Deployment.Hosts {
		everything := timeline.Range{End: api.OpenEnd}
		uncovered, err := l.cluster.ListUncovered(ctx, host.Name, everything)
		for _, missing := range uncovered {
			// Each step of expiry outdates the records of the next block, which is itself about to expire.
			if missing.Reason == timeline.Expired {
				missing.End = min(missing.End, api.OpenEnd-expiryMargin) + expiryMargin
			}
			absent[host.Name] = append(absent[host.Name], missing.Range)
		}
		for _, span := range timeline.SubtractRanges([]timeline.Range{everything}, absent[host.Name]) {
			if err == nil && span.End <= timeline.MaxTime { // otherwise the watermark is unknown
				covered = append(covered, timeline.Range{Start: span.Start / blockLength * blockLength,
					End: ((span.End-1)/blockLength + 1) * blockLength})
			}
		}
	}
	return timeline.MergeRanges(covered)
}

// updateSignature requires pending to be sorted by start.
func (l *blockList) updateSignature(current *block, pending []api.PendingRange) {
	reach := current.span.Widen(blockMargin)
	if generation := l.cluster.CoverageGeneration(); generation != current.generation {
		current.version = l.cluster.GetCoverageVersion(reach)
		current.generation = generation
	}
	signature := current.version
	for _, next := range pending {
		if next.Start >= reach.End {
			break
		}
		if next.End > reach.Start {
			signature += xxhash.Sum64String(next.Host) * uint64(2*max(next.Start, reach.Start)+1)
		}
	}
	for _, instant := range []int64{current.span.Start, current.span.End - 1} {
		signature += xxhash.Sum64String(l.cluster.FindModelVersion(instant))
	}
	current.isSettled = signature == current.signature
	if !current.isSettled {
		current.awaitsDecisions = false
		current.isTrusted = current.isTrusted && current.signature == 0
		current.signature = signature
		current.isDone = false
		current.retryAt = time.Time{}
		current.retryDelay = 0
	}
}
