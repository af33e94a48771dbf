package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"kilntrace/internal/cluster/api"
)

func newDecommissionCommand() *cobra.Command {
	var force bool
	command := &cobra.Command{
		Use:   "decommission COLLECTOR --server ADDRESS",
		Short: "Move a collector's segments to the others and remove it",
		Long: `Move the segments of the collector with the given id or address to the others, and wait until it
has left the cluster. It then exits. Interrupting this command does not stop the removal.`,
		Args: cobra.ExactArgs(1),
	}
	command.Flags().BoolVar(&force, "force", false,
		"remove a collector that is down, whose copies repair then restores, or begin a drain that the others cannot take yet")
	setClientAction(command, func(client *api.Client, args []string) error {
		member, err := client.Decommission(command.Context(), api.DecommissionRequest{Collector: args[0], Force: force},
			func(status api.CollectorStatus) {
				if status.ID != args[0] && status.Address != args[0] {
					command.PrintErrf("%s: %s, so it takes no copies\n", status.Address, status.State)
					return
				}
				command.PrintErrf("%s: %s, %d partitions to check or copy\n", status.Address, status.State,
					status.RepairBacklog)
			})
		if err == nil {
			_, err = fmt.Fprintf(command.OutOrStdout(), "removed collector %s at %s\n", member.ID, member.Address)
		}
		return err
	})
	return command
}
