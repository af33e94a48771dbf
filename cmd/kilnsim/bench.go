package main

import (
	"os"

	"github.com/spf13/cobra"

	"kilntrace/internal/base/input"
	"kilntrace/internal/sim/bench"
	"kilntrace/internal/sim/load"
	"kilntrace/internal/sim/testbed"
)

func newBenchCommand() *cobra.Command {
	var config bench.Config
	var location testbed.Workspace
	var format reportFormat
	command := &cobra.Command{
		Use:   "bench",
		Short: "Measure accuracy, wait, ingest and storage on a local cluster and a simulated workload",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := checkCollectorCount(config.CollectorCount); err != nil {
				return err
			}
			workspace, err := testbed.OpenWorkspace(command.Context(), location.Kilntrace, location.Directory)
			if err != nil {
				return err
			}
			defer workspace.Close()
			config.Progress = command.ErrOrStderr()
			report, err := bench.Run(command.Context(), workspace, config)
			if err != nil {
				return err
			}
			return format.writeReport(command, report, report.CountViolations())
		},
	}
	addScenarioFlags(command, &config.Options)
	addCaptureFlags(command, &config.Options)
	addWorkspaceFlags(command, &location.Kilntrace, &location.Directory)
	addFormatFlag(command, &format)
	flags := command.Flags()
	flags.StringVar(&config.Workload, "workload", "", "use this workload `DIR` instead of simulating one")
	flags.IntVar(&config.CollectorCount, "collector-count", 3, "number of collectors")
	flags.IntVar(&config.ColdCount, "cold-queries", 5, "queries of each file to repeat, each after a restart of all collectors")
	flags.BoolVar(&config.OnDemand, "on-demand", false, "measure only collectors that do not solve at ingest")
	addQueryRateFlag(command, &config.QueryRate)
	command.AddCommand(newBenchQueriesCommand(), newBenchHistoryCommand(), newBenchReplayCommand())
	return command
}

func checkCollectorCount(count int) error {
	if count < 2 {
		return input.Errorf("--collector-count %d is below 2, the number of copies that an acknowledgement needs", count)
	}
	return nil
}

func addQueryRateFlag(command *cobra.Command, rate *float64) {
	command.Flags().Float64Var(rate, "query-rate", 0, "failure queries per second, arriving open-loop (default: one at a time)")
}

// defaultToTemporary sets an empty *directory to a temporary one, which remove deletes.
func defaultToTemporary(directory *string) (remove func(), err error) {
	if *directory != "" {
		return func() {}, nil
	}
	*directory, err = os.MkdirTemp("", "kilnsim-")
	return func() { os.RemoveAll(*directory) }, err
}

func newBenchQueriesCommand() *cobra.Command {
	var config load.WorkloadConfig
	var collectors collectorFlags
	var format reportFormat
	command := &cobra.Command{
		Use:   "queries WORKLOAD --collectors ADDRESS,...",
		Short: "Time and score a workload's queries on a running cluster that holds its captures",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) (err error) {
			if config.Collectors, err = collectors.newClients(); err != nil {
				return err
			}
			removeOutput, err := defaultToTemporary(&config.Directory)
			if err != nil {
				return err
			}
			defer removeOutput()
			config.Workload, config.Progress = args[0], command.ErrOrStderr()
			report, err := load.RunWorkload(command.Context(), config)
			if err != nil {
				return err
			}
			return format.writeReport(command, report, report.ViolationCount)
		},
	}
	collectors.register(command)
	addFormatFlag(command, &format)
	addQueryRateFlag(command, &config.Rate)
	flags := command.Flags()
	flags.IntVar(&config.QueryLimit, "queries", 0, "largest number of failure queries (default: all)")
	flags.StringVar(&config.Directory, "output", "", "`DIR` in which to keep the answers, the waits and the wrong links")
	return command
}
