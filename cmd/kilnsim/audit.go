package main

import (
	"fmt"
	"io"
	"os"
	"runtime/pprof"
	"time"

	"github.com/spf13/cobra"

	"kilntrace/internal/engine/infer"
	"kilntrace/internal/sim/audit"
	"kilntrace/internal/sim/scenario"
)

func newAuditCommand() *cobra.Command {
	var options scenario.Options
	var solverOptions infer.Options
	var duration time.Duration
	var showDetails bool
	var profilePath string
	command := &cobra.Command{
		Use:   "audit",
		Short: "Measure the per-host solver alone: wrong runs, search errors, calibration and speed",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			plan, err := scenario.Build(options)
			if err != nil {
				return err
			}
			if profilePath != "" {
				file, err := os.Create(profilePath)
				if err != nil {
					return err
				}
				defer file.Close()
				if err := pprof.StartCPUProfile(file); err != nil {
					return err
				}
				defer pprof.StopCPUProfile()
			}
			details := io.Discard
			if showDetails {
				details = command.OutOrStdout()
			}
			report, err := audit.Run(command.Context(), plan, solverOptions, duration, details)
			if err != nil {
				return err
			}
			_, err = fmt.Fprint(command.OutOrStdout(), report)
			return err
		},
	}
	flags := command.Flags()
	addScenarioFlags(command, &options)
	flags.DurationVar(&duration, "duration", time.Second, "simulated time in which the audited runs start")
	flags.BoolVar(&solverOptions.Greedy, "greedy", false, "use the greedy baseline instead of the joint solver")
	flags.StringSliceVar(&solverOptions.DisabledEvidence, "disable-evidence", nil, "kinds of evidence to ignore")
	flags.BoolVar(&showDetails, "details", false, "print the differing steps of each wrong run")
	flags.StringVar(&profilePath, "cpu-profile", "", "write a CPU profile to this file")
	return command
}
