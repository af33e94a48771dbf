package query

import (
	"context"
	"encoding/json"
	"slices"
	"sync/atomic"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/codec"
	"kilntrace/internal/engine/stitch"
	"kilntrace/internal/model/deployment"
)

// A window reads tiles of every host, and decoding them is most of its work. So the scans and lookups of a large query
// run on the collectors that hold the tiles, and only the traces are built where the query arrived.

const (
	// maxSpreadCount is the greatest Cost.SelectedCount of a query that is spread. A larger one is likely to be refused
	// for its size, and should not occupy every collector until then.
	maxSpreadCount = 20_000
	// maxJobTiles is the number of tiles at which a job of scans ends.
	maxJobTiles = 32
	// lanesPerWorker is the number of jobs of lookups that one worker has in progress.
	lanesPerWorker = 4
)

// spread is the assignment of one query's hosts to workers. It implements stitch.RemoteSource.
type spread struct {
	*Session
	tile       timeline.Tile // whose holders are the workers
	assignment []int         // by host
	hasFailed  []atomic.Bool // by worker; its hosts are then read here
}

// newSpread returns nil if a query of cost should run on this collector alone.
func (s *Session) newSpread(plan *Plan, cost Cost) *spread {
	if !s.delegates || cost.IsSmall() || cost.SelectedCount > maxSpreadCount {
		return nil
	}
	tile, assignment := timeline.TileAt(plan.window.Start), make([]int, len(s.engine.hostNames))
	for host := range assignment {
		assignment[host] = s.remote.FindWorker(Task{Kind: JobTask, Host: deployment.HostIndex(host), Tile: tile})
	}
	return &spread{s, tile, assignment, make([]atomic.Bool, slices.Max(assignment)+1)}
}

// getWorker returns 0 if host is read on this collector. p may be nil.
func (p *spread) getWorker(host deployment.HostIndex) int {
	if p == nil || p.hasFailed[p.assignment[host]].Load() {
		return 0
	}
	return p.assignment[host]
}

// runJob returns the valid output of request on the worker of host, or nil if the caller must do the work.
func (p *spread) runJob(ctx context.Context, host deployment.HostIndex, request *job) (output *jobOutput) {
	worker := p.getWorker(host)
	if worker == 0 {
		return nil
	}
	data := p.remote.RunTasks(ctx, []Task{{Kind: JobTask, Host: host, Tile: p.tile, Job: codec.Encode(request, codeJob)}})[0]
	_ = p.runTask(ctx, func(ctx context.Context) error { // after an error, output is nil
		decoded, err := codec.Decode(data, newOutputCoder(request))
		if err == nil && len(decoded.output.Matches) == len(request.Probes) &&
			p.newLoader(ctx).acceptsTagged(&decoded.inputs, Decisions) {
			output = &decoded.output
		}
		return nil
	})
	if output == nil {
		p.hasFailed[worker].Store(true)
	}
	return output
}

// FindLane implements stitch.RemoteSource.
func (p *spread) FindLane(host deployment.HostIndex) (lane int, isRemote bool) {
	worker := p.getWorker(host)
	return worker*lanesPerWorker + int(host)%lanesPerWorker, worker != 0
}

// FindRuns implements stitch.RemoteSource.
func (p *spread) FindRuns(ctx context.Context, probes []stitch.Probe) []stitch.Match {
	if output := p.runJob(ctx, probes[0].Host, &job{Probes: probes}); output != nil {
		return output.Matches
	}
	return nil
}

// groupScans returns scans in groups that one task or one job performs, in about their order. p may be nil.
func (p *spread) groupScans(scans []scan) (groups [][]scan) {
	type openGroup struct {
		index     int
		tileCount int64
	}
	open := map[int]openGroup{} // by worker
	for index, next := range scans {
		worker := p.getWorker(next.host)
		if worker == 0 {
			groups = append(groups, scans[index:index+1])
			continue
		}
		current, found := open[worker]
		if !found || current.tileCount >= maxJobTiles {
			current = openGroup{index: len(groups)}
			groups = append(groups, nil)
		}
		groups[current.index] = append(groups[current.index], next)
		current.tileCount += next.countTiles()
		open[worker] = current
	}
	return groups
}

// selectRemotely returns the selection of a group of scans from their worker, and whether it has one.
func (p *spread) selectRemotely(ctx context.Context, plan *Plan, scans []scan) (selected selection, found bool) {
	if p.getWorker(scans[0].host) == 0 {
		return selected, false
	}
	encodedQuery, err := json.Marshal(plan.Query)
	if err != nil {
		return selected, false
	}
	request := &job{Query: string(encodedQuery), SeeksMove: plan.Query.SeeksMove}
	for _, next := range scans {
		request.Scans = append(request.Scans, jobScan{next.host, next.span})
	}
	output := p.runJob(ctx, scans[0].host, request)
	if output == nil {
		return selected, false
	}
	return selection{output.Selected, output.Missing}, true
}
