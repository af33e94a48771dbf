package collector_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/engine/trace"
)

// isHostMissingFromHold reports whether a new hold of the given tiles lacks time of "host", which the test model does not list.
func (f *fixture) isHostMissingFromHold(startTile, endTile int, hosts ...string) bool {
	f.t.Helper()
	created, err := f.Client(0).AddHold(f.t.Context(), api.Hold{
		Start: time.Unix(0, getTileStart(startTile)), End: time.Unix(0, getTileStart(endTile)), Hosts: hosts,
	})
	requireSuccess(f.t, err)
	return slices.ContainsFunc(created.Missing, func(missing trace.Missing) bool { return missing.Host == "host" })
}

func TestHostOutsideTheModelIsRetiredOnceItsPacketsExpire(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{})
		f.uploadTiles(makeLiveEpoch(1, 0), 0, 12)
		f.waitForCopies(0, 12, 3)
		f.publishModel(0, time.Time{})
		f.Stop(0, 1, 2) // so that the agent no longer counts as running
		f.Restart(0, 1, 2)
		f.WaitUntilReady()
		checkExpected := func(isExpected bool) {
			t.Helper()
			isMissing := f.isHostMissingFromHold(2000, 2004)
			hasAlert := strings.Contains(f.readMetrics(0), `kilntrace_agent_expected{host="host"} 1`)
			if isMissing != isExpected || hasAlert != isExpected {
				t.Errorf("missing from a later hold: %v; expected by the metric: %v; expected %v", isMissing, hasAlert, isExpected)
			}
		}
		checkExpected(true)
		f.expirePartitions(0)
		checkExpected(false)
		if !f.isHostMissingFromHold(0, 4) || !f.isHostMissingFromHold(2000, 2004, "host") {
			t.Error("a hold of the expired time, or one that names the host, does not report it")
		}
		f.uploadTiles(makeLiveEpoch(1, 0), 12, 16)
		f.waitForCopies(12, 16, 3)
		if !strings.Contains(f.readMetrics(0), `kilntrace_agent_expected{host="host"} 1`) {
			t.Error("the agent is not expected after it has resumed")
		}
	})
}

func TestHostOutsideTheModelIsUnknownAfterTheRemovalOfItsEpoch(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{})
		f.publishModel(0, time.Time{})
		f.uploadTiles(makeImportEpoch(1, 0, 4), 0, 4)
		_, err := f.Client(0).RemoveEpoch(t.Context(), "host", "1")
		requireSuccess(t, err)
		if f.isHostMissingFromHold(8, 12) {
			t.Error("a hold lacks time of the removed host")
		}
	})
}

func TestExpiredImportIsFinishedAfterEveryCollectorIsReplaced(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 3, collectortest.Options{})
		f.uploadTiles(makeImportEpoch(1, 0, 8), 0, 8)
		collectortest.WaitUntil(t, "the import has expired", func() bool {
			segmentCount := 0
			for index, node := range f.Nodes {
				f.expirePartitions(index)
				segmentCount += int(node.GetReplica().GetUsage().SegmentCount)
			}
			return segmentCount == 0
		})
		for index := range f.Nodes {
			f.wipeDisks(index)
			f.Restart(index)
			f.WaitUntilReady()
		}
		if state := f.getStatus(0).Hosts[0].State; state != api.AgentFinished {
			t.Errorf("the host is %s, expected %s", state, api.AgentFinished)
		}
	})
}
