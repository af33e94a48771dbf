// Package load sends queries to a cluster, records their waits, and afterwards scores every answer. The
// queries and their truth come from a live application (RunLive) or from a simulated workload (RunWorkload).
//
// While queries are in flight it only copies answers to disk, so that parsing and scoring add to no wait.
package load

import (
	"context"
	"fmt"
	"io"
	"iter"
	"math/rand/v2"
	"sync"
	"time"

	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/sim/score"
)

const (
	// MinRate and MaxRate are the limits of a rate of queries per second.
	MinRate = 0.001
	MaxRate = 10_000
	// minAge is the age from which a time is queried, except by freshness probes.
	minAge = 5 * time.Second
	// queryTimeout exceeds the product's own deadline, so that a late answer is measured.
	queryTimeout     = 30 * time.Second
	freshnessRetry   = 50 * time.Millisecond
	progressInterval = 10 * time.Second
)

// The kinds of query.
const (
	Failure   = "failure"   // a failure of a trace that was not asked about before
	Window    = "window"    // about windowMessageCount messages, without a filter
	Freshness = "freshness" // a failure as it happens, repeated until the answer is complete
	// Oversized is an unfiltered window of any size. Its answer is discarded, so it is not scored.
	Oversized = "oversized"
)

var kinds = []string{Window, Freshness, Failure}

// Config is what RunLive and RunWorkload have in common.
type Config struct {
	Collectors []*api.Client
	Directory  string    // receives answers, samples and wrong links
	Progress   io.Writer // receives a line every progressInterval
}

// runner sends queries and records their samples.
type runner struct {
	Config
	balancer    *balancer
	recorder    *recorder
	queries     sync.WaitGroup
	absentHosts []string // whose agents are stopped
}

func newRunner(config Config) (*runner, error) {
	recorder, err := newRecorder(config.Directory)
	return &runner{Config: config, balancer: newBalancer(config.Collectors), recorder: recorder}, err
}

// startMonitoring checks the collectors' health and reports progress until stop is called.
func (r *runner) startMonitoring(ctx context.Context) (stop func()) {
	var group sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	r.balancer.startHealthChecks(ctx, &group)
	group.Go(func() { r.reportProgress(ctx) })
	return func() {
		cancel()
		group.Wait()
	}
}

// sampleArrivals yields the times of a Poisson process with rate events per second, from start on.
func sampleArrivals(start time.Time, rate float64, random *rand.Rand) iter.Seq[time.Time] {
	return generateTimes(start, func() time.Duration { return time.Duration(random.ExpFloat64() / rate * float64(time.Second)) })
}

// generateTicks yields a time every interval after start, or none if interval is 0.
func generateTicks(start time.Time, interval time.Duration) iter.Seq[time.Time] {
	if interval == 0 {
		return func(func(time.Time) bool) {}
	}
	return generateTimes(start, func() time.Duration { return interval })
}

func generateTimes(start time.Time, getGap func() time.Duration) iter.Seq[time.Time] {
	return func(yield func(time.Time) bool) {
		for next := start.Add(getGap()); yield(next); next = next.Add(getGap()) {
		}
	}
}

// askQuery sends the query of sample, and records it. Its wait counts from sample.Due, however late it is sent.
func (r *runner) askQuery(ctx context.Context, sample *Sample) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	sample.SendDelay = time.Since(sample.Due)
	result := r.balancer.sendQuery(ctx, sample.Query)
	for sample.Kind == Freshness && !r.isFinal(result) && wait.Sleep(ctx, freshnessRetry) {
		result = r.balancer.sendQuery(ctx, sample.Query)
	}
	sample.Wait = time.Since(sample.Due)
	r.recorder.addSample(sample, result)
}

// isFinal reports whether result is complete, or lacks only hosts whose agents are stopped.
func (r *runner) isFinal(result response) bool {
	if result.status != trace.Partial || len(r.absentHosts) == 0 {
		return result.status == trace.Complete
	}
	answer, err := score.ParseAnswer(result.answer)
	return err == nil && lacksOnly(answer, r.absentHosts)
}

func (r *runner) reportProgress(ctx context.Context) {
	for reportedCount := 0; wait.Sleep(ctx, progressInterval); {
		samples := r.recorder.listSamples()[reportedCount:]
		reportedCount += len(samples)
		fmt.Fprintf(r.Progress, "%s %v\n", time.Now().UTC().Format(time.TimeOnly), summarizeSamples(Failure, selectKind(samples, Failure)))
	}
}
