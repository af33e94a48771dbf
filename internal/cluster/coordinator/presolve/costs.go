package presolve

import (
	"context"
	"sync"
	"time"

	"kilntrace/internal/base/schedule"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/model/deployment"
)

// averagedTileCount is about the number of tiles in a tileCost.
const averagedTileCount = 32

// coldTimeDivisor gives the part of their time with which the decisions of a host that is not hot count for its owner.
const coldTimeDivisor = 4

// tileCost is the moving average of the time for which the tiles of one pass hold a core, with all their attempts. It is safe for
// concurrent use.
type tileCost struct {
	mutex               sync.Mutex
	busyTime, tileCount float64 // both decay with each tile
}

// measureTile calls session.DeriveTile in the task of ctx, and adds and returns the time for which that holds a core.
func (c *tileCost) measureTile(ctx context.Context, session *query.Session, key query.TileKey) (time.Duration, error) {
	start := schedule.GetBusyTime(ctx)
	err := session.DeriveTile(ctx, key)
	busyTime := schedule.GetBusyTime(ctx) - start
	c.addTime(busyTime)
	return busyTime, err
}

func (c *tileCost) addTime(busyTime time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.busyTime += float64(busyTime)
}

func (c *tileCost) countTile() {
	const decay = 1 - 1.0/averagedTileCount
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.busyTime, c.tileCount = c.busyTime*decay, (c.tileCount+1)*decay
}

// getMean returns the time of one tile, and whether it is the mean of at least two slots.
func (c *tileCost) getMean() (mean time.Duration, isMeasured bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return time.Duration(c.busyTime / max(c.tileCount, 1)), c.tileCount*float64(timeline.TileLength) >= float64(2*timeline.SlotLength)
}

// costTable holds the passes of the hosts that this collector owns. Its zero value is ready for concurrent use.
type costTable struct {
	mutex  sync.Mutex
	passes map[string][]*pass // by host and column; never modified
	// The total busy times of the scheduler at the previous MeasurePassTimes.
	deltaTime, peerReadTime time.Duration
}

func (t *costTable) setPasses(passes map[string][]*pass) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.passes = passes
}

// findDecisions returns the pass of decisions of host, or nil.
func (t *costTable) findDecisions(host string) *pass {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if passes := t.passes[host]; passes != nil {
		return passes[query.Decisions]
	}
	return nil
}

// isAheadOfPass reports whether a pass of this collector has yet to leave the deltas of slot of host.
func (t *costTable) isAheadOfPass(host string, slot timeline.Slot) bool {
	decisions := t.findDecisions(host)
	return decisions != nil && decisions.deltas.getNextTile() < getFirstTile(slot+1)
}

// MeasurePassTimes returns the cores that the passes of each host would hold if they skipped nothing. Decisions that are not
// essential count in part, since a collector that lacks cores only for those is not overloaded.
func (p *Presolver) MeasurePassTimes() api.PassTimes {
	scheduler, table := p.cluster.Scheduler(), &p.costs
	table.mutex.Lock()
	defer table.mutex.Unlock()
	// An exchange for another collector often parses a tile before its pass does, so their time counts as that of the deltas.
	deltaTime := scheduler.GetStatistics(schedule.Delta).BusyTime + scheduler.GetStatistics(schedule.LateDelta).BusyTime
	peerReadTime := scheduler.GetStatistics(schedule.PeerRead).BusyTime
	deltaFactor := 1 + min(float64(peerReadTime-table.peerReadTime)/float64(max(deltaTime-table.deltaTime, 1)), 2)
	table.deltaTime, table.peerReadTime = deltaTime, peerReadTime

	times := api.PassTimes{CoreCount: scheduler.CoreCount(), HostCores: map[string]float64{}}
	for host, passes := range table.passes {
		solveTime, _ := passes[query.Decisions].cost.getMean()
		if !passes[query.Decisions].isEssential() {
			solveTime /= coldTimeDivisor
		}
		if observeTime, isMeasured := passes[query.Deltas].cost.getMean(); isMeasured {
			times.HostCores[host] = (deltaFactor*float64(observeTime) + float64(solveTime)) / float64(timeline.TileLength)
		}
	}
	return times
}

// countFailures returns the number of failures in a tile whose observation is in memory.
func countFailures(ctx context.Context, session *query.Session, host deployment.HostIndex, tile timeline.Tile) (count int64) {
	observation, err := session.ReadObservation(ctx, host, tile)
	if err != nil {
		return 0
	}
	for index := range observation.Events {
		if event := &observation.Events[index]; event.Failure || event.IsConnectionFailure() {
			count++
		}
	}
	return count + int64(len(observation.Blocks)+len(observation.Resets))
}
