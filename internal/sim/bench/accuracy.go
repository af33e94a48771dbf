package bench

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"kilntrace/internal/base/input"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/score"
	"kilntrace/internal/sim/testbed"
	"kilntrace/internal/sim/workload"
)

// The kinds of model for a simulated workload.
const (
	StructureModel = "structure" // from the scenario's structure and profile
	SpansModel     = "spans"     // see scenario.Options.SpansOnly
)

// Matrix selects the workloads of an accuracy measurement: every combination of a scenario, an application, a kind of model
// and a seed, and the given directories.
type Matrix struct {
	Options                 scenario.Options // the size of the simulated workloads
	Scenarios, Applications []string
	Models                  []string // StructureModel or SpansModel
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
	for _, kind := range matrix.Models {
		if kind != StructureModel && kind != SpansModel {
			return nil, input.Errorf("unknown kind of model %q; expected %s or %s", kind, StructureModel, SpansModel)
		}
	}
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
			for _, kind := range m.Models {
				row, options := &Row{Name: scenarioName + ", " + application}, m.Options
				options.Scenario, options.Application, options.SpansOnly = scenarioName, application, kind == SpansModel
				if options.SpansOnly {
					row.Name += ", " + SpansModel
				}
				table, cells = append(table, row), append(cells, m.listSeedCells(row, options, parentDirectory)...)
			}
		}
	}
	for _, directory := range m.Workloads {
		for _, profile := range []struct{ kind, suffix, name string }{
			{StructureModel, "", workload.ProfileFile}, {StructureModel, " from spans", workload.SpanDirectory},
			{SpansModel, ", " + SpansModel, workload.SpansOnlyDirectory},
		} {
			_, err := os.Stat(filepath.Join(directory, profile.name))
			if slices.Contains(m.Models, profile.kind) && (err == nil || profile.name != workload.SpanDirectory) {
				row := &Row{Name: filepath.Base(directory) + profile.suffix}
				table, cells = append(table, row), append(cells, cell{row: row, name: row.Name, directory: directory, profileName: profile.name})
			}
		}
	}
	return table, cells
}

func (m *Matrix) listSeedCells(row *Row, options scenario.Options, parentDirectory string) (cells []cell) {
	for _, seed := range m.Seeds {
		options.Seed = uint64(seed)
		name := fmt.Sprintf("%s-%d", strings.ReplaceAll(row.Name, ", ", "-"), seed)
		cells = append(cells, cell{row, name, filepath.Join(parentDirectory, filepath.Base(name)), workload.ProfileFile, new(options)})
	}
	return cells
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
