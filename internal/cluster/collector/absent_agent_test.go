package collector_test

import (
	"strings"
	"testing"
	"time"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector/collectortest"
)

func TestImportDoesNotMakeAStoppedAgentLive(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 2, collectortest.Options{})
		f.uploadTiles(makeLiveEpoch(1, 100), 100, 101)
		importStart := time.Now()
		f.Stop(0, 1) // the collectors forget the agent's last upload
		f.Restart(0, 1)
		f.uploadTiles(makeImportEpoch(2, 0, 4), 0, 4)
		if host := f.getStatus(0).Hosts[0]; host.State != api.AgentSilent || host.LastUpload.After(importStart) {
			t.Errorf("status %+v, expected a silent agent", host)
		}
	})
}

func TestHostWhoseImportHasExpiredIsNotRegistered(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 2, collectortest.Options{Configure: configureRetention})
		f.publishModel(0, time.Time{})
		epoch := makeImportEpoch(1, 0, 4)
		epoch.Host = "h" // of the model
		f.uploadTiles(epoch, 0, 4)
		f.checkHoldCount(0) // every catalog is current
		collectortest.WaitUntil(t, "the host counts as unregistered", func() bool {
			return strings.Contains(f.readMetrics(0), `kilntrace_agent_registered{host="h"} 0`)
		})
	})
}
