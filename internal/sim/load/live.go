package load

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/sim/hostlog"
	"kilntrace/internal/sim/live"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/simulate"
	"kilntrace/internal/sim/truth"
	"kilntrace/internal/sim/workload"
)

const (
	windowMessageCount = 2000
	// failureBatchSize is the number of failure queries whose true traces are joined at once.
	failureBatchSize = 1000
	// joinConcurrency is the number of batches that are joined at once.
	joinConcurrency = 6
)

// Schedule says which queries a live run sends.
type Schedule struct {
	Duration time.Duration
	Rate     float64 // Failure queries per second, at the times of a Poisson process
	// The times between queries of the other kinds; 0 disables the kind.
	WindowInterval, FreshnessInterval time.Duration
	ReportInterval                    time.Duration // the length of Report.Intervals; 0 omits them
}

// DefaultSchedule is the query load of a full site.
var DefaultSchedule = Schedule{Duration: time.Minute, Rate: 20, WindowInterval: 30 * time.Second, FreshnessInterval: time.Second}

func (s Schedule) checkLimits() error {
	if !(s.Rate >= MinRate && s.Rate <= MaxRate) || s.Duration <= 0 || min(s.WindowInterval, s.FreshnessInterval, s.ReportInterval) < 0 {
		return input.Errorf("%+v: expected a positive duration, a rate of %g to %d and no negative interval", s, MinRate, MaxRate)
	}
	return nil
}

// LiveConfig configures RunLive.
type LiveConfig struct {
	Config
	Schedule
	Site *live.Site
	// AbsentHosts are those whose agents stop during the run. Answers that lack only them are reported apart.
	AbsentHosts []string
}

type liveRunner struct {
	*runner
	Schedule
	site     *live.Site
	logs     *hostlog.Client
	failures *failurePool
	usage    *ClusterUsage
}

// RunLive queries a cluster that ingests a live application. The hosts must serve their logs until it
// returns. The directory also receives the truth of the first failure queries.
func RunLive(ctx context.Context, config LiveConfig) (*Report, error) {
	if err := config.checkLimits(); err != nil {
		return nil, err
	}
	if len(config.AbsentHosts) > 0 {
		if _, err := config.Site.FindHosts(config.AbsentHosts); err != nil {
			return nil, err
		}
	}
	base, err := newRunner(config.Config)
	if err != nil {
		return nil, err
	}
	base.absentHosts = config.AbsentHosts
	defer base.recorder.answers.Close()
	r := &liveRunner{runner: base, Schedule: config.Schedule, site: config.Site, logs: hostlog.NewClient(config.Site.System, config.Site.LogPort)}
	defer r.logs.Close()
	traffic, err := r.sendQueries(ctx)
	// The waits are saved first, since scoring fails if a host is lost.
	if err := errors.Join(err, r.recorder.writeSamples()); err != nil {
		return nil, err
	}
	fmt.Fprintf(r.Progress, "offered %v\n", traffic)
	report, err := r.buildReport(traffic.BusiestHost, func(scorer *sampleScorer) error { return r.scoreSamples(ctx, scorer) })
	if err == nil {
		report.Traffic = &traffic
		report.addUsage(r.usage, r.ReportInterval)
	}
	return report, err
}

func (r *liveRunner) sendQueries(ctx context.Context) (Traffic, error) {
	var pollers sync.WaitGroup
	defer pollers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	meter, err := startMeter(ctx, r.logs, r.site.System)
	if err != nil {
		return Traffic{}, err
	}
	defer r.startMonitoring(ctx)()
	firstTime := time.Now()
	r.failures = newFailurePool(firstTime.UnixNano())
	r.failures.startPolling(ctx, &pollers, r.logs, r.site.System)
	wait.Sleep(ctx, minAge+time.Second)
	traffic, err := meter.measureTraffic(ctx)
	if err != nil {
		return Traffic{}, err
	}
	fmt.Fprintf(r.Progress, "offered %v\n", traffic)
	start, random := time.Now(), rand.New(rand.NewPCG(r.site.Options.Seed, 0))
	end := start.Add(r.Duration)
	usage := startUsageMeter(ctx, r.Collectors, traffic.MessageRate)
	r.startArrivals(ctx, sampleArrivals(start, r.Rate, forkRandom(random)), end, forkRandom(random), r.askFailure)
	r.startArrivals(ctx, generateTicks(start, r.FreshnessInterval), end, forkRandom(random), r.probeFreshness)
	r.startArrivals(ctx, generateTicks(start, r.WindowInterval), end, forkRandom(random), func(ctx context.Context, due time.Time, random *rand.Rand) {
		start := firstTime.UnixNano() + random.Int64N(int64(due.Sub(firstTime)-minAge))
		r.askQuery(ctx, newLiveSample(Window, workload.NewQuery(timeline.Range{Start: start, End: start + traffic.computeWindowLength()}), due))
	})
	r.queries.Wait()
	usage.endPhase(ctx, "query", len(r.recorder.listSamples()))
	r.usage = usage.stop()
	return meter.measureTraffic(ctx)
}

