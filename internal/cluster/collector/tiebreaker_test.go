package collector_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kilntrace/internal/base/input"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector"
	"kilntrace/internal/cluster/collector/collectortest"
	"kilntrace/internal/cluster/memnet"
)

const tiebreakerIndex = 4

// startCentres starts the collectors 0 and 1 in one zone, 2 and 3 in another, and a tiebreaker.
func startCentres(t *testing.T) *fixture {
	return startFixture(t, tiebreakerIndex+1, collectortest.Options{Configure: func(index int, config *collector.Config) {
		if config.IsTiebreaker = index == tiebreakerIndex; !config.IsTiebreaker {
			config.Zone = fmt.Sprint(index / 2)
		}
	}})
}

func TestAcknowledgementMeansACopyInEachCentre(t *testing.T) {
	for name, impair := range map[string]func(*fixture){
		"a slow link between them": func(f *fixture) {
			f.Impair(f.Machines[:2], f.Machines[2:4], memnet.Condition{Delay: 150 * time.Millisecond})
		},
		"one collector reaches only its own": func(f *fixture) { f.Partition(f.Machines[:1], f.Machines[2:4]) },
		"one is slow, and one is down":       func(f *fixture) { f.Stop(2); f.Nodes[3].GetReplica().ShedWrites(time.Hour) },
	} {
		t.Run(name, func(t *testing.T) {
			collectortest.RunVirtual(t, func(t *testing.T) {
				f, epoch := startCentres(t), makeLiveEpoch(1, 0)
				f.uploadTiles(epoch, 0, 1)
				impair(f)
				for tile := 8; tile < 240; tile += 8 {
					f.uploadTiles(epoch, tile, tile+1)
					hasCopy := func(node *collector.Node) bool {
						return node != nil && node.HoldsSegments(epoch.Host, makeRange(tile, tile+1))
					}
					if !slices.ContainsFunc(f.Nodes[:2], hasCopy) || !slices.ContainsFunc(f.Nodes[2:4], hasCopy) {
						t.Errorf("tile %d is acknowledged with copies in only one zone", tile)
					}
					time.Sleep(200 * time.Millisecond)
				}
			})
		})
	}
}

// Only the tiebreaker has the last change of the lost centre, so it must lead until the others have it.
func TestTiebreakerPassesOnItsEntriesAndTheLeadership(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startCentres(t)
		f.Partition(f.Machines[2:4], slices.Concat(f.Machines[:2], f.Machines[4:]))
		hold := f.addHold(0, 0, 8)
		f.Stop(0, 1)
		f.Heal()
		time.Sleep(5 * time.Second)
		status := f.getStatus(2)
		leaderIndex := slices.IndexFunc(status.Collectors, func(c api.CollectorStatus) bool { return c.Leader })
		if leaderIndex < 0 || status.Collectors[leaderIndex].IsTiebreaker || len(status.Holds) != 1 || status.Holds[0].ID != hold.ID {
			t.Errorf("the status is %+v, expected a collector as the leader, and the hold", status)
		}
	})
}

func TestTiebreakerHasNoSegmentsAndCanBeDecommissioned(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f, epoch := startCentres(t), makeLiveEpoch(1, 0)
		f.Stop(tiebreakerIndex)
		f.uploadTiles(epoch, 0, 8)
		f.Restart(tiebreakerIndex)
		f.WaitUntilReady()
		if roster, err := f.Client(tiebreakerIndex).GetRoster(t.Context()); err != nil || len(roster.Members) != tiebreakerIndex {
			t.Errorf("the roster is %v with error %v, expected only the collectors", roster.Members, err)
		}
		if _, err := f.Client(tiebreakerIndex).ReadSegments(t.Context(), epoch.Host, makeRange(0, 8)); api.GetStatusCode(err) != 503 {
			t.Errorf("a read of the tiebreaker has the error %v, expected status 503", err)
		}
		_, err := f.Client(0).Decommission(t.Context(), api.DecommissionRequest{Collector: f.Addresses[tiebreakerIndex]}, func(api.CollectorStatus) {})
		requireSuccess(t, err)
		if collectors := f.getStatus(0).Collectors; len(collectors) != tiebreakerIndex {
			t.Errorf("the status lists %v, expected only the collectors", collectors)
		}
		f.Stop(0)
		_, err = collector.Open(collector.Config{
			Listen: f.Addresses[0], DataDirectory: f.Directories[0], Join: f.Addresses, Network: f.Machines[0], IsTiebreaker: true,
		})
		if !input.IsError(err) {
			t.Errorf("a tiebreaker on the directory of a collector has the error %v, expected a refusal", err)
		}
	})
}
