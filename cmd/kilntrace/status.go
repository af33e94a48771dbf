package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"kilntrace/internal/base/timespec"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/frontend/render/statustext"
)

func newStatusCommand() *cobra.Command {
	var window timespec.Window
	command := &cobra.Command{
		Use:   "status --server ADDRESS",
		Short: "Show the health of each collector and the coverage of each host",
		Long: `Show the health of each collector, and each host's agent, last packet, drops, spool and coverage.
Coverage is of the latest five minutes of data, unless the time flags give a window.`,
		Args: cobra.NoArgs,
	}
	window.AddFlags(command.Flags(), timespec.DefaultRadius)
	setReportAction(command, func(client *api.Client, ctx context.Context) (api.Status, error) {
		if !window.IsSet() {
			return client.GetStatus(ctx, time.Time{}, time.Time{})
		}
		span, _, err := window.Resolve(time.Now())
		if err != nil {
			return api.Status{}, err
		}
		return client.GetStatus(ctx, time.Unix(0, span.Start), time.Unix(0, span.End))
	}, statustext.WriteStatus)
	return command
}
