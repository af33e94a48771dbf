package main

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"kilntrace/internal/frontend/cli"
	"kilntrace/internal/sim/faults"
	"kilntrace/internal/sim/faults/fixture"
	"kilntrace/internal/sim/faults/history"
	"kilntrace/internal/sim/faults/probe"
	"kilntrace/internal/sim/faults/verify"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/testbed"
)

func markRequired(command *cobra.Command, names ...string) {
	for _, name := range names {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
}

func newFaultsPrepareCommand() *cobra.Command {
	var options scenario.Options
	var mutant string
	command := &cobra.Command{
		Use:   "prepare FIXTURE",
		Short: "Write a fixture directory: a workload, two models and credentials",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			kilntrace, err := testbed.FindKilntrace(command.Context(), args[0])
			if err != nil {
				return err
			}
			if err := fixture.Write(command.Context(), kilntrace, options, args[0]); err != nil || mutant == "" {
				return err
			}
			_, err = faults.BuildMutant(command.Context(), mutant, args[0])
			return err
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Scenario, "scenario", "full", "as for 'simulate'")
	flags.IntVar(&options.HostCount, "hosts", 14, "number of captured hosts")
	flags.Float64Var(&options.HostRate, "host-rate", scenario.MinHostRate, "mean messages per second and host")
	flags.DurationVar(&options.Duration, "duration", time.Minute, "length of the captures")
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the workload")
	flags.StringVar(&mutant, "mutant", "", "also build FIXTURE/`NAME`/kilntrace, which has that defect")
	return command
}

// probeFlags are the flags of the commands that record one machine's part of a history.
type probeFlags struct {
	config probe.Config
	start  time.Time
}

func (f *probeFlags) newCommand(use, short string, runProbe func(context.Context) error) *cobra.Command {
	command := &cobra.Command{
		Use: use, Short: short, Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, args []string) (err error) {
			if f.config.Fixture, err = fixture.Open(args[0]); err != nil {
				return err
			}
			defer f.config.Fixture.Close()
			f.config.LogDirectory = args[1]
			if f.config.Recorder, err = history.NewRecorder(args[1]); err != nil {
				return err
			}
			return errors.Join(runProbe(command.Context()), f.config.Recorder.Close())
		},
	}
	command.Flags().StringSliceVar(&f.config.Collectors, "collectors", nil,
		"`ADDRESS`es (IP:PORT) of all collectors, as they advertise them")
	command.Flags().TimeVar(&f.start, "start", time.Time{}, []string{time.RFC3339},
		"`TIME` (RFC 3339) at which the replay starts, equal on all machines")
	markRequired(command, "collectors", "start")
	return command
}

func newFaultsHostCommand() *cobra.Command {
	var options probeFlags
	var hostIndex int
	var spoolDirectory string
	command := options.newCommand("host FIXTURE HISTORY",
		"Replay one host's capture to an agent, and record its uploads", func(ctx context.Context) (err error) {
			if options.config.Kilntrace, err = testbed.FindKilntrace(ctx, options.config.LogDirectory); err != nil {
				return err
			}
			return probe.RunHost(ctx, &options.config, hostIndex, spoolDirectory, options.start)
		})
	command.Flags().IntVar(&hostIndex, "index", 0, "index of the host in the fixture, from 0")
	command.Flags().StringVar(&spoolDirectory, "spool-dir", "",
		"`DIR` of the agent's spool; a restart uses the same one")
	markRequired(command, "index", "spool-dir")
	return command
}

func newFaultsUserCommand() *cobra.Command {
	var options probeFlags
	var seed uint64
	command := options.newCommand("user FIXTURE HISTORY",
		"Publish the models, query during the replay, and audit the collectors after it",
		func(ctx context.Context) error {
			return probe.RunUser(ctx, &options.config, seed, options.start)
		})
	command.Flags().Uint64Var(&seed, "seed", 1, "seed of the queries")
	return command
}

func newFaultsCheckCommand() *cobra.Command {
	var format cli.Format
	command := &cobra.Command{
		Use:   "check FIXTURE HISTORY",
		Short: "Check the history files in a directory tree against the promises",
		Args:  cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, args []string) error {
			workload, err := fixture.Open(args[0])
			if err != nil {
				return err
			}
			defer workload.Close()
			events, err := history.Load(args[1])
			if err != nil {
				return err
			}
			report, err := verify.Check(command.Context(), workload, events)
			if err != nil {
				return err
			}
			return writeReport(command, format, report, report.CountViolations())
		},
	}
	format.Register(command)
	return command
}
