package bench

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"kilntrace/internal/engine/trace"
	"kilntrace/internal/sim/load"
	"kilntrace/internal/sim/loop"
	"kilntrace/internal/sim/testbed"
	"kilntrace/internal/sim/truth"
	"kilntrace/internal/sim/workload"
)

const (
	// dependencyMargin is how far the capture files reach beyond the compared iterations. It exceeds the longest
	// activation and the largest clock skew together.
	dependencyMargin = 45 * time.Second
	// maxComparedCount bounds the time of CompareOffline.
	maxComparedCount = 100
	// comparisonBatchSize bounds the memory of the answers.
	comparisonBatchSize = 500
	// differingFile holds each differing answer of the cluster, followed by that of the capture files.
	differingFile = "differing.jsonl"
)

// CompareOffline answers the complete Failure queries of one iteration again, from capture files of that iteration and
// dependencyMargin on either side. It is for a history that is too long for compareWithWholeCaptures.
func CompareOffline(ctx context.Context, kilntrace testbed.Program, modelPath string, config load.HistoryConfig, report *load.Report) error {
	samples := selectLastIteration(report.ListSamples(load.Failure))
	return compareSamples(ctx, kilntrace, modelPath, config, report, samples, func(captureDirectory string) error {
		return writeIteration(captureDirectory, config, samples[0].Iteration)
	})
}

// compareWithWholeCaptures answers every complete query again, from capture files that start with the replay and end
// dependencyMargin after the last response, so that they hold every packet that the cluster could have read.
func compareWithWholeCaptures(ctx context.Context, kilntrace testbed.Program, modelPath string, config load.HistoryConfig, report *load.Report) error {
	samples := slices.Concat(report.ListSamples(load.Failure), report.ListSamples(load.Window), report.ListSamples(load.Freshness))
	samples = slices.DeleteFunc(samples, func(sample *load.Sample) bool { return sample.Status != trace.Complete })
	slices.SortFunc(samples, func(a, b *load.Sample) int { return cmp.Compare(a.Query.Start, b.Query.Start) })
	var lastResponse time.Duration
	for _, sample := range samples {
		lastResponse = max(lastResponse, sample.Due.Add(sample.Wait).Sub(config.ReplayStart))
	}
	return compareSamples(ctx, kilntrace, modelPath, config, report, samples, func(captureDirectory string) error {
		return writeCaptures(captureDirectory, config, 0, lastResponse+dependencyMargin)
	})
}

// compareSamples counts the answers that equal those of the capture files in report.Identical, and each other one as a
// violation. After a difference or an error, a subdirectory of config.Directory keeps the captures, the differing
// queries and differingFile.
func compareSamples(ctx context.Context, kilntrace testbed.Program, modelPath string, config load.HistoryConfig, report *load.Report,
	samples []*load.Sample, writeFiles func(captureDirectory string) error) error {
	if len(samples) == 0 {
		return nil
	}
	fmt.Fprintf(config.Progress, "answering %d queries from capture files\n", len(samples))
	directory, err := os.MkdirTemp(config.Directory, "offline-")
	if err != nil {
		return err
	}
	offline := &subject{kilntrace, directory, modelPath}
	err = writeFiles(offline.locateFile(workload.CaptureDirectory))
	var found differences
	for batch := range slices.Chunk(samples, comparisonBatchSize) {
		if err == nil {
			err = found.compareBatch(ctx, offline, config.Directory, batch, report)
		}
	}
	if err == nil && len(found.samples) == 0 {
		return os.RemoveAll(directory)
	}
	fmt.Fprintf(config.Progress, "%s keeps the captures, and the queries and answers of %d differences\n", directory, len(found.samples))
	return errors.Join(err, writeQueries(offline.locateFile(workload.QueriesFile), found.samples),
		os.WriteFile(offline.locateFile(differingFile), found.answerPairs, 0o644))
}

// differences are the samples whose answers differ from those of the capture files.
type differences struct {
	samples     []*load.Sample
	answerPairs []byte // the content of differingFile
}

