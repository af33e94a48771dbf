package main

import "github.com/spf13/cobra"

func newModelCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "model",
		Short: "Build, inspect and publish interaction models",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(newModelPublishCommand(), newModelListCommand())
	command.AddCommand(newModelBuildCommand(), newModelShowCommand(), newModelCheckCommand())
	return command
}
