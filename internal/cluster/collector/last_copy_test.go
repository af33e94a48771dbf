package collector_test

import (
	"testing"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/cluster/collector/replica"
)

// The other holder is the first collector, and is down when the segments are read.
func TestCommittedBacklogIsServedFromItsLastCopyAfterARestart(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startBacklogFixture(t, 1)
		upload := api.Upload{Epoch: f.epoch, Report: api.AgentReport{Backlog: true, PendingStart: getTileStart(4)}}
		_, err := f.Client(0).PostSegments(t.Context(), api.SegmentsPath, upload, api.EncodeFrames(makeSegments(t, f.epoch, 0, 4)))
		requireSuccess(t, err)
		f.restartCollector(2, false)
		f.Stop(0)
		f.checkWindow(makeRange(0, 4), makePackets(f.epoch, 0, 4))
	})
}

func TestBacklogThatIsAcknowledgedAfterARefusalIsServedFromItsLastCopy(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startBacklogFixture(t, 1)
		postBacklog := func() error {
			upload := api.Upload{Epoch: f.epoch, Report: api.AgentReport{Backlog: true, PendingStart: getTileStart(4)}}
			_, err := f.Client(2).PostSegments(t.Context(), api.SegmentsPath, upload, api.EncodeFrames(makeSegments(t, f.epoch, 0, 4)))
			return err
		}
		release, err := f.Nodes[0].GetReplica().Budget.Reserve(replica.MaxBudgetBytes/2, replica.MaxBudgetBytes)
		requireSuccess(t, err)
		if postBacklog() == nil {
			t.Fatal("the upload beside a full and an overloaded collector was acknowledged")
		}
		release()
		requireSuccess(t, postBacklog())
		f.Stop(0)
		f.checkWindow(makeRange(0, 4), makePackets(f.epoch, 0, 4))
	})
}

func TestLatestSegmentIsServedBesideAFullAndAStoppedCollector(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startBacklogFixture(t, 1)
		_, err := f.Client(0).PostSegments(t.Context(), api.SegmentsPath, api.Upload{Epoch: f.epoch},
			api.EncodeFrames(makeSegments(t, f.epoch, 101, 102)))
		requireSuccess(t, err)
		f.Stop(0)
		f.checkWindow(makeRange(101, 102), makePackets(f.epoch, 101, 102))
	})
}
