package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"

	"kilntrace/internal/base/timespec"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/frontend/cli"
	"kilntrace/internal/frontend/render"
	"kilntrace/internal/frontend/render/searchtext"
	"kilntrace/internal/search"
)

func newSearchCommand() *cobra.Command {
	var options searchFlags
	command := &cobra.Command{
		Use: "search (--server ADDRESS | --model FILE --captures DIR) [--around TIME | --since DURATION | --start " +
			"TIME --end TIME] [FILTERS]",
		Short: "List failures, timeouts, unanswered calls, resets and stopped periodic messages",
		Long: `List failures, timeouts, unanswered calls, resets and stopped periodic messages, earliest first.
Without a window, search the last hour of the captures.

Exit status: 0 complete, 3 partial, 4 refused, 2 bad usage or input, 1 other errors.`,
		Example: `  kilntrace search --server 127.0.0.1:7400 --around 03:12 --type RouteRefused --field route=12
  kilntrace search --server 127.0.0.1:7400 --since 15m --kind unanswered,reset,stopped`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			result, err := fetchResult(command, &options, api.SearchPath, true,
				func(ctx context.Context, files *indexedFiles) (*search.Result, error) {
					return searchFiles(ctx, command, &options, files.search)
				})
			if err != nil {
				return err
			}
			return printResult(command, &options, result, result.Status, writeSearchText)
		},
	}
	options.registerFlags(command, timespec.DefaultRadius)
	flags := command.Flags()
	flags.StringVar(&options.request.Kinds, "kind", "",
		"only these `KINDS`, separated by commas: failure, timeout, unanswered, reset, stopped")
	flags.StringVar(&options.request.Host, "host", "", "only what host `NAME` sent or received")
	flags.StringVar(&options.request.Responsible, "responsible", "", "only the findings that are counted under component `NAME`")
	flags.StringVar(&options.request.Cause, "cause", "",
		"only the findings that originate in a message of type `NAME`, or in the reply to one; it may be hidden")
	flags.StringVar(&options.request.CauseComponent, "cause-component", "",
		"only the findings that originate in component `NAME`; it may be hidden")
	flags.StringVar(&options.request.CauseOutcome, "cause-outcome", "", "only the findings whose origin has this `OUTCOME`, or is unresolved")
	flags.DurationVar(&options.request.SlowerThan, "slower-than", 0, "instead of failures, list the calls whose replies took longer than `DURATION`")
	flags.IntVar(&options.request.Limit, "limit", search.DefaultLimit, "`COUNT` of findings on a page")
	flags.StringVar(&options.request.Cursor, "cursor", "", "continue from the `CURSOR` that the previous page printed")
	flags.DurationVar(&options.request.Wait, "wait", 0,
		"wait at most `DURATION` for the index, and name the rest as not_indexed (default: 6s on a cluster, no limit for files)")
	cli.RejectEmpty(flags, "kind", "host", "responsible", "cause", "cause-component", "cause-outcome")
	return command
}

// previewWait is the time after which a terminal shows the first findings of captures that are still being indexed.
const previewWait = 500 * time.Millisecond

func searchFiles(ctx context.Context, command *cobra.Command, options *searchFlags, service *search.Service) (*search.Result, error) {
	request := options.request
	output := command.OutOrStdout()
	if request.Wait == 0 && options.format != cli.JSON && cli.IsTerminal(output) {
		request.Wait = previewWait
		preview, err := service.Search(ctx, request, nil)
		if err != nil || !preview.IsIndexing() {
			return preview, err
		}
		if err := searchtext.WritePreview(output, preview, options.location); err != nil {
			return nil, err
		}
	}
	return service.Search(ctx, options.request, newIndexProgress(command.ErrOrStderr()))
}

// newIndexProgress returns a function that shows a progress bar from its first call on.
func newIndexProgress(output io.Writer) func(done, total int) {
	var bar *progressbar.ProgressBar
	return func(done, total int) {
		if bar == nil {
			bar = cli.NewProgressBar(output, "indexing captures", int64(total))
		}
		_ = bar.Set(done)
	}
}

func writeSearchText(output io.Writer, result *search.Result, options render.Options) error {
	err := searchtext.WriteResult(output, result, options)
	if err == nil && result.NextCursor != "" {
		_, err = fmt.Fprintln(output, "Next page: add --cursor", render.Escape(result.NextCursor))
	}
	if err == nil && len(result.Findings) > 0 {
		_, err = fmt.Fprintln(output, "To see a trace, run kilntrace explain with the same source and --trace TRACE.")
	}
	return err
}
