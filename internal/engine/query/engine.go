// Package query answers queries over any capture.Source.
//
// An Engine belongs to one model. A query selects messages host by host, package stitch follows them
// across hosts, and package check verifies the result. All the work on one host's packets goes through the
// three operations of an Executor, so a cluster can run each where the packets are stored. Their results
// derive from cached tiles, which are pure functions of the model and the packets.
package query

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/check"
	"kilntrace/internal/engine/decode"
	"kilntrace/internal/engine/infer"
	"kilntrace/internal/engine/observe"
	"kilntrace/internal/engine/stitch"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model"
	"kilntrace/internal/packets/capture"
)

// Executor runs the operations that read one host's packets. It is safe for concurrent use.
type Executor interface {
	stitch.Source
	SelectMessages(ctx context.Context, request SelectRequest) (Selection, error)
	ReadExchange(ctx context.Context, request observe.ExchangeRequest) (*decode.Packets, error)
}

// Options configures an Engine. The zero value suits capture files.
type Options struct {
	Resources *Resources
	// ReproducibleReads makes the set of tiles that a query reads independent of timing, as an evidence bundle
	// needs. It is off otherwise because it gives up prefetching and repeats lookups; see journal/evidence-and-web.md.
	ReproducibleReads bool
}

// Engine answers queries under one model. It is safe for concurrent use.
type Engine struct {
	model     *model.Model
	version   string
	source    capture.Source
	resources *Resources
	observer  *observe.Observer
	solver    *infer.Solver
	site      *stitch.Site
	checker   *check.Checker

	reproducibleReads bool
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
	return &Engine{
		model: interactionModel, version: interactionModel.Version(), source: source, resources: options.Resources,
		observer: observe.NewObserver(interactionModel), solver: solver, reproducibleReads: options.ReproducibleReads,
		site: stitch.NewSite(interactionModel), checker: check.NewChecker(interactionModel.Deployment),
	}, nil
}

// Model returns the engine's model.
func (e *Engine) Model() *model.Model { return e.model }

// ModelVersion returns the version of the engine's model.
func (e *Engine) ModelVersion() string { return e.version }

// Explain answers query in this process. An invalid query is an input.Error; a refusal is an answer.
func (e *Engine) Explain(ctx context.Context, query trace.Query) (*trace.Answer, error) {
	plan, err := e.PlanQuery(query, DefaultMaxScannedTiles)
	if err != nil {
		return ConvertRefusal(e.version, err)
	}
	answer, err := e.ExecutePlan(ctx, plan, e.NewSession(SessionOptions{}))
	if err != nil {
		return ConvertRefusal(e.version, err)
	}
	return answer, nil
}

// ExecutePlan returns the complete or partial answer of plan, which has passed the checker.
func (e *Engine) ExecutePlan(ctx context.Context, plan *Plan, executor Executor) (*trace.Answer, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	steps := reservation{resources: e.resources}
	defer steps.release()
	stitcher := stitch.New(ctx, e.site, executor, func(count int) error {
		err := steps.addSteps(count)
		if err != nil {
			cancel(err) // ends the selection too
		}
		return err
	})
	stitcher.LooksUpEveryEnd = e.reproducibleReads
	selectionMissing, err := plan.selectMessages(ctx, executor, stitcher.Select)
	if err != nil {
		cancel(err)
	}
	traces, traceMissing, err := stitcher.Finish()
	if err = cmp.Or(context.Cause(ctx), err); err != nil {
		return nil, err
	}
	missing := timeline.NormalizeMissing(append(selectionMissing, traceMissing...))
	answer := newAnswer(e.version, traces, missing)
	if err := e.checker.CheckAnswer(answer); err != nil {
		if slices.ContainsFunc(missing, isTransient) {
			return nil, fmt.Errorf("%w: %w", ErrCoverageChanged, err)
		}
		return nil, err
	}
	return answer, nil
}

func newAnswer(modelVersion string, traces []trace.Trace, missing []timeline.Missing) *trace.Answer {
	answer := &trace.Answer{ModelVersion: modelVersion, Status: trace.Complete, Missing: trace.ConvertMissing(missing), Traces: traces}
	if len(missing) > 0 {
		answer.Status = trace.Partial
	}
	return answer
}

// isTransient reports whether absent coverage can still arrive without a change of the catalog.
// It also holds for timeline.ClockSkew, which no capture.Source reports.
func isTransient(missing timeline.Missing) bool { return missing.IsTransient() }
