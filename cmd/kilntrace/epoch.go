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
	command.AddCommand(newEpochListCommand(), newEpochRemoveCommand(), newEpochRestoreCommand(), newEpochPreferCommand())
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
	setEpochAction(command, (*api.Client).RemoveEpoch)
	return command
}

func newEpochRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore HOST EPOCH --server ADDRESS",
		Short: "Serve an epoch again that an upgrade has assumed to be removed",
		Long: `Restore an epoch and print its ranges. The third release kept no record of removals, so an epoch that a catalog
recovery discarded under it counts as removed. The missing ranges of an answer name such an epoch.`,
		Args: cobra.ExactArgs(2),
	}
	setEpochAction(command, (*api.Client).RestoreEpoch)
	return command
}

func newEpochPreferCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "prefer HOST EPOCH --server ADDRESS",
		Short: "Choose the real capture where an agent and its clone have both captured a host",
		Long: `Serve an epoch for the time that a clone has captured too, and print the host's ranges. The missing ranges of an answer
name both epochs. The other capture stays until its retention ends, so --force can revise the choice.`,
		Args: cobra.ExactArgs(2),
	}
	force := command.Flags().Bool("force", false, "also revise the earlier choices between this epoch and another")
	setEpochAction(command, func(client *api.Client, ctx context.Context, host, epoch string) ([]api.EpochInfo, error) {
		return client.PreferEpoch(ctx, api.PreferenceRequest{Host: host, Epoch: epoch, Force: *force})
	})
	return command
}

// setEpochAction makes command call change with its two arguments, and print the result.
func setEpochAction(command *cobra.Command, change func(*api.Client, context.Context, string, string) ([]api.EpochInfo, error)) {
	setClientAction(command, func(client *api.Client, args []string) error {
		ranges, err := change(client, command.Context(), args[0], args[1])
		if err != nil {
			return err
		}
		return statustext.WriteEpochs(command.OutOrStdout(), ranges)
	})
}
