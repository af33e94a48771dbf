package load

import (
	"bufio"
	"context"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/score"
	"kilntrace/internal/sim/simulate"
	"kilntrace/internal/sim/truth"
	"kilntrace/internal/sim/workload"
	"kilntrace/internal/trace"
)

// failureBatchSize is the number of failure queries whose true traces are joined at once.
const failureBatchSize = 1000

func selectSamples(samples []*Sample, kind string) []*Sample {
	return slices.DeleteFunc(slices.Clone(samples), func(sample *Sample) bool { return sample.Kind != kind })
}

func (r *runner) scoreSamples(ctx context.Context, report *Report) error {
	file, err := os.Create(filepath.Join(r.Directory, "details.txt"))
	if err != nil {
		return err
	}
	defer file.Close()
	details := bufio.NewWriter(file)
	scorer := &score.Scorer{Details: details} // one for all kinds, since it compares traces across answers
	for _, kind := range []string{Window, Freshness, Failure} {
		samples, batchSize := selectSamples(r.recorder.samples, kind), failureBatchSize
		if kind == Window {
			batchSize = 1
		}
		scorer.Report = score.Report{}
		for start := 0; start < len(samples); start += batchSize {
			if err := r.scoreBatch(ctx, scorer, samples[start:min(start+batchSize, len(samples))], start); err != nil {
				return err
			}
		}
		report.addKind(kind, samples, scorer.Report)
	}
	return details.Flush()
}

func (r *runner) scoreBatch(ctx context.Context, scorer *score.Scorer, samples []*Sample, firstIndex int) error {
	answers, err := r.readAnswers(samples)
	if err != nil {
		return err
	}
	var queries []*workload.Query
	var wires []truth.Wire
	for i, sample := range samples {
		queries, wires = append(queries, new(*sample.Query)), append(wires, answers[i].ListWires()...)
	}
	joined, err := r.logs.JoinTraces(ctx, queries, wires)
	if err != nil {
		return err
	}
	r.selectSteps(joined.Traces, queries, samples[0].Kind)
	file := workload.BuildTruth(&scenario.Plan{Options: r.Site.Options, Production: r.Site.System}, joined, queries, nil)
	oracle, err := score.NewOracle(file)
	if err == nil && samples[0].Kind == Failure && firstIndex == 0 {
		err = workload.WriteQueries(r.Directory, file, queries, nil)
	}
	if err != nil {
		return err
	}
	for i, sample := range samples {
		query := &file.Queries[i]
		query.File, query.Index = sample.Kind, firstIndex+i
		sample.recordOutcome(scorer.AddAnswer(oracle, query, answers[i]), query, joined.Traces)
	}
	return nil
}

func (r *runner) readAnswers(samples []*Sample) ([]*score.Answer, error) {
	answers := make([]*score.Answer, len(samples))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, sample := range samples {
		group.Go(func() (err error) {
			answers[i], err = r.recorder.readAnswer(sample)
			return err
		})
	}
	return answers, group.Wait()
}

func (r *runner) selectSteps(traces []*simulate.Trace, queries []*workload.Query, kind string) {
	for _, joined := range traces {
		for _, step := range joined.Steps {
			if kind == Window || workload.MayBeFailure(step) {
				for _, query := range queries {
					query.AddIfSelected(r.Site.System, step)
				}
			}
		}
	}
}

// recordOutcome takes traces by id.
func (s *Sample) recordOutcome(outcome score.Outcome, query *truth.Query, traces []*simulate.Trace) {
	s.SelectedCount, s.Exact = len(query.Selected), outcome.Exact
	s.RightRootCause = s.Status == trace.Complete && outcome.RootCause.Share() == 1
	if s.Kind != Freshness || len(query.Selected) == 0 {
		return
	}
	var lastPacketTime int64
	for _, selected := range query.Selected {
		for _, step := range traces[selected.Trace].Steps {
			lastPacketTime = max(lastPacketTime, step.Sightings[simulate.Sender].Last, step.Sightings[simulate.Receiver].Last)
		}
	}
	s.Wait = s.Due.Add(s.Wait).Sub(time.Unix(0, lastPacketTime))
}
