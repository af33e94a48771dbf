package spool

import (
	"slices"
	"testing"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/capture/capturetest"
	"kilntrace/internal/packets/segment"
)

func TestArchiveCoversWhatItsSegmentsCover(t *testing.T) {
	directory, err := LockDirectory(t.TempDir())
	requireNoError(t, err)
	defer directory.Close()
	archive, first := directory.OpenArchive(1<<20), timeline.TileAt(capturetest.StartTime)
	for index := range timeline.Tile(6) {
		header := segment.Header{Host: "a", Sequence: uint64(index), Range: (first + index).Range(), Uncovered: index == 4}
		var packets []capture.Packet
		if index == 0 || index == 3 || index == 5 {
			packets = capturetest.GenerateTraffic(t, 1, 1)
			packets[0].Time = header.Range.Start
		}
		encoded, err := segment.Encode(header, packets)
		requireNoError(t, err)
		requireNoError(t, archive.AddSegment(encoded))
	}
	recording, err := capture.OpenRecording(archive.Path)
	requireNoError(t, err)
	defer recording.Close()
	if expected := []timeline.Range{first.Range().Hull((first + 3).Range()), (first + 5).Range()}; !slices.Equal(recording.Coverage(), expected) {
		t.Errorf("coverage is %v, expected %v", recording.Coverage(), expected)
	}
}
