package presolve

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/engine/query"
)

const (
	// The watermarks are polled often while some agent is running, and otherwise rarely.
	activePollInterval = 60 * time.Millisecond
	idlePollInterval   = 500 * time.Millisecond
	// rankingPollCount is the number of polls between two calls of rankHosts.
	rankingPollCount = 8
	// maxLiveOffset is how far from this collector's clock the watermark of a live host can be.
	maxLiveOffset = time.Minute
	// maxWatermarkStep is the most that a watermark advances beyond the time between two polls without leaving a backlog
	// below it. An agent that reconnects sends its latest two seconds first.
	maxWatermarkStep = int64(2500 * time.Millisecond)
	// The essential passes are behind if more than one in behindDivisor is overdue by more than maxOverdueTime. A flood of queries
	// alone delays them by less.
	behindDivisor  = 4
	maxOverdueTime = int64(1500 * time.Millisecond)
	// A tile that starts when it is due often reads later time, in a storm two times in three, and is then derived again. So all tiles start up to
	// maxPostponement later, until such attempts weigh only one part in derivedPerAwaited. That falls by at most postponementStep in a
	// poll. The weight of an attempt is its busy time and attemptOverhead.
	maxPostponement   = int64(1250 * time.Millisecond)
	postponementStep  = int64(15 * time.Millisecond)
	derivedPerAwaited = 25
	attemptOverhead   = 200 * time.Microsecond
	// maxHandoverOffset is how far from the watermark a change of owner can apply. After a step of the host's clock it may be farther.
	maxHandoverOffset = int64(15 * time.Second)
)

// hostState is what the polls have shown of a live host.
type hostState struct {
	watermark int64
	// continuousFrom is the watermark after its latest jump, or at its return. Earlier time may be in a backlog.
	continuousFrom int64
}

// getContinuousSlot returns the first slot that has no backlog.
func (s hostState) getContinuousSlot() timeline.Slot {
	return timeline.SlotAt(s.continuousFrom + timeline.SlotLength/2)
}

// getFirstSlot returns the slot at which a pass starts or continues. It is the one at which the other passes are, so
// that all share their tiles in memory.
func (s hostState) getFirstSlot() timeline.Slot {
	return max(timeline.SlotAt(s.watermark-usualLag), s.getContinuousSlot())
}

// liveHost is a host whose agent is running. Only its owner has passes.
type liveHost struct {
	hostState
	passes    []*pass
	pollCount int // at the latest poll that found it live
	// polledWatermark is the watermark without the postponement and the heldEnd of the follower.
	polledWatermark int64
	heldUntil       time.Time // see maskStalls
	hadOtherOwner   bool      // at the previous poll
}

func (h *liveHost) stopPasses() {
	for _, running := range h.passes {
		close(running.wakeups)
	}
	h.passes = nil
}

// follower keeps the passes of every live host that this collector owns running.
type follower struct {
	*Presolver
	hosts     map[string]*liveHost
	pollCount int
	polledAt  time.Time
	running   sync.WaitGroup
	// postponement is subtracted from the watermarks; see maxPostponement.
	postponement int64
}

func (p *Presolver) followLiveHosts(ctx context.Context) {
	f := &follower{Presolver: p, hosts: map[string]*liveHost{}}
	for interval := activePollInterval; wait.Sleep(ctx, interval); {
		pending, err := p.cluster.ListPending(ctx, activePollInterval/2)
		if err != nil {
			continue
		}
		f.applyPoll(ctx, pending)
		interval = activePollInterval
		if len(f.hosts) == 0 {
			interval = idlePollInterval
		}
	}
	f.applyPoll(ctx, nil)
	f.running.Wait()
}

// applyPoll starts, wakes and stops passes by the watermarks in pending, which is sorted by host and time.
func (f *follower) applyPoll(ctx context.Context, pending []api.PendingRange) {
	now := time.Now()
	pending = f.maskStalls(pending, now.Sub(f.polledAt))
	previous := f.latest.Swap(f.newSnapshot(pending))
	f.pollCount++
	f.adjustPostponement()
	if f.IsShedding() {
		f.shedAt.Store(now.UnixNano())
	}
	for _, next := range pending {
		maxOffset := maxLiveOffset
		if host := f.hosts[next.Host]; host != nil && next.Start >= host.polledWatermark && next.Start < now.UnixNano() {
			maxOffset = maxLateOffset
		}
		if !next.IsSilent() && now.Sub(time.Unix(0, next.Start)).Abs() <= maxOffset {
			var earlier []api.PendingRange
			if previous != nil {
				earlier = previous.listPending(next.Host)
			}
			f.recordWatermark(next.Host, next.Start, now.Sub(f.polledAt), len(earlier) > 0)
			if len(earlier) > 0 && next.Start-earlier[len(earlier)-1].Start > maxWatermarkStep+int64(now.Sub(f.polledAt)) {
				f.demandedSlots.addSpan(next.Host, timeline.Range{Start: earlier[len(earlier)-1].Start - usualLag, End: next.Start + timeline.SlotLength}, false)
			}
		}
	}
	f.polledAt = now
	f.holdPasses()
	for name, host := range f.hosts {
		if host.pollCount == f.pollCount {
			f.applyOwner(ctx, name, host)
		} else {
			delete(f.hosts, name)
			host.stopPasses()
		}
		for _, running := range host.passes {
			running.notifyState(host.hostState)
			running.startDueTiles(ctx, host.hostState, &f.running)
		}
	}
	f.measureLags()
	if f.pollCount%rankingPollCount == 0 {
		f.rankHosts()
		f.skipRate.update(f.storedCounts[query.Decisions].Load(), f.skippedCount.Load())
	}
}

