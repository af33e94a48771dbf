package main

import (
	"fmt"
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
	command.Flags().StringVar(&fromText, "from", "", "use the model only for queries that start at or after `TIME` (default: for all)")
	setClientAction(command, func(client *api.Client, args []string) (err error) {
		var from time.Time
		if fromText != "" {
			if from, err = (timespec.Parser{Location: time.Local, Reference: time.Now()}).ParseTime(fromText); err != nil {
				return input.Errorf("--from: %w", err)
			}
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
		if err == nil {
			_, err = fmt.Fprintln(command.OutOrStdout(), info.Version)
		}
		return err
	})
	return command
}
