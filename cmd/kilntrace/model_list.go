package main

import (
	"github.com/spf13/cobra"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/frontend/render/statustext"
)

func newModelListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list --server ADDRESS", Short: "List the published models", Args: cobra.NoArgs}
	setReportAction(command, (*api.Client).ListModels, statustext.WriteModels)
	return command
}
