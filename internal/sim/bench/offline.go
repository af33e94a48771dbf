package bench

import (
	"bytes"
	"context"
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
	// The capture files of a comparison reach this far before and after its iteration, since answers depend on that time.
	precedingTime = 13 * time.Second
	followingTime = 3 * time.Second
	// maxComparedCount bounds the time of a comparison.
	maxComparedCount = 100
)

// CompareOffline answers the complete Failure queries of one iteration again, from capture files that it
// writes from the loop, and counts equal answers in report.Identical. Each other one is a violation, and
// stays in config.Directory.
func CompareOffline(ctx context.Context, kilntrace testbed.Program, modelPath string, config load.HistoryConfig, report *load.Report) error {
	samples := selectLastIteration(report.ListSamples(load.Failure))
	if len(samples) == 0 {
		return nil
	}
	fmt.Fprintf(config.Progress, "answering %d queries of iteration %d from capture files\n", len(samples), samples[0].Iteration)
	directory, err := os.MkdirTemp(config.Directory, "offline-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	offline := &subject{kilntrace, directory, modelPath}
	if err := writeIteration(offline.locateFile(workload.CaptureDirectory), config, samples[0].Iteration); err != nil {
		return err
	}
	if err := writeQueries(offline.locateFile(workload.QueriesFile), samples); err != nil {
		return err
	}
	output, _, err := offline.explainOffline(ctx, workload.QueriesFile)
	if err != nil {
		return err
	}
	answers, err := load.ReadEncodedAnswers(config.Directory, samples)
	if err != nil {
		return err
	}
	return countIdentical(slices.Collect(bytes.Lines(output)), answers, config.Directory, report)
}

func countIdentical(offline, answers [][]byte, outputDirectory string, report *load.Report) error {
	if len(offline) != len(answers) {
		return fmt.Errorf("explain printed %d answers to %d queries", len(offline), len(answers))
	}
	var differing []byte
	for index, answer := range answers {
		identical := bytes.Equal(answer, offline[index])
		report.Identical.AddTrial(identical)
		if !identical {
			report.ViolationCount++
			differing = slices.Concat(differing, answer, offline[index])
		}
	}
	return os.WriteFile(filepath.Join(outputDirectory, "differing.jsonl"), differing, 0o644)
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
	loopDirectory := filepath.Join(config.Workload, workload.LoopDirectory)
	manifest, err := loop.LoadManifest(loopDirectory)
	if err != nil {
		return err
	}
	if err := os.Mkdir(captureDirectory, 0o755); err != nil {
		return err
	}
	first := max(0, iteration-int((precedingTime+manifest.Period-1)/manifest.Period))
	end := config.ReplayStart.Add(time.Duration(iteration+1)*manifest.Period + followingTime)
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
