package kilnsim

import (
	"archive/zip"
	"os"
	"path/filepath"
	"testing"

	"github.com/klauspost/compress/zstd"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/sim/score"
)

// measureRoutes returns the rows of a recording of examples/routes: one for profile.jsonl and one for the spans.
func measureRoutes(t *testing.T, directory string) []accuracyRow {
	rows := measureAccuracy(t, directory)
	if len(rows) != 2 {
		t.Fatalf("got %d rows, expected 2", len(rows))
	}
	return rows
}

// testdata/routes.zip is the workload of `kilnsim record --application routes --seed 101 --duration 20s --queries 100000` on a loaded
// machine. Each stall of a machine adds failures that are hard to explain, so only a stored recording has a repeatable score.
func TestAccuracyOfRecordedApplication(t *testing.T) {
	t.Parallel()
	archive, err := zip.OpenReader(filepath.Join("testdata", "routes.zip"))
	testutil.NoError(t, err)
	defer archive.Close()
	archive.RegisterDecompressor(zstd.ZipMethodWinZip, zstd.ZipDecompressor())
	directory := t.TempDir()
	testutil.NoError(t, os.CopyFS(directory, archive))
	for _, row := range measureRoutes(t, directory) {
		row.checkLimits(t, limits{score.StatedCause: 0.96, score.ConfidentCauses: 0.85, score.Exact: 0.94, score.LockHolder: 0.95}, 1)
	}
}

// The run is in real time, so the test checks nothing that depends on the load of the machine.
func TestNewRecordingOfRealApplicationHasNoViolation(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("network namespaces need root")
	}
	directory := t.TempDir()
	runKilnsim(t, "record", "--application", "routes", "--routes-source", filepath.Join("..", "..", "examples", "routes"),
		"--seed", "101", "--duration", "20s", "--queries", "100000", "--output", directory)
	for _, row := range measureRoutes(t, directory) {
		if count := row.Accuracy.Metrics[score.StatedCause].Total; count < minGatedFailures {
			t.Errorf("%s has only %d failures", row.Name, count)
		}
	}
}
