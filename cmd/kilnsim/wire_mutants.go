package main

import (
	"github.com/spf13/cobra"

	"kilntrace/internal/sim/wiretest"
)

func newWireMutantsCommand() *cobra.Command {
	var names []string
	command := &cobra.Command{
		Use:     "mutants CORPUS [-- CHECK-FLAGS]",
		Short:   "Build the source tree with one defect at a time, and require that `wire check` fails on further variants",
		Example: "  kilnsim wire mutants test.corpus -- --variants 600",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return wiretest.CheckMutants(command.Context(), names, arguments, command.OutOrStdout())
		},
	}
	command.Flags().StringSliceVar(&names, "mutants", wiretest.ListMutants(), "`NAMES` of the defects")
	return command
}
