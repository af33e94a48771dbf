package main

import "github.com/spf13/cobra"

func newModelCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "model",
		Short: "Build, inspect and publish interaction models",
	}
	command.AddCommand(newModelPublishCommand(), newModelListCommand())
	command.AddCommand(newModelDraftCommand(), newModelBuildCommand(), newModelShowCommand(), newModelCheckCommand())
	return command
}
