package collector_test

import (
	"slices"
	"sync"
	"testing"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/capture/capturetest"
	"kilntrace/internal/packets/segment"
)

// cloneFixture uploads as an agent with packets in each tile, and as its idle memory clone.
type cloneFixture struct {
	*fixture
	epoch api.Epoch
}

// startCloneFixture stores tiles 0 to 4 of the original.
func startCloneFixture(t *testing.T) cloneFixture {
	f := cloneFixture{startFixture(t, 2, collectortest.Options{}), makeLiveEpoch(1, 0)}
	f.uploadTiles(f.epoch, 0, 4)
	return f
}

func (f cloneFixture) uploadAsProcess(encoded []byte) api.Outcome {
	outcomes, err := f.uploader.Upload(f.t.Context(), f.epoch, [][]byte{encoded}, api.AgentReport{Process: api.Process{ID: 1}})
	if err != nil {
		f.t.Error(err)
	}
	for _, node := range f.Nodes { // the next upload can reach either
		if err := node.SyncCatalog(f.t.Context()); err != nil {
			f.t.Error(err)
		}
	}
	return outcomes[0]
}

func (f cloneFixture) uploadOriginal(tile int) api.Outcome {
	return f.uploadAsProcess(makeSegments(f.t, f.epoch, tile, tile+1)[0])
}

func (f cloneFixture) uploadEmpty(tile int) api.Outcome {
	header := segment.Header{Host: "host", Epoch: f.epoch.ID, Sequence: uint64(tile), Range: makeRange(tile, tile+1)}
	return f.uploadAsProcess(encodeSegment(f.t, header, nil))
}

func (f cloneFixture) checkPacketsAreNotHidden(t testing.TB, tile int) {
	window, err := f.Client(0).ReadWindow(f.t.Context(), "host", makeRange(tile, tile+1))
	if err != nil {
		f.t.Error(err)
	} else if len(window.Missing) == 0 && len(capturetest.ReadFrames(t, window.Frames)) == 0 {
		t.Errorf("the empty segment of the clone covers tile %d in place of the original's packets", tile)
	}
}

func TestCloneOfARunningAgentReplacesNoPackets(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startCloneFixture(t)
		outcomes := []api.Outcome{f.uploadEmpty(4), f.uploadOriginal(4), f.uploadOriginal(4)}
		if expected := []api.Outcome{api.Stored, api.Conflict, api.Conflict}; !slices.Equal(outcomes, expected) {
			t.Errorf("the outcomes are %v, expected %v", outcomes, expected)
		}
		f.checkWindow(makeRange(0, 4), makePackets(f.epoch, 0, 4))
		f.checkPacketsAreNotHidden(t, 4)
		f.uploadEmpty(5)
		f.checkPacketsAreNotHidden(t, 5)
	})
}

// The same requests come from an original that is idle for one tile, and a clone that captures a stray frame in it.
func TestLateCloneDoesNotDisplaceAnIdleAgent(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startCloneFixture(t)
		outcomes := []api.Outcome{f.uploadEmpty(4), f.uploadOriginal(4), f.uploadOriginal(5)}
		if expected := []api.Outcome{api.Stored, api.Conflict, api.Stored}; !slices.Equal(outcomes, expected) {
			t.Fatalf("the outcomes are %v, expected %v", outcomes, expected)
		}
		f.checkDisputed(5, 6, makePackets(f.epoch, 5, 6))
		f.preferEpoch(f.epoch, false)
		f.checkWindow(makeRange(5, 6), makePackets(f.epoch, 5, 6))
	})
}

func TestRejectedEmptySegmentOfACloneChangesNothing(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startCloneFixture(t)
		f.uploadEmpty(3)
		f.uploadOriginal(4)
		f.checkWindow(makeRange(0, 5), makePackets(f.epoch, 0, 5))
	})
}

func TestCloneFromAnOldSnapshotDoesNotDisplaceAnIdleAgent(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startCloneFixture(t)
		outcomes := []api.Outcome{f.uploadEmpty(4), f.uploadEmpty(100), f.uploadOriginal(4), f.uploadEmpty(101)}
		if expected := []api.Outcome{api.Stored, api.Stored, api.Conflict, api.Stored}; !slices.Equal(outcomes, expected) {
			t.Errorf("the outcomes are %v, expected %v", outcomes, expected)
		}
	})
}

func TestSimultaneousSegmentsOfClonesAreNotBothAcknowledged(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startCloneFixture(t)
		var original, clone api.Outcome
		var uploads sync.WaitGroup
		uploads.Go(func() { original = f.uploadOriginal(4) })
		uploads.Go(func() { clone = f.uploadEmpty(4) })
		uploads.Wait()
		if original == api.Stored && clone == api.Stored {
			t.Error("two different segments of tile 4 are acknowledged")
		}
		f.checkPacketsAreNotHidden(t, 4)
	})
}

