package collector_test

import (
	"net/http"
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

func TestHoldIsInBothCentresWhileTheTiebreakerIsLost(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startCentres(t)
		time.Sleep(5 * time.Second)
		f.Stop(tiebreakerIndex)
		collectortest.WaitUntil(t, "the tiebreaker has lost its vote", func() bool {
			zones := f.listVoterZones(0)
			return len(zones) == 3 && zones[0] != ""
		})
		time.Sleep(5 * time.Second)
		majorityIndex := map[string]int{"0": 0, "1": 2}[f.listVoterZones(0)[1]]
		f.Partition(f.Machines[:2], f.Machines[2:4])
		time.Sleep(10 * time.Second)
		f.addHold(majorityIndex, 0, 8)
		testutil.ExpectFailure(t, "zone-majority", func(t testing.TB) {
			if holds := f.Nodes[2-majorityIndex].GetCluster().GetState().Holds; len(holds) == 0 {
				t.Error("the other centre lacks the acknowledged hold")
			}
		})
	})
}
