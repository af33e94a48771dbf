package main

import (
	"github.com/spf13/cobra"

	"kilntrace/internal/sim/live"
	"kilntrace/internal/sim/load"
)

func newLoadCommand() *cobra.Command {
	var config load.LiveConfig
	var sitePath string
	var collectors collectorFlags
	var format reportFormat
	command := &cobra.Command{
		Use:   "load --site FILE --collectors ADDRESS,... --output DIR",
		Short: "Query a cluster under live load, and score every answer against the hosts' truth logs",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if config.Site, err = live.LoadSite(sitePath); err != nil {
				return err
			}
			if config.Collectors, err = collectors.newClients(); err != nil {
				return err
			}
			config.Progress = command.ErrOrStderr()
			report, err := load.RunLive(command.Context(), config)
			if err != nil {
				return err
			}
			return format.writeReport(command, report, report.ViolationCount)
		},
	}
	addSiteFlag(command, &sitePath)
	collectors.register(command)
	addScheduleFlags(command, &config.Schedule, load.DefaultSchedule)
	addFormatFlag(command, &format)
	flags := command.Flags()
	flags.StringVar(&config.Directory, "output", "", "`DIR` for the answers, the waits and the wrong links")
	flags.DurationVar(&config.Duration, "duration", load.DefaultSchedule.Duration, "time for which queries are sent")
	cobra.CheckErr(command.MarkFlagRequired("output"))
	return command
}
