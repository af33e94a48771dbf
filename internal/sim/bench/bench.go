// Package bench measures a kilntrace executable from outside, through its commands and its HTTP API, so
// that any two versions can be compared.
package bench

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"time"

	"kilntrace/internal/sim/load"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/testbed"
	"kilntrace/internal/sim/workload"
)

const presolveFlag = "--presolve"

// clusterMode says when a cluster solves, and names its directory.
type clusterMode string

const (
	presolved clusterMode = "presolved"
	onDemand  clusterMode = "on-demand"
)

// Config describes a benchmark.
type Config struct {
	Options        scenario.Options
	Workload       string // a directory to use instead of simulating Options
	CollectorCount int
	QueryRate      float64 // see load.WorkloadConfig.Rate
	// OnDemand omits the cluster that solves at ingest.
	OnDemand bool
	// ColdCount is the number of queries of each file that are repeated, each after a restart of every collector.
	ColdCount int
	Progress  io.Writer
}

type benchmark struct {
	Config
	*subject
	workspace *testbed.Workspace
	report    Report
}

// Run takes a workload through a model build, clusters of real processes and offline queries.
//
// The first cluster has the default settings, and answers every query. The second does not solve at ingest.
// It gives the cost of ingest alone, and the wait for data of which nothing has been solved.
func Run(ctx context.Context, workspace *testbed.Workspace, config Config) (*Report, error) {
	b := &benchmark{Config: config, workspace: workspace}
	if err := b.prepareSubject(ctx); err != nil {
		return nil, err
	}
	usage, err := b.kilntrace.Run(ctx, "collector", "--help")
	if err != nil {
		return nil, err
	}
	if !bytes.Contains(usage, []byte(presolveFlag)) { // this version solves only on demand
		return &b.report, b.measureCluster(ctx, onDemand)
	}
	if !b.OnDemand {
		if err := b.measureCluster(ctx, presolved); err != nil {
			return nil, err
		}
	}
	return &b.report, b.measureCluster(ctx, onDemand, presolveFlag, "none")
}

func (b *benchmark) prepareSubject(ctx context.Context) error {
	directory := cmp.Or(b.Workload, filepath.Join(b.workspace.Directory, "workload"))
	if b.Workload == "" {
		fmt.Fprintln(b.Progress, "simulating")
		if err := simulateWorkload(ctx, b.Options, directory); err != nil {
			return err
		}
	}
	b.subject = &subject{b.workspace.Kilntrace, directory, filepath.Join(b.workspace.Directory, "model")}
	start := time.Now()
	err := b.kilntrace.BuildModel(ctx, directory, b.modelPath)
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

func (b *benchmark) measureCluster(ctx context.Context, mode clusterMode, collectorArgs ...string) error {
	cluster, err := testbed.StartCluster(ctx, testbed.Config{
		Kilntrace: b.kilntrace, Directory: filepath.Join(b.workspace.Directory, string(mode)),
		CollectorCount: b.CollectorCount, CollectorArgs: collectorArgs,
	})
	if err != nil {
		return err
	}
	defer cluster.Close()
	if err := cluster.PublishModel(ctx, b.modelPath); err != nil {
		return err
	}
	fmt.Fprintf(b.Progress, "importing the captures into the %s cluster\n", mode)
	if captureDirectory := b.locateFile(workload.CaptureDirectory); mode == presolved {
		b.report.PresolvedImport, err = measureImport(ctx, cluster, captureDirectory)
	} else {
		b.report.Ingest, err = measureIngest(ctx, cluster, captureDirectory)
	}
	if err == nil && b.report.Files == nil {
		err = b.measureQueries(ctx, cluster)
	}
	for index := 0; err == nil && index < len(b.report.Files); index++ {
		err = b.measureColdQueries(ctx, cluster, mode, &b.report.Files[index])
	}
	return err
}

// measureQueries sends every query to cluster, and then answers it from the capture files.
func (b *benchmark) measureQueries(ctx context.Context, cluster *testbed.Cluster) error {
	fmt.Fprintln(b.Progress, "answering the queries")
	config := load.Config{Collectors: cluster.ListClients(), Directory: b.workspace.Directory, Progress: b.Progress}
	result, err := load.RunWorkload(ctx, load.WorkloadConfig{Config: config, Workload: b.directory, Rate: b.QueryRate})
	if err != nil {
		return err
	}
	b.report.TimelyCause = result.TimelyCause
	for _, collector := range cluster.Collectors {
		b.report.CollectorMemory = max(b.report.CollectorMemory, collector.ReadUsage().PeakMemory)
	}
	for _, kind := range slices.Backward(result.Kinds) {
		if kind.Count == 0 {
			continue
		}
		measured := FileReport{File: load.GetQueryFile(kind.Kind), KindReport: kind}
		if measured.answers, err = load.ReadEncodedAnswers(config.Directory, kind.Samples); err != nil {
			return err
		}
		offline, cost, err := b.explainOffline(ctx, measured.File)
		if err != nil {
			return err
		}
		measured.Offline = cost
		measured.Identical = bytes.Equal(offline, bytes.Join(measured.answers, nil))
		b.report.Files = append(b.report.Files, measured)
	}
	return nil
}

// measureColdQueries exists because the queries of a short workload share tiles, so that all but the first
// few find them cached.
func (b *benchmark) measureColdQueries(ctx context.Context, cluster *testbed.Cluster, mode clusterMode, measured *FileReport) error {
	var waits []time.Duration
	for index, sample := range measured.Samples[:max(0, min(b.ColdCount, measured.Count))] {
		if err := cluster.RestartCold(ctx); err != nil {
			return err
		}
		start := time.Now()
		answer, _, err := cluster.Collectors[(index+1)%len(cluster.Collectors)].Client.ExplainJSON(ctx, sample.Query, "")
		if err != nil {
			return err
		}
		waits = append(waits, time.Since(start))
		measured.Identical = measured.Identical && bytes.Equal(answer, measured.answers[index])
	}
	measured.ColdCount = len(waits)
	if mode == presolved {
		measured.PresolvedColdWaits = load.SummarizeWaits(waits)
	} else {
		measured.ColdWaits = load.SummarizeWaits(waits)
	}
	return nil
}
