package main

import (
	"github.com/spf13/cobra"

	"kilntrace/internal/base/input"
	"kilntrace/internal/frontend/cli"
	"kilntrace/internal/sim/bench"
	"kilntrace/internal/sim/load"
	"kilntrace/internal/sim/testbed"
)

func newBenchCommand() *cobra.Command {
	var config bench.Config
	var location testbed.Workspace
	var format cli.Format
	command := &cobra.Command{
		Use:   "bench",
		Short: "Measure accuracy, wait, ingest and storage on a local cluster and a simulated workload",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			workspace, err := openBenchWorkspace(command, location, config.CollectorCount)
			if err != nil {
				return err
			}
			defer workspace.Close()
			config.Progress = command.ErrOrStderr()
			report, err := bench.Run(command.Context(), workspace, config)
			if err != nil {
				return err
			}
			return writeReport(command, format, report, report.CountViolations())
		},
	}
	addScenarioFlags(command, &config.Options)
	addCaptureFlags(command, &config.Options)
	addWorkspaceFlags(command, &location.Kilntrace, &location.Directory)
	format.Register(command)
	flags := command.Flags()
	flags.StringVar(&config.Workload, "workload", "", "use this workload `DIR` instead of simulating one")
	flags.IntVar(&config.CollectorCount, "collector-count", 3, "number of collectors")
	flags.IntVar(&config.ColdCount, "cold-queries", 5, "queries of each file to repeat, each after a restart of all collectors")
	flags.BoolVar(&config.OnDemand, "on-demand", false, "measure only collectors that do not solve at ingest")
	addQueryRateFlag(command, &config.QueryRate)
	command.AddCommand(newBenchQueriesCommand(), newBenchHistoryCommand(), newBenchReplayCommand())
	return command
}

func openBenchWorkspace(command *cobra.Command, location testbed.Workspace, collectorCount int) (*testbed.Workspace, error) {
	if collectorCount < 2 {
		return nil, input.Errorf("--collector-count %d is below 2, the number of copies that an acknowledgement needs", collectorCount)
	}
	return testbed.OpenWorkspace(command.Context(), location.Kilntrace, location.Directory)
}

func addQueryRateFlag(command *cobra.Command, rate *float64) {
	command.Flags().Float64Var(rate, "query-rate", 0, "failure queries per second, arriving open-loop (default: one at a time)")
}

func newBenchQueriesCommand() *cobra.Command {
	var config load.WorkloadConfig
	var collectors collectorFlags
	var format cli.Format
	command := &cobra.Command{
		Use:   "queries WORKLOAD --collectors ADDRESS,...",
		Short: "Time and score a workload's queries on a running cluster that holds its captures",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) (err error) {
			removeOutput, err := collectors.prepareLoad(command, &config.Config)
			if err != nil {
				return err
			}
			defer removeOutput()
			config.Workload = args[0]
			report, err := load.RunWorkload(command.Context(), config)
			if err != nil {
				return err
			}
			return writeReport(command, format, report, report.ViolationCount)
		},
	}
	collectors.register(command)
	format.Register(command)
	addQueryRateFlag(command, &config.Rate)
	flags := command.Flags()
	flags.IntVar(&config.QueryLimit, "queries", 0, "largest number of failure queries (default: all)")
	flags.StringVar(&config.Directory, "output", "", "`DIR` in which to keep the answers, the waits and the wrong links")
	return command
}
