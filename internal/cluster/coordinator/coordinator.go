// Package coordinator answers queries inside a collector. The collector that takes a query runs the engine of package
// query itself, and asks the owners of hosts only for what is cheaper there.
package coordinator

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/panics"
	"kilntrace/internal/base/schedule"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector/derived"
	"kilntrace/internal/cluster/collector/models"
	"kilntrace/internal/cluster/coordinator/presolve"
	"kilntrace/internal/cluster/credentials"
	"kilntrace/internal/cluster/dispatch"
	"kilntrace/internal/cluster/rpc"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/stitch"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model"
	"kilntrace/internal/packets/capture"
)

const (
	// queryTimeout leaves a second of the promised ten for encoding and sending the answer.
	queryTimeout = 9 * time.Second
	// maxSteps limits the steps of the traces in progress on one collector. A step takes about 2 KB.
	maxSteps = 500_000
	// minCacheSize holds the stages from which one query derives its tiles. They read each other many times, so a cache that evicts
	// them meanwhile multiplies the work at each level.
	minCacheSize = 64 << 20
)

// Node is what a Coordinator needs from its collector.
type Node interface {
	capture.Source
	query.CoverageLister
	query.History
	dispatch.Cluster
	SyncCatalog(ctx context.Context) error
	ListPending(ctx context.Context, maxAge time.Duration) ([]api.PendingRange, error)
	ListRecentPending(ctx context.Context, maxAge time.Duration) ([]api.PendingRange, error)
	HoldsSegments(host string, span timeline.Range) bool
	ListEvicted(host string, span timeline.Range) []timeline.Range
	FindModelVersion(at int64) string
	ListModels() []api.ModelInfo
	LoadModel(version string, at int64) (*models.Loaded, error)
	RankOwners(host string, at int64) []api.Member
	GetOwnerSince(host string) (owner api.Member, since int64)
	SetPassTimer(measure func() api.PassTimes)
	Derived() *derived.Store
	DerivedDirectory() string
	Scheduler() *schedule.Scheduler
	Lifetime() context.Context
	LiveMembers() []api.Member
	Handle(pattern string, required credentials.Role, handler http.Handler)
	Metrics() prometheus.Registerer
	Logger() *slog.Logger
}

// Options configures a Coordinator.
type Options struct {
	CacheSize int64 // of the derived tiles, in bytes; at least minCacheSize applies
	Presolves bool  // derive and store every tile before a query asks
}

// Coordinator answers queries, and runs the tasks of other collectors.
type Coordinator struct {
	node            Node
	options         Options
	resources       *query.Resources
	exchanges       *dispatch.Router
	exchangeBatcher *exchangeBatcher // of the live passes
	dispatchers     [query.TaskKindCount]*dispatch.Dispatcher
	presolver       *presolve.Presolver
	admission       *admission
	metrics         *metrics
	// declinedAt is when a peer last declined a forwarded query.
	declinedAt atomic.Pointer[time.Time]
	// latestPending is the latest result of Node.ListPending.
	latestPending atomic.Pointer[pendingList]
}

// Attach registers the routes of a new Coordinator on node.
func Attach(node Node, options Options) (*Coordinator, error) {
	// Nothing reads the run cache of an earlier release, which can take 32 GiB.
	if err := os.RemoveAll(filepath.Join(node.DerivedDirectory(), "runs")); err != nil {
		return nil, err
	}
	c := &Coordinator{
		node: node, options: options, resources: query.NewResources(max(options.CacheSize, minCacheSize), maxSteps),
	}
	c.registerTasks()
	c.resources.Scheduler = node.Scheduler()
	c.metrics = newMetrics(node.Metrics(), c.resources)
	c.presolver = presolve.New(presolveCluster{node, c})
	c.admission = newAdmission(node.Scheduler(), c.presolver.IsShedding)
	node.SetPassTimer(c.presolver.MeasurePassTimes)
	c.presolver.RegisterMetrics(node.Metrics())
	node.Handle("POST "+api.ExplainPath, credentials.Reader, api.NewResponseHandler(c.routeQuery))
	node.Endpoint().RegisterService(forwardService, rpc.NewService(c.serveForwarded))
	return c, nil
}