// applyOwner starts or stops the passes of host. At a change of owner, the previous one completes the slots before the change, and the next
// starts there, so that no slot is lost.
func (f *follower) applyOwner(ctx context.Context, name string, host *liveHost) {
	isOwner, since := f.cluster.OwnsLiveHost(name)
	isHandover := time.Duration(since-host.watermark).Abs() <= time.Duration(maxHandoverOffset)
	if isOwner && host.passes == nil {
		first := host.getFirstSlot()
		if isHandover && host.hadOtherOwner {
			first = max(timeline.SlotAt(since), host.getContinuousSlot())
		}
		f.startPasses(ctx, name, host, first)
	}
	host.hadOtherOwner = !isOwner
	endTile := timeline.Tile(noEndTile)
	if !isOwner {
		endTile = timeline.TileAt(since)
	}
	for _, running := range host.passes {
		running.endTile.Store(int64(endTile))
	}
	if !isOwner && host.passes != nil && (!isHandover || host.passes[query.Deltas].hasEnded() && host.passes[query.Decisions].hasEnded()) {
		host.stopPasses()
	}
}

func (f *follower) adjustPostponement() {
	awaited, derived := f.awaitedWeight.Swap(0), f.derivedWeight.Swap(0)
	change := float64(derivedPerAwaited*awaited-derived) / float64(max(awaited+derived, 1))
	f.postponement = min(max(f.postponement+int64(change*float64(postponementStep)), 0), maxPostponement)
}

// measureLags sets lags, passedEnd and isBehind.
func (f *follower) measureLags() {
	var lags [query.ColumnCount]int64
	var essentialCount, overdueCount int
	var positions []int64
	for _, host := range f.hosts {
		if host.passes != nil {
			positions = append(positions, host.passes[query.Deltas].nextStart.Load())
		} else {
			positions = append(positions, host.watermark-usualLag)
		}
		for _, running := range host.passes {
			lags[running.column] = max(lags[running.column], running.getLag(host.hostState)+max(host.polledWatermark-f.heldEnd.Load(), 0), 1)
			if !running.isEssential() {
				continue
			}
			essentialCount++
			if running.getOverdueTime(host.hostState)-running.getPeerDelay() > maxOverdueTime {
				overdueCount++
			}
		}
	}
	for column, lag := range lags {
		f.lags[column].Store(lag)
	}
	if slices.Sort(positions); len(positions) > 0 {
		f.passedEnd.Store(positions[len(positions)/2])
	} else {
		f.passedEnd.Store(math.MaxInt64)
	}
	f.isBehind.Store(overdueCount*behindDivisor > essentialCount)
}

func (f *follower) recordWatermark(name string, watermark int64, sincePoll time.Duration, wasSilent bool) {
	host := f.hosts[name]
	if host == nil {
		host = &liveHost{hostState: hostState{continuousFrom: watermark}}
		if !wasSilent { // it has no backlog, and queries of a slot without deltas are slow
			host.continuousFrom = timeline.SlotAt(watermark).Range().Start
		}
		f.hosts[name] = host
	} else if watermark-host.polledWatermark > maxWatermarkStep+int64(sincePoll) {
		host.continuousFrom = watermark
	}
	host.polledWatermark, host.pollCount = watermark, f.pollCount
}

func (f *follower) startPasses(ctx context.Context, name string, host *liveHost, first timeline.Slot) {
	progress := make(chan struct{}, 1)
	for column := range query.ColumnCount {
		started := f.newPass(name, column, host.hostState)
		started.moveTo(getFirstTile(first))
		started.progress = progress
		if column == query.Decisions {
			started.deltas = host.passes[query.Deltas]
		}
		host.passes = append(host.passes, started)
		f.running.Go(func() { started.runPass(ctx) })
	}
}
