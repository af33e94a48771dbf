package coordinator

import (
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"kilntrace/internal/base/schedule"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/dispatch"
	"kilntrace/internal/cluster/rpc"
	"kilntrace/internal/engine/codec"
	"kilntrace/internal/engine/query"
)

// maxTaskCount bounds the tasks of one call.
const maxTaskCount = 32

// taskCall is a request of serveTasks. The header of its rpc.Session holds the caller's pending ranges, except for exchanges.
type taskCall struct {
	taskHeader
	tasks []query.Task
}

type taskHeader struct {
	modelVersion string
	// These are set only for the exchanges of the backfill, which wait behind the other work of the receiver too.
	backfillSender   string
	backfillPosition timeline.Tile
	isDemanded       bool // the position is that of presolve.GetDemandedPosition, whose work precedes all decisions
}

// registerTasks gives each kind a service of its own, with its own latencies and limit. Its name changes with the encoding, so
// that collectors of two releases never misread each other.
func (c *Coordinator) registerTasks() {
	format := xxhash.Sum64String("2" + query.TaskFormat())
	for kind := range query.TaskKindCount {
		service := fmt.Sprintf("tasks-%d-%x", kind, format)
		c.dispatchers[kind] = dispatch.NewDispatcher(c.node, service)
		c.node.Endpoint().RegisterService(service, func(ctx context.Context, header []byte) (rpc.Handler, error) {
			return c.serveTasks(ctx, kind, header), nil
		})
	}
	c.exchanges = c.dispatchers[query.ExchangeTask].NewRouter(c.node.Lifetime(), nil)
	c.exchangeBatcher = c.newExchangeBatcher(c.node.Lifetime(), c.getBatchDelay)
}

// serveTasks returns the handler of one rpc.Session. Except for exchanges, its calls share a query.Session with the caller's view.
func (c *Coordinator) serveTasks(ctx context.Context, kind query.TaskKind, encodedPending []byte) rpc.Handler {
	var opening sync.Once
	var session *query.Session
	var sessionErr error
	dueCtx := schedule.WithDueTime(ctx, time.Now())
	return func(data []byte) ([]byte, error) {
		call, err := codec.Decode(data, codeTaskCall)
		if err != nil {
			return nil, err
		} else if len(call.tasks) == 0 || len(call.tasks) > maxTaskCount || slices.ContainsFunc(call.tasks, func(task query.Task) bool { return task.Kind != kind }) {
			return nil, fmt.Errorf("a call has %d tasks, expected 1 to %d of kind %d", len(call.tasks), maxTaskCount, kind)
		}
		engine, err := c.findExactEngine(call.modelVersion)
		if err != nil {
			return nil, err
		} else if kind == query.ExchangeTask {
			return c.serveExchanges(ctx, engine, &call)
		}
		if opening.Do(func() { session, sessionErr = c.openSession(engine, encodedPending) }); sessionErr != nil {
			return nil, sessionErr
		}
		result, err := session.ServeTask(dueCtx, call.tasks[0])
		if err == nil {
			c.recordDemand(engine, &call.tasks[0], true)
		}
		return encodeResults([][]byte{result}), err
	}
}

// recordDemand tells the presolver of a task that gets a tile for a query. isLocal says that this collector runs it.
func (c *Coordinator) recordDemand(engine *query.Engine, task *query.Task, isLocal bool) {
	if task.Kind != query.TileTask || !task.Priority.IsQuery() || !c.options.Presolves {
		return
	}
	host := engine.Model().Deployment.Hosts[task.Host].Name
	c.presolver.RecordDemand(host, task.Tile, task.Column)
	if isLocal && task.Column == query.Decisions {
		c.presolver.RecordSolvedTile(host, task.Tile)
	}
}

func (c *Coordinator) openSession(engine *query.Engine, encodedPending []byte) (*query.Session, error) {
	ranges, err := codec.Decode(encodedPending, codePending)
	for _, pending := range ranges {
		if !engine.HasHost(pending.Host) {
			return nil, fmt.Errorf("pending range %+v has a host out of bounds", pending)
		}
	}
	return c.newOwnerSession(engine, ranges), err
}

// serveExchanges serves call in one task of the scheduler.
func (c *Coordinator) serveExchanges(ctx context.Context, engine *query.Engine, call *taskCall) ([]byte, error) {
	session, results, priority := engine.NewSession(query.SessionOptions{}), make([][]byte, len(call.tasks)), schedule.PeerRead
	if call.isDemanded {
		ctx, priority = c.presolver.RecordDemandedPosition(ctx, call.backfillSender, call.backfillPosition), schedule.HotDecisions
	} else if call.backfillSender != "" {
		priority = schedule.Backlog
		c.presolver.RecordPeerPosition(call.backfillSender, call.backfillPosition)
	}
	err := c.node.Scheduler().Run(ctx, priority, func(ctx context.Context) error {
		for index, task := range call.tasks {
			results[index], _ = session.ServeTask(ctx, task) // the caller computes what is absent
		}
		return nil
	})
	return encodeResults(results), err
}

// findExactEngine returns the engine whose answers state modelVersion.
func (c *Coordinator) findExactEngine(modelVersion string) (*query.Engine, error) {
	engine, err := c.FindEngine(modelVersion, 0)
	if err == nil && engine.ModelVersion() != modelVersion {
		return nil, fmt.Errorf("this collector computes model version %s, not %q", engine.ModelVersion(), modelVersion)
	}
	return engine, err
}

func encodeResults(results [][]byte) []byte {
	size := binary.MaxVarintLen32
	for _, result := range results {
		size += binary.MaxVarintLen32 + len(result)
	}
	return codec.Append(make([]byte, 0, size), &results, codeResults)
}

func codeResults(c *codec.Coder, results *[][]byte) { codec.CodeSlice(c, results, codec.CodeBytes) }

func codeTaskCall(c *codec.Coder, call *taskCall) {
	codec.CodeString(c, &call.modelVersion)
	codec.CodeString(c, &call.backfillSender)
	codec.CodeInteger(c, &call.backfillPosition)
	c.CodeBool(&call.isDemanded)
	codec.CodeSlice(c, &call.tasks, query.CodeTask)
}

func codePending(c *codec.Coder, ranges *[]query.PendingRange) {
	var previousStart int64
	codec.CodeSlice(c, ranges, func(c *codec.Coder, pending *query.PendingRange) {
		codec.CodeInteger(c, &pending.Host)
		codec.CodeDifference(c, &pending.Start, previousStart)
		codec.CodeDifference(c, &pending.End, math.MaxInt64)
		codec.CodeDifference(c, &pending.AwaitEnd, pending.Start)
		c.CodeBool(&pending.IsSilent)
		c.CodeBool(&pending.IsUnavailable)
		previousStart = pending.Start
	})
}
