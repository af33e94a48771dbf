package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/timespec"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/frontend/cli"
	"kilntrace/internal/frontend/render/statustext"
	"kilntrace/internal/model"
	"kilntrace/internal/model/learn"
)

// holdMargin keeps what the traces of a range depend on: a call lies up to learn.DefaultMaxActivation before its reply, and its
// first transmission is searched up to decode.MaxBackoff before that.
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
		"also hold this `DURATION` on each side, for traces that reach outside the range")
	setClientAction(command, func(client *api.Client, _ []string) error {
		span, _, err := window.Resolve(time.Now())
		if err != nil {
			return err
		}
		hold.Start = time.Unix(0, span.Start).Add(-margin.Abs())
		hold.End = time.Unix(0, span.End).Add(margin.Abs())
		created, err := client.AddHold(command.Context(), hold)
		if err != nil {
			return err
		}
		_, writeErr := fmt.Fprintln(command.OutOrStdout(), created.ID)
		if !command.Flags().Changed("margin") {
			err = extendHold(command.Context(), client, hold, span, command.ErrOrStderr())
		}
		if err := cmp.Or(err, writeErr); err != nil {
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
		return releaseHold(release.Context(), client, args[0], release.ErrOrStderr())
	})
	command.AddCommand(list, release)
	return command
}

// lockQueryTimeout bounds the query of findFailureExtent.
const lockQueryTimeout = 5 * time.Second

// findFailureExtent returns the hull of window, of the traces of its failures, and of the acquisitions of the locks that caused
// them. An error says why those may depend on earlier time.
func findFailureExtent(ctx context.Context, client *api.Client, window timeline.Range) (timeline.Range, error) {
	ctx, cancel := context.WithTimeout(ctx, lockQueryTimeout)
	defer cancel()
	extent := window
	addTime := func(instant trace.Time) {
		if instant != 0 {
			extent = extent.Hull(timeline.Range{Start: int64(instant), End: int64(instant) + 1})
		}
	}
	if now := time.Now().UnixNano(); window.Contains(now) { // a query would wait for the later time
		window.End = now
	}
	answer, err := client.Explain(ctx, trace.Query{Start: trace.Time(window.Start), End: trace.Time(window.End), Failures: true}, "")
	if err != nil {
		return extent, err
	} else if answer.Status == trace.Refused {
		return extent, fmt.Errorf("the query was refused: %s", answer.Reason)
	}
	getModel := sync.OnceValues(func() (*model.Model, error) {
		data, err := client.FetchModel(ctx, answer.ModelVersion)
		if err != nil {
			return nil, err
		}
		return model.Parse(data)
	})
	for _, failed := range answer.Traces {
		for _, step := range failed.Steps {
			if !window.Widen(int64(learn.DefaultMaxActivation)).Contains(int64(step.SendTime)) { // holdMargin allows for nearer steps
				addTime(step.SendTime)
			}
			if step.Outcome == trace.Unanswered { // which depends on the packets of a whole activation
				if current, modelErr := getModel(); modelErr != nil {
					err = fmt.Errorf("fetch the model of an unanswered call: %w", modelErr)
				} else if length := current.Parameters.MaxActivation; length+int64(learn.DefaultMaxActivation) > int64(holdMargin) && step.SendTime != 0 {
					addTime(step.SendTime + trace.Time(length))
				}
			}
			for _, link := range step.Links {
				if link.Relation != trace.HeldBy {
					continue
				}
				addTime(link.Target.SendTime)
				if link.Target.SendTime == 0 && int64(step.SendTime)-link.DurationNS < window.Start-int64(holdMargin) {
					err = fmt.Errorf("a conflict has no holder in the preceding %s, so its answer becomes partial when that time expires",
						time.Duration(link.DurationNS).Round(time.Second))
				}
			}
		}
	}
	for _, absent := range answer.Missing { // reportHoldGaps lists those in window
		if absent.Start < trace.Time(window.Start) {
			return extent, fmt.Errorf("earlier time of host %q is %s", absent.Host, absent.Reason)
		}
	}
	return extent, err
}

// extendHold makes hold also keep the whole traces of the failures in window, and the requests whose locks caused them. hold has
// the requested range.
func extendHold(ctx context.Context, client *api.Client, hold api.Hold, window timeline.Range, warnings io.Writer) error {
	extent, err := findFailureExtent(ctx, client, window)
	if err != nil {
		fmt.Fprintf(warnings, "warning: the hold may lack the acquisition of a lock, or another step, that is older than --margin: %v\n", err)
	}
	start, end := time.Unix(0, extent.Start).Add(-holdMargin), time.Unix(0, extent.End).Add(holdMargin)
	if !start.Before(hold.Start) && !end.After(hold.End) {
		return nil
	}
	extended, err := client.ExtendHold(ctx, hold, start)
	if err != nil {
		return fmt.Errorf("extend the hold to the traces of its failures: %w", err)
	}
	// A cluster extends only the start of a hold, and only once every collector is upgraded.
	for _, rest := range []api.Hold{{Start: start, End: extended.Start}, {Start: hold.End, End: end}} {
		if !rest.Start.Before(rest.End) {
			continue
		}
		rest.Hosts, rest.Note = hold.Hosts, makeExtensionNote(extended.ID)
		added, err := client.AddHold(ctx, rest)
		if err != nil {
			return fmt.Errorf("add a hold for the traces of the failures: %w", err)
		}
		fmt.Fprintf(warnings, "warning: the cluster cannot extend this hold, so hold %s keeps the rest of its failures' traces\n", added.ID)
	}
	return nil
}

// makeExtensionNote returns the note of a hold that extendHold creates in place of an extension of the hold id.
func makeExtensionNote(id string) string {
	return "extends " + id + " (kilntrace releases both together)"
}

// releaseHold deletes the hold id, and those that extendHold has created for it.
func releaseHold(ctx context.Context, client *api.Client, id string, warnings io.Writer) error {
	if err := client.ReleaseHold(ctx, id); err != nil {
		return err
	}
	holds, err := client.ListHolds(ctx)
	if err != nil {
		fmt.Fprintf(warnings, "warning: hold %s is released, but one that extends it may remain: %v\n", id, err)
	}
	for _, hold := range holds {
		if hold.Note != makeExtensionNote(id) {
			continue
		}
		if err := client.ReleaseHold(ctx, hold.ID); err != nil {
			return fmt.Errorf("release hold %s, which extends the released hold %s: %w", hold.ID, id, err)
		}
	}
	return nil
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
