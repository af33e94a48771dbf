package load

import (
	"cmp"
	"encoding/json"
	"errors"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"time"

	"kilntrace/internal/base/input"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/sim/workload"
)

// queryPlan is the queries of a workload in the order of sending.
type queryPlan struct {
	scheduled  []*Sample // each is sent at its Due
	sequential []*Sample // sent afterwards, one at a time
}

// GetQueryFile returns the name of the file of a workload that holds the queries of kind.
func GetQueryFile(kind string) string {
	if kind == Window {
		return workload.WindowQueriesFile
	}
	return workload.QueriesFile
}

func planQueries(config WorkloadConfig, now time.Time) (queryPlan, error) {
	var timeShift time.Duration
	if !config.ReplayStart.IsZero() {
		timeShift = workload.ComputeTimeShift(config.ReplayStart)
	}
	failures, err := readSamples(config.Workload, Failure, timeShift)
	if err != nil {
		return queryPlan{}, err
	}
	windows, err := readSamples(config.Workload, Window, timeShift)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return queryPlan{}, err
	}
	limit, random := min(cmp.Or(config.QueryLimit, len(failures)), len(failures)), rand.New(rand.NewPCG(1, 1))
	isReplaying := timeShift != 0 && slices.ContainsFunc(failures, func(s *Sample) bool { return s.getWindowEnd().After(now) })
	switch {
	case isReplaying && config.Rate == 0:
		return queryPlan{}, input.Errorf("the replay from %s has not ended, so the query rate must not be 0", config.ReplayStart.Format(time.RFC3339))
	case isReplaying:
		return planReplay(failures, windows, config.Rate, limit, now, random), nil
	case config.Rate == 0:
		return queryPlan{sequential: slices.Concat(failures[:limit], windows)}, nil
	}
	remaining := failures[:limit]
	for due := range sampleArrivals(now, config.Rate, random) {
		if len(remaining) == 0 {
			break
		}
		remaining[0].Due, remaining = due, remaining[1:]
	}
	return queryPlan{failures[:limit], windows}, nil
}

// planReplay schedules the queries of a live run, up to the time of the last failure. An arrival is
// skipped if every failure of minAge has been asked about.
func planReplay(failures, windows []*Sample, rate float64, limit int, now time.Time, random *rand.Rand) (plan queryPlan) {
	slices.SortFunc(failures, func(a, b *Sample) int { return a.getWindowEnd().Compare(b.getWindowEnd()) })
	end := failures[len(failures)-1].getWindowEnd()
	countBefore := func(limit time.Time) int {
		count, _ := slices.BinarySearchFunc(failures, limit, func(s *Sample, t time.Time) int { return s.getWindowEnd().Compare(t) })
		return count
	}
	scheduleFailure := func(index int, kind string, due time.Time) {
		failures[index].Kind, failures[index].Due = kind, due
		plan.scheduled = append(plan.scheduled, failures[index])
		failures = slices.Delete(failures, index, index+1)
	}
	for tick := range generateTicks(getLaterTime(now, failures[0].getWindowEnd()), DefaultSchedule.FreshnessInterval) {
		index := countBefore(tick)
		if index == len(failures) {
			break
		}
		scheduleFailure(index, Freshness, failures[index].getWindowEnd())
	}
	for due := range sampleArrivals(now, rate, random) {
		if due.After(end) || limit == 0 {
			break
		}
		if matureCount := countBefore(due.Add(-minAge)); matureCount > 0 {
			scheduleFailure(random.IntN(matureCount), Failure, due)
			limit--
		}
	}
	for _, window := range windows {
		window.Due = getLaterTime(now, window.getWindowEnd().Add(minAge))
	}
	plan.scheduled = append(plan.scheduled, windows...)
	return plan
}

func getLaterTime(a, b time.Time) time.Time { return a.Add(max(0, b.Sub(a))) }

// readSamples returns an unsent sample for each query of kind, with timeShift added to its window.
func readSamples(directory, kind string, timeShift time.Duration) (samples []*Sample, err error) {
	path := filepath.Join(directory, GetQueryFile(kind))
	file, err := input.OpenText(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	for decoder := json.NewDecoder(file); decoder.More(); {
		sample := &Sample{Kind: kind, Index: len(samples), timeShift: timeShift}
		if err := decoder.Decode(&sample.Query); err != nil {
			return nil, input.Errorf("%s: query %d: %w", path, sample.Index+1, err)
		}
		sample.Query.Start += trace.Time(timeShift)
		sample.Query.End += trace.Time(timeShift)
		samples = append(samples, sample)
	}
	return samples, nil
}

func (s *Sample) getWindowEnd() time.Time { return time.Unix(0, int64(s.Query.End)) }
