package main

import (
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	"kilntrace/internal/sim/replay"
)

func newReplayCommand() *cobra.Command {
	var config replay.Config
	command := &cobra.Command{
		Use:   "replay DIR --start TIME --collectors ADDRESS,...",
		Short: "Upload captures or a looped workload at real-time pace, as live agents would",
		Long: `Upload captures or a looped workload at real-time pace, as live agents would.
DIR is a directory of captures, as for kilntrace explain --captures, or a workload of kilnsim simulate.
Captures are replayed once, with their times shifted so that the earliest starts at --start. Use a test cluster,
since it stores them as the present traffic of their hosts.`,
		Example: `  kilnsim replay captures --model site.model --start $(date -u -d '30 seconds' +%FT%TZ) --collectors 127.0.0.1:7400
  kilnsim simulate --loop --duration 15s --output work
  kilnsim replay work --start $(date -u -d '10 seconds' +%FT%TZ) --duration 15m --collectors 127.0.0.1:7400`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			config.Directory = args[0]
			config.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), &slog.HandlerOptions{Level: slog.LevelWarn}))
			report, err := replay.Run(command.Context(), config)
			if err != nil {
				return err
			}
			_, err = fmt.Fprintln(command.OutOrStdout(), report)
			return err
		},
	}
	flags := command.Flags()
	flags.TimeVar(&config.Start, "start", time.Time{}, []string{time.RFC3339}, "future `TIME` (RFC 3339) of the first packet")
	flags.DurationVar(&config.Duration, "duration", 0, "time after which the replay ends (default: at the end of the captures, or 15m for a loop)")
	flags.StringVar(&config.ModelPath, "model", "", "model `FILE` that assigns the captures to hosts and taps (default: each file name is a host)")
	flags.IntVar(&config.ShardCount, "shard-count", 1, "number of machines that share the hosts")
	flags.IntVar(&config.ShardIndex, "shard-index", 0, "index of this machine, from 0")
	flags.IntVar(&config.StoppedCount, "stop-agents", 0, "number of agents, of all shards, that stop early")
	flags.DurationVar(&config.StopAfter, "stop-after", 0,
		"time from --start at which the agents of --stop-agents stop; with 0 they never start")
	flags.StringSliceVar(&config.Collectors, "collectors", nil, "`ADDRESS`es (HOST:PORT) of some collectors")
	flags.StringVar(&config.CredentialsDirectory, "agent-credentials", "", "`DIR` with HOST.pem for each host; not needed on loopback")
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("start"), command.MarkFlagRequired("collectors")))
	return command
}