func newLiveSample(kind string, query *workload.Query, due time.Time) *Sample {
	sample := &Sample{Kind: kind, Due: due, trueQuery: query}
	encoded, _ := json.Marshal(query) // both types have the JSON form of a query file
	_ = json.Unmarshal(encoded, &sample.Query)
	return sample
}

func forkRandom(parent *rand.Rand) *rand.Rand { return rand.New(rand.NewPCG(parent.Uint64(), 0)) }

// startArrivals calls ask at each of arrivals up to end, without waiting for earlier calls to return.
func (r *liveRunner) startArrivals(ctx context.Context, arrivals iter.Seq[time.Time], end time.Time, random *rand.Rand, ask func(context.Context, time.Time, *rand.Rand)) {
	r.queries.Go(func() {
		for due := range arrivals {
			if due.After(end) || !wait.Sleep(ctx, time.Until(due)) {
				return
			}
			ownRandom := forkRandom(random)
			r.queries.Go(func() { ask(ctx, due, ownRandom) })
		}
	})
}

func (r *liveRunner) askFailure(ctx context.Context, due time.Time, random *rand.Rand) {
	if failure := r.failures.takeFailure(due.Add(-minAge).UnixNano(), random); failure != nil {
		r.askQuery(ctx, newLiveSample(Failure, workload.SampleFailureQuery(r.site.System, failure, random), due))
	}
}

func (r *liveRunner) probeFreshness(ctx context.Context, _ time.Time, random *rand.Rand) {
	select {
	case failure := <-r.failures.newest:
		r.askQuery(ctx, newLiveSample(Freshness, workload.SampleFailureQuery(r.site.System, failure, random), time.Now()))
	case <-time.After(r.FreshnessInterval):
	case <-ctx.Done():
	}
}

func (r *liveRunner) scoreSamples(ctx context.Context, scorer *sampleScorer) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(joinConcurrency)
	for _, kind := range kinds {
		samples, batchSize := selectKind(r.recorder.samples, kind), failureBatchSize
		if kind == Window {
			batchSize = 1
		}
		for index, sample := range samples {
			sample.Index = index
		}
		for batch := range slices.Chunk(samples, batchSize) {
			group.Go(func() error { return r.scoreBatch(ctx, scorer, batch) })
		}
	}
	return group.Wait()
}

// scoreBatch joins the true traces of samples, which have one kind, from the hosts' logs.
func (r *liveRunner) scoreBatch(ctx context.Context, scorer *sampleScorer, samples []*Sample) error {
	answers, err := r.recorder.readAnswers(samples)
	if err != nil {
		return err
	}
	var queries []*workload.Query
	var wires []truth.Wire
	for i, sample := range samples {
		queries, wires = append(queries, new(*sample.trueQuery)), append(wires, answers[i].ListWires()...)
	}
	joined, err := r.logs.JoinTraces(ctx, queries, wires)
	if err != nil {
		return err
	}
	r.selectSteps(joined.Traces, queries, samples[0].Kind)
	joined.Origin = r.site.Origin
	file := workload.BuildTruth(&scenario.Plan{Options: r.site.Options, Production: r.site.System}, joined, queries, nil)
	if samples[0].Kind == Failure && samples[0].Index == 0 {
		if err := workload.WriteQueries(r.Directory, file, queries, nil); err != nil {
			return err
		}
	}
	for i, sample := range samples {
		file.Queries[i].File, file.Queries[i].Index = sample.Kind, sample.Index
	}
	indexed, err := indexTruth(file)
	if err == nil {
		scorer.scoreAnswers(indexed, file.Queries, samples, answers)
	}
	return err
}

func (r *liveRunner) selectSteps(traces []*simulate.Trace, queries []*workload.Query, kind string) {
	for _, joined := range traces {
		for _, step := range joined.Steps {
			if kind == Window || workload.MayBeFailure(step) {
				for _, query := range queries {
					query.AddIfSelected(r.site.System, step)
				}
			}
		}
	}
}
