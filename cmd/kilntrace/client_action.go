package main

import (
	"context"
	"io"

	"github.com/spf13/cobra"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/frontend/cli"
)

// setClientAction gives command the server flags, and makes it run action with a client.
func setClientAction(command *cobra.Command, action func(client *api.Client, args []string) error) {
	var server serverFlags
	server.registerFlags(command)
	command.RunE = func(_ *cobra.Command, args []string) error {
		client, err := server.newClient()
		if err != nil {
			return err
		}
		defer client.Close()
		return action(client, args)
	}
}

// setReportAction is setClientAction for a command that prints one response as text or JSON.
func setReportAction[Report any](command *cobra.Command,
	fetch func(*api.Client, context.Context) (Report, error), writeText func(io.Writer, Report) error) {
	var format cli.Format
	format.Register(command)
	setClientAction(command, func(client *api.Client, _ []string) error {
		report, err := fetch(client, command.Context())
		if err != nil {
			return err
		}
		return cli.WriteReport(command.OutOrStdout(), format, report, writeText)
	})
}
