package main

import (
	"fmt"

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
	addCaptureFlags(command, &options)
	addTapFlag(command, &options)
	flags.BoolVar(&options.Provoke, "provoke", false, "provoke one refusal by a lock, and make it the first query")
	flags.BoolVar(&options.Loop, "loop", false, "write packets that kilnsim replay repeats, instead of capture files")
	cobra.CheckErr(command.MarkFlagRequired("output"))
	return command
}
