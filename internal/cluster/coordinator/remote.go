package coordinator

import (
	"context"
	"slices"
	"sync"
	"time"

	"kilntrace/internal/base/schedule"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/coordinator/presolve"
	"kilntrace/internal/cluster/dispatch"
	"kilntrace/internal/cluster/placement"
	"kilntrace/internal/engine/codec"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/model/deployment"
)

const (
	// The exchanges of a live pass wait for those of others for batchDelayPerPeer for each other collector, so that the calls of one
	// collector do not grow with their number, and at least for minBatchDelay.
	minBatchDelay, batchDelayPerPeer = 8 * time.Millisecond, time.Millisecond
	// backfillExchangeTime is how long an exchange of the backfill may wait for a core before it counts as slow.
	backfillExchangeTime = time.Second
	// A tile of up to liveTileAge probably has no record yet, and only its owner has the inputs in memory. Asking another
	// collector within liveTileTime would repeat that work.
	liveTileAge, liveTileTime = 10 * time.Second, time.Second
	// expectedJobTime is how long a job may take before its worker can count as slow. Jobs vary in size, and where every
	// collector is busy, one that took back the hosts of the others would miss its deadline. It also applies to decisions: the tiles that
	// take their owner longest are those that cost most to solve twice.
	expectedJobTime = 2 * time.Second
)

// remote implements query.Remote.
type remote struct {
	*Coordinator
	engine *query.Engine
	// The fields below are set only for a Session that delegates.
	routers [query.TaskKindCount]*dispatch.Router
	// listWorkers returns the other collectors that were responsive at its first call. The first is worker 1.
	listWorkers func() []api.Member
}

// newSession returns a Session that delegates. Its calls to other collectors end with ctx.
func (c *Coordinator) newSession(ctx context.Context, engine *query.Engine, pending []query.PendingRange) *query.Session {
	r := &remote{Coordinator: c, engine: engine, listWorkers: sync.OnceValue(c.listResponsivePeers)}
	for _, kind := range []query.TaskKind{query.TileTask, query.JobTask} {
		r.routers[kind] = c.dispatchers[kind].NewRouter(ctx, func() []byte { return codec.Encode(&pending, codePending) })
	}
	return engine.NewSession(query.SessionOptions{Pending: pending, Remote: r, Delegates: true})
}

// newOwnerSession returns a Session that asks other collectors only for exchanges.
func (c *Coordinator) newOwnerSession(engine *query.Engine, pending []query.PendingRange) *query.Session {
	return engine.NewSession(query.SessionOptions{Pending: pending, Remote: &remote{Coordinator: c, engine: engine}})
}

// listTargets puts the live owner first for a tile that its passes have in memory. It need not be the first holder: it may be a default
// owner, or keep no copy of a heavy host.
func (r *remote) listTargets(task *query.Task) []api.Member {
	host, start, dispatcher := r.engine.Model().Deployment.Hosts[task.Host].Name, task.Tile.Range().Start, r.dispatchers[task.Kind]
	if !r.options.Presolves || !isLiveTile(task.Tile) {
		return dispatcher.ListTargets(r.node.RankOwners(host, start))
	}
	owner, since := r.node.GetOwnerSince(host)
	if start < since {
		return dispatcher.ListTargets(r.node.RankOwners(host, start))
	}
	if targets := dispatcher.ListTargets([]api.Member{owner}); owner.ID == r.node.Self().ID || task.Kind == query.ExchangeTask && len(targets) > 0 {
		return targets // an exchange has only one target
	}
	return dispatcher.ListTargets(placement.Defer(r.node.RankOwners(host, start), func(member api.Member) bool { return member.ID != owner.ID }))
}

func isLiveTile(tile timeline.Tile) bool {
	return time.Since(time.Unix(0, tile.Range().End)).Abs() < liveTileAge
}

func (r *remote) FindWorker(task query.Task) int {
	targets := r.listTargets(&task)
	return 1 + slices.IndexFunc(r.listWorkers(), func(member api.Member) bool { return len(targets) > 0 && member.ID == targets[0].ID })
}

