package main

import (
	"errors"
	"log/slog"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"kilntrace/internal/sim/replay"
	"kilntrace/internal/sim/workload"
)

func newReplayCommand() *cobra.Command {
	var config replay.Config
	command := &cobra.Command{
		Use:   "replay WORKLOAD --start TIME --collectors ADDRESS,...",
		Short: "Upload the captures of a simulated workload at real-time pace, as live agents would",
		Example: `  start=$(date -u -d '20 seconds' +%FT%TZ)
  kilnsim replay work --start $start --collectors 127.0.0.1:7400 &
  kilnsim bench queries work --replay-start $start --query-rate 20 --collectors 127.0.0.1:7400`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			config.CaptureDirectory = filepath.Join(args[0], workload.CaptureDirectory)
			config.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), &slog.HandlerOptions{Level: slog.LevelWarn}))
			return replay.Run(command.Context(), config)
		},
	}
	flags := command.Flags()
	flags.TimeVar(&config.Start, "start", time.Time{}, []string{time.RFC3339}, "future `TIME` (RFC 3339) at which the captures start")
	flags.StringSliceVar(&config.Collectors, "collectors", nil, "`ADDRESS`es (HOST:PORT) of some collectors")
	flags.StringVar(&config.CredentialsDirectory, "agent-credentials", "", "`DIR` with HOST.pem for each host; not needed on loopback")
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("start"), command.MarkFlagRequired("collectors")))
	return command
}
