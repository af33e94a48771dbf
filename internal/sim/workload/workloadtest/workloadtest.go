// Package workloadtest opens a workload directory for tests that run the product inside their process.
package workloadtest

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"kilntrace/internal/agent"
	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timespec"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model"
	"kilntrace/internal/model/learn"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/score"
	"kilntrace/internal/sim/truth"
	"kilntrace/internal/sim/workload"
)

// Workload is a workload directory with its model built and its captures open.
type Workload struct {
	Directory string
	Model     *model.Model
	Captures  *capture.Directory
}

// Simulate writes a workload to a temporary directory and opens it.
func Simulate(t testing.TB, options scenario.Options) *Workload {
	t.Helper()
	plan, err := scenario.Build(options)
	testutil.NoError(t, err)
	directory := t.TempDir()
	_, err = workload.Write(t.Context(), plan, directory)
	testutil.NoError(t, err)
	return Open(t, directory)
}

// Open opens the workload in directory. It skips the test if directory is absent.
func Open(t testing.TB, directory string) *Workload {
	t.Helper()
	if _, err := os.Stat(directory); err != nil {
		t.Skipf("the workload is absent: %v", err)
	}
	files := learn.Files{
		Protocol: filepath.Join(directory, workload.ProtocolFile), Deployment: filepath.Join(directory, workload.DeploymentFile),
		Structure: filepath.Join(directory, workload.StructureFile), Profiles: []string{filepath.Join(directory, workload.ProfileFile)},
	}
	if _, err := os.Stat(files.Structure); err != nil {
		files.Structure = ""
	}
	built, _, err := learn.BuildFromFiles(files, model.Parameters{})
	testutil.NoError(t, err)
	captures, err := built.Deployment.OpenCaptures(filepath.Join(directory, workload.CaptureDirectory))
	testutil.NoError(t, err)
	t.Cleanup(func() { captures.Close() })
	return &Workload{directory, built, captures}
}

// OpenOrSimulate is Open, or Simulate if directory is "".
func OpenOrSimulate(t testing.TB, directory string, options scenario.Options) *Workload {
	t.Helper()
	if directory == "" {
		return Simulate(t, options)
	}
	return Open(t, directory)
}

// ReadQueries returns the queries in one of the workload's files.
func (w *Workload) ReadQueries(t testing.TB, fileName string) []trace.Query {
	t.Helper()
	queries, _, err := query.ReadQueries(filepath.Join(w.Directory, fileName), timespec.Parser{Location: time.UTC})
	if err != nil || len(queries) == 0 {
		t.Fatalf("%s holds %d queries; error: %v", fileName, len(queries), err)
	}
	return queries
}

// ImportHosts uploads the captures of hosts to the collectors at addresses.
func (w *Workload) ImportHosts(t testing.TB, addresses, hosts []string) {
	t.Helper()
	uploader, err := api.NewUploader(addresses, nil)
	testutil.NoError(t, err)
	defer uploader.Close()
	for _, host := range hosts {
		recording, err := w.Captures.Recording(host)
		testutil.NoError(t, err)
		testutil.NoError(t, agent.Import(t.Context(), recording, agent.ImportConfig{Config: agent.Config{Host: host, Uploader: uploader}}))
	}
}

// NewEngine returns an engine with the workload's model that reads source.
func (w *Workload) NewEngine(t testing.TB, source capture.Source, options query.Options) *query.Engine {
	t.Helper()
	engine, err := query.NewEngine(w.Model, source, options)
	testutil.NoError(t, err)
	return engine
}

// ScoreQueries answers the queries in one of the workload's files with engine, and scores the answers.
func (w *Workload) ScoreQueries(t testing.TB, engine *query.Engine, fileName string) *score.Report {
	t.Helper()
	var answers bytes.Buffer
	for _, request := range w.ReadQueries(t, fileName) {
		testutil.NoError(t, Explain(t, engine, request).WriteJSON(&answers))
	}
	truthFile, err := truth.Load(filepath.Join(w.Directory, workload.TruthFile))
	testutil.NoError(t, err)
	var scorer score.Scorer
	testutil.NoError(t, scorer.AddAnswers(truthFile, fileName, &answers, "answers"))
	return &scorer.Report
}

// Explain returns engine's answer to request, and fails the test on an error.
func Explain(t testing.TB, engine *query.Engine, request trace.Query) *trace.Answer {
	t.Helper()
	answer, err := engine.Explain(t.Context(), request)
	testutil.NoError(t, err)
	return answer
}