// checkDisputed checks that the tiles have the given packets, and are not understood as a whole.
func (f cloneFixture) checkDisputed(startTile, endTile int, packets []capture.Packet) {
	f.t.Helper()
	span := makeRange(startTile, endTile)
	window, err := f.Client(0).ReadWindow(f.t.Context(), "host", span)
	if err != nil || len(window.Missing) != 1 || window.Missing[0].Reason != timeline.NotUnderstood || window.Missing[0].Range != span {
		f.t.Fatalf("missing %v and error %v, expected %q for %v", window.Missing, err, timeline.NotUnderstood, span)
	}
	f.checkWindow(span, packets, window.Missing...)
}

func (f cloneFixture) preferEpoch(epoch api.Epoch, force bool) {
	f.t.Helper()
	_, err := f.Client(0).PreferEpoch(f.t.Context(), api.PreferenceRequest{Host: epoch.Host, Epoch: api.FormatEpoch(epoch.ID), Force: force})
	requireSuccess(f.t, err)
}

// Until the original reconnects, the cluster receives the same requests as from a single agent whose host becomes idle.
func TestCloneOfADisconnectedAgentReplacesNoPackets(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f, fork := startCloneFixture(t), makeLiveEpoch(api.ForkEpoch(1), 0)
		for tile := 4; tile < 8; tile++ {
			f.uploadEmpty(tile)
		}
		outcomes := f.uploadWithReport(fork, makeSegments(t, fork, 4, 8), api.AgentReport{Backlog: true})
		if !slices.Equal(slices.Compact(outcomes), []api.Outcome{api.Stored}) {
			t.Fatalf("the outcomes of the original's backlog are %v, expected %q", outcomes, api.Stored)
		}
		f.checkDisputed(4, 8, nil)
		f.preferEpoch(f.epoch, false)
		f.checkWindow(makeRange(4, 8), nil)
		f.preferEpoch(fork, true)
		f.checkWindow(makeRange(0, 8), append(makePackets(f.epoch, 0, 4), makePackets(fork, 4, 8)...))
	})
}

func TestDisputeEndsWhenItsRivalStops(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f, fork := startCloneFixture(t), makeLiveEpoch(api.ForkEpoch(1), 0)
		f.uploadTiles(f.epoch, 4, 6)
		f.repeatUpload(f.epoch, makeSegments(t, f.epoch, 4, 6), api.AgentReport{})
		f.uploadSegments(fork, encodeSegment(t, segment.Header{Host: "host", Epoch: fork.ID, Range: makeRange(4, 5)}, nil))
		f.checkWindow(makeRange(0, 6), makePackets(f.epoch, 0, 6)) // a clone without packets hides none
		f.uploadTiles(fork, 5, 6)
		f.uploadTiles(f.epoch, 6, 8)
		f.checkDisputed(5, 8, makePackets(f.epoch, 5, 8))
		collectortest.WaitUntil(t, "the dispute has ended", func() bool {
			return len(f.Nodes[0].GetCluster().GetState().ListRepeated("host", makeRange(6, 8))) == 0
		})
		f.checkDisputed(5, 6, makePackets(f.epoch, 5, 6))
	})
}

// A machine that reverts to a memory snapshot seals the tile of that snapshot again.
func TestRevertedAgentChangesNoStoredPacket(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startCloneFixture(t)
		packets := slices.Repeat(makePackets(f.epoch, 4, 5), 3)
		for i := range packets {
			packets[i].Time += int64(i)
		}
		header := segment.Header{Host: "host", Epoch: f.epoch.ID, Sequence: 4, Range: makeRange(4, 5)}
		f.uploadAsProcess(encodeSegment(t, header, packets[:2]))
		f.uploadOriginal(100)
		f.addHold(0, 4, 5)
		if outcome := f.uploadAsProcess(encodeSegment(t, header, packets[:1])); outcome != api.Conflict {
			t.Errorf("the outcome is %q, expected %q", outcome, api.Conflict)
		}
		f.checkWindow(header.Range, packets[:2])

		// A packet that the cluster lacks may also be that of an original which was disconnected.
		f.uploadAsProcess(encodeSegment(t, header, packets[1:]))
		window, err := f.Client(0).ReadWindow(t.Context(), "host", header.Range)
		if err != nil || len(window.Missing) != 1 || window.Missing[0].Reason != timeline.NotUnderstood {
			t.Fatalf("missing %v and error %v, expected %q", window.Missing, err, timeline.NotUnderstood)
		}
		f.checkWindow(header.Range, packets[:2], window.Missing...)
	})
}
