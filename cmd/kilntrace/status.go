package main

import (
	"context"
	"fmt"
	"io"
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
	var location *time.Location
	setReportAction(command, func(client *api.Client, ctx context.Context) (_ api.Status, err error) {
		if location, err = timespec.ParseLocation(window.Timezone); err != nil {
			return api.Status{}, fmt.Errorf("--timezone: %w", err)
		}
		if !window.IsSet() {
			return client.GetStatus(ctx, time.Time{}, time.Time{})
		}
		span, _, err := window.Resolve(time.Now())
		if err != nil {
			return api.Status{}, err
		}
		return client.GetStatus(ctx, time.Unix(0, span.Start), time.Unix(0, span.End))
	}, func(output io.Writer, status api.Status) error {
		return statustext.WriteStatus(output, status, location)
	})
	return command
}
