package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"time"

	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/credentials"
	"kilntrace/internal/sim/load"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/testbed"
	"kilntrace/internal/sim/workload"
)

const (
	// replayStartDelay lets the agents of the replay start.
	replayStartDelay = 3 * time.Second
	// settleTime follows the history, so that it is solved, and the restart, so that the agents' spools drain.
	settleTime = 5 * time.Second
	// maxReplayTime is longer than any run, which ends the replay itself.
	maxReplayTime = 24 * time.Hour
)

// ReplayConfig describes RunReplay.
type ReplayConfig struct {
	Options        scenario.Options
	Workload       string // a looped workload to use instead of simulating Options
	CollectorCount int
	CollectorArgs  []string
	History        time.Duration      // ingested before the restart
	Queries        load.HistoryConfig // RunReplay sets the cluster, the workload, the history and the seed
	Progress       io.Writer
}

// RunReplay replays a looped workload into a local cluster with mutual TLS. After config.History it restarts
// every collector with a cold page cache, and queries that history while the replay continues.
func RunReplay(ctx context.Context, workspace *testbed.Workspace, config ReplayConfig) (*load.Report, error) {
	config.Options.Loop = true
	b := &benchmark{Config: Config{Options: config.Options, Workload: config.Workload, Progress: config.Progress}, workspace: workspace}
	if err := b.prepareSubject(ctx); err != nil {
		return nil, err
	}
	credentialsDirectory := filepath.Join(workspace.Directory, "credentials")
	cluster, err := b.startSecureCluster(ctx, config, credentialsDirectory)
	if err != nil {
		return nil, err
	}
	defer cluster.Close()
	// In a process of its own, the replay does not delay the queries.
	kilnsim, err := os.Executable()
	if err != nil {
		return nil, err
	}
	start := time.Now().Add(replayStartDelay)
	replay, err := cluster.StartProgram("replay", testbed.Program(kilnsim), "replay", b.directory,
		"--start", start.Format(time.RFC3339Nano), "--duration", maxReplayTime.String(), "--stop-agents", strconv.Itoa(config.Queries.StoppedCount),
		"--collectors", cluster.JoinAddresses(), "--agent-credentials", filepath.Join(credentialsDirectory, "agents"))
	if err != nil {
		return nil, err
	}
	fmt.Fprintf(config.Progress, "ingesting %v of history\n", config.History)
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-replay.Exited():
		return nil, replay.CheckRunning()
	case <-time.After(time.Until(start.Add(config.History + settleTime))):
	}
	fmt.Fprintln(config.Progress, "restarting the collectors with cold page caches")
	if err := cluster.RestartCold(ctx); err != nil {
		return nil, err
	}
	wait.Sleep(ctx, settleTime)
	queries := config.Queries
	queries.Config = load.Config{Collectors: cluster.ListClients(), Directory: workspace.Directory, Progress: config.Progress}
	queries.Workload, queries.ReplayStart, queries.To, queries.Seed = b.directory, start, config.History, config.Options.Seed
	report, err := load.RunHistory(ctx, queries)
	if err := errors.Join(err, replay.CheckRunning()); err != nil {
		return nil, err
	}
	cluster.Close()
	err = compareWithWholeCaptures(ctx, b.kilntrace, b.modelPath, queries, report)
	if report.Identical.Count < report.Identical.Total {
		workspace.IsTemporary = false // the model and the collectors' data are evidence too
	}
	return report, err
}

// startSecureCluster creates credentials, starts the collectors and publishes the model.
func (b *benchmark) startSecureCluster(ctx context.Context, config ReplayConfig, credentialsDirectory string) (*testbed.Cluster, error) {
	if _, err := b.kilntrace.Run(ctx, "init", "--output", credentialsDirectory, "--deployment", b.locateFile(workload.DeploymentFile)); err != nil {
		return nil, err
	}
	adminPath := filepath.Join(credentialsDirectory, "admin.pem")
	identity, err := credentials.Load(adminPath)
	if err != nil {
		return nil, err
	}
	cluster, err := testbed.StartCluster(ctx, testbed.Config{
		Kilntrace: b.kilntrace, Directory: filepath.Join(b.workspace.Directory, "cluster"), CollectorCount: config.CollectorCount, Identity: identity,
		CollectorArgs: slices.Concat([]string{"--credentials", filepath.Join(credentialsDirectory, "collector.pem")}, config.CollectorArgs),
		Environment:   []string{"TMPDIR=" + b.workspace.Directory}, // for the spools of the replay, which Close kills
	})
	if err != nil {
		return nil, err
	}
	if _, err := b.kilntrace.Run(ctx, "model", "publish", b.modelPath, "--server", cluster.Collectors[0].Address, "--credentials", adminPath); err != nil {
		cluster.Close()
		return nil, err
	}
	return cluster, nil
}
