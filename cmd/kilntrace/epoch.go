package main

import (
	"context"

	"github.com/spf13/cobra"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/frontend/render/statustext"
)

func newEpochCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "epoch",
		Short: "List the captures that the cluster holds, or remove a wrong one",
		Long:  "An epoch is one imported capture, or the uploads of one spool. Exactly one epoch owns each instant of a host.",
	}
	command.AddCommand(newEpochListCommand(), newEpochRemoveCommand())
	return command
}

func newEpochListCommand() *cobra.Command {
	var host string
	command := &cobra.Command{
		Use: "list --server ADDRESS", Short: "List the unexpired time of each epoch", Args: cobra.NoArgs,
	}
	command.Flags().StringVar(&host, "host", "", "list only this `HOST`")
	setReportAction(command, func(client *api.Client, ctx context.Context) ([]api.EpochInfo, error) {
		return client.ListEpochs(ctx, host)
	}, statustext.WriteEpochs)
	return command
}

func newEpochRemoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "remove HOST EPOCH --server ADDRESS",
		Short: "Remove a wrong capture, so that another can be imported for its time",
		Long: `Remove an epoch and print its ranges, which become not_captured. Only importing the same capture again undoes this.
The running capture of a host, and an epoch that a hold overlaps, cannot be removed.`,
		Args: cobra.ExactArgs(2),
	}
	setClientAction(command, func(client *api.Client, args []string) error {
		removed, err := client.RemoveEpoch(command.Context(), args[0], args[1])
		if err != nil {
			return err
		}
		return statustext.WriteEpochs(command.OutOrStdout(), removed)
	})
	return command
}
