package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"kilntrace/internal/base/schedule"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/model/deployment"
)

const (
	collectorCount = 4
	measuredStart  = 6  // in tiles, since those at the start of a capture are not typical
	decisionLag    = 2  // the tiles by which decisions follow deltas
	tileLifetime   = 16 // the tiles after which a collector releases the stages of a tile
)

// cluster is the engines of collectorCount collectors, each of which owns the hosts with its index as their remainder.
type cluster struct {
	engines                     [collectorCount]*query.Engine
	resources                   [collectorCount]*query.Resources
	sessions                    [collectorCount]*query.Session
	exchangeCount, exchangeSize atomic.Int64
}

func (s *site) newCluster() *cluster {
	c := &cluster{}
	for index := range collectorCount {
		c.engines[index], c.resources[index] = s.newEngine()
		c.sessions[index] = c.engines[index].NewSession(query.SessionOptions{Remote: peers{c, index}})
		c.sessions[index].SetPriority(schedule.Delta)
	}
	return c
}

// peers implements query.Remote for the collector at index.
type peers struct {
	*cluster
	index int
}

func (peers) FindWorker(query.Task) int { return 0 }

func (p peers) RunTasks(ctx context.Context, tasks []query.Task) [][]byte {
	exchanges := make([][]byte, len(tasks))
	var sessions [collectorCount]*query.Session
	for index, task := range tasks {
		if owner := int(task.Host) % collectorCount; owner != p.index {
			if sessions[owner] == nil {
				sessions[owner] = p.engines[owner].NewSession(query.SessionOptions{})
			}
			exchanges[index], _ = sessions[owner].ServeTask(ctx, task) // after an error, the caller computes the exchange
			p.exchangeCount.Add(1)
			p.exchangeSize.Add(int64(len(exchanges[index])))
		}
	}
	return exchanges
}

// getMeasuredTiles returns the tiles whose cost is reported.
func (s *site) getMeasuredTiles() (first, end timeline.Tile) {
	return s.first + measuredStart, s.first + timeline.Tile(*measuredEnd)
}

func (s *site) isMeasured(tile timeline.Tile) bool {
	first, end := s.getMeasuredTiles()
	return tile >= first && tile < end
}

// countCores converts the CPU time of the measured tiles.
func (s *site) countCores(total time.Duration) float64 {
	first, end := s.getMeasuredTiles()
	return float64(total) / float64(end.Range().Start-first.Range().Start)
}

// getSlotTiles returns the tiles of all slots that have a segment.
func (s *site) getSlotTiles() (first, end timeline.Tile) {
	return timeline.TileAt(timeline.SlotAt(s.first.Range().Start).Range().Start), timeline.TileAt(timeline.SlotAt(s.last.Range().Start).Range().End)
}

// deriveTile also stores the slot that ends with the tile.
func deriveTile(session *query.Session, key query.TileKey) {
	requireSuccess(session.DeriveTile(context.Background(), key))
	if slot := timeline.SlotAt(key.Tile.Range().Start); slot.Range().End == key.Tile.Range().End {
		requireSuccess(session.StoreSlot(context.Background(), key.Host, slot, key.Column))
	}
}

// runPasses derives the deltas of tile on every host, and with -solve the decisions that follow them.
func (s *site) runPasses(c *cluster, tile timeline.Tile) {
	s.visitHosts(func(host deployment.HostIndex) {
		deriveTile(c.sessions[host%collectorCount], query.TileKey{Host: host, Tile: tile, Column: query.Deltas})
	})
	if *solves {
		s.visitHosts(func(host deployment.HostIndex) {
			deriveTile(c.sessions[host%collectorCount], query.TileKey{Host: host, Tile: tile - decisionLag, Column: query.Decisions})
		})
	}
	for _, resources := range c.resources {
		resources.ReleaseOldTiles(tileLifetime)
	}
}

