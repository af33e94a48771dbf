package presolve

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"kilntrace/internal/base/schedule"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/model/deployment"
)

// Short of cores, a collector derives deltas first, then the decisions of the hosts with the most failures, which
// most queries read, and which cost a query seconds to solve. Those precede the decisions of other hosts, however late these are. A host
// with fewer failures also leaves a slot at a smaller lag. journal/shedding.md has the measurements.

const (
	// maxLag is how far behind its watermark a pass can start a slot. The caches hold about that much time. A later pass of
	// deltas makes the owners of all its peers parse evicted tiles again, which delays them too.
	maxLag = int64(5 * time.Second)
	// maxLagReduction is how much smaller maxLag is, under overload, for the host with the fewest failures.
	maxLagReduction = maxLag / 2
	// advancePerRank is how much earlier, under overload, the decisions of a host are due than those of the next in rank.
	advancePerRank = 500 * time.Millisecond
	// One host in hotDivisor is hot, by its rank.
	hotDivisor = 10
	// In a storm, two thirds of the tiles that start when they are due read later time, and are derived again. So a collector that sheds
	// starts each tile maxPostponement later. Afterwards that falls by postponementDecay in each poll.
	maxPostponement   = int64(1250 * time.Millisecond)
	postponementDecay = int64(10 * time.Millisecond)
)

// maxStartedLags holds, by column, how far behind a pass can continue a slot. Decisions follow their deltas, and read mostly those.
var maxStartedLags = [query.ColumnCount]int64{query.Deltas: maxLag + timeline.SlotLength, query.Decisions: 2 * maxLag}

// The deltas of busy hosts fall behind first. So the lag of the latest one in lateDeltaDivisor counts for the decisions of every host.
const lateDeltaDivisor = 10

// After the passes have shed, the handlers leave them the cores for handlerPause, and the backfill for backfillPause. Its reads
// are urgent on other collectors, and evict the tiles of their passes.
const (
	handlerPause  = 4 * time.Second
	backfillPause = 10 * time.Second
)

// errShed says that a tile got no core before its pass had to leave its slot.
var errShed = errors.New("the tile got no core within the maximum lag of its pass")

// countFailures adds the failures of p.tile, whose observation is in memory, to the moving average of the host.
func (p *pass) countFailures(ctx context.Context, session *query.Session, host deployment.HostIndex) {
	const scale, weightDivisor = 256, 4
	observation, err := session.ReadObservation(ctx, host, p.tile)
	if err != nil {
		return
	}
	count := int64(len(observation.Blocks) + len(observation.Resets))
	for index := range observation.Events {
		if event := &observation.Events[index]; event.Failure || event.IsConnectionFailure() {
			count++
		}
	}
	p.failureRate.Add((count*scale - p.failureRate.Load()) / weightDivisor)
}

// rankHosts sets lagReduction, advance and isHot of the passes, and deltaLag.
func (f *follower) rankHosts() {
	type rankedHost struct {
		passes []*pass
		rate   int64
	}
	var ranked []rankedHost
	var lags []int64
	for _, host := range f.hosts {
		if host.passes != nil {
			deltas := host.passes[query.Deltas]
			ranked = append(ranked, rankedHost{host.passes, deltas.failureRate.Load()})
			lags = append(lags, deltas.getLag(host.hostState)-deltas.getPeerDelay())
		}
	}
	if slices.Sort(lags); len(lags) > 0 {
		f.deltaLag.Store(lags[len(lags)-1-len(lags)/lateDeltaDivisor])
	}
	slices.SortFunc(ranked, func(a, b rankedHost) int {
		return cmp.Or(cmp.Compare(b.rate, a.rate), cmp.Compare(a.passes[0].host, b.passes[0].host))
	})
	for rank, next := range ranked {
		for _, running := range next.passes {
			running.lagReduction.Store(maxLagReduction * int64(rank) / int64(len(ranked)))
		}
		next.passes[query.Decisions].advance.Store(int64(advancePerRank) * int64(len(ranked)-rank))
		next.passes[query.Decisions].isHot.Store(rank*hotDivisor < len(ranked))
	}
}

// getRemainingLag returns by how much more the pass may fall behind the watermark of state before it leaves the slot of tile.
func (p *pass) getRemainingLag(state hostState, tile timeline.Tile) int64 {
	lag := state.watermark - tile.Range().Start - p.getPeerDelay()
	switch {
	case tile != getFirstTile(timeline.SlotAt(tile.Range().Start)):
		return maxStartedLags[p.column] - lag
	case p.column == query.Deltas && p.cluster.Scheduler().IsSaturated(schedule.LateDelta):
		return maxLag - p.lagReduction.Load() - lag
	case p.column == query.Decisions && p.cluster.Scheduler().IsSaturated(schedule.LateDecisions):
		return maxLag - p.lagReduction.Load() - max(lag, p.deltaLag.Load())
	}
	return maxLag - lag
}

// getPeerDelay returns the part of the lag that is no shortage of cores.
func (p *pass) getPeerDelay() int64 {
	if p.deltas != nil {
		return max(p.peerDelay.Load(), p.deltas.peerDelay.Load())
	}
	return p.peerDelay.Load()
}

// runInTurn calls work as the task of tile, or returns errShed if that cannot start within getRemainingLag.
func (p *pass) runInTurn(ctx context.Context, session *query.Session, state hostState, tile timeline.Tile, work func(context.Context) error) error {
	overdueTime := p.getTileOverdueTime(state, tile)
	if p.cluster.Scheduler().IsSaturated(schedule.LateDecisions) {
		overdueTime += p.advance.Load()
	}
	ctx = schedule.WithDueTime(withBatchedRounds(ctx), time.Now().Add(-time.Duration(overdueTime)))
	ctx, shed := context.WithCancelCause(ctx)
	defer shed(nil)
	timer := time.AfterFunc(time.Duration(p.getRemainingLag(state, tile))+activePollInterval, func() { shed(errShed) })
	defer timer.Stop()
	return session.Engine().Scheduler().Run(ctx, session.Priority(), func(ctx context.Context) error {
		timer.Stop()
		return work(ctx)
	})
}

// IsShedding reports whether many passes are overdue for lack of cores, or one has recently skipped for that reason.
func (p *Presolver) IsShedding() bool {
	hasSkipped := time.Since(time.Unix(0, p.skippedAt.Load())) < handlerPause
	return (hasSkipped || p.isBehind.Load()) && p.cluster.Scheduler().IsSaturated(schedule.LateDecisions)
}

func (p *Presolver) hasShedWithin(duration time.Duration) bool {
	return time.Since(time.Unix(0, p.shedAt.Load())) < duration
}
