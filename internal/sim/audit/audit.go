// Package audit measures the per-host solver alone, on simulated taps without loss, and attributes its
// errors to search, to the model or to ambiguity.
package audit

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer"
	"kilntrace/internal/model"
	"kilntrace/internal/model/learn"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/simulate"
	"kilntrace/internal/sim/workload"
)

const (
	// margin is the simulated time on both sides of the audited range.
	margin = int64(750 * time.Millisecond)
	// confidenceThreshold is the confidence from which a run counts as confident.
	confidenceThreshold = 0.99
)

// Counts summarizes the runs of some hosts.
type Counts struct {
	Runs, WrongPaths, WrongEvents int
	// SearchErrors counts the runs with wrong events whose true group scores better than the solver's.
	SearchErrors              int
	Confident, ConfidentWrong int
	// ExpectedWrong is the number of wrong runs that the confidences predict.
	ExpectedWrong float64
	Events        int
	SolveTime     time.Duration // of CPU
}

// Report is the result of an audit.
type Report struct {
	// Busiest is the host with the most events, and Others the rest.
	Busiest, Others Counts
	// FailingTraces counts those that lie within the audited range; ExactTraces those with no wrong run.
	FailingTraces, ExactTraces int
}

// Run simulates plan and audits the runs that start within duration. It describes each wrong run on details.
func Run(ctx context.Context, plan *scenario.Plan, options infer.Options, duration time.Duration, details io.Writer) (*Report, error) {
	if len(plan.Production.Failovers) > 0 {
		return nil, input.Errorf("scenario %s moves components, which an audit of single hosts cannot follow", plan.Scenario)
	}
	directory, err := os.MkdirTemp("", "kilnsim-audit-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	learned, err := buildModel(plan, directory)
	if err != nil {
		return nil, err
	}
	solver, err := infer.NewSolverWithOptions(learned, options)
	if err != nil {
		return nil, err
	}
	span := timeline.Range{Start: 1.8e18, End: 1.8e18 + int64(duration)}
	result, err := simulate.Run(ctx, plan.Production, simulate.Config{
		Conditions: simulate.Conditions{
			TCPLoss:    plan.Conditions.TCPLoss,
			UDPLoss:    plan.Conditions.UDPLoss,
			CrashCount: plan.Conditions.CrashCount,
		},
		Seed: plan.Seed,
		Span: timeline.Range{
			Start: span.Start - margin,
			End:   span.End + margin,
		},
		CaptureDirectory: directory,
		KeepAll:          true,
	})
	if err != nil {
		return nil, err
	}
	hosts := splitByHost(plan.Production, result, learned, solver)
	comparisons := make([][]*comparison, len(hosts))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index, next := range hosts {
		group.Go(func() (err error) {
			comparisons[index], err = next.compareRuns(learned, span)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return summarizeComparisons(hosts, comparisons, result.Traces, span, details), nil
}

func buildModel(plan *scenario.Plan, directory string) (*model.Model, error) {
	if err := workload.WriteModelInputs(plan, directory); err != nil {
		return nil, err
	}
	files := learn.Files{
		Protocol: filepath.Join(directory, workload.ProtocolFile), Deployment: filepath.Join(directory, workload.DeploymentFile),
		Profiles: []string{filepath.Join(directory, workload.ProfileFile)},
	}
	if plan.Structure != nil {
		files.Structure = filepath.Join(directory, workload.StructureFile)
	}
	learned, _, err := learn.BuildFromFiles(files, model.Parameters{})
	return learned, err
}

func summarizeComparisons(
	hosts []*host, comparisons [][]*comparison, traces []*simulate.Trace, span timeline.Range, details io.Writer,
) *Report {
	report, isWrong := new(Report), map[int]bool{}
	busiest := slices.MaxFunc(hosts, func(a, b *host) int { return len(a.events) - len(b.events) })
	for index, next := range hosts {
		counts := &report.Others
		if next == busiest {
			counts = &report.Busiest
		}
		counts.Events += next.solvedEventCount
		counts.SolveTime += next.solveTime
		for _, compared := range comparisons[index] {
			if !compared.counted {
				continue
			}
			counts.addComparison(compared)
			if compared.verdict != exact {
				isWrong[compared.traceID] = true
				fmt.Fprintf(details, "host %d: %v", next.index, compared)
			}
		}
	}
	for _, trace := range traces {
		if trace.FindLastFailure() != nil && span.Contains(trace.Steps[0].SendTime) && span.Contains(trace.FindEndTime()) {
			report.FailingTraces++
			if !isWrong[trace.ID] {
				report.ExactTraces++
			}
		}
	}
	return report
}

func (c *Counts) addComparison(compared *comparison) {
	c.Runs++
	c.ExpectedWrong += 1 - compared.confidence
	switch compared.verdict {
	case wrongPath:
		c.WrongPaths++
	case searchError:
		c.SearchErrors++
		fallthrough
	case wrongEvents:
		c.WrongEvents++
	}
	if compared.confidence >= confidenceThreshold {
		c.Confident++
		if compared.verdict != exact {
			c.ConfidentWrong++
		}
	}
}

func computePercent(count, total int) float64 { return 100 * float64(count) / float64(max(total, 1)) }

func (c Counts) String() string {
	return fmt.Sprintf("%7d %6.3f%% %8.3f%% %6.3f%% %6.3f%% %8.1f%% %7.3f%% %9.0f",
		c.Runs, computePercent(c.WrongPaths+c.WrongEvents, c.Runs), 100*c.ExpectedWrong/float64(max(c.Runs, 1)),
		computePercent(c.WrongPaths, c.Runs), computePercent(c.SearchErrors, c.Runs),
		computePercent(c.Confident, c.Runs), computePercent(c.ConfidentWrong, c.Confident), float64(c.Events)/c.SolveTime.Seconds())
}

func (r *Report) String() string {
	return fmt.Sprintf("hosts      runs   wrong predicted    path  search confident of these  events/s\nothers  %v\n"+
		"busiest %v\n%.1f%% of %d failing traces are exact\n",
		r.Others, r.Busiest, computePercent(r.ExactTraces, r.FailingTraces), r.FailingTraces)
}
