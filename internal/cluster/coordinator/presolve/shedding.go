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
)

// Short of cores, a collector first derives what is essential: all deltas, and the decisions of the hot hosts. Most queries read those,
// and would take seconds to solve them. The other decisions get the cores that remain after the queries, in the order of their value, and a host of
// less value leaves a slot at a smaller lag. Queries solve such tiles in milliseconds, so skipping them is no overload.
// journal/bug-site-overload.md has the measurements.

const (
	// maxLag is how far behind its watermark a pass that is not essential can start a slot on saturated cores. The caches hold about that much time.
	maxLag = int64(5 * time.Second)
	// maxLagReduction is how much smaller maxLag is, under overload, for the host of the least value.
	maxLagReduction = maxLag / 2
	// advancePerRank is how much earlier, under overload, the decisions of a host are due than those of the next in rank.
	advancePerRank = 500 * time.Millisecond
	// A host is hot if it has failures and is among the first of hotDivisor by its value, or if a tile takes minHotSolveTime to solve. A trace has
	// dozens of hops in sequence.
	hotDivisor      = 10
	minHotSolveTime = 10 * time.Millisecond
	// failureRateScale is the failureRate of one failure in each tile.
	failureRateScale = 256
)

// maxEssentialLag is maxLag for an essential pass, and for any pass while cores are idle. A pass of deltas that is later than the caches
// reach makes the owners of its peers parse their tiles again, but a query without its records would do that too.
const maxEssentialLag = 2 * maxLag

// The deltas of busy hosts fall behind first. So the lag of the latest one in lateDeltaDivisor counts for the decisions of every host.
const lateDeltaDivisor = 10

// An essential skip counts for IsShedding during skipLifetime. The backfill leaves the passes their cores for backfillPause after IsShedding. Its
// reads evict the tiles of the passes on other collectors.
const (
	skipLifetime  = 4 * time.Second
	backfillPause = 2 * time.Second
)

// errShed says that a tile got no core before its pass had to leave its slot.
var errShed = errors.New("the tile got no core within the maximum lag of its pass")

// updateFailureRate adds the failures of one tile to the moving average of the host.
func (p *pass) updateFailureRate(count int64) {
	const weightDivisor = 4
	p.failureRate.Store((count*failureRateScale + (weightDivisor-1)*p.failureRate.Load()) / weightDivisor)
}

// rankHosts sets value, lagReduction, advance and isHot of the passes, deltaLag and costs. The value of a host is about the time
// that queries would spend on solving its tiles, since they start at failures.
func (f *follower) rankHosts() {
	var ranked [][]*pass
	var lags []int64
	owned := map[string][]*pass{}
	for name, host := range f.hosts {
		if host.passes != nil {
			deltas, decisions := host.passes[query.Deltas], host.passes[query.Decisions]
			solveTime, _ := decisions.cost.getMean()
			decisions.value.Store((1 + deltas.failureRate.Load()) * (1 + solveTime.Milliseconds()))
			ranked, owned[name] = append(ranked, host.passes), host.passes
			lags = append(lags, deltas.getLag(host.hostState)-deltas.getPeerDelay())
		}
	}
	f.costs.setPasses(owned)
	if slices.Sort(lags); len(lags) > 0 {
		f.deltaLag.Store(lags[len(lags)-1-len(lags)/lateDeltaDivisor])
	}
	slices.SortFunc(ranked, func(a, b []*pass) int {
		return cmp.Or(cmp.Compare(b[query.Decisions].value.Load(), a[query.Decisions].value.Load()), cmp.Compare(a[0].host, b[0].host))
	})
	for rank, passes := range ranked {
		solveTime, _ := passes[query.Decisions].cost.getMean()
		isHot := solveTime >= minHotSolveTime || rank*hotDivisor < len(ranked) && passes[query.Deltas].failureRate.Load() > 0
		for _, running := range passes {
			running.lagReduction.Store(maxLagReduction * int64(rank) / int64(len(ranked)))
			running.isHot.Store(isHot)
		}
		passes[query.Decisions].advance.Store(int64(advancePerRank) * int64(len(ranked)-rank))
	}
}

// getRemainingLag returns by how much more the pass may fall behind the watermark of state before it leaves the slot of tile.
func (p *pass) getRemainingLag(state hostState, tile timeline.Tile) int64 {
	lag := state.watermark - tile.Range().Start - p.getPeerDelay()
	switch {
	case tile != getFirstTile(timeline.SlotAt(tile.Range().Start)):
		return maxEssentialLag + timeline.SlotLength - lag
	case p.column == query.Deltas && p.cluster.Scheduler().IsSaturated(schedule.LateDelta):
		return maxEssentialLag - p.lagReduction.Load() - lag
	case !p.isEssential() && p.cluster.Scheduler().IsSaturated(schedule.LateDecisions):
		return maxLag - p.lagReduction.Load() - max(lag, p.deltaLag.Load())
	}
	return maxEssentialLag - lag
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

// recordSkip sets the time of the latest essential skip, unless cores are idle.
func (p *pass) recordSkip() {
	now := time.Now().UnixNano()
	if p.isEssential() && p.cluster.Scheduler().IsSaturated(schedule.HotDecisions) {
		p.essentialSkippedAt.Store(now)
		p.shedAt.Store(now)
	}
}

// IsShedding reports whether many essential passes are overdue for lack of cores, or one has recently skipped for that reason.
func (p *Presolver) IsShedding() bool {
	hasSkipped := time.Since(time.Unix(0, p.essentialSkippedAt.Load())) < skipLifetime
	return (hasSkipped || p.isBehind.Load()) && p.cluster.Scheduler().IsSaturated(schedule.HotDecisions)
}

func (p *Presolver) hasShedWithin(duration time.Duration) bool {
	return time.Since(time.Unix(0, p.shedAt.Load())) < duration
}