func (d *differences) compareBatch(ctx context.Context, offline *subject, answerDirectory string, samples []*load.Sample, report *load.Report) error {
	if err := writeQueries(offline.locateFile(workload.QueriesFile), samples); err != nil {
		return err
	}
	output, _, explainErr := offline.explainOffline(ctx, workload.QueriesFile)
	answers, readErr := load.ReadEncodedAnswers(answerDirectory, samples)
	if err := errors.Join(explainErr, readErr); err != nil {
		return err
	}
	indexes, pairs, err := findDifferences(slices.Collect(bytes.Lines(output)), answers, report)
	for _, index := range indexes {
		d.samples = append(d.samples, samples[index])
	}
	d.answerPairs = append(d.answerPairs, pairs...)
	return err
}

// findDifferences counts equal and differing answers in report, and returns the indexes and the bytes of the differing pairs.
func findDifferences(offline, answers [][]byte, report *load.Report) (indexes []int, pairs []byte, err error) {
	if len(offline) != len(answers) {
		return nil, nil, fmt.Errorf("explain printed %d answers to %d queries", len(offline), len(answers))
	}
	for index, answer := range answers {
		identical := bytes.Equal(answer, offline[index])
		report.Identical.AddTrial(identical)
		if !identical {
			report.ViolationCount++
			indexes, pairs = append(indexes, index), append(append(pairs, answer...), offline[index]...)
		}
	}
	return indexes, pairs, nil
}

func countIdentical(offline, answers [][]byte, outputDirectory string, report *load.Report) error {
	_, pairs, err := findDifferences(offline, answers, report)
	return errors.Join(err, os.WriteFile(filepath.Join(outputDirectory, differingFile), pairs, 0o644))
}

// selectLastIteration returns the complete samples of the latest iteration, or those of the one before if it has more.
func selectLastIteration(samples []*load.Sample) []*load.Sample {
	byIteration, last := map[int][]*load.Sample{}, 0
	for _, sample := range samples {
		if sample.Status == trace.Complete {
			byIteration[sample.Iteration] = append(byIteration[sample.Iteration], sample)
			last = max(last, sample.Iteration)
		}
	}
	if len(byIteration[last-1]) > len(byIteration[last]) {
		last--
	}
	return byIteration[last][:min(len(byIteration[last]), maxComparedCount)]
}

func writeQueries(path string, samples []*load.Sample) error {
	var queries []trace.Query
	for _, sample := range samples {
		queries = append(queries, sample.Query)
	}
	var lines bytes.Buffer
	if err := truth.WriteLines(&lines, queries); err != nil {
		return err
	}
	return os.WriteFile(path, lines.Bytes(), 0o644)
}

func writeIteration(captureDirectory string, config load.HistoryConfig, iteration int) error {
	manifest, err := loop.LoadManifest(filepath.Join(config.Workload, workload.LoopDirectory))
	if err != nil {
		return err
	}
	start := time.Duration(iteration) * manifest.Period
	return writeCaptures(captureDirectory, config, max(0, start-dependencyMargin), start+manifest.Period+dependencyMargin)
}

// writeCaptures writes a file for each host, from the iteration that contains from until to. Both count from config.ReplayStart.
func writeCaptures(captureDirectory string, config load.HistoryConfig, from, to time.Duration) error {
	loopDirectory := filepath.Join(config.Workload, workload.LoopDirectory)
	manifest, err := loop.LoadManifest(loopDirectory)
	if err != nil {
		return err
	}
	if err := os.Mkdir(captureDirectory, 0o755); err != nil {
		return err
	}
	first, end := int(from/manifest.Period), config.ReplayStart.Add(to)
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, host := range manifest.Hosts {
		group.Go(func() error {
			reader, err := manifest.OpenReader(loopDirectory, host, config.ReplayStart)
			if err != nil {
				return err
			}
			defer reader.Close()
			if err := reader.SeekIteration(first); err != nil {
				return err
			}
			return reader.WritePcap(filepath.Join(captureDirectory, host+".pcap"), end)
		})
	}
	return group.Wait()
}
