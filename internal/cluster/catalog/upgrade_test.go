package catalog

import (
	"slices"
	"testing"

	"github.com/hashicorp/raft"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
)

func TestUpgradeRecordsTheTimeOfCompactedRemovals(t *testing.T) {
	state := &State{Protocol: 2}
	state = applyCommands(state, makeClaim(state, 1, 0, 5, 1))
	state = applyCommands(state, makeClaim(state, 2, 5, 9, 1), Command{RemoveEpoch: &Removal{"host", 1}})
	state.earlierRemovals = nil // as in a snapshot
	listRemovedRanges := func(snapshotIndex, term uint64) []timeline.Range {
		leader := &Catalog{log: openTestLog(t, t.TempDir())}
		leader.log.snapshot.Store(&snapshot{Meta: raft.SnapshotMeta{Index: snapshotIndex}})
		testutil.NoError(t, leader.log.SetUint64(currentTermKey, term))
		upgrade := Upgrade{Protocol: api.ProtocolVersion, Removed: leader.ListUpgradeRemovals(state)}
		host := applyCommands(state, Command{Upgrade: &upgrade}).Hosts["host"]
		if !slices.Equal(host.Spans, state.Hosts["host"].Spans) {
			t.Errorf("the upgrade has changed the spans to %v", host.Spans)
		}
		return host.FindRemoved(unknownEpoch).Ranges
	}
	checkRemoval := func(t testing.TB, ranges []timeline.Range) {
		if !slices.Equal(ranges, []timeline.Range{{End: 5}}) {
			t.Errorf("removed ranges %v, expected [0, 5)", ranges)
		}
	}
	checkRemoval(t, listRemovedRanges(state.Index, recoveryTermStep+3))
	if ranges := listRemovedRanges(0, recoveryTermStep+3); len(ranges) > 0 {
		t.Errorf("a whole log has the unknown removals %v", ranges)
	}
	checkRemoval(t, listRemovedRanges(state.Index, 2*recoveryTermStep)) // after a recovery
}
