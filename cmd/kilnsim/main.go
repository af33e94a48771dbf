// Command kilnsim runs the simulated application, scores answers and measures the product.
package main

import (
	"os"

	"github.com/spf13/cobra"

	"kilntrace/internal/frontend/cli"
)

func main() { os.Exit(cli.Execute(newRootCommand())) }

func newRootCommand() *cobra.Command {
	root := &cobra.Command{Use: "kilnsim", Short: "Simulated application, scorer and benchmarks"}
	root.AddCommand(newFaultsCommand())
	root.AddCommand(newSimulateCommand())
	root.AddCommand(newRecordCommand())
	root.AddCommand(newTruthCommand())
	root.AddCommand(newScoreCommand())
	root.AddCommand(newAuditCommand())
	root.AddCommand(newDemoCommand())
	root.AddCommand(newPrepareCommand())
	root.AddCommand(newLiveCommand())
	root.AddCommand(newLoadCommand())
	root.AddCommand(newReplayCommand())
	root.AddCommand(newBenchCommand())
	root.AddCommand(newAccuracyCommand())
	root.AddCommand(newWireCommand())
	return root
}
