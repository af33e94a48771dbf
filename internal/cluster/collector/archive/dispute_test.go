package archive_test

import (
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector/collectortest"
)

func TestLateBacklogOfARivalIsArchivedBeforeItsEviction(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		first, rival := startFixture(t, newMemoryBucket(), nil), makeLiveEpoch("host", 1<<40)
		owner := rival
		owner.ID = api.ForkEpoch(rival.ID)
		first.uploadTiles(rival, 0, 8)
		first.addHold("host", makeRange(0, 40))
		first.uploadTiles(owner, 8, 12)
		first.uploadTiles(rival, 8, 12) // the dispute includes all later time
		first.uploadTiles(owner, 12, 40)
		time.Sleep(retention * 3 / 4)
		first.uploadTiles(rival, 12, 16)
		time.Sleep(retention * 3 / 4)
		first.Stop(0, 1, 2)
		second := startFixture(t, first.bucket, nil)
		_, err := second.Client(0).PreferEpoch(t.Context(), api.PreferenceRequest{Host: "host", Epoch: api.FormatEpoch(rival.ID), Force: true})
		testutil.NoError(t, err)
		second.checkComplete(rival, 0, 16)
	})
}