// deriveDeltas runs the passes of a cluster, one tile after another.
func (s *site) deriveDeltas() {
	c := s.newCluster()
	first, end := s.getSlotTiles()
	measuredFirst, measuredEnd := s.getMeasuredTiles()
	runTiles := func(first, end timeline.Tile) {
		for tile := first; tile < end; tile++ {
			s.runPasses(c, tile)
		}
	}
	runTiles(first, measuredFirst)
	c.exchangeCount.Store(0)
	c.exchangeSize.Store(0)
	startProfile()
	startTime, startSize := measureProcessTime(), measureAllocatedSize()
	runTiles(measuredFirst, measuredEnd)
	tileCount := int64(len(s.hosts)) * int64(measuredEnd-measuredFirst)
	fmt.Printf("passes: %.2f cores; for each tile %d KB allocated, %d remote exchanges of %d KB; cache of a collector %d MiB",
		s.countCores(measureProcessTime()-startTime), (measureAllocatedSize()-startSize)/tileCount/1000,
		c.exchangeCount.Load()/tileCount, c.exchangeSize.Load()/tileCount/1000, c.resources[0].CacheStatistics().Size>>20)
	stopProfile()
	if *savePath != "" {
		runTiles(measuredEnd, end)
		for slot := timeline.SlotAt(first.Range().Start); slot.Range().Start < end.Range().Start; slot++ {
			_, err := c.engines[0].NewSession(query.SessionOptions{}).StoreFailureIndex(context.Background(), slot)
			requireSuccess(err)
		}
	}
	fmt.Printf("; %s\n", s.describeRecords(c.engines[0].GetVariant(query.Deltas)))
}

// deriveDecisions solves one host after another. It excludes the time to restore the observations.
func (s *site) deriveDecisions() {
	measureHost := func(host deployment.HostIndex) int {
		return s.windows[recordKey{Host: s.getName(host), Start: (s.first + measuredStart).Range().Start}].Size
	}
	slices.SortStableFunc(s.hosts, func(a, b deployment.HostIndex) int { return cmp.Compare(measureHost(b), measureHost(a)) })
	s.hosts = s.hosts[:min(len(s.hosts), *hostCount)]
	engine, _ := s.newEngine()
	var tileTimes []time.Duration
	clear(s.state.SolveTimes)
	startProfile()
	s.visitHosts(func(host deployment.HostIndex) {
		times := s.solveHost(engine, host)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		tileTimes = append(tileTimes, times...)
		for _, duration := range times {
			s.state.SolveTimes[s.getName(host)] += duration
		}
	})
	stopProfile()
	var total time.Duration
	fmt.Print("decisions, cores of the N most expensive hosts:")
	for rank, name := range s.rankHosts() {
		if total += s.state.SolveTimes[name]; slices.Contains([]int{1, 3, 10, 40, 160, len(s.hosts)}, rank+1) {
			fmt.Printf(" %d: %.2f", rank+1, s.countCores(total))
		}
	}
	stateCount, eventCount := engine.CountSolverWork()
	fmt.Printf("; tile %s; %.1fM states, %.1fM window events; %s\n", formatQuantiles(tileTimes), float64(stateCount)/1e6,
		float64(eventCount)/1e6, s.describeRecords(engine.GetVariant(query.Decisions)))
}

// solveHost returns the CPU time of each measured tile of host.
func (s *site) solveHost(engine *query.Engine, host deployment.HostIndex) (times []time.Duration) {
	first, end := s.getMeasuredTiles()
	if *savePath != "" {
		first, end = s.getSlotTiles()
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	session := engine.NewSession(query.SessionOptions{})
	session.SetPriority(schedule.Decisions)
	for tile := s.first; tile <= min(end+decisionLag, s.last); tile++ {
		_, err := session.ReadObservation(context.Background(), host, tile)
		requireSuccess(err)
	}
	for tile := first; tile < end; tile++ {
		start, key := measureThreadTime(), query.TileKey{Host: host, Tile: tile, Column: query.Decisions}
		if *savePath != "" {
			deriveTile(session, key)
		} else {
			requireSuccess(session.DeriveTile(context.Background(), key)) // StoreSlot would solve unmeasured tiles
		}
		if s.isMeasured(tile) {
			times = append(times, measureThreadTime()-start)
		}
	}
	return times
}

// rankHosts returns the solved hosts, the most expensive first.
func (s *site) rankHosts() []string {
	times := s.state.SolveTimes
	return slices.SortedFunc(maps.Keys(times), func(a, b string) int { return cmp.Compare(times[b], times[a]) })
}
