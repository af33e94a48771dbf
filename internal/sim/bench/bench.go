// Package bench measures a kilntrace executable from outside, through its commands and its HTTP API, so
// that any two versions can be compared.
package bench

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"

	"kilntrace/internal/api"
	"kilntrace/internal/sim/load"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/testbed"
	"kilntrace/internal/sim/workload"
)

// Config describes a benchmark.
type Config struct {
	Options        scenario.Options
	Workload       string // a directory to use instead of simulating Options
	CollectorCount int
	// ColdCount is the number of queries of each file that are repeated, each after a restart of every collector.
	ColdCount int
	Progress  io.Writer
}

type benchmark struct {
	Config
	*subject
	cluster *testbed.Cluster
	report  Report
}

// Run takes a workload through a model build, a cluster of real processes and offline queries.
func Run(ctx context.Context, workspace *testbed.Workspace, config Config) (_ *Report, err error) {
	b := &benchmark{Config: config}
	if err := b.prepareSubject(ctx, workspace); err != nil {
		return nil, err
	}
	b.cluster, err = testbed.StartCluster(ctx, testbed.Config{Kilntrace: b.kilntrace, Directory: workspace.Directory, CollectorCount: b.CollectorCount})
	if err != nil {
		return nil, err
	}
	defer b.cluster.Close()
	if err := b.cluster.PublishModel(ctx, b.modelPath); err != nil {
		return nil, err
	}
	fmt.Fprintln(b.Progress, "importing the captures")
	if b.report.Ingest, err = measureIngest(ctx, b.cluster, b.locateFile(workload.CaptureDirectory)); err != nil {
		return nil, err
	}
	for _, queryFile := range b.listQueryFiles() {
		fmt.Fprintln(b.Progress, "answering", queryFile)
		if err := b.measureFile(ctx, queryFile); err != nil {
			return nil, err
		}
	}
	return &b.report, nil
}

func (b *benchmark) prepareSubject(ctx context.Context, workspace *testbed.Workspace) (err error) {
	directory := cmp.Or(b.Workload, filepath.Join(workspace.Directory, "workload"))
	if b.Workload == "" {
		fmt.Fprintln(b.Progress, "simulating")
		if err := simulateWorkload(ctx, b.Options, directory); err != nil {
			return err
		}
	}
	if b.subject, err = openSubject(workspace.Kilntrace, directory, filepath.Join(workspace.Directory, "model")); err != nil {
		return err
	}
	start := time.Now()
	err = b.kilntrace.BuildModel(ctx, directory, b.modelPath)
	b.report.ModelBuildTime = time.Since(start)
	return err
}

func simulateWorkload(ctx context.Context, options scenario.Options, directory string) error {
	plan, err := scenario.Build(options)
	if err == nil {
		_, err = workload.Write(ctx, plan, directory)
	}
	return err
}

func (b *benchmark) measureFile(ctx context.Context, queryFile string) error {
	result, err := b.queryCluster(ctx, b.cluster.ListClients(), queryFile)
	if err != nil {
		return err
	}
	for _, collector := range b.cluster.Collectors {
		b.report.CollectorMemory = max(b.report.CollectorMemory, collector.ReadUsage().PeakMemory)
	}
	offline, cost, err := b.explainOffline(ctx, queryFile)
	if err != nil {
		return err
	}
	measured := FileReport{QueryReport: result, Offline: cost}
	measured.Identical = bytes.Equal(offline, bytes.Join(result.answers, nil))
	err = b.measureColdQueries(ctx, &measured)
	b.report.Files = append(b.report.Files, measured)
	return err
}

// measureColdQueries exists because the queries of a short workload share tiles, so that all but the first
// few find them cached.
func (b *benchmark) measureColdQueries(ctx context.Context, measured *FileReport) error {
	var waits []time.Duration
	for index, query := range measured.queries[:max(0, min(b.ColdCount, len(measured.queries)))] {
		if err := b.cluster.RestartAll(ctx); err != nil {
			return err
		}
		answer, wait, err := timeQuery(ctx, b.cluster.ListClients(), index+1, query)
		if err != nil {
			return err
		}
		measured.Identical = measured.Identical && bytes.Equal(answer, measured.answers[index])
		waits = append(waits, wait)
	}
	measured.ColdCount, measured.ColdWaits = len(waits), load.SummarizeWaits(waits)
	return nil
}

func timeQuery(ctx context.Context, collectors []*api.Client, turn int, query []byte) ([]byte, time.Duration, error) {
	start := time.Now()
	answer, err := collectors[turn%len(collectors)].Call(ctx, http.MethodPost, api.ExplainPath, query)
	return answer, time.Since(start), err
}

// queryCluster sends the queries of a file one at a time, to the collectors in turn.
func (s *subject) queryCluster(ctx context.Context, collectors []*api.Client, queryFile string) (report QueryReport, err error) {
	text, err := os.ReadFile(s.locateFile(queryFile))
	if err != nil {
		return report, err
	}
	report.File, report.queries = queryFile, slices.Collect(bytes.Lines(bytes.TrimSpace(text)))
	var waits []time.Duration
	for index, query := range report.queries {
		answer, wait, err := timeQuery(ctx, collectors, index, query)
		if err != nil {
			return report, fmt.Errorf("%s:%d: %w", queryFile, index+1, err)
		}
		report.answers, waits = append(report.answers, answer), append(waits, wait)
	}
	report.Waits = load.SummarizeWaits(waits)
	report.Accuracy, err = s.scoreAnswers(queryFile, bytes.Join(report.answers, nil))
	return report, err
}

// QueryCluster times and scores the queries of a workload on a cluster that already holds its captures.
func QueryCluster(ctx context.Context, collectors []*api.Client, directory string) (reports QueryReports, err error) {
	opened, err := openSubject("", directory, "")
	if err != nil {
		return nil, err
	}
	for _, queryFile := range opened.listQueryFiles() {
		report, err := opened.queryCluster(ctx, collectors, queryFile)
		if err != nil {
			return nil, err
		}
		reports = append(reports, report)
	}
	return reports, nil
}
