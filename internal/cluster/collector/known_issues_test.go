package collector_test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector/collectortest"
)

func TestNewSpoolTakesOverAHostAfterTheLossOfACentre(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 5, configureCentres(2, nil))
		first, second := makeLiveEpoch(1, 0), makeLiveEpoch(2, 8)
		f.uploadTiles(first, 0, 4)
		time.Sleep(5 * time.Second)
		f.Stop(2, 3)
		time.Sleep(time.Minute)
		f.uploadTiles(first, 4, 8)
		time.Sleep(time.Minute)
		_, err := f.tryUpload(second, makeSegments(t, second, 8, 12))
		testutil.ExpectFailure(t, "lost-centre", func(t testing.TB) { requireSuccess(t, err) })
	})
}

func TestCloneOfADisconnectedAgentHidesNoPackets(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startCloneFixture(t)
		f.uploadEmpty(4)
		testutil.ExpectFailure(t, "cloned-agent", func(t testing.TB) { f.checkPacketsAreNotHidden(t, 4) })
	})
}

func TestCollectorThatIsCutOffRefusesARevokedAgent(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startAccessFixture(t)
		agent := f.connectClient(2, "agents/host")
		f.expectStatus(agent, api.RosterPath, 0)
		f.Partition(f.Machines[:2], f.Machines[2:3])
		time.Sleep(10 * time.Second)
		f.revokeCertificate("agents/host")
		time.Sleep(10 * time.Second)
		f.expectStatus(f.connectClient(1, "agents/host"), api.RosterPath, http.StatusForbidden)
		_, err := agent.GetRoster(t.Context())
		testutil.ExpectFailure(t, "revocations", func(t testing.TB) {
			if err == nil {
				t.Error("the collector that is cut off serves the revoked agent")
			}
		})
	})
}

// Only zone 0 has two collectors. The votes move only if the leader is among them, and so loses a voter of another zone.
func TestCutBetweenTwoOfThreeZonesGivesNoZoneTheMajority(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 4, configureZones(3))
		collectortest.WaitUntil(t, "each zone has a voter", func() bool { return slices.Equal(f.listVoterZones(2), []string{"0", "1", "2"}) })
		f.Partition(slices.Concat(f.Machines[:1], f.Machines[3:4]), f.Machines[1:2])
		time.Sleep(time.Minute)
		zones := f.listVoterZones(2)
		testutil.AllowFailure(t, "zone-majority", func(t testing.TB) {
			if len(slices.Compact(slices.Clone(zones))) < 3 {
				t.Errorf("the voters are in the zones %v, expected no zone with a majority", zones)
			}
		})
	})
}
