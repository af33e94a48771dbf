package bench

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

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
	ModelArgs               []string // added to model build
	Concurrency             int
	Progress                io.Writer
}

// Row holds the counts of a directory, or those of one scenario and application over all seeds.
type Row struct {
	Name     string        `json:"name"`
	Accuracy score.Report  `json:"accuracy"`
	CPUTime  time.Duration `json:"explain_cpu_ns"`
}

// Table is the result of an accuracy measurement.
type Table []*Row

// cell is one workload of a row.
type cell struct {
	row       *Row
	name      string
	directory string
	options   *scenario.Options // if not nil, the directory is simulated first
}

// MeasureAccuracy answers the failure queries of every workload from its capture files. Simulated
// workloads stay in the workspace only if that is not temporary.
func MeasureAccuracy(ctx context.Context, workspace *testbed.Workspace, matrix Matrix) (Table, error) {
	table, cells := matrix.listCells(workspace.Directory)
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(1, matrix.Concurrency))
	for index, current := range cells {
		group.Go(func() error {
			modelPath := filepath.Join(workspace.Directory, fmt.Sprintf("%d-%s.model", index, current.name))
			report, cost, err := current.measureAccuracy(ctx, workspace, modelPath, matrix.ModelArgs)
			if err != nil {
				return fmt.Errorf("%s: %w", current.name, err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			current.row.Accuracy.Merge(&report)
			current.row.CPUTime += cost.CPUTime
			fmt.Fprintf(matrix.Progress, "%s: root-cause %v, exact %v, violations %d\n",
				current.name, report.Metrics[score.RootCause], report.Metrics[score.Exact], report.ViolationCount)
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
				options, name := m.Options, fmt.Sprintf("%s-%s-%d", scenarioName, application, seed)
				options.Scenario, options.Application, options.Seed = scenarioName, application, uint64(seed)
				cells = append(cells, cell{row, name, filepath.Join(parentDirectory, filepath.Base(name)), &options})
			}
		}
	}
	for _, directory := range m.Workloads {
		row := &Row{Name: filepath.Base(directory)}
		table, cells = append(table, row), append(cells, cell{row, row.Name, directory, nil})
	}
	return table, cells
}

func (c cell) measureAccuracy(ctx context.Context, workspace *testbed.Workspace, modelPath string, modelArgs []string) (report score.Report, cost Cost, err error) {
	if c.options != nil {
		if err := simulateWorkload(ctx, *c.options, c.directory); err != nil {
			return report, cost, err
		}
		if workspace.IsTemporary {
			defer os.RemoveAll(c.directory)
		}
	}
	opened := &subject{workspace.Kilntrace, c.directory, modelPath}
	if err := workspace.Kilntrace.BuildModel(ctx, c.directory, modelPath, modelArgs...); err != nil {
		return report, cost, err
	}
	answers, cost, err := opened.explainOffline(ctx, workload.QueriesFile)
	if err == nil {
		report, err = opened.scoreAnswers(workload.QueriesFile, answers)
	}
	return report, cost, err
}

// SumRows returns a row with the counts of all rows.
func (t Table) SumRows() *Row {
	total := &Row{Name: "all"}
	for _, row := range t {
		total.Accuracy.Merge(&row.Accuracy)
		total.CPUTime += row.CPUTime
	}
	return total
}

var tableMetrics = []string{
	score.RootCause, score.StatedCause, score.Exact, score.RequestLink, score.HiddenPrecision, score.HiddenRecall, score.Confident,
	score.ConfidentTracesWrong, score.ConfidentSteps, score.ConfidentStepsWrong, score.Complete,
}

// String returns the table in Markdown.
func (t Table) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "| workload | traces | %s | violations | CPU s |\n|%s\n",
		strings.Join(tableMetrics, " | "), strings.Repeat("---|", len(tableMetrics)+4))
	for _, row := range append(t, t.SumRows()) {
		fmt.Fprintf(&text, "| %s | %d |", row.Name, row.Accuracy.Metrics[score.Exact].Total)
		for _, metric := range tableMetrics {
			fmt.Fprintf(&text, " %s |", row.Accuracy.Metrics[metric].FormatPercent())
		}
		fmt.Fprintf(&text, " %d | %.1f |\n", row.Accuracy.ViolationCount, row.CPUTime.Seconds())
	}
	return text.String()
}
