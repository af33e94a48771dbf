package load

import (
	"context"
	"errors"
	"net/netip"
	"path/filepath"
	"time"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/sim/truth"
	"kilntrace/internal/sim/workload"
)

// WorkloadConfig configures RunWorkload.
type WorkloadConfig struct {
	Config
	Workload string // a directory with query files and their truth
	// Rate is the number of Failure queries per second, at the times of a Poisson process. With 0, each
	// query is sent when the previous one is answered.
	Rate       float64
	QueryLimit int // of Failure queries; 0 is unlimited
}

// RunWorkload sends each query of a simulated workload at most once.
func RunWorkload(ctx context.Context, config WorkloadConfig) (*Report, error) {
	if config.Rate != 0 && !(config.Rate >= MinRate && config.Rate <= MaxRate) || config.QueryLimit < 0 {
		return nil, input.Errorf("query rate %g, query limit %d: expected a rate of 0 or %g to %d, and no negative limit",
			config.Rate, config.QueryLimit, MinRate, MaxRate)
	}
	plan, err := planQueries(config, time.Now())
	if err != nil {
		return nil, err
	}
	r, err := newRunner(config.Config)
	if err != nil {
		return nil, err
	}
	defer r.recorder.answers.Close()
	stopMonitoring := r.startMonitoring(ctx)
	r.sendPlan(ctx, plan)
	stopMonitoring()
	if err := errors.Join(ctx.Err(), r.recorder.checkAnyAnswered()); err != nil {
		return nil, err
	}
	return r.scoreWorkload(config.Workload)
}

func (r *runner) sendPlan(ctx context.Context, plan queryPlan) {
	for _, sample := range plan.scheduled {
		r.queries.Go(func() {
			if wait.Sleep(ctx, time.Until(sample.Due)) {
				r.askQuery(ctx, sample)
			}
		})
	}
	r.queries.Wait()
	for _, sample := range plan.sequential {
		sample.Due = time.Now()
		r.askQuery(ctx, sample)
	}
}

// scoreWorkload loads the truth, which must wait until the last answer: collecting its garbage would delay queries.
func (r *runner) scoreWorkload(directory string) (*Report, error) {
	file, err := truth.Load(filepath.Join(directory, workload.TruthFile))
	if err != nil {
		return nil, err
	}
	samples := selectSamples(r.recorder.samples, func(sample *Sample) bool { return sample.Kind != Oversized })
	queries, err := findTrueQueries(file, samples)
	if err != nil {
		return nil, err
	}
	return r.buildReport(findBusiestHost(file), func(scorer *sampleScorer) error {
		indexed, err := indexTruth(file)
		if err != nil {
			return err
		}
		// Batches bound the memory of the parsed answers.
		for start := 0; start < len(queries); start += scoringBatchSize {
			end := min(start+scoringBatchSize, len(queries))
			answers, err := r.recorder.readAnswers(samples[start:end])
			if err != nil {
				return err
			}
			scorer.scoreAnswers(indexed, queries[start:end], samples[start:end], answers)
		}
		return nil
	})
}

const scoringBatchSize = 16

func findTrueQueries(file *truth.File, samples []*Sample) (queries []truth.Query, err error) {
	type line struct {
		file  string
		index int
	}
	trueQueries := map[line]truth.Query{}
	for _, query := range file.Queries {
		trueQueries[line{query.File, query.Index}] = query
	}
	for _, sample := range samples {
		query, found := trueQueries[line{GetQueryFile(sample.Kind), sample.Index}]
		if !found {
			return nil, input.Errorf("%s lacks query %d of %s", workload.TruthFile, sample.Index, GetQueryFile(sample.Kind))
		}
		queries = append(queries, query)
	}
	return queries, nil
}

// findBusiestHost returns the captured host with the most observed messages, of those in the traces of file.
func findBusiestHost(file *truth.File) (busiest string) {
	parseAddress := func(endpoint string) netip.Addr {
		parsed, _ := netip.ParseAddrPort(endpoint) // the scorer reports a malformed endpoint as a mismatch
		return parsed.Addr()
	}
	messageCounts, maxCount := map[netip.Addr]int{}, 0
	for _, flow := range file.Flows {
		messageCounts[parseAddress(flow.Source)] += len(flow.Sequences)
		messageCounts[parseAddress(flow.Destination)] += len(flow.Sequences)
	}
	for _, trace := range file.Traces {
		for _, step := range trace.Steps {
			if step.Wire == nil || len(step.Evidence) == 0 || step.Evidence[0].Direction != truth.DirectionSend {
				continue
			}
			if count := messageCounts[parseAddress(step.Wire.Source)]; count > maxCount {
				busiest, maxCount = step.Evidence[0].Host, count
			}
		}
	}
	return busiest
}
