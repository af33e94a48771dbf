// Package coordinator answers queries inside a collector. It runs the engine of package query, and sends
// each operation on one host's packets to the collector that stores them.
package coordinator

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"path/filepath"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/coordinator/presolve"
	"kilntrace/internal/cluster/credentials"
	"kilntrace/internal/cluster/dispatch"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/runcache"
	"kilntrace/internal/engine/stitch"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model"
)

const (
	// queryTimeout leaves a second of the promised ten for encoding and sending the answer.
	queryTimeout = 9 * time.Second
	// maxSteps limits the steps of the traces in progress on one collector. A step takes about 2 KB.
	maxSteps = 500_000
	// maxEngines limits the models that are kept compiled.
	maxEngines = 4
)

// Node is what a Coordinator needs from its collector.
type Node interface {
	liveSource
	dispatch.Cluster
	SyncCatalog(ctx context.Context) error
	WaitForCatalog(ctx context.Context, index uint64) error
	CatalogIndex() uint64
	CoverageGeneration() uint64
	ListRepeatedRanges(span timeline.Range, isSelected func(host string) bool) []timeline.Missing
	FindModel(version string, at int64) (*model.Model, error)
	RankOwners(host string, at int64) []api.Member
	GetExtents(ctx context.Context) map[string]timeline.Range
	DerivedDirectory() string
	Retention() time.Duration
	Lifetime() context.Context
	LiveMembers() []api.Member
	Handle(pattern string, required credentials.Role, handler http.Handler)
	Metrics() prometheus.Registerer
	Logger() *slog.Logger
}

// Coordinator answers queries, and runs the tasks of other collectors' queries.
type Coordinator struct {
	node       Node
	options    Options
	resources  *query.Resources
	engines    *lru.Cache[*model.Model, func() (*query.Engine, error)]
	dispatcher *dispatch.Dispatcher
	admission  *admission
	presolver  *presolve.Scheduler // nil if no tile is presolved
	metrics    *metrics
	snapshots  sync.Map // from attempt to *query.Snapshot
}

// Options configures a Coordinator.
type Options struct {
	CacheSize int64 // of the derived tiles, in bytes
	// Presolve selects the tiles that are solved before a query asks. The zero value selects none.
	Presolve     presolve.Mode
	RunCacheSize int64 // of the presolved tiles on disk, in bytes; 0 selects a share of the disk
	// ComputeLocally fetches packets to the collector that takes a query, instead of sending tasks to their
	// owners. It is off by default because a query then has one collector's cores and cache. Turn it on to
	// keep query load off the other collectors (journal/query-execution.md).
	ComputeLocally bool
}

// Attach registers the routes of a new Coordinator on node.
func Attach(node Node, options Options) (*Coordinator, error) {
	c := &Coordinator{
		node: node, options: options, resources: query.NewResources(options.CacheSize, maxSteps),
		dispatcher: dispatch.NewDispatcher(node, taskService), admission: newAdmission(),
	}
	if options.Presolve == presolve.All || options.Presolve == presolve.Failures {
		var err error
		if c.resources.Runs, err = runcache.Create(filepath.Join(node.DerivedDirectory(), "runs"), options.RunCacheSize); err != nil {
			return nil, fmt.Errorf("create the run cache: %w", err)
		}
		c.presolver = presolve.NewScheduler(presolveCluster{node, c}, c.resources, options.Presolve)
		c.presolver.RegisterMetrics(node.Metrics())
	}
	c.engines, _ = lru.New[*model.Model, func() (*query.Engine, error)](maxEngines) // fails only for a count below 1
	c.metrics = newMetrics(node.Metrics(), c.resources)
	node.Handle("POST "+api.ExplainPath, credentials.Reader, api.NewExplainHandler(c.Explain))
	node.Endpoint().RegisterService(taskService, c.newWorker)
	return c, nil
}

// Explain answers request within queryTimeout, or refuses it. It is an api.ExplainFunc.
func (c *Coordinator) Explain(ctx context.Context, request trace.Query, modelVersion string) (answer *trace.Answer, err error) {
	defer func(start time.Time) {
		c.metrics.recordQuery(answer, time.Since(start))
		if err != nil && !input.IsError(err) && ctx.Err() == nil {
			c.node.Logger().Error("query failed", "query", request, "error", err)
		}
	}(time.Now())
	limited, cancel := c.limitQuery(ctx)
	defer cancel()
	engine, err := c.selectEngine(limited, request, modelVersion)
	if err != nil {
		return query.ConvertRefusal(modelVersion, err)
	}
	if answer, err = c.runQuery(limited, engine, request); err != nil {
		return query.ConvertRefusal(engine.ModelVersion(), cmp.Or(context.Cause(limited), err))
	}
	return answer, nil
}

var (
	errQueryTimeout = query.Refusef("the query did not finish within %s; repeat it, narrow the window or add a filter", queryTimeout)
	errShutdown     = query.Refusef("the collector is shutting down; send the query to another")
)

// limitQuery returns a context that ends with a query.Refusal after queryTimeout, or when the collector stops.
func (c *Coordinator) limitQuery(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(queryTimeout, func() { cancel(errQueryTimeout) })
	detach := context.AfterFunc(c.node.Lifetime(), func() { cancel(errShutdown) })
	return ctx, func() { timer.Stop(); detach(); cancel(nil) }
}

// selectEngine returns the engine of the model that answers request, by a catalog that is provably current.
func (c *Coordinator) selectEngine(ctx context.Context, request trace.Query, modelVersion string) (*query.Engine, error) {
	if err := request.Validate(); err != nil {
		return nil, err
	}
	start := int64(request.Start)
	if request.Trace != "" {
		locator, err := stitch.ParseLocator(request.Trace)
		if err != nil {
			return nil, err
		}
		start = locator.Time
	}
	if err := c.node.SyncCatalog(ctx); err != nil {
		return nil, query.Refusef("this collector cannot confirm that its catalog is current: %v", err)
	}
	return c.FindEngine(modelVersion, start)
}

// FindEngine returns the engine of a model version, or if that is empty, of the model that applies at a time.
func (c *Coordinator) FindEngine(modelVersion string, at int64) (*query.Engine, error) {
	found, err := c.node.FindModel(modelVersion, at)
	if err != nil {
		return nil, err
	}
	for {
		if getEngine, cached := c.engines.Get(found); cached {
			return getEngine()
		}
		c.engines.ContainsOrAdd(found, sync.OnceValues(func() (*query.Engine, error) {
			return query.NewEngine(found, waitingSource{c.node}, query.Options{Resources: c.resources})
		}))
	}
}

func (c *Coordinator) runQuery(ctx context.Context, engine *query.Engine, request trace.Query) (*trace.Answer, error) {
	tileLimit := getTileLimit(len(c.node.LiveMembers()))
	plan, err := engine.PlanQuery(request, tileLimit)
	if err != nil {
		return nil, err
	}
	ctx = withFlushLimits(ctx, newFlushLimits(time.Now(), plan.Window()))
	release, err := c.admission[c.classifyPlan(engine, plan, tileLimit)].admitQuery(ctx)
	if err != nil {
		return nil, err
	}
	defer release()
	answer, err := c.executePlan(ctx, engine, plan)
	if err == nil {
		c.addRepeatedRanges(answer, plan.Query, plan.Window())
	}
	return answer, err
}
