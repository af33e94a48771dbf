package load

import (
	"context"
	"errors"
	"iter"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sort"
	"time"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/sim/loop"
	"kilntrace/internal/sim/workload"
)

// Idle names the phase without queries.
const Idle = "idle"

// HistoryConfig configures RunHistory.
type HistoryConfig struct {
	Config
	Schedule
	Workload    string    // a looped workload
	ReplayStart time.Time // of the replay that feeds the cluster
	// Failure and Window queries ask for the time from ReplayStart+From to ReplayStart+To. A To of 0 stands
	// for minAge before the first query.
	From, To time.Duration
	Seed     uint64
	// StoppedCount is that of the replay.
	StoppedCount int
	// FailuresOnly omits the other phases, and does not round Duration.
	FailuresOnly bool
	// CauseOnly sets trace.Query.CauseOnly in the Failure and Freshness queries.
	CauseOnly bool
	// If OversizedInterval is not 0, a window of OversizedLength is queried that often in the Failure phase.
	OversizedInterval, OversizedLength time.Duration
}

// DefaultHistorySchedule is the query load of RunHistory at a full site.
var DefaultHistorySchedule = Schedule{Duration: time.Minute, Rate: 20, WindowInterval: 500 * time.Millisecond, FreshnessInterval: 500 * time.Millisecond}

// history holds the queries of every iteration of a replay.
type history struct {
	manifest      *loop.Manifest
	start         time.Time
	samples       []*Sample // of iteration 0, sorted by the end of the window
	repeatedCount int
}

// RunHistory queries a cluster that ingests a replay. It has one phase for each kind of query and an idle
// one, so that the collectors' CPU time can be attributed. The Failure phase lasts Duration and the others
// half as long, each rounded up to whole periods of the loop.
func RunHistory(ctx context.Context, config HistoryConfig) (*Report, error) {
	if err := config.Schedule.checkLimits(); err != nil {
		return nil, err
	}
	if min(config.OversizedInterval, config.OversizedLength) < 0 {
		return nil, input.Errorf("oversized interval %v and oversized length %v must not be negative", config.OversizedInterval, config.OversizedLength)
	}
	manifest, err := loop.LoadManifest(filepath.Join(config.Workload, workload.LoopDirectory))
	if err != nil {
		return nil, err
	}
	if config.StoppedCount < 0 || config.StoppedCount > len(manifest.Hosts) {
		return nil, input.Errorf("cannot have stopped %d agents of %d", config.StoppedCount, len(manifest.Hosts))
	}
	age := time.Since(config.ReplayStart)
	if config.To == 0 {
		config.To = age - minAge
	}
	if config.From < 0 || config.From >= config.To || config.To > age {
		return nil, input.Errorf("the history from %v to %v is empty, or outside the %v since the replay started", config.From, config.To, age.Round(time.Second))
	}
	failures, failureErr := readHistory(config, manifest, Failure)
	windows, windowErr := readHistory(config, manifest, Window)
	if err := errors.Join(failureErr, windowErr); err != nil {
		return nil, err
	}
	r, err := newRunner(config.Config)
	if err != nil {
		return nil, err
	}
	defer r.recorder.answers.Close()
	r.absentHosts = loop.SelectHosts(manifest.Hosts, config.StoppedCount)
	usage := r.runPhases(ctx, config, failures, windows)
	if err := errors.Join(ctx.Err(), r.recorder.checkAnyAnswered()); err != nil {
		return nil, err
	}
	report, err := r.scoreWorkload(config.Workload)
	if err != nil {
		return nil, err
	}
	report.RepeatedCount = failures.repeatedCount + windows.repeatedCount
	report.addUsage(usage, config.ReportInterval)
	return report, nil
}

func readHistory(config HistoryConfig, manifest *loop.Manifest, kind string) (*history, error) {
	samples, err := readSamples(config.Workload, kind)
	slices.SortFunc(samples, func(a, b *Sample) int { return a.getWindowEnd().Compare(b.getWindowEnd()) })
	for _, sample := range samples {
		sample.Query.CauseOnly = config.CauseOnly && kind == Failure
	}
	return &history{manifest: manifest, start: config.ReplayStart, samples: samples}, err
}

