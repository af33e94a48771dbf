//go:build !race

package cost_test

import (
	"testing"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/ledger"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/sim/workload/workloadtest"
)

func TestSearchForALostReplyRestoresFewTiles(t *testing.T) {
	c := newCluster(t, workloadtest.Simulate(t, stormOptions))
	c.runPasses(t, query.Deltas)
	c.runPasses(t, query.Decisions)
	var lookupCount, readCount int64
	c.visitTiles(func(session *query.Session, host deployment.HostIndex, tile timeline.Tile) {
		if tile < c.first+2 || tile > c.last-8 { // the search would end with the capture
			return
		}
		observation, err := session.ReadObservation(t.Context(), host, tile)
		testutil.NoError(t, err)
		for _, reply := range observation.Events {
			if reply.Origin != wire.Lost || reply.Call == nil || ledger.IsDerived(reply.Call.ID) {
				continue
			}
			for index := range observation.Events {
				if call := &observation.Events[index]; call.Ref() == *reply.Call {
					c.resources.ReleaseOldTiles(0)
					before := c.readCount.Load()
					_, err := session.FindReply(t.Context(), host, call)
					testutil.NoError(t, err)
					lookupCount, readCount = lookupCount+1, readCount+c.readCount.Load()-before
				}
			}
		}
	})
	const maxMeanCount = 7
	if t.Logf("%d lookups read %d segments", lookupCount, readCount); lookupCount < 10 || readCount > maxMeanCount*lookupCount {
		t.Errorf("%d lookups read %d segments, expected at least 10 lookups, and at most %d segments for each", lookupCount, readCount, maxMeanCount)
	}
}