func (r *remote) RunTasks(ctx context.Context, tasks []query.Task) [][]byte {
	task, header := &tasks[0], taskHeader{modelVersion: r.engine.ModelVersion()}
	if task.Kind == query.ExchangeTask {
		return r.runBatched(ctx, header, tasks)
	}
	targets, expectedTime := r.listTargets(task), time.Duration(0)
	r.recordDemand(r.engine, task, len(targets) == 0)
	if task.Kind == query.JobTask || task.Column == query.Decisions { // no other worker holds the same hosts, or is solving the tile
		targets, expectedTime = targets[:min(len(targets), 1)], expectedJobTime
	} else if isLiveTile(task.Tile) {
		expectedTime = liveTileTime
	}
	return sendCall(ctx, r.routers[task.Kind], targets, &taskCall{header, tasks}, expectedTime)
}

// sendCall returns a result or nil for each task of call.
func sendCall(ctx context.Context, router *dispatch.Router, targets []api.Member, call *taskCall, expectedTime time.Duration) [][]byte {
	results, err := codec.Decode(router.RunTask(ctx, targets, codec.Encode(call, codeTaskCall), expectedTime), codeResults)
	if err != nil || len(results) != len(call.tasks) {
		return make([][]byte, len(call.tasks))
	}
	return results
}

// runBatched sends exchanges in one call for each owner.
func (r *remote) runBatched(ctx context.Context, header taskHeader, tasks []query.Task) [][]byte {
	if header.backfillPosition, header.isDemanded = presolve.GetDemandedPosition(ctx); header.isDemanded {
		header.backfillSender = r.node.Self().ID
	} else if schedule.GetPriority(ctx) == schedule.Backlog {
		header.backfillSender, header.backfillPosition = r.node.Self().ID, r.presolver.GetPosition()
	}
	// A caller that can wait shares its calls with the others. If an owner fails, this collector reads the segments
	// itself: another would have to read most of them too.
	batcher, isShared := r.exchangeBatcher, presolve.TakeBatchedRound(ctx)
	if !isShared {
		batcher = r.newExchangeBatcher(schedule.Detach(ctx), nil)
	}
	promises := make([]dispatch.Promise[[]byte], len(tasks))
	type hostSlot struct {
		host deployment.HostIndex
		slot timeline.Slot
	}
	knownTargets := map[hostSlot][]api.Member{} // the holders change only between slots
	for index := range tasks {
		key := hostSlot{tasks[index].Host, timeline.SlotAt(tasks[index].Tile.Range().Start)}
		targets, isKnown := knownTargets[key]
		if !isKnown {
			targets = r.listTargets(&tasks[index])
			knownTargets[key] = targets
		}
		if len(targets) > 0 {
			promises[index] = batcher.Add(exchangeTarget{targets[0], header}, tasks[index])
		}
	}
	if !isShared {
		batcher.Flush()
	}
	return dispatch.WaitForAll(ctx, promises)
}

// exchangeTarget is what the exchanges of one call share.
type exchangeTarget struct {
	member api.Member
	header taskHeader
}

type exchangeBatcher = dispatch.Batcher[exchangeTarget, query.Task, []byte]

func (c *Coordinator) getBatchDelay() time.Duration {
	return max(minBatchDelay, batchDelayPerPeer*time.Duration(len(c.node.LiveMembers())-1))
}

// newExchangeBatcher returns a Batcher whose calls end with ctx.
func (c *Coordinator) newExchangeBatcher(ctx context.Context, getDelay func() time.Duration) *exchangeBatcher {
	return dispatch.NewBatcher(maxTaskCount, getDelay, func(target exchangeTarget, tasks []query.Task) [][]byte {
		var expectedTime time.Duration
		if target.header.backfillSender != "" {
			expectedTime = backfillExchangeTime
		}
		return sendCall(ctx, c.exchanges, []api.Member{target.member}, &taskCall{target.header, tasks}, expectedTime)
	})
}