func (r *runner) runPhases(ctx context.Context, config HistoryConfig, failures, windows *history) *ClusterUsage {
	defer r.startMonitoring(ctx)()
	random, period := rand.New(rand.NewPCG(config.Seed, 1)), failures.manifest.Period
	if config.FailuresOnly {
		period = 1
	}
	from, to := config.ReplayStart.Add(config.From), config.ReplayStart.Add(config.To)
	meter := startUsageMeter(ctx, r.Collectors, failures.manifest.GetMessageRate())
	runPhase := func(name string, duration time.Duration, planSamples func(start, end time.Time) []*Sample) {
		start := time.Now()
		end := start.Add((duration + period - 1) / period * period)
		samples := planSamples(start, end)
		if len(samples) > 0 || name == Idle {
			r.sendPlan(ctx, queryPlan{scheduled: samples})
			wait.Sleep(ctx, time.Until(end))
			meter.endPhase(ctx, name, len(samples))
		}
	}
	runPhase(Failure, config.Duration, func(start, end time.Time) []*Sample {
		oversized := drawOversized(from, to, config.OversizedLength, collectBefore(generateTicks(start, config.OversizedInterval), end), random)
		return append(oversized, failures.drawSamples(from, to, collectBefore(sampleArrivals(start, config.Rate, random), end), random)...)
	})
	if config.FailuresOnly {
		return meter.stop()
	}
	runPhase(Window, config.Duration/2, func(start, end time.Time) []*Sample {
		return windows.drawSamples(from, to, collectBefore(generateTicks(start, config.WindowInterval), end), random)
	})
	runPhase(Freshness, config.Duration/2, func(start, end time.Time) []*Sample {
		return failures.listFreshSamples(collectBefore(generateTicks(start, config.FreshnessInterval), end), end)
	})
	runPhase(Idle, config.Duration/2, func(_, _ time.Time) []*Sample { return nil })
	return meter.stop()
}

func collectBefore(times iter.Seq[time.Time], end time.Time) (collected []time.Time) {
	for next := range times {
		if !next.Before(end) {
			break
		}
		collected = append(collected, next)
	}
	return collected
}

// getSample returns an unsent sample. Positions count the queries of all iterations in order of time.
func (h *history) getSample(position int) *Sample {
	sample := *h.samples[position%len(h.samples)]
	sample.Iteration = position / len(h.samples)
	sample.timeShift = h.manifest.ComputeTimeShift(h.start, sample.Iteration)
	sample.Query.Start += trace.Time(sample.timeShift)
	sample.Query.End += trace.Time(sample.timeShift)
	return &sample
}

// findPosition returns the position of the first query whose window ends at or after t.
func (h *history) findPosition(t time.Time) int {
	limit := len(h.samples) * int(max(0, t.Sub(h.start))/h.manifest.Period+1)
	return sort.Search(limit, func(position int) bool { return !h.getSample(position).getWindowEnd().Before(t) })
}

// drawSamples returns a query between from and to for each due time. It draws one from each of equal parts of that history,
// so that few queries read what another has read, and shuffles them.
func (h *history) drawSamples(from, to time.Time, dueTimes []time.Time, random *rand.Rand) (samples []*Sample) {
	first := h.findPosition(from)
	availableCount := h.findPosition(to) - first
	if availableCount == 0 {
		return nil
	}
	count := len(dueTimes)
	h.repeatedCount += max(0, count-availableCount)
	for index, part := range random.Perm(count) {
		start, end := part*availableCount/count, (part+1)*availableCount/count
		sample := h.getSample(first + start + random.IntN(max(1, end-start)))
		sample.Due = dueTimes[index]
		samples = append(samples, sample)
	}
	return samples
}

func drawOversized(from, to time.Time, length time.Duration, dueTimes []time.Time, random *rand.Rand) (samples []*Sample) {
	for index, due := range dueTimes {
		start := trace.Time(from.UnixNano() + random.Int64N(max(1, int64(to.Sub(from)-length))))
		samples = append(samples, &Sample{Kind: Oversized, Index: index, Due: due, Query: trace.Query{Start: start, End: start + trace.Time(length)}})
	}
	return samples
}

// listFreshSamples returns the first failure after each tick and before end, due when it happens.
func (h *history) listFreshSamples(ticks []time.Time, end time.Time) (samples []*Sample) {
	previous, limit := -1, h.findPosition(end)
	for _, tick := range ticks {
		if position := h.findPosition(tick); previous < position && position < limit {
			sample := h.getSample(position)
			sample.Kind, sample.Due = Freshness, sample.getWindowEnd()
			previous, samples = position, append(samples, sample)
		}
	}
	return samples
}
