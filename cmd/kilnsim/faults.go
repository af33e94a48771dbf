package main

import (
	"context"
	"encoding/json"
	"os"
	"runtime"
	"strings"

	"github.com/spf13/cobra"

	"kilntrace/internal/base/input"
	"kilntrace/internal/frontend/cli"
	"kilntrace/internal/sim/faults"
	"kilntrace/internal/sim/testbed"
)

func newFaultsCommand() *cobra.Command {
	var campaign faults.Campaign
	var mutant string
	var format cli.Format
	command := &cobra.Command{
		Use:     "faults",
		Short:   "Run seeded fault schedules on real processes, and check the history against the promises",
		Example: "  kilnsim faults --schedules 500\n  kilnsim faults --faults power-loss-all --mutant skip-fsync --schedules 3",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if campaign.ScheduleCount < 1 || campaign.Parallelism < 1 {
				return input.Errorf("--schedules %d and --parallel %d must be positive", campaign.ScheduleCount,
					campaign.Parallelism)
			}
			if campaign.Directory, err = os.MkdirTemp("", "kilnsim-faults-"); err != nil {
				return err
			}
			campaign.Progress = command.ErrOrStderr()
			violationCount := 0
			defer func() {
				if violationCount == 0 {
					os.RemoveAll(campaign.Directory)
				} else {
					command.PrintErrf("the histories and logs of the failed schedules are in %s\n", campaign.Directory)
				}
			}()
			if err := prepareCampaign(command.Context(), &campaign, mutant); err != nil {
				return err
			}
			report, err := campaign.Run(command.Context())
			if err != nil {
				return err
			}
			violationCount = report.CountViolations()
			return writeReport(command, format, report, violationCount)
		},
	}
	flags := command.Flags()
	flags.Uint64Var(&campaign.FirstSeed, "seed", 1, "seed of the first schedule")
	flags.IntVar(&campaign.ScheduleCount, "schedules", len(faults.ListKinds()),
		"number of schedules, with consecutive seeds")
	flags.IntVar(&campaign.Parallelism, "parallel", runtime.NumCPU(), "number of schedules that run at once")
	flags.StringSliceVar(&campaign.Kinds, "faults", nil,
		"the `KINDS` of fault in every schedule (default: by seed): none, "+strings.Join(faults.ListKinds(), ", "))
	flags.StringVar(&campaign.LateKind, "late-fault", "",
		"the `KIND` of fault that follows presolving (default: by seed; none with --faults)")
	flags.StringVar((*string)(&campaign.Previous), "previous", "",
		"`PATH` of an earlier kilntrace, which builds the models and runs each process until its first restart")
	flags.IntVar(&campaign.CollectorCount, "collectors", 0, "number of collectors (default: 3 to 6, by seed)")
	flags.StringSliceVar(&campaign.Fixtures, "fixture", nil,
		"`DIR` from 'faults prepare' (default: three small workloads)")
	flags.StringVar(&mutant, "mutant", "",
		"test a build with the defect `NAME`, from the source tree: "+strings.Join(faults.ListMutants(), ", "))
	format.Register(command)
	command.AddCommand(newFaultsJobCommand(), newFaultsPrepareCommand(), newFaultsHostCommand(), newFaultsUserCommand(),
		newFaultsCheckCommand())
	return command
}

// prepareCampaign finds or builds the programs and the fixtures.
func prepareCampaign(ctx context.Context, campaign *faults.Campaign, mutant string) error {
	if err := faults.CheckSupport(); err != nil {
		return err
	}
	executable, err := os.Executable()
	campaign.Kilnsim = testbed.Program(executable)
	if err == nil {
		campaign.Kilntrace, err = testbed.FindKilntrace(ctx, campaign.Directory)
	}
	if err == nil && len(campaign.Fixtures) == 0 {
		campaign.Fixtures, err = faults.WriteDefaultFixtures(ctx, campaign.Kilntrace, campaign.Previous, campaign.Directory)
	}
	if err == nil && mutant != "" {
		campaign.Kilntrace, err = faults.BuildMutant(ctx, mutant, campaign.Directory)
	}
	return err
}

func newFaultsJobCommand() *cobra.Command {
	return &cobra.Command{
		Use:    "job JSON",
		Short:  "Run one schedule, inside the namespaces that 'faults' has created",
		Hidden: true,
		Args:   cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			var job faults.Job
			if err := json.Unmarshal([]byte(args[0]), &job); err != nil {
				return &input.Error{Err: err}
			}
			report, err := job.Run(command.Context())
			if err != nil {
				return err
			}
			return json.NewEncoder(command.OutOrStdout()).Encode(report)
		},
	}
}
