package main

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/timespec"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/model"
)

func newModelPublishCommand() *cobra.Command {
	var fromText string
	command := &cobra.Command{
		Use:   "publish MODEL --server ADDRESS",
		Short: "Store a model in the cluster and print its version",
		Args:  cobra.ExactArgs(1),
	}
	command.Flags().StringVar(&fromText, "from", "",
		"use the model for queries that start at or after `TIME`, or for 'all' (default: now; for the first model, all)")
	setClientAction(command, func(client *api.Client, args []string) error {
		from, err := parseModelStart(fromText)
		if err != nil {
			return err
		}
		loaded, err := model.Load(args[0])
		if err != nil {
			return err
		}
		data, err := loaded.Marshal()
		if err != nil {
			return err
		}
		info, err := client.PublishModel(command.Context(), data, from)
		if err != nil {
			return err
		}
		if fromText == "" && !info.From.IsZero() {
			command.PrintErrf("the model applies from %s; earlier time keeps its model, unless you repeat this with --from all\n",
				info.From.Format(time.RFC3339))
		}
		_, err = fmt.Fprintln(command.OutOrStdout(), info.Version)
		return err
	})
	return command
}

// parseModelStart converts the value of --from for api.Client.PublishModel.
func parseModelStart(text string) (time.Time, error) {
	switch strings.ToLower(text) {
	case "":
		return time.Time{}, nil
	case "all":
		return api.AllTime, nil
	}
	location, err := timespec.ParseLocation("")
	if err != nil {
		return time.Time{}, err
	}
	from, err := timespec.Parser{Location: location, Reference: time.Now()}.ParseTime(text)
	if err != nil {
		return from, input.Errorf("--from: %w", err)
	}
	return from, nil
}
