package main

import (
	"errors"

	"github.com/spf13/cobra"

	"kilntrace/internal/frontend/cli"
	"kilntrace/internal/sim/bench"
	"kilntrace/internal/sim/live"
	"kilntrace/internal/sim/load"
)

func newLoadCommand() *cobra.Command {
	var config load.LiveConfig
	var sitePath string
	var collectors collectorFlags
	var comparison bench.BundleComparison
	var format cli.Format
	command := &cobra.Command{
		Use:   "load --site FILE --collectors ADDRESS,... --output DIR",
		Short: "Query a cluster under live load, and score every answer against the hosts' truth logs",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if config.Site, err = live.LoadSite(sitePath); err != nil {
				return err
			}
			removeOutput, err := collectors.prepareLoad(command, &config.Config)
			if err != nil {
				return err
			}
			defer removeOutput()
			report, err := load.RunLive(command.Context(), config)
			if err != nil {
				return err
			}
			comparison.Servers, comparison.CredentialsPath = collectors.addresses, collectors.credentialsPath
			err = comparison.Run(command.Context(), config.Directory, report)
			return errors.Join(err, writeReport(command, format, report, report.ViolationCount))
		},
	}
	addSiteFlag(command, &sitePath)
	collectors.register(command)
	addScheduleFlags(command, &config.Schedule, load.DefaultSchedule)
	format.Register(command)
	flags := command.Flags()
	flags.StringVar(&config.Directory, "output", "", "`DIR` for the answers, the waits and the wrong links")
	flags.DurationVar(&config.Duration, "duration", load.DefaultSchedule.Duration, "time for which queries are sent")
	flags.StringSliceVar(&config.AbsentHosts, "absent-hosts", nil, "`NAME`s of the hosts whose agents stop during the run")
	flags.IntVar(&comparison.Count, "compare", 0, "number of answers to compare with those recomputed from their exported packets")
	flags.StringVar((*string)(&comparison.Kilntrace), "kilntrace", "kilntrace", "`PATH` of kilntrace for that comparison")
	cobra.CheckErr(command.MarkFlagRequired("output"))
	return command
}
