package verify

import (
	"slices"
	"testing"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/packets/segment"
	"kilntrace/internal/sim/faults/history"
)

func TestOnlyAnOvertakenHoleOfALostSpoolIsUnavailable(t *testing.T) {
	entries := []*entry{
		{storedAt: 1, isFinished: true},                      // acknowledged
		{storedAt: noTime, isFinished: true},                 // lost with its spool
		{storedAt: noTime},                                   // still in a spool
		{storedAt: noTime, isFinished: true, holderCount: 1}, // which sets the watermark
		{storedAt: noTime, isFinished: true},                 // above the watermark
	}
	for index, e := range entries {
		e.Header = segment.Header{Host: "host", Epoch: 1, Range: timeline.Range{Start: int64(index), End: int64(index + 1)}}
	}
	missing := timeline.Missing{Host: "host", Range: timeline.Range{End: 5}, Reason: timeline.Unavailable}
	c := &checker{History: &history.History{Audits: []history.Audit{{Host: "host", Missing: []timeline.Missing{missing}}}},
		ledger: &ledger{byHost: map[string][]*entry{"host": entries}}}
	missing.Range = entries[1].Range
	if overtaken := c.listOvertaken("host"); !slices.Equal(overtaken, []timeline.Missing{missing}) {
		t.Errorf("overtaken %v, expected only %v", overtaken, missing)
	}
}
