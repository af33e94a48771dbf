package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/sim/journeytest"
)

func TestBadFileFailsOnlyTheTimelinesThatDependOnIt(t *testing.T) {
	site := journeytest.NewEditedSite(t, journeytest.BinaryTCP, time.Millisecond, time.Second,
		strings.NewReplacer("components:\n", "  - {name: depot, addresses: [198.51.100.9]}\ncomponents:\n"))
	data, err := site.Model.Marshal()
	testutil.NoError(t, err)
	modelPath, captures := filepath.Join(t.TempDir(), "model.json"), t.TempDir()
	testutil.NoError(t, os.WriteFile(modelPath, data, 0o600))
	testutil.NoError(t, os.WriteFile(filepath.Join(captures, "depot.pcap"), []byte(strings.Repeat("no capture", 10)), 0o600))
	arguments := " --component timetable --model " + modelPath + " --captures " + captures
	runCommand(t, "timeline --around 2026-09-21T03:00:00Z"+arguments, 3, "app-2")
	runCommand(t, "timeline --since 2s"+arguments, 2, "depot.pcap")
	runCommand(t, "timeline"+arguments, 2, "depot.pcap")
	runCommand(t, "search --around 2026-09-21T03:00:00Z"+arguments, 2, "depot.pcap")
}
