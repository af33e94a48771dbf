package main

import (
	"errors"

	"github.com/spf13/cobra"

	"kilntrace/internal/base/input"
	"kilntrace/internal/frontend/cli"
	"kilntrace/internal/frontend/inspect"
	"kilntrace/internal/model/protocol"
)

func newCaptureCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "capture",
		Short: "Examine capture files",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(newCaptureInspectCommand())
	return command
}

func newCaptureInspectCommand() *cobra.Command {
	var protocolPath string
	var format cli.Format
	var options inspect.Options
	command := &cobra.Command{
		Use:     "inspect (FILE | DIRECTORY)",
		Short:   "Show what one host's capture holds, and how much of it a protocol description decodes",
		Example: "  kilntrace capture inspect captures/ctl-001.pcap --protocol protocol.yaml",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) (err error) {
			if protocolPath != "" {
				if options.Description, err = protocol.Load(protocolPath); err != nil {
					return err
				}
			} else if options.ListMessages {
				return input.Errorf("--messages requires --protocol")
			}
			report, err := inspect.InspectCapture(args[0], options)
			if err != nil && report.PacketCount == 0 {
				return err
			}
			return errors.Join(err, cli.WriteReport(command.OutOrStdout(), format, report, inspect.WriteReport))
		},
	}
	command.Flags().StringVar(&protocolPath, "protocol", "", "protocol description `FILE` with which to decode")
	command.Flags().BoolVar(&options.ListMessages, "messages", false, "list every decoded message")
	format.Register(command)
	return command
}
