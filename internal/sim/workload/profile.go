package workload

import (
	"context"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/sim/app"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/simulate"
	"kilntrace/internal/sim/truth"
)

const (
	profileAge     = 7 * 24 * time.Hour
	tracesPerWrite = 1024
)

type profileLine struct {
	ID          string            `json:"id"`
	Parent      *string           `json:"parent"`
	Kind        app.Kind          `json:"kind"`
	Type        string            `json:"type"`
	From        string            `json:"from"`
	FromClass   string            `json:"from_class"`
	FromHost    string            `json:"from_host"`
	To          string            `json:"to"`
	ToClass     string            `json:"to_class"`
	ToHost      string            `json:"to_host"`
	SendTime    int64             `json:"send_ns"`
	ReceiveTime *int64            `json:"receive_ns"`
	Fields      map[string]uint64 `json:"fields"`
	Failure     bool              `json:"failure,omitempty"` // only of a type that the protocol lacks
}

// simulateProfile simulates the profiled system, with a seed and clocks of its own.
func simulateProfile(plan *scenario.Plan) (*simulate.Result, error) {
	start := captureStart - int64(profileAge)
	conditions := simulate.Conditions{Skew: plan.Conditions.Skew, Drift: plan.Conditions.Drift, SendDelay: plan.Conditions.SendDelay}
	if !plan.SpansOnly { // a retransmission outlasts most timeouts
		conditions.TCPLoss = plan.Conditions.TCPLoss
	}
	return simulate.Run(context.Background(), plan.Profiled, simulate.Config{
		Conditions: conditions,
		Span:       timeline.Range{Start: start, End: start + int64(float64(plan.ProfileMessages)/plan.ProfiledRate*1e9)},
		Seed:       ^plan.Seed, KeepAll: true,
	})
}

// WriteProfile writes every step of result to the profile of directory.
func WriteProfile(directory string, system *app.System, result *simulate.Result) error {
	return writeFile(filepath.Join(directory, ProfileFile), func(writer io.Writer) error {
		return writeProfileLines(writer, system, result)
	})
}

func writeProfileLines(writer io.Writer, system *app.System, result *simulate.Result) error {
	var lines []profileLine
	for traces := range slices.Chunk(result.Traces, tracesPerWrite) {
		lines = lines[:0]
		for _, trace := range traces {
			for _, step := range trace.Steps {
				lines = append(lines, newProfileLine(system, result.Clocks, step))
			}
		}
		if err := truth.WriteLines(writer, lines); err != nil {
			return err
		}
	}
	return nil
}

func formatProfileID(step *simulate.Step) string {
	return fmt.Sprintf("m%d.%d", step.Trace.ID, step.Index)
}

func newProfileLine(system *app.System, clocks []simulate.Clock, step *simulate.Step) profileLine {
	from, to := &system.Components[step.From], &system.Components[step.To]
	line := profileLine{
		ID: formatProfileID(step), Kind: step.Type.Kind, Type: step.Type.Name,
		From: from.Name, FromClass: from.Class, FromHost: system.Hosts[from.Host].Name,
		To: to.Name, ToClass: to.Class, ToHost: system.Hosts[to.Host].Name,
		SendTime: clocks[from.Host].ReadAt(step.SendTime), Fields: step.DescribeFields(),
		Failure: step.Type.Failure && step.Type.Protocol == nil,
	}
	if parent := step.FindParent(); parent != nil {
		line.Parent = new(formatProfileID(parent))
	}
	if step.ReceiveTime != 0 {
		line.ReceiveTime = new(clocks[to.Host].ReadAt(step.ReceiveTime))
	}
	return line
}
