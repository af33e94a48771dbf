package bench

import (
	"bytes"
	"context"
	"io"
	"path/filepath"
	"time"

	"kilntrace/internal/sim/score"
	"kilntrace/internal/sim/testbed"
	"kilntrace/internal/sim/truth"
	"kilntrace/internal/sim/workload"
)

// Cost is what one command took.
type Cost struct {
	Elapsed    time.Duration `json:"elapsed_ns"`
	CPUTime    time.Duration `json:"cpu_ns"`
	PeakMemory int64         `json:"peak_memory_bytes"`
}

// subject is a workload directory with the model built from it.
type subject struct {
	kilntrace            testbed.Program
	directory, modelPath string
}

func (s *subject) locateFile(name string) string { return filepath.Join(s.directory, name) }

// explainOffline answers a query file from the capture files.
func (s *subject) explainOffline(ctx context.Context, queryFile string) ([]byte, Cost, error) {
	start := time.Now()
	answers, usage, err := s.kilntrace.Measure(ctx, "explain", "--model", s.modelPath,
		"--captures", s.locateFile(workload.CaptureDirectory), "--queries", s.locateFile(queryFile), "--format", "json")
	return answers, Cost{time.Since(start), usage.CPUTime, usage.PeakMemory}, testbed.IgnoreIncomplete(err)
}

func (s *subject) scoreAnswers(queryFile string, answers []byte, wrongCauses io.Writer) (score.Report, error) {
	file, err := truth.Load(s.locateFile(workload.TruthFile))
	if err != nil {
		return score.Report{}, err
	}
	scorer := score.Scorer{WrongCauses: wrongCauses}
	err = scorer.AddAnswers(file, queryFile, bytes.NewReader(answers), "the answers")
	return scorer.Report, err
}
