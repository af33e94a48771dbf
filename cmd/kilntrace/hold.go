package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/timespec"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector/holds"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/frontend/cli"
	"kilntrace/internal/frontend/render/statustext"
)

// holdMargin keeps the context of a range, such as the history that a search reads before it.
const holdMargin = 3 * time.Minute

func newHoldCommand() *cobra.Command {
	var window timespec.Window
	var hold api.Hold
	var margin time.Duration
	command := &cobra.Command{
		Use:   "hold --server ADDRESS --start TIME --end TIME",
		Short: "Keep a time range past retention, and print the hold's id",
		Long: `Keep a time range past retention, and print the hold's id. If the cluster lacks packets of the range, the hold is
still created, the missing ranges are listed, and the exit status is 3.`,
		Example: `  kilntrace hold --server 127.0.0.1:7400 --around 03:12 --note "refused route 12"`,
		Args:    cobra.NoArgs,
	}
	window.AddFlags(command.Flags(), timespec.DefaultRadius)
	command.Flags().StringSliceVar(&hold.Hosts, "host", nil,
		"hold only this `HOST` (repeatable; default: all, since traces span hosts)")
	command.Flags().StringVar(&hold.Note, "note", "", "`TEXT` that says why the range is held")
	command.Flags().DurationVar(&margin, "margin", holdMargin,
		"also hold this `DURATION` on each side; if it is given, nothing else that the answers depend on is held")
	setClientAction(command, func(client *api.Client, _ []string) error {
		span, _, err := window.Resolve(time.Now())
		if err != nil {
			return err
		}
		hold.Start = time.Unix(0, span.Start).Add(-margin.Abs())
		hold.End = time.Unix(0, span.End).Add(margin.Abs())
		if !command.Flags().Changed("margin") {
			hold.Margin, hold.Inputs = margin, &api.HoldInputs{}
		}
		created, err := addHold(command.Context(), client, hold)
		if err != nil {
			return err
		}
		if _, err := fmt.Fprintln(command.OutOrStdout(), created.ID); err != nil {
			return err
		}
		return reportHoldGaps(command.ErrOrStderr(), created.Missing, span)
	})

	list := &cobra.Command{Use: "list --server ADDRESS", Short: "List the holds", Args: cobra.NoArgs}
	setReportAction(list, (*api.Client).ListHolds, statustext.WriteHolds)
	release := &cobra.Command{
		Use: "release ID --server ADDRESS", Short: "Delete a hold, so that its range can expire",
		Args: cobra.ExactArgs(1),
	}
	setClientAction(release, func(client *api.Client, args []string) error {
		return client.ReleaseHold(release.Context(), args[0])
	})
	command.AddCommand(list, release)
	return command
}

// addHold creates hold. A cluster with a collector of an earlier release refuses inputs, and gets a hold of their whole reach.
func addHold(ctx context.Context, client *api.Client, hold api.Hold) (api.CreatedHold, error) {
	created, err := client.AddHold(ctx, hold)
	if hold.Inputs == nil || !api.IsPermanent(err) {
		return created, err
	}
	reach := holds.GetReach(hold).Range()
	return client.AddHold(ctx, api.Hold{Hosts: hold.Hosts, Note: hold.Note, Start: time.Unix(0, reach.Start), End: time.Unix(0, reach.End)})
}

// reportHoldGaps lists the parts of missing that lie in window, and returns cli.ExitPartial if there are any.
func reportHoldGaps(output io.Writer, missing []trace.Missing, window timeline.Range) error {
	var gaps []trace.Missing
	for _, absent := range missing {
		absent.Start = max(absent.Start, trace.Time(window.Start))
		absent.End = min(absent.End, trace.Time(window.End))
		if absent.Start < absent.End {
			gaps = append(gaps, absent)
		}
	}
	if len(gaps) == 0 {
		return nil
	}
	return cmp.Or[error](statustext.WriteHoldGaps(output, gaps), cli.ExitPartial)
}
