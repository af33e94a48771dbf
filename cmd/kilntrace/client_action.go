package main

import (
	"context"
	"encoding/json"
	"io"

	"github.com/spf13/cobra"

	"kilntrace/internal/api"
	"kilntrace/internal/input"
)

// setClientAction gives command the server flags, and makes it run action with a client.
func setClientAction(command *cobra.Command, action func(client *api.Client, args []string) error) {
	var server serverFlags
	server.register(command)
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
func setReportAction[Report any](command *cobra.Command, fetch func(*api.Client, context.Context) (Report, error), writeText func(io.Writer, Report) error) {
	format := command.Flags().String("format", "text", "output `FORMAT`: text or json")
	setClientAction(command, func(client *api.Client, _ []string) error {
		if err := checkReportFormat(*format); err != nil {
			return err
		}
		report, err := fetch(client, command.Context())
		if err != nil {
			return err
		}
		if *format == "json" {
			return json.NewEncoder(command.OutOrStdout()).Encode(report)
		}
		return writeText(command.OutOrStdout(), report)
	})
}

func checkReportFormat(format string) error {
	if format != "text" && format != "json" {
		return input.Errorf("--format %q is not text or json", format)
	}
	return nil
}
