package capture

import (
	"io/fs"
	"path/filepath"
	"testing"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/packets/capture/capturetest"
	"kilntrace/internal/packets/packet"
)

// checkPortIndex verifies that recording excludes no TCP connection of span. It returns the number of their packets.
func checkPortIndex(t *testing.T, recording *Recording, span timeline.Range) (packetCount int) {
	t.Helper()
	var table packet.Table
	testutil.NoError(t, readTestWindow(t, recording, "", span).ParseInto(&table))
	for _, row := range table.Rows {
		flow := table.Flows[row.Flow]
		if flow.Protocol != packet.TCP {
			continue
		}
		packetCount++
		source, destination := flow.Source.Port(), flow.Destination.Port()
		instant := timeline.Range{Start: row.Time, End: row.Time + 1}
		if recording.ExcludesPorts(instant, packet.HashPorts(source, destination)) ||
			recording.ExcludesPorts(instant, packet.HashPorts(destination, source)) {
			t.Fatalf("the index of %s excludes the flow %v at time %d", recording.path, flow, row.Time)
		}
	}
	return packetCount
}

func TestPortIndexExcludesOnlyAbsentConnectionsOfCoveredRanges(t *testing.T) {
	frames := capturetest.GenerateTraffic(t, 20_000, 2000)
	recording := openTestRecording(t, writePcap(t, t.TempDir(), "host.pcap", frames))
	span := getSpan(frames)
	if len(recording.chunks) <= 2*chunksPerPortSet || checkPortIndex(t, recording, span) == 0 {
		t.Fatalf("the capture has only %d chunks, or no TCP packet", len(recording.chunks))
	}
	absent := packet.HashPorts(1, 2)
	if !recording.ExcludesPorts(span, absent) {
		t.Error("the index does not exclude an absent connection")
	}
	if recording.ExcludesPorts(span.Widen(1), absent) {
		t.Error("the index excludes a connection from uncovered time")
	}
}

func TestPortIndexHoldsTheConnectionsOfTheCorpus(t *testing.T) {
	packetCount := 0
	testutil.NoError(t, filepath.WalkDir(capturetest.FindShared(t, "captures"), func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		if recording, err := OpenRecording(path); err == nil { // the corpus also has notes and malformed files
			defer recording.Close()
			packetCount += checkPortIndex(t, recording, allTime)
		}
		return nil
	}))
	if packetCount == 0 {
		t.Error("the corpus has no TCP packet")
	}
}
