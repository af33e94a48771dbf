package collector_test

import (
	"slices"
	"testing"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/collector/collectortest"
)

// startWithUnownedSegments returns a cluster that stores the tiles [4, 8) of removed without a span, and [8, 10) of successor.
func startWithUnownedSegments(t *testing.T, removed, successor api.Epoch) *fixture {
	f := startFixture(t, 3, collectortest.Options{})
	f.uploadTiles(removed, 4, 8)
	// The two commands leave the state of an upgrade after a compacted removal: no span, and a record without an epoch.
	cluster, ended := f.Nodes[0].GetCluster(), removed
	ended.End = ended.Start
	state, err := cluster.ProposeCommand(t.Context(), catalog.Command{EndEpoch: &ended})
	requireSuccess(t, err)
	_, err = cluster.ProposeCommand(t.Context(), catalog.Command{Claim: &catalog.Claim{
		Epoch: api.Epoch{Host: "host"}, Version: state.Hosts["host"].Version, Removed: []timeline.Range{makeRange(0, 8)},
	}})
	requireSuccess(t, err)
	f.WaitUntilReady()
	f.uploadTiles(successor, 8, 10)
	return f
}

// makeAssumedRemoval returns the missing range for the tiles [first, end) of epoch 1.
func makeAssumedRemoval(first, end int) timeline.Missing {
	missing := makeMissing(first, end, timeline.NotCaptured)
	missing.Detail = "an earlier release removed epoch 0000000000000001, or a catalog recovery discarded it; " +
		"`kilntrace epoch restore host 0000000000000001` serves it again"
	return missing
}

// A restore of the voters that discards a claim leaves the same state after the upgrade as a compacted removal.
func TestEpochWithADiscardedClaimIsNamedAndRestored(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		discarded := makeLiveEpoch(1, 4)
		f := startWithUnownedSegments(t, discarded, makeLiveEpoch(2, 8))
		_, err := f.uploader.Upload(t.Context(), discarded, makeSegments(t, discarded, 7, 8), api.AgentReport{Backlog: true})
		requireSuccess(t, err)
		f.checkWindow(makeRange(4, 8), nil, makeAssumedRemoval(4, 8))
		for range 2 {
			_, err = f.Client(1).RestoreEpoch(t.Context(), "host", "1")
			requireSuccess(t, err)
		}
		f.checkWindow(makeRange(4, 8), makePackets(discarded, 4, 8))
		_, err = f.Client(1).RemoveEpoch(t.Context(), "host", "1")
		requireSuccess(t, err)
		if _, err = f.Client(1).RestoreEpoch(t.Context(), "host", "1"); !input.IsError(err) {
			t.Errorf("RestoreEpoch after an operator's removal returned %v, expected an input error", err)
		}
		f.checkWindow(makeRange(4, 8), nil, makeMissing(4, 8, timeline.NotCaptured))
	})
}

func TestRemovalWithoutARecordIsNotRevived(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		removed, successor, unregistered := makeLiveEpoch(1, 4), makeLiveEpoch(2, 8), makeLiveEpoch(3, 0)
		f := startWithUnownedSegments(t, removed, successor)
		_, err := f.uploader.Upload(t.Context(), removed, makeSegments(t, removed, 4, 8), api.AgentReport{Backlog: true})
		requireSuccess(t, err)
		_, err = f.uploader.Upload(t.Context(), unregistered, makeSegments(t, unregistered, 0, 6), api.AgentReport{Backlog: true})
		requireSuccess(t, err)
		f.uploadTiles(removed, 7, 12)
		hole := makeAssumedRemoval(6, 8)
		hole.Detail = "the host's capture is interrupted: " + hole.Detail
		f.checkWindow(makeRange(0, 12),
			slices.Concat(makePackets(unregistered, 0, 6), makePackets(successor, 8, 10), makePackets(removed, 10, 12)),
			hole)
	})
}
