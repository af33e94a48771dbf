package main

import (
	"context"

	"github.com/spf13/cobra"

	"kilntrace/internal/base/timespec"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/frontend/render/searchtext"
	"kilntrace/internal/search"
)

func newIncidentsCommand() *cobra.Command {
	var options searchFlags
	command := &cobra.Command{
		Use:   "incidents (--server ADDRESS | --model FILE --captures DIR) [--around TIME | --since DURATION | --start TIME --end TIME]",
		Short: "List the faulty hosts, links and components behind the failed requests",
		Long: `List the faulty hosts, links and components behind the failed requests, the most harmful first.
Ordinary refusals at their usual rate are no incident. Without a window, use the last hour of the captures.

Exit status: 0 complete, 3 partial, 4 refused, 2 bad usage or input, 1 other errors.`,
		Example: "  kilntrace incidents --server 127.0.0.1:7400 --since 15m",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			result, err := fetchResult(command, &options, api.IncidentsPath, true,
				func(ctx context.Context, files *indexedFiles) (*search.Incidents, error) {
					return files.search.ListIncidents(ctx, options.request, newIndexProgress(command.ErrOrStderr()))
				})
			if err != nil {
				return err
			}
			return printResult(command, &options, result, result.Status, searchtext.WriteIncidents)
		},
	}
	options.registerWindowFlags(command, timespec.DefaultRadius)
	return command
}
