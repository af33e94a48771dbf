// Package load sends open-loop queries to a cluster that ingests a live application, and then scores
// every answer against the hosts' truth logs.
package load

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"kilntrace/internal/api"
	"kilntrace/internal/input"
	"kilntrace/internal/sim/hostlog"
	"kilntrace/internal/sim/live"
	"kilntrace/internal/sim/workload"
	"kilntrace/internal/timeline"
	"kilntrace/internal/trace"
	"kilntrace/internal/wait"
)

const (
	// MaxRate is the limit of Config.Rate.
	MaxRate = 10_000
	// minAge is the age from which a time is queried, except by freshness probes.
	minAge = 5 * time.Second
	// queryTimeout exceeds the product's own deadline, so that a late answer is measured.
	queryTimeout       = 30 * time.Second
	freshnessRetry     = 50 * time.Millisecond
	windowMessageCount = 2000
	progressInterval   = 10 * time.Second
)

// The kinds of query.
const (
	Failure   = "failure"   // a failure of a trace that was not asked about before
	Window    = "window"    // about windowMessageCount messages, without a filter
	Freshness = "freshness" // a failure as it happens, repeated until the answer is complete
)

// Schedule says which queries a run sends.
type Schedule struct {
	Duration time.Duration
	Rate     float64 // Failure queries per second, at the times of a Poisson process
	// The times between queries of the other kinds; 0 disables the kind.
	WindowInterval, FreshnessInterval time.Duration
}

// DefaultSchedule is the query load of a full site.
var DefaultSchedule = Schedule{Duration: time.Minute, Rate: 20, WindowInterval: 30 * time.Second, FreshnessInterval: time.Second}

// Config describes a run.
type Config struct {
	Schedule
	Site       *live.Site
	Collectors []*api.Client
	Directory  string    // receives answers, samples, wrong links, and the truth of the first failure queries
	Progress   io.Writer // receives a line every progressInterval
}

type runner struct {
	Config
	logs     *hostlog.Client
	balancer *balancer
	failures *failurePool
	recorder *recorder
	queries  sync.WaitGroup
}

// Run sends the queries and scores the answers. The hosts must serve their logs until it returns.
func Run(ctx context.Context, config Config) (*Report, error) {
	if !(config.Rate > 0 && config.Rate <= MaxRate) || config.Duration <= 0 || min(config.WindowInterval, config.FreshnessInterval) < 0 {
		return nil, input.Errorf("%+v: expected a positive duration, a positive rate of at most %d and no negative interval", config.Schedule, MaxRate)
	}
	recorder, err := newRecorder(config.Directory)
	if err != nil {
		return nil, err
	}
	defer recorder.answers.Close()
	r := &runner{Config: config, logs: hostlog.NewClient(config.Site.System, config.Site.LogPort), recorder: recorder}
	defer r.logs.Close()
	report := &Report{}
	if report.Traffic, err = r.sendQueries(ctx); err != nil {
		return nil, errors.Join(err, recorder.writeSamples())
	}
	fmt.Fprintf(r.Progress, "offered %v\nscoring %d answers\n", report.Traffic, len(recorder.samples))
	err = r.scoreSamples(ctx, report)
	return report, errors.Join(err, recorder.writeSamples())
}

func (r *runner) sendQueries(ctx context.Context) (Traffic, error) {
	var background sync.WaitGroup
	defer background.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	meter, err := startMeter(ctx, r.logs, r.Site.System)
	if err != nil {
		return Traffic{}, err
	}
	firstTime := time.Now()
	r.balancer, r.failures = newBalancer(r.Collectors), newFailurePool(firstTime.UnixNano())
	r.balancer.startHealthChecks(ctx, &background)
	r.failures.startPolling(ctx, &background, r.logs, r.Site.System)
	wait.Sleep(ctx, minAge+time.Second)
	traffic, err := meter.measureTraffic(ctx)
	if err != nil {
		return Traffic{}, err
	}
	fmt.Fprintf(r.Progress, "offered %v\n", traffic)
	background.Go(func() { r.reportProgress(ctx) })
	r.startArrivals(ctx, time.Duration(float64(time.Second)/r.Rate), true, r.askFailure)
	r.startArrivals(ctx, r.FreshnessInterval, false, r.probeFreshness)
	r.startArrivals(ctx, r.WindowInterval, false, func(ctx context.Context, due time.Time, random *rand.Rand) {
		start := firstTime.UnixNano() + random.Int64N(int64(due.Sub(firstTime)-minAge))
		r.askQuery(ctx, Window, workload.NewQuery(timeline.Range{Start: start, End: start + traffic.computeWindowLength()}), due)
	})
	r.queries.Wait()
	return meter.measureTraffic(ctx)
}

// startArrivals calls ask about every interval, without waiting for earlier calls to return.
func (r *runner) startArrivals(ctx context.Context, interval time.Duration, poisson bool, ask func(context.Context, time.Time, *rand.Rand)) {
	random, due := rand.New(rand.NewPCG(r.Site.Options.Seed, uint64(interval))), time.Now()
	end := due.Add(r.Duration)
	r.queries.Go(func() {
		for interval > 0 {
			gap := interval
			if poisson {
				gap = time.Duration(random.ExpFloat64() * float64(interval))
			}
			if due = due.Add(gap); due.After(end) || !wait.Sleep(ctx, time.Until(due)) {
				return
			}
			arrival, ownRandom := due, rand.New(rand.NewPCG(random.Uint64(), 0))
			r.queries.Go(func() { ask(ctx, arrival, ownRandom) })
		}
	})
}

func (r *runner) askFailure(ctx context.Context, due time.Time, random *rand.Rand) {
	if failure := r.failures.takeFailure(due.Add(-minAge).UnixNano(), random); failure != nil {
		r.askQuery(ctx, Failure, workload.SampleFailureQuery(r.Site.System, failure, random), due)
	}
}

func (r *runner) probeFreshness(ctx context.Context, _ time.Time, random *rand.Rand) {
	select {
	case failure := <-r.failures.newest:
		r.askQuery(ctx, Freshness, workload.SampleFailureQuery(r.Site.System, failure, random), time.Now())
	case <-time.After(r.FreshnessInterval):
	case <-ctx.Done():
	}
}

// askQuery records one sample. Its wait counts from due, however late the query is sent.
func (r *runner) askQuery(ctx context.Context, kind string, query *workload.Query, due time.Time) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	body, _ := json.Marshal(query) // strings and integers always encode
	result := r.balancer.sendQuery(ctx, body)
	for kind == Freshness && result.status != trace.Complete && wait.Sleep(ctx, freshnessRetry) {
		result = r.balancer.sendQuery(ctx, body)
	}
	r.recorder.addSample(&Sample{Kind: kind, Query: query, Due: due, Wait: time.Since(due)}, result)
}

func (r *runner) reportProgress(ctx context.Context) {
	for reportedCount := 0; wait.Sleep(ctx, progressInterval); {
		samples := r.recorder.listSamples()[reportedCount:]
		reportedCount += len(samples)
		fmt.Fprintf(r.Progress, "%s %v\n", time.Now().UTC().Format(time.TimeOnly), summarizeSamples(samples, Failure))
	}
}
