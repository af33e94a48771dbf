package main

import (
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"kilntrace/internal/sim/wiretest/execution"
	"kilntrace/internal/sim/wiretest/record"
)

func newWireCommand() *cobra.Command {
	command := &cobra.Command{Use: "wire", Short: "Check answers against the logs of random programs on the kernel's TCP and UDP"}
	command.AddCommand(newWireRecordCommand(), newWireCheckCommand(), newWireShowCommand(), newWireMutantsCommand())
	return command
}

func newWireRecordCommand() *cobra.Command {
	var firstSeed, count uint64
	var maxDuration time.Duration
	var startRate float64
	command := &cobra.Command{
		Use:   "record CORPUS",
		Short: "Run random programs in new network namespaces, and write their logs and packets to a file; needs root",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			var plans []execution.Plan
			for index := range max(count, 1) {
				plans = append(plans, execution.GeneratePlan(firstSeed+index, maxDuration))
			}
			corpus, err := record.RecordCorpus(command.Context(), plans, startRate, command.ErrOrStderr())
			if err != nil {
				return err
			}
			var lags []time.Duration
			resultCounts := map[execution.Result]int{}
			for _, recorded := range corpus {
				lags = append(lags, recorded.MaxLag)
				for _, call := range recorded.Calls {
					resultCounts[call.Result]++
				}
			}
			slices.Sort(lags)
			fmt.Fprintf(command.OutOrStdout(), "%d executions; results %v; longest scheduling lag: median %v, maximum %v\n",
				len(corpus), resultCounts, lags[len(lags)/2], lags[len(lags)-1])
			return execution.WriteCorpus(arguments[0], corpus)
		},
	}
	flags := command.Flags()
	flags.Uint64Var(&firstSeed, "seed", 0, "seed of the first execution")
	flags.Uint64Var(&count, "executions", 200, "number of executions")
	flags.DurationVar(&maxDuration, "max-duration", 20*time.Second, "latest start of a request within its execution")
	flags.Float64Var(&startRate, "rate", 10, "executions that start each second")
	return command
}
