package main

import (
	"errors"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"kilntrace/internal/frontend/cli"
	"kilntrace/internal/sim/bench"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/testbed"
)

type accuracyFlags struct {
	matrix                    bench.Matrix
	location                  testbed.Workspace
	format                    cli.Format
	plotPath                  string
	wrongCauses, showsTargets bool
}

func newAccuracyCommand() *cobra.Command {
	var options accuracyFlags
	command := &cobra.Command{
		Use:   "accuracy [WORKLOAD...]",
		Short: "Tabulate accuracy over scenarios, applications and seeds, and over workload directories",
		Example: `  kilnsim accuracy --scenarios all --seeds 101,102 --plot calibration.svg
  kilnsim accuracy --wrong-causes my-workload`,
		RunE: options.runMatrix,
	}
	addSizeFlags(command, &options.matrix.Options)
	addCaptureFlags(command, &options.matrix.Options)
	addTapFlag(command, &options.matrix.Options)
	addWorkspaceFlags(command, &options.location.Kilntrace, &options.location.Directory)
	options.format.Register(command)
	flags := command.Flags()
	flags.StringSliceVar(&options.matrix.Scenarios, "scenarios", nil,
		"scenario `NAMES`; outages for no-fault and those with faults; or all (default: full,storm,few-fields if there is no WORKLOAD)")
	flags.StringSliceVar(&options.matrix.Applications, "applications", []string{"signalling", "random"}, "application `NAMES`")
	flags.StringSliceVar(&options.matrix.Models, "models", []string{bench.StructureModel},
		"model `KINDS`: structure, or spans for one without a structure or a profiled timeout")
	flags.UintSliceVar(&options.matrix.Seeds, "seeds", []uint{1}, "`SEEDS`, whose counts are summed")
	flags.IntVar(&options.matrix.Concurrency, "jobs", 2, "number of workloads to measure at once")
	flags.StringVar(&options.plotPath, "plot", "", "write a calibration plot of all answers to this SVG `FILE`")
	flags.BoolVar(&options.showsTargets, "targets", false, "print only the metrics of the targets for outages, and which of those each row misses")
	flags.BoolVar(&options.wrongCauses, "wrong-causes", false,
		"print the true (-) and the stated (+) path of each wrong cause to standard error")
	return command
}

func (f *accuracyFlags) runMatrix(command *cobra.Command, workloads []string) error {
	matrix := f.matrix
	matrix.Workloads = workloads
	matrix.Progress = command.ErrOrStderr()
	if f.wrongCauses {
		matrix.WrongCauses = command.ErrOrStderr()
	}
	if slices.Contains(matrix.Scenarios, "all") {
		matrix.Scenarios = scenario.ListNames()
	} else if index := slices.Index(matrix.Scenarios, "outages"); index >= 0 {
		matrix.Scenarios = slices.Replace(matrix.Scenarios, index, index+1, append([]string{scenario.NoFault}, scenario.ListOutageNames()...)...)
	} else if len(matrix.Scenarios)+len(workloads) == 0 {
		matrix.Scenarios = []string{"full", "storm", "few-fields"}
	}
	workspace, err := testbed.OpenWorkspace(command.Context(), f.location.Kilntrace, f.location.Directory)
	if err != nil {
		return err
	}
	defer workspace.Close()
	table, err := bench.MeasureAccuracy(command.Context(), workspace, matrix)
	total := table.SumRows().Accuracy
	if f.plotPath != "" {
		err = errors.Join(err, os.WriteFile(f.plotPath, bench.PlotCalibration(&total), 0o644))
	}
	if f.showsTargets {
		return errors.Join(err, writeReport(command, f.format, bench.OutageTable(table), total.ViolationCount))
	}
	return errors.Join(err, writeReport(command, f.format, table, total.ViolationCount))
}
