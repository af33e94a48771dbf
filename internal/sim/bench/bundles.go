package bench

import (
	"archive/zip"
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"kilntrace/internal/engine/trace"
	"kilntrace/internal/sim/load"
	"kilntrace/internal/sim/testbed"
)

// exportConcurrency is the number of bundles that are exported and verified at once.
const exportConcurrency = 4

// BundleComparison compares answers of a live run, which has no capture files, with offline answers. It exports the
// packets of each query as a bundle, and verify recomputes the bundle's answer from them.
type BundleComparison struct {
	Kilntrace       testbed.Program
	Servers         []string
	CredentialsPath string
	Count           int // of complete Failure answers, spread over the run
}

// Run counts equal answers in report.Identical. Each other one is a violation, and stays in outputDirectory.
func (c BundleComparison) Run(ctx context.Context, outputDirectory string, report *load.Report) error {
	complete := slices.DeleteFunc(slices.Clone(report.ListSamples(load.Failure)), func(sample *load.Sample) bool { return sample.Status != trace.Complete })
	count := min(c.Count, len(complete))
	if count <= 0 {
		return nil
	}
	samples := make([]*load.Sample, count)
	offline := make([][]byte, count)
	var group errgroup.Group
	group.SetLimit(exportConcurrency)
	for index := range samples {
		samples[index] = complete[index*len(complete)/count]
		group.Go(func() (err error) {
			offline[index], err = c.recomputeAnswer(ctx, outputDirectory, samples[index])
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	answers, err := load.ReadEncodedAnswers(outputDirectory, samples)
	if err != nil {
		return err
	}
	return countIdentical(offline, answers, outputDirectory, report)
}

func (c BundleComparison) recomputeAnswer(ctx context.Context, outputDirectory string, sample *load.Sample) ([]byte, error) {
	directory, err := os.MkdirTemp(outputDirectory, "bundle-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(directory)
	queriesPath := filepath.Join(directory, "queries.jsonl")
	if err := writeQueries(queriesPath, []*load.Sample{sample}); err != nil {
		return nil, err
	}
	bundlePath := filepath.Join(directory, "bundle.zip")
	_, err = c.Kilntrace.Run(ctx, "export", "--server", strings.Join(c.Servers, ","), "--credentials", c.CredentialsPath,
		"--queries", queriesPath, "--output", bundlePath)
	if testbed.IgnoreIncomplete(err) != nil {
		return nil, fmt.Errorf("export of query %d: %w", sample.Index, err)
	}
	if _, err := c.Kilntrace.Run(ctx, "verify", bundlePath); err != nil {
		return nil, fmt.Errorf("bundle of query %d: %w", sample.Index, err)
	}
	bundle, err := zip.OpenReader(bundlePath)
	if err != nil {
		return nil, err
	}
	defer bundle.Close()
	return fs.ReadFile(bundle, "answers.jsonl")
}
