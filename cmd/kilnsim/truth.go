package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"kilntrace/internal/sim/recording"
)

func newTruthCommand() *cobra.Command {
	var seed uint64
	command := &cobra.Command{
		Use:   "truth DIR",
		Short: "Add profile.jsonl, queries and ground truth to a recorded run of a real application",
		Example: `  kilnsim truth run
  kilnsim accuracy run`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			queryCount, err := recording.WriteWorkload(args[0], seed)
			if err != nil {
				return err
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "%d failure queries\n", queryCount)
			return err
		},
	}
	command.Flags().Uint64Var(&seed, "seed", 1, "seed of the queries")
	return command
}
