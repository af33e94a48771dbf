package collector_test

import (
	"net/http"
	"testing"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector/collectortest"
)

func TestSlowCollectorRanksLastForWrites(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 4, collectortest.Options{})
		f.Nodes[3].GetReplica().ShedWrites(time.Hour)
		for slot := range timeline.Slot(20) {
			collectortest.WaitUntil(t, "the slow collector ranks last", func() bool {
				return f.Nodes[0].GetCluster().RankWriteTargets("host", slot.Range().Start)[3] == f.Nodes[3].Self()
			})
		}
	})
}

func TestOverloadRefusesBacklogBeforeLiveData(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 2, collectortest.Options{})
		epoch := makeLiveEpoch(1, 0)
		requireSuccess(t, f.Nodes[0].OccupyBacklogBudget())
		body := api.EncodeFrames(makeSegments(t, epoch, 0, 1))
		_, err := f.Client(0).PostSegments(t.Context(), api.SegmentsPath,
			api.Upload{Epoch: epoch, Report: api.AgentReport{Backlog: true}}, body)
		if api.GetStatusCode(err) != http.StatusServiceUnavailable {
			t.Errorf("backlog upload returned %v, expected status 503", err)
		}
		_, err = f.Client(0).PostSegments(t.Context(), api.SegmentsPath, api.Upload{Epoch: epoch}, body)
		requireSuccess(t, err)
	})
}
