package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"kilntrace/internal/sim/live"
	"kilntrace/internal/sim/recording"
	"kilntrace/internal/sim/scenario"
)

type recordFlags struct {
	options                          scenario.Options
	routesDirectory, outputDirectory string
}

func newRecordCommand() *cobra.Command {
	var f recordFlags
	command := &cobra.Command{
		Use:   "record --output DIR",
		Short: "Run an application in real time on kernel TCP with a scenario's faults, and write its workload",
		Long: `Run an application in real time on kernel TCP with a scenario's faults, and write its workload.
Each host is a network namespace without a route out. This needs root and /dev/net/tun.`,
		Example: `  kilnsim record --application routes --scenario host-reboot --output reboot
  kilnsim accuracy --models structure,spans reboot`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			queryCount, err := f.recordWorkload(command.Context())
			if err != nil {
				return err
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "%d failure queries\n", queryCount)
			return err
		},
	}
	f.options = scenario.Options{HostCount: 12, HostRate: 500}
	addScenarioFlags(command, &f.options)
	addCaptureFlags(command, &f.options)
	flags := command.Flags()
	flags.Lookup("application").Usage = "signalling, random, or routes for examples/routes"
	flags.StringVar(&f.routesDirectory, "routes-source", "examples/routes", "`DIR` with the source of that application")
	flags.StringVar(&f.outputDirectory, "output", "", "directory for the workload")
	cobra.CheckErr(command.MarkFlagRequired("output"))
	return command
}

func (f *recordFlags) recordWorkload(ctx context.Context) (queryCount int, err error) {
	if f.options.Application == "routes" {
		return recording.RecordRoutes(ctx, f.routesDirectory, f.options, f.outputDirectory)
	}
	plan, err := scenario.Build(f.options)
	if err != nil {
		return 0, err
	}
	return live.Record(ctx, plan, f.outputDirectory)
}
