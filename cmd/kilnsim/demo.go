package main

import (
	"strings"

	"github.com/spf13/cobra"

	"kilntrace/internal/frontend/cli"
	"kilntrace/internal/sim/demo"
	"kilntrace/internal/sim/load"
	"kilntrace/internal/sim/scenario"
)

func newDemoCommand() *cobra.Command {
	config := demo.Config{Options: scenario.Options{HostCount: 6, HostRate: 500, Seed: 1}}
	command := &cobra.Command{
		Use:     "demo",
		Short:   "Start a cluster and the simulated application, provoke a refusal or an outage and explain it",
		Example: "  kilnsim demo\n  kilnsim demo --scenario host-death",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			config.Output = command.OutOrStdout()
			config.Progress = command.ErrOrStderr()
			if err := demo.Run(command.Context(), config); command.Context().Err() == nil {
				return err
			}
			return cli.ExitFailure // interrupted, and cleaned up
		},
	}
	addSizeFlags(command, &config.Options)
	addFailoverFlag(command, &config.Options)
	command.Flags().StringVar(&config.Options.Scenario, "scenario", "locks",
		"`NAME` of a scenario that can run live, or of an outage: "+strings.Join(scenario.ListOutageNames(), ", "))
	addWorkspaceFlags(command, &config.Kilntrace, &config.Directory)
	addScheduleFlags(command, &config.Load, load.DefaultSchedule)
	command.Flags().BoolVar(&config.Simulated, "simulated", false,
		"feed simulated captures to the cluster, as where user namespaces are unavailable")
	command.Flags().DurationVar(&config.Load.Duration, "load", 0, "afterwards run the queries of kilnsim load for this long")
	return command
}
