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
	failures, err := readSamples(config.Workload, Failure)
	if err != nil {
		return queryPlan{}, err
	}
	windows, err := readSamples(config.Workload, Window)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return queryPlan{}, err
	}
	failures = failures[:min(cmp.Or(config.QueryLimit, len(failures)), len(failures))]
	if config.Rate == 0 {
		return queryPlan{sequential: slices.Concat(failures, windows)}, nil
	}
	remaining := failures
	for due := range sampleArrivals(now, config.Rate, rand.New(rand.NewPCG(1, 1))) {
		if len(remaining) == 0 {
			break
		}
		remaining[0].Due, remaining = due, remaining[1:]
	}
	return queryPlan{failures, windows}, nil
}

// readSamples returns an unsent sample for each query of kind.
func readSamples(directory, kind string) (samples []*Sample, err error) {
	path := filepath.Join(directory, GetQueryFile(kind))
	file, err := input.OpenText(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	for decoder := json.NewDecoder(file); decoder.More(); {
		sample := &Sample{Kind: kind, Index: len(samples)}
		if err := decoder.Decode(&sample.Query); err != nil {
			return nil, input.Errorf("%s: query %d: %w", path, sample.Index+1, err)
		}
		samples = append(samples, sample)
	}
	return samples, nil
}

func (s *Sample) getWindowEnd() time.Time { return time.Unix(0, int64(s.Query.End)) }
