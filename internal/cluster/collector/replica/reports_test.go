package replica

import (
	"testing"

	"kilntrace/internal/base/fileutil"
	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/store"
	"kilntrace/internal/packets/segment"
)

func TestOvertakingUploadWaitsForNoSave(t *testing.T) {
	directory, err := fileutil.CreateDirectory(t.TempDir())
	testutil.NoError(t, err)
	segments, err := store.Open(directory, store.Options{})
	testutil.NoError(t, err)
	defer segments.Close()
	replica := &Replica{Store: segments}
	for pendingCount, expected := range map[int64]bool{2: false, 100: true} {
		start := (1 + pendingCount) * timeline.TileLength
		data, err := segment.Encode(segment.Header{Host: "host", Epoch: 1, Range: timeline.Range{Start: start, End: start + timeline.TileLength}}, nil)
		testutil.NoError(t, err)
		live, err := ParseSegment(data, 0)
		testutil.NoError(t, err)
		upload := Upload{Report: api.AgentReport{PendingSegments: pendingCount, PendingStart: timeline.TileLength}, Segments: []Segment{live}}
		if actual := replica.hasUnsavedBacklog(upload); actual != expected {
			t.Errorf("hasUnsavedBacklog is %t after %d pending tiles", actual, pendingCount)
		}
	}
}

func TestBacklogDoesNotCountAsSavedWhileASaveRemovesIt(t *testing.T) {
	for name, test := range map[string]struct{ startAtSave, expected int64 }{
		"the next backlog follows the start of the save": {0, 0},
		"the next backlog follows only the listing":      {200, 200},
		"an earlier backlog is not written yet":          {50, 100},
	} {
		var table reportTable
		table.markSaved([]receivedReport{{AgentReport: api.AgentReport{PendingStart: 100}}})
		listed := []receivedReport{{}}
		table.setReport(receivedReport{AgentReport: api.AgentReport{PendingStart: test.startAtSave}})
		table.beginSave(listed)
		if actual := table.getSavedStart(store.EpochKey{}); actual != test.expected || listed[0].PendingStart != test.startAtSave {
			t.Errorf("%s: saved start %d and written start %d, expected %d and %d", name, actual, listed[0].PendingStart,
				test.expected, test.startAtSave)
		}
	}
}
