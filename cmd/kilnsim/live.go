package main

import (
	"time"

	"github.com/spf13/cobra"

	"kilntrace/internal/sim/live"
)

func newLiveCommand() *cobra.Command {
	var sitePath string
	var hostNames []string
	var options live.Options
	command := &cobra.Command{
		Use:   "live --site FILE",
		Short: "Run hosts of the simulated application on real sockets, until interrupted",
		Long: `Run hosts of the simulated application on real sockets, until interrupted.
A captured host gets the interface tap-HOST for its agent, which requires CAP_NET_ADMIN and CAP_NET_RAW.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			site, err := live.LoadSite(sitePath)
			if err != nil {
				return err
			}
			indexes, err := site.FindHosts(hostNames)
			if err != nil {
				return err
			}
			return live.Run(command.Context(), site, indexes, options)
		},
	}
	addSiteFlag(command, &sitePath)
	flags := command.Flags()
	flags.StringSliceVar(&hostNames, "host", nil, "`NAME`s of the hosts (default: those whose address this machine has)")
	flags.StringVar(&options.Bridge, "bridge", "", "give each host a network namespace attached to this `BRIDGE`")
	flags.DurationVar(&options.StartDelay, "start-delay", 0, "time until requests and timers start, for the other hosts to start listening")
	flags.DurationVar(&options.Duration, "duration", 20*time.Minute,
		"time for which requests and timers run; the truth log grows in memory")
	flags.DurationVar(&options.ProvokeInterval, "provoke-every", 0, "provoke a refusal by a lock with this period")
	return command
}
