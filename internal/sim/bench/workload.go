package bench

import (
	"bytes"
	"context"
	"os"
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
	truth                *truth.File
}

func openSubject(kilntrace testbed.Program, directory, modelPath string) (*subject, error) {
	file, err := truth.Load(filepath.Join(directory, workload.TruthFile))
	return &subject{kilntrace, directory, modelPath, file}, err
}

func (s *subject) locateFile(name string) string { return filepath.Join(s.directory, name) }

// listQueryFiles returns the names of the query files that exist and are not empty.
func (s *subject) listQueryFiles() (names []string) {
	for _, name := range []string{workload.QueriesFile, workload.WindowQueriesFile} {
		if info, err := os.Stat(s.locateFile(name)); err == nil && info.Size() > 0 {
			names = append(names, name)
		}
	}
	return names
}

// explainOffline answers a query file from the capture files.
func (s *subject) explainOffline(ctx context.Context, queryFile string) ([]byte, Cost, error) {
	start := time.Now()
	answers, usage, err := s.kilntrace.Measure(ctx, "explain", "--model", s.modelPath,
		"--captures", s.locateFile(workload.CaptureDirectory), "--queries", s.locateFile(queryFile), "--format", "json")
	return answers, Cost{time.Since(start), usage.CPUTime, usage.PeakMemory}, testbed.IgnoreIncomplete(err)
}

func (s *subject) scoreAnswers(queryFile string, answers []byte) (score.Report, error) {
	var scorer score.Scorer
	err := scorer.AddAnswers(s.truth, queryFile, bytes.NewReader(answers), "the answers")
	return scorer.Report, err
}
