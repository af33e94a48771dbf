package main

import (
	"github.com/spf13/cobra"

	"kilntrace/internal/api"
	"kilntrace/internal/statustext"
)

func newModelListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list --server ADDRESS", Short: "List the published models", Args: cobra.NoArgs}
	setReportAction(command, (*api.Client).ListModels, statustext.WriteModels)
	return command
}
