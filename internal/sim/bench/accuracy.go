package bench

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/score"
	"kilntrace/internal/sim/testbed"
	"kilntrace/internal/sim/workload"
)

// Matrix selects the workloads of an accuracy measurement: every combination of a scenario, an application
// and a seed, and the given directories.
type Matrix struct {
	Options                 scenario.Options // the size of the simulated workloads
	Scenarios, Applications []string
	Seeds                   []uint
	Workloads               []string
	Concurrency             int
	Progress                io.Writer
	WrongCauses             io.Writer // if not nil, it receives the wrong causes of each workload under its name
}

// cell is one workload of a row.
type cell struct {
	row         *Row
	name        string
	directory   string
	profileName string            // an entry of directory
	options     *scenario.Options // if not nil, the directory is simulated first
}

// MeasureAccuracy answers the failure queries of every workload from its capture files. Simulated
// workloads stay in the workspace only if that is not temporary. With an error, the table holds the other workloads.
func MeasureAccuracy(ctx context.Context, workspace *testbed.Workspace, matrix Matrix) (Table, error) {
	table, cells := matrix.listCells(workspace.Directory)
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(max(1, matrix.Concurrency))
	for index, current := range cells {
		group.Go(func() error {
			modelPath := filepath.Join(workspace.Directory, fmt.Sprintf("%d-%s.model", index, current.name))
			var wrongCauses bytes.Buffer
			report, cost, err := current.measureAccuracy(ctx, workspace, modelPath, &wrongCauses)
			if err != nil {
				return fmt.Errorf("%s: %w", current.name, err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			current.row.addWorkload(current.name, &report, cost.CPUTime)
			if matrix.WrongCauses != nil {
				fmt.Fprintf(matrix.WrongCauses, "# %s\n%v", current.name, &wrongCauses)
			}
			fmt.Fprintf(matrix.Progress, "%s: stated-cause %v, confident causes wrong %v, exact %v, violations %d\n", current.name,
				report.Metrics[score.StatedCause], report.Metrics[score.ConfidentCausesWrong],
				report.Metrics[score.Exact], report.ViolationCount)
			return nil
		})
	}
	return table, group.Wait()
}

func (m *Matrix) listCells(parentDirectory string) (table Table, cells []cell) {
	for _, scenarioName := range m.Scenarios {
		for _, application := range m.Applications {
			row := &Row{Name: scenarioName + ", " + application}
			table = append(table, row)
			for _, seed := range m.Seeds {
				options := m.Options
				name := fmt.Sprintf("%s-%s-%d", scenarioName, application, seed)
				options.Scenario = scenarioName
				options.Application = application
				options.Seed = uint64(seed)
				cells = append(cells, cell{
					row:         row,
					name:        name,
					directory:   filepath.Join(parentDirectory, filepath.Base(name)),
					profileName: workload.ProfileFile,
					options:     &options,
				})
			}
		}
	}
	for _, directory := range m.Workloads {
		addRow := func(name, profileName string) {
			row := &Row{Name: name}
			table = append(table, row)
			cells = append(cells, cell{row: row, name: name, directory: directory, profileName: profileName, options: nil})
		}
		addRow(filepath.Base(directory), workload.ProfileFile)
		if _, err := os.Stat(filepath.Join(directory, workload.SpanDirectory)); err == nil {
			addRow(filepath.Base(directory)+" from spans", workload.SpanDirectory)
		}
	}
	return table, cells
}

func (c cell) measureAccuracy(
	ctx context.Context, workspace *testbed.Workspace, modelPath string, wrongCauses io.Writer,
) (report score.Report, cost Cost, err error) {
	if c.options != nil {
		if err := simulateWorkload(ctx, *c.options, c.directory); err != nil {
			return report, cost, err
		}
		if workspace.IsTemporary {
			defer os.RemoveAll(c.directory)
		}
	}
	opened := &subject{workspace.Kilntrace, c.directory, modelPath}
	args := slices.Concat([]string{"model", "build", "--output", modelPath}, workload.ListModelFlags(c.directory, c.profileName))
	if _, err := workspace.Kilntrace.Run(ctx, args...); err != nil {
		return report, cost, err
	}
	answers, cost, err := opened.explainOffline(ctx, workload.QueriesFile)
	if err == nil {
		report, err = opened.scoreAnswers(workload.QueriesFile, answers, wrongCauses)
	}
	return report, cost, err
}
