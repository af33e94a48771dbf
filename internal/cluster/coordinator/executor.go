package coordinator

import (
	"context"
	"encoding/json"
	"slices"
	"sync"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/dispatch"
	"kilntrace/internal/cluster/placement"
	"kilntrace/internal/engine/codec"
	"kilntrace/internal/engine/decode"
	"kilntrace/internal/engine/observe"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/stitch"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model/deployment"
)

// taskService changes with the encoding of tasks, so that collectors of two releases never misread each other.
const taskService = "query-tasks-v2"

// taskHeader is what the tasks of one query share.
type taskHeader struct {
	Attempt      attempt       `json:"attempt"`
	FlushHorizon int64         `json:"flush_horizon"`
	ModelVersion string        `json:"model_version"`
	CatalogIndex uint64        `json:"catalog_index"` // the worker's catalog must be at least this recent
	FlushWait    time.Duration `json:"flush_wait"`
	Query        trace.Query   `json:"query"`
}

// executor is the query.Executor that runs each operation on the collector that stores its packets.
type executor struct {
	*Coordinator
	site    *deployment.Deployment
	session *query.Session
	router  *dispatch.Router
	owners  sync.Map // from hostSlot to the result of rankOwners
}

type hostSlot struct {
	host deployment.HostIndex
	slot timeline.Slot
}

func (c *Coordinator) newExecutor(ctx context.Context, engine *query.Engine, request trace.Query, current attempt) *executor {
	e, limits := &executor{Coordinator: c, site: engine.Model().Deployment}, getFlushLimits(ctx)
	e.session = engine.NewSession(query.SessionOptions{Snapshot: c.findSnapshot(current), Peers: e, AvoidsWaiting: limits.avoidsWaiting})
	e.router = c.dispatcher.NewRouter(ctx, func() []byte {
		header, _ := json.Marshal(taskHeader{ // cannot fail
			Attempt: current, ModelVersion: engine.ModelVersion(), CatalogIndex: c.node.CatalogIndex(),
			FlushWait: max(time.Until(limits.deadline), 0), FlushHorizon: limits.horizon, Query: request,
		})
		return header
	})
	e.router.ReadyAt = limits.getEnd()
	return e
}

// rankOwners returns the collectors that should work on the packets of host at the given time.
func (c *Coordinator) rankOwners(host string, at int64) []api.Member {
	if c.options.ComputeLocally {
		return []api.Member{c.node.Self()}
	}
	if c.presolver != nil {
		at -= at % placement.PeriodLength
	}
	return c.node.RankOwners(host, at)
}

// findOwners is rankOwners, computed once for all the tasks of a host and slot.
func (e *executor) findOwners(host deployment.HostIndex, at int64) []api.Member {
	key := hostSlot{host, timeline.SlotAt(at)}
	owners, found := e.owners.Load(key)
	if !found {
		owners, _ = e.owners.LoadOrStore(key, e.rankOwners(e.site.Hosts[host].Name, at))
	}
	return owners.([]api.Member)
}

// findSnapshot returns the Snapshot of one attempt at a query. It lives for as long as a query can.
func (c *Coordinator) findSnapshot(current attempt) *query.Snapshot {
	snapshot, found := c.snapshots.LoadOrStore(current, query.NewSnapshot(current.CoverageGeneration))
	if !found {
		time.AfterFunc(queryTimeout, func() { c.snapshots.Delete(current) })
	}
	return snapshot.(*query.Snapshot)
}

// runTask runs task on its owner. If that finds a range unavailable, the owner itself may be cut off from
// the copies, so this collector tries too.
func runTask[Result any](ctx context.Context, router *dispatch.Router, listMissing func(Result) []timeline.Missing, task dispatch.Task[Result]) (Result, error) {
	result, err := dispatch.Run(ctx, router, task)
	if err == nil && slices.ContainsFunc(listMissing(result), func(missing timeline.Missing) bool { return missing.Reason == timeline.Unavailable }) {
		return task.RunLocally()
	}
	return result, err
}

func (e *executor) SelectMessages(ctx context.Context, request query.SelectRequest) (query.Selection, error) {
	return runTask(ctx, e.router, func(s query.Selection) []timeline.Missing { return s.Missing }, dispatch.Task[query.Selection]{
		Owners:       e.findOwners(request.Host, request.Range.Start),
		Request:      codec.Encode(&task{kind: selectTask, selection: request}, codeTask),
		DecodeResult: codec.NewDecoder(codeSelection),
		RunLocally:   func() (query.Selection, error) { return e.session.SelectMessages(ctx, request) },
	})
}

func (e *executor) FindRun(ctx context.Context, probe stitch.Probe) (stitch.Match, error) {
	return runTask(ctx, e.router, func(m stitch.Match) []timeline.Missing { return m.Missing }, dispatch.Task[stitch.Match]{
		Owners:       e.findOwners(probe.Host, probe.Time),
		Request:      codec.Encode(&task{kind: probeTask, probe: probe}, codeTask),
		DecodeResult: codec.NewDecoder((*codec.Coder).CodeMatch),
		RunLocally:   func() (stitch.Match, error) { return e.session.FindRun(ctx, probe) },
	})
}

func (e *executor) ReadExchange(ctx context.Context, request observe.ExchangeRequest) (*decode.Packets, error) {
	return runTask(ctx, e.router, (*decode.Packets).ListMissing, dispatch.Task[*decode.Packets]{
		Owners:  e.findOwners(request.Host, request.Tile.Range().Start),
		Request: codec.Encode(&task{kind: exchangeTask, exchange: request}, codeTask),
		DecodeResult: func(data []byte) (*decode.Packets, error) {
			packets := &decode.Packets{}
			return packets, packets.UnmarshalBinary(data)
		},
		RunLocally: func() (*decode.Packets, error) { return e.session.ReadExchange(ctx, request) },
	})
}
