package main

import (
	"errors"
	"time"

	"github.com/spf13/cobra"

	"kilntrace/internal/frontend/cli"
	"kilntrace/internal/sim/bench"
	"kilntrace/internal/sim/load"
	"kilntrace/internal/sim/testbed"
)

func addHistoryQueryFlags(command *cobra.Command, config *load.HistoryConfig) {
	addScheduleFlags(command, &config.Schedule, load.DefaultHistorySchedule)
	flags := command.Flags()
	flags.DurationVar(&config.Duration, "query-duration", load.DefaultHistorySchedule.Duration,
		"length of the phase of failure queries; the other three phases take half as long")
	flags.IntVar(&config.StoppedCount, "stop-agents", 0, "number of agents that the replay leaves out")
	flags.BoolVar(&config.FailuresOnly, "failures-only", false, "omit the window, freshness and idle phases")
	flags.BoolVar(&config.CauseOnly, "cause-only", false, "ask for the causes of failures instead of their whole traces")
	flags.DurationVar(&config.OversizedInterval, "oversized-interval", 0, "time between unfiltered windows beside the failure queries; 0 sends none")
	flags.DurationVar(&config.OversizedLength, "oversized-length", 500*time.Millisecond, "length of those windows")
}

func newBenchHistoryCommand() *cobra.Command {
	var config load.HistoryConfig
	var collectors collectorFlags
	var kilntrace, modelPath string
	var format cli.Format
	command := &cobra.Command{
		Use:   "history WORKLOAD --replay-start TIME --collectors ADDRESS,...",
		Short: "Time and score queries of any age on a running cluster that ingests a replay",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) (err error) {
			removeOutput, err := collectors.prepareLoad(command, &config.Config)
			if err != nil {
				return err
			}
			defer removeOutput()
			config.Workload = args[0]
			report, err := load.RunHistory(command.Context(), config)
			if err != nil {
				return err
			}
			if modelPath != "" {
				err = bench.CompareOffline(command.Context(), testbed.Program(kilntrace), modelPath, config, report)
			}
			return errors.Join(err, writeReport(command, format, report, report.ViolationCount))
		},
	}
	collectors.register(command)
	format.Register(command)
	addHistoryQueryFlags(command, &config)
	flags := command.Flags()
	flags.TimeVar(&config.ReplayStart, "replay-start", time.Time{}, []string{time.RFC3339}, "the --start `TIME` of the kilnsim replay that feeds the cluster")
	flags.DurationVar(&config.From, "from", 0, "start of the queried history, counted from --replay-start")
	flags.DurationVar(&config.To, "to", 0, "end of the queried history (default: 5 s ago)")
	flags.Uint64Var(&config.Seed, "seed", 1, "seed of the choice of queries")
	flags.StringVar(&config.Directory, "output", "", "`DIR` in which to keep the answers, the waits and the wrong links")
	flags.StringVar(&modelPath, "compare-model", "", "the published model's `FILE`, to compare a sample of answers with those from capture files")
	flags.StringVar(&kilntrace, "kilntrace", "kilntrace", "`PATH` of kilntrace for that comparison")
	cobra.CheckErr(command.MarkFlagRequired("replay-start"))
	return command
}

func newBenchReplayCommand() *cobra.Command {
	var config bench.ReplayConfig
	var location testbed.Workspace
	var format cli.Format
	command := &cobra.Command{
		Use:   "replay",
		Short: "Run simulate --loop, replay, a cold restart and bench history on a local cluster",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			workspace, err := openBenchWorkspace(command, location, config.CollectorCount)
			if err != nil {
				return err
			}
			defer workspace.Close()
			config.Progress = command.ErrOrStderr()
			report, err := bench.RunReplay(command.Context(), workspace, config)
			if err != nil {
				return err
			}
			return writeReport(command, format, report, report.ViolationCount)
		},
	}
	addScenarioFlags(command, &config.Options)
	addCaptureFlags(command, &config.Options)
	addWorkspaceFlags(command, &location.Kilntrace, &location.Directory)
	format.Register(command)
	addHistoryQueryFlags(command, &config.Queries)
	flags := command.Flags()
	flags.StringVar(&config.Workload, "workload", "", "use this looped workload `DIR` instead of simulating one")
	flags.IntVar(&config.CollectorCount, "collector-count", 3, "number of collectors")
	flags.StringArrayVar(&config.CollectorArgs, "collector-flag", nil, "`FLAG` for every collector, such as --cache-size=2GiB; repeatable")
	flags.DurationVar(&config.History, "history", 2*time.Minute, "time for which the cluster ingests before the restart")
	return command
}
