package main

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/workload"
)

func newSimulateCommand() *cobra.Command {
	var options scenario.Options
	var outputDirectory string
	command := &cobra.Command{
		Use:     "simulate --output DIR",
		Short:   "Write a seeded workload: model inputs, captures, queries and ground truth",
		Example: "  kilnsim simulate --application random --scenario storm --seed 7 --output storm-7",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			plan, err := scenario.Build(options)
			if err != nil {
				return err
			}
			summary, err := workload.Write(command.Context(), plan, outputDirectory)
			if err != nil {
				return err
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "%vqueries          %d for failures, %d for windows\n",
				summary.Properties, summary.QueryCount, summary.WindowQueryCount)
			return err
		},
	}
	addScenarioFlags(command, &options)
	flags := command.Flags()
	flags.StringVar(&outputDirectory, "output", "", "directory for the workload")
	flags.DurationVar(&options.Duration, "duration", 0, "length of the captures (default 6s; 38s for long-activations)")
	flags.IntVar(&options.QueryCount, "queries", scenario.DefaultQueryCount, "largest number of failure queries")
	flags.BoolVar(&options.Provoke, "provoke", false, "provoke one refusal by a lock, and make it the first query")
	cobra.CheckErr(command.MarkFlagRequired("output"))
	return command
}

// addScenarioFlags registers the flags that select an application and its conditions.
func addScenarioFlags(command *cobra.Command, options *scenario.Options) {
	flags := command.Flags()
	flags.StringVar(&options.Application, "application", "signalling", "signalling, or random for an application generated from the seed")
	flags.StringVar(&options.Scenario, "scenario", "full", strings.Join(scenario.ListNames(), ", "))
	flags.IntVar(&options.HostCount, "hosts", scenario.DefaultHostCount, "number of captured hosts")
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of every random choice")
	flags.Float64Var(&options.HostRate, "host-rate", scenario.DefaultHostRate, "mean messages per second and host, hidden ones included")
	flags.IntVar(&options.ProfileMessages, "profile-messages", 0, "approximate size of the profile (default 100000; 1000000 with --profile-production)")
	flags.BoolVar(&options.ProfileProduction, "profile-production", false, "profile another run of production instead of the test environment")
}
