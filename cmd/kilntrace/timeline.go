package main

import (
	"context"

	"github.com/spf13/cobra"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/frontend/render/searchtext"
	"kilntrace/internal/search"
)

func newTimelineCommand() *cobra.Command {
	var options searchFlags
	command := &cobra.Command{
		Use: "timeline (--server ADDRESS | --model FILE --captures DIR) --around TIME --component NAME [--field " +
			"NAME=VALUE] [--type NAME]",
		Short: "List the requests that passed through one component",
		Long: `List the requests that passed through one component, such as the earlier request that took a lock.
They are only related; no message shows that one caused another.`,
		Example: "  kilntrace timeline --server 127.0.0.1:7400 --around 03:12:07 --component lock-01 --field route=12",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			result, err := fetchResult(command, &options, api.TimelinePath, !options.request.IsSet() || options.request.IsRelative(),
				func(ctx context.Context, files *indexedFiles) (*search.Timeline, error) {
					return files.search.BuildTimeline(ctx, options.request, files.node.Explain)
				})
			if err != nil {
				return err
			}
			return printResult(command, &options, result, result.Status, searchtext.WriteTimeline)
		},
	}
	options.registerFlags(command, search.DefaultTimelineRadius)
	cobra.CheckErr(command.MarkFlagRequired("component"))
	return command
}
