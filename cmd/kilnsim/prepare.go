package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"kilntrace/internal/sim/live"
	"kilntrace/internal/sim/scenario"
)

func newPrepareCommand() *cobra.Command {
	var options scenario.Options
	var outputDirectory, addressesPath string
	command := &cobra.Command{
		Use:   "prepare --output DIR",
		Short: "Write the site file and the model inputs of a live run, and list its hosts",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			plan, err := scenario.Build(options)
			if err != nil {
				return err
			}
			site, err := live.NewSite(plan)
			if err == nil && addressesPath != "" {
				err = site.ReadAddresses(addressesPath)
			}
			if err != nil {
				return err
			}
			for _, host := range site.System.Hosts {
				fmt.Fprintf(command.OutOrStdout(), "%s %v captured=%t\n", host.Name, host.Address, host.Captured)
			}
			return site.Write(plan, outputDirectory)
		},
	}
	addScenarioFlags(command, &options)
	addFailoverFlag(command, &options)
	command.Flags().StringVar(&outputDirectory, "output", "", "`DIR` for site.json and the model inputs")
	command.Flags().StringVar(&addressesPath, "addresses", "",
		"`FILE` with an IPv4 address for each host, one a line (default: from 10.20.0.1)")
	cobra.CheckErr(command.MarkFlagRequired("output"))
	return command
}
