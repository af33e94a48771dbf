package collector_test

import (
	"os"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/engine/trace"
)

// checkLoss checks what the status, the metric and a read say about the tiles of "host", a minute from now.
func (f *fixture) checkLoss(startTile, endTile int, expectedMetric string) {
	f.t.Helper()
	time.Sleep(time.Minute)
	var expected api.Loss
	if span := makeRange(startTile, endTile); !span.IsEmpty() {
		expected = api.Loss{Start: trace.Time(span.Start), End: trace.Time(span.End), Duration: api.MeasureRange(span)}
		window, err := f.Client(1).ReadWindow(f.t.Context(), "host", span)
		if err != nil || len(window.Missing) != 1 || !strings.HasPrefix(window.Missing[0].Detail, "it is lost") {
			f.t.Errorf("a read has the missing ranges %v and the error %v, expected one that is lost", window.Missing, err)
		}
	}
	if actual := f.getStatus(1).Hosts[0].Loss; actual != expected {
		f.t.Errorf("the status has the loss %+v, expected %+v", actual, expected)
	}
	if !strings.Contains(f.readMetrics(1), "kilntrace_lost_seconds "+expectedMetric+"\n") {
		f.t.Errorf("the metric kilntrace_lost_seconds is not %s", expectedMetric)
	}
}

// startWithLoss returns a cluster in which the only two holders of the tiles [4, 12) of epoch have been replaced.
func startWithLoss(t *testing.T, epoch api.Epoch) *fixture {
	f := startFixture(t, 5, collectortest.Options{})
	f.uploadTiles(epoch, 0, 4)
	f.uploadTiles(epoch, 12, 60)
	f.storeTiles(epoch, 4, 12, 3, 4)
	f.Stop(3, 4)
	f.checkLoss(0, 0, "0") // they may return
	for _, index := range []int{3, 4} {
		requireSuccess(t, os.RemoveAll(f.Directories[index]))
		f.Restart(index)
	}
	f.WaitUntilReady()
	f.checkLoss(4, 12, "2")
	return f
}

func TestLossIsRecordedUntilItsImportIsRepeated(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		epoch := makeImportEpoch(1, 0, 60)
		f := startWithLoss(t, epoch)
		f.uploadTiles(epoch, 4, 12)
		f.checkWindow(makeRange(0, 60), makePackets(epoch, 0, 60))
		f.checkLoss(0, 0, "0")
	})
}

func TestLossIsRecordedUntilItExpires(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startWithLoss(t, makeLiveEpoch(1, 0))
		for index := range f.Nodes {
			f.expirePartitions(index)
		}
		requireSuccess(t, f.Nodes[f.findLeader()].ExpireDeleted(t.Context(), time.Now().Add(overdueAge)))
		f.checkLoss(0, 0, "0")
	})
}

func TestBacklogAndDowntimeAreNoLossButHideNone(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f, epoch := startWithDowntime(t), makeLiveEpoch(1, 0)
		f.uploadWithReport(epoch, makeSegments(t, epoch, 200, 201), api.AgentReport{PendingSegments: 156, PendingStart: getTileStart(44)})
		f.Stop(0, 1, 2)
		f.Restart(0, 1, 2)
		f.WaitUntilReady()
		f.checkLoss(0, 0, "0")
		f.uploadTiles(epoch, 44, 190)
		f.uploadTiles(epoch, 201, 239)
		f.uploadTiles(epoch, 239, 240) // its spool is empty, so the other tiles were acknowledged
		f.checkLoss(190, 200, "2.5")
	})
}
