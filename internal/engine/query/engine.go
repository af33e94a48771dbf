// Package query answers queries over any capture.Source.
//
// An Engine belongs to one model. A query selects messages host by host, package stitch follows them across hosts, and
// package check verifies the result. Everything in between is derived per host and tile, as a pure function of the
// model and the packets. Each derived result carries its inputs, which say for how long and for whom it is valid. A
// Session fixes the coverage that one query sees, so that all its results agree.
package query

import (
	"context"
	"sync"
	"sync/atomic"

	"kilntrace/internal/base/schedule"
	"kilntrace/internal/engine/check"
	"kilntrace/internal/engine/infer"
	"kilntrace/internal/engine/mismatch"
	"kilntrace/internal/engine/observe"
	"kilntrace/internal/engine/stitch"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model"
	"kilntrace/internal/packets/capture"
)

// Options configures an Engine. The zero value suits capture files.
type Options struct {
	Resources *Resources
	History   History     // nil if the source never changes its past
	Records   RecordStore // may be nil
	// ReproducibleReads makes the set of tiles that a query reads independent of timing, as an evidence bundle
	// needs. It is off otherwise because it repeats lookups; see journal/evidence-and-web.md.
	ReproducibleReads bool
}

// Engine answers queries under one model. It is safe for concurrent use.
type Engine struct {
	id         uint64 // unique among the engines of resources
	model      *model.Model
	version    string
	hostNames  []string
	source     capture.Source
	history    History
	records    RecordStore
	resources  *Resources
	observer   *observe.Observer
	mismatches *mismatch.Finder
	solver     *infer.Solver
	site       *stitch.Site
	checker    *check.Checker

	hostHistories     []atomic.Pointer[hostHistory] // by host
	skewedTiles       skewTable
	releasable        []releasableKeys // by host
	getVariants       func() [LockIndex + 1]uint64
	reproducibleReads bool
	prefetches        prefetchTable
	exchangeMutex     sync.Mutex // see extendGroup
}

// NewEngine returns an Engine that reads every packet through source.
func NewEngine(interactionModel *model.Model, source capture.Source, options Options) (*Engine, error) {
	solver, err := infer.NewSolver(interactionModel)
	if err != nil {
		return nil, err
	}
	if options.Resources == nil {
		options.Resources = NewResources(DefaultCacheSize, DefaultMaxSteps)
	}
	e := &Engine{
		model: interactionModel, version: interactionModel.Version(), source: source,
		history: options.History, records: options.Records, resources: options.Resources,
		observer: observe.NewObserver(interactionModel), solver: solver, reproducibleReads: options.ReproducibleReads,
		mismatches: mismatch.NewFinder(interactionModel),
		site:       stitch.NewSite(interactionModel), checker: check.NewChecker(interactionModel.Deployment),
	}
	e.id = e.resources.registerEngine(e)
	e.hostHistories = make([]atomic.Pointer[hostHistory], len(interactionModel.Deployment.Hosts))
	e.releasable = make([]releasableKeys, len(interactionModel.Deployment.Hosts))
	e.skewedTiles = make(skewTable, len(interactionModel.Deployment.Hosts))
	e.getVariants = sync.OnceValue(e.computeVariants)
	for _, host := range interactionModel.Deployment.Hosts {
		e.hostNames = append(e.hostNames, host.Name)
	}
	return e, nil
}

// Scheduler returns the scheduler on which the engine computes.
func (e *Engine) Scheduler() *schedule.Scheduler { return e.resources.Scheduler }

// Model returns the engine's model.
func (e *Engine) Model() *model.Model { return e.model }

// ModelVersion returns the version of the engine's model.
func (e *Engine) ModelVersion() string { return e.version }

// Explain answers query in this process. An invalid query is an input.Error; a refusal is an answer.
func (e *Engine) Explain(ctx context.Context, query trace.Query) (*trace.Answer, error) {
	plan, err := e.PlanQuery(query)
	if err != nil {
		return nil, err
	}
	answer, err := e.NewSession(SessionOptions{}).ExecutePlan(ctx, plan,
		Limits{MaxTileCount: DefaultMaxScannedTiles, MaxSelectedCount: MaxSelected})
	if err != nil {
		return ConvertRefusal(e.version, err)
	}
	return answer, nil
}

// CountSolverWork returns the states that the solver of e has executed, and the events in the windows that it has scanned.
func (e *Engine) CountSolverWork() (stateCount, eventCount uint64) {
	return e.solver.StateCount.Load(), e.solver.WindowEventCount.Load()
}
