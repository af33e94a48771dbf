// Command kilntrace explains failures of a distributed application from passive captures.
package main

import (
	"cmp"
	"fmt"
	"os"
	"runtime/debug"

	"github.com/spf13/cobra"

	"kilntrace/internal/frontend/cli"
	"kilntrace/internal/model"
)

// releaseVersion is set by scripts/release.sh. Other builds report the version that Go derives.
var releaseVersion string

func main() {
	// By default a panic or a fatal error exits with status 2, which here means bad input and stops a service for good.
	debug.SetTraceback("crash")
	os.Exit(cli.Execute(newRootCommand()))
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{Use: "kilntrace", Short: "Explain failures from passive captures"}
	if build, found := debug.ReadBuildInfo(); found {
		root.Version = fmt.Sprintf("%s, solver revision %d", cmp.Or(releaseVersion, build.Main.Version), model.SolverRevision)
	}
	root.AddCommand(newCollectorCommand(), newInitCommand(), newStatusCommand(), newHoldCommand(), newEpochCommand(),
		newDecommissionCommand(), newRevokeCommand(), newAuditCommand())
	root.AddCommand(newModelCommand())
	root.AddCommand(newAgentCommand(), newCaptureCommand())
	root.AddCommand(newExplainCommand())
	root.AddCommand(newIncidentsCommand(), newSearchCommand(), newTimelineCommand(), newExportCommand(), newVerifyCommand(), newServeCommand())
	registerCompletions(root)
	return root
}
