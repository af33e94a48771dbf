package kilnsim

import (
	"errors"
	"path/filepath"
	"testing"
	"time"

	"kilntrace/internal/sim/testbed"
)

func TestQueriesDuringReplay(t *testing.T) {
	directory, modelPath := t.TempDir(), filepath.Join(t.TempDir(), "model")
	runKilnsim(t, "simulate", "--hosts", "6", "--host-rate", "1500", "--duration", "12s", "--output", directory)
	kilntrace := testbed.Program(filepath.Join(filepath.Dir(string(kilnsim)), "kilntrace"))
	cluster, err := testbed.StartCluster(t.Context(), testbed.Config{Kilntrace: kilntrace, Directory: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	defer cluster.Close()
	if err := errors.Join(kilntrace.BuildModel(t.Context(), directory, modelPath), cluster.PublishModel(t.Context(), modelPath)); err != nil {
		t.Fatal(err)
	}
	start, collectors := time.Now().Add(3*time.Second).Format(time.RFC3339Nano), "--collectors="+cluster.JoinAddresses()
	replay, err := cluster.StartProgram("replay", kilnsim, "replay", directory, "--start", start, collectors)
	if err != nil {
		t.Fatal(err)
	}
	output := runKilnsim(t, "bench", "queries", directory, "--replay-start", start, "--query-rate", "10", collectors)
	requirePatterns(t, output, `[1-9]\d* failure queries \(0 partial, 0 refused, 0 failed\)`, `[1-9]\d* freshness queries \(0 partial`,
		`root-cause +[1-9]`, "through the busiest host, ctl-", "violations: 0")
	if err := replay.Wait(t.Context()); err != nil {
		t.Error(err)
	}
}