// Explain answers request on this collector within queryTimeout, or refuses it. It is an api.ExplainFunc.
func (c *Coordinator) Explain(ctx context.Context, request trace.Query, modelVersion string) (*trace.Answer, error) {
	response, err := c.runQuery(ctx, request, modelVersion, (*execution).answerLocally)
	return response.Answer, err
}

// routeQuery is Explain for a client that also takes the answer of another collector.
func (c *Coordinator) routeQuery(ctx context.Context, request trace.Query, modelVersion string) (api.Response, error) {
	return c.runQuery(ctx, request, modelVersion, (*execution).answerAnywhere)
}

// runQuery returns the result of answer or a refusal, and records it.
func (c *Coordinator) runQuery(ctx context.Context, request trace.Query, modelVersion string,
	answer func(*execution, context.Context) (api.Response, error)) (response api.Response, err error) {
	defer func(start time.Time) {
		c.metrics.recordQuery(response, err, time.Since(start))
		if err != nil && !input.IsError(err) && ctx.Err() == nil {
			c.node.Logger().Error("query failed", "query", request, "error", err)
		}
	}(time.Now())
	limited, cancel := c.limitQuery(ctx)
	defer cancel()
	e, err := c.newExecution(request, modelVersion)
	if err != nil {
		return response, err
	}
	response, err = runUntilDone(limited, func() (api.Response, error) { return answer(e, limited) })
	if err != nil {
		response.Answer, err = query.ConvertRefusal(e.getModelVersion(), cmp.Or(context.Cause(limited), err))
	}
	return response, err
}

// findStart returns the time whose model answers request.
func findStart(request trace.Query) (int64, error) {
	if err := request.Validate(); err != nil || request.Trace == "" {
		return int64(request.Start), err
	}
	locator, err := stitch.ParseLocator(request.Trace)
	return locator.Time, err
}

var (
	errQueryTimeout = query.Refusef("the query did not finish within %s; narrow the window or add a filter",
		queryTimeout)
	errShutdown = query.Refusef("the collector is shutting down; send the query to another")
)

// limitQuery returns a context that ends with a query.Refusal after queryTimeout, or when the collector stops. Its
// tasks precede those of later queries.
func (c *Coordinator) limitQuery(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(schedule.WithDueTime(ctx, time.Now()))
	detach := context.AfterFunc(c.node.Lifetime(), func() { cancel(errShutdown) })
	ctx, stopTimer := context.WithTimeoutCause(ctx, queryTimeout, errQueryTimeout)
	return ctx, func() {
		stopTimer()
		detach()
		cancel(nil)
	}
}

// runUntilDone returns the result of run, or else the cause of ctx without waiting for the tasks that are running.
func runUntilDone(ctx context.Context, run func() (api.Response, error)) (api.Response, error) {
	var response api.Response
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		defer panics.Recover(&err)
		response, err = run()
	}()
	select {
	case <-done:
		return response, err
	case <-ctx.Done():
		return api.Response{}, context.Cause(ctx)
	}
}

// FindEngine returns the engine of a model version, or if that is empty, of the model that applies at a time.
func (c *Coordinator) FindEngine(modelVersion string, at int64) (*query.Engine, error) {
	loaded, err := c.node.LoadModel(modelVersion, at)
	if err != nil {
		return nil, err
	}
	return models.Attach(loaded, c, func(found *model.Model) (*query.Engine, error) {
		return query.NewEngine(found, blockingSource{c.node},
			query.Options{Resources: c.resources, History: c.node, Records: c.node.Derived()})
	})
}

// NewSession returns a Session of engine under the current watermarks, which waits for no agent. Its calls to other
// collectors end with ctx.
func (c *Coordinator) NewSession(ctx context.Context, engine *query.Engine) *query.Session {
	return c.newSession(ctx, engine, convertPending(engine, c.listPending(ctx, 0), awaitLimits{}))
}

// blockingSource lends the core of its task while it reads.
type blockingSource struct{ Node }

func (s blockingSource) ReadWindow(ctx context.Context, host string, span timeline.Range) (capture.Window, error) {
	defer schedule.Block(ctx)()
	return s.Node.ReadWindow(ctx, host, span)
}
