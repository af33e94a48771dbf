package main

import (
	"github.com/spf13/cobra"

	"kilntrace/internal/input"
	"kilntrace/internal/sim/bench"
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
			if config.CollectorCount < 2 {
				return input.Errorf("--collector-count %d is below 2, the number of copies that an acknowledgement needs", config.CollectorCount)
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
	command.AddCommand(newBenchQueriesCommand())
	return command
}

func newBenchQueriesCommand() *cobra.Command {
	var collectors collectorFlags
	var format reportFormat
	command := &cobra.Command{
		Use:   "queries WORKLOAD --collectors ADDRESS,...",
		Short: "Time and score a workload's queries on a running cluster that holds its captures",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			clients, err := collectors.newClients()
			if err != nil {
				return err
			}
			reports, err := bench.QueryCluster(command.Context(), clients, args[0])
			if err != nil {
				return err
			}
			return format.writeReport(command, reports, reports.CountViolations())
		},
	}
	collectors.register(command)
	addFormatFlag(command, &format)
	return command
}
