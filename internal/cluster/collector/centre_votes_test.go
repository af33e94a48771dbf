package collector_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector"
	"kilntrace/internal/cluster/collector/collectortest"
)

// configureCentres puts centreSize collectors in each of two zones, and makes the next one a tiebreaker. It then calls configure,
// unless that is nil.
func configureCentres(centreSize int, configure func(index int, config *collector.Config)) collectortest.Options {
	return collectortest.Options{Configure: func(index int, config *collector.Config) {
		if config.IsTiebreaker = index == 2*centreSize; !config.IsTiebreaker {
			config.Zone = fmt.Sprint(index / centreSize)
		}
		if configure != nil {
			configure(index, config)
		}
	}}
}

// listVoterZones returns the sorted zones of the voters that a collector knows. That of the tiebreaker is "".
func (f *fixture) listVoterZones(index int) (zones []string) {
	cluster := f.Nodes[index].GetCluster()
	for _, voter := range cluster.ListVoters() {
		member, _ := cluster.GetState().FindMember(voter.ID)
		zones = append(zones, member.Zone)
	}
	slices.Sort(zones)
	return zones
}

func (f *fixture) checkHolds(index int, expected ...api.Hold) {
	f.t.Helper()
	holds, err := f.Client(index).ListHolds(f.t.Context())
	if err != nil || !slices.EqualFunc(holds, expected, func(a, b api.Hold) bool { return a.ID == b.ID }) {
		f.t.Errorf("collector %d has the holds %v with the error %v, expected %v", index, holds, err, expected)
	}
}

func TestCentreSurvivesACutLinkAndThenTheLossOfTheOther(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 7, configureCentres(3, nil))
		time.Sleep(5 * time.Second)
		leader := slices.IndexFunc(f.Nodes, func(node *collector.Node) bool { return node.GetCluster().IsLeader() })
		first := leader / 3 * 3
		f.Partition(f.Machines[:3], f.Machines[3:6])
		time.Sleep(15 * time.Second)
		hold := f.addHold(leader, 0, 8)
		f.Stop(first, first+1, first+2)
		time.Sleep(10 * time.Second)
		f.checkHolds(3-first, hold)
	})
}

func TestTiebreakerKeepsItsVoteWhileOneCentreReachesIt(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startFixture(t, 7, configureCentres(3, nil))
		time.Sleep(5 * time.Second)
		first := slices.IndexFunc(f.Nodes, func(node *collector.Node) bool { return node.GetCluster().IsLeader() }) / 3 * 3
		f.Partition(f.Machines[first:first+3], f.Machines[6:])
		time.Sleep(15 * time.Second)
		hold := f.addHold(first, 0, 8)
		f.Stop(first, first+1, first+2)
		time.Sleep(10 * time.Second)
		f.checkHolds(3-first, hold)
	})
}

func TestVotesFollowTheLossAndTheReturnOfTheTiebreaker(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startCentres(t)
		f.Stop(tiebreakerIndex)
		time.Sleep(15 * time.Second)
		for index := range tiebreakerIndex { // a non-voter must become ready too
			f.Stop(index)
			f.Restart(index)
			f.WaitUntilReady()
		}
		if zones := f.listVoterZones(0); len(zones) != 3 || zones[0] != "0" || zones[2] != "1" {
			t.Errorf("without the tiebreaker the voters are in the zones %q, expected three in both centres", zones)
		}
		f.Restart(tiebreakerIndex)
		time.Sleep(10 * time.Second)
		if zones := f.listVoterZones(0); !slices.Equal(zones, []string{"", "0", "0", "1", "1"}) {
			t.Errorf("the voters are in the zones %q, expected two in each centre, and the tiebreaker", zones)
		}
	})
}

func TestCatalogIsRecoveredFromTheTiebreaker(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		isRecovering := false
		var f *fixture
		f = startFixture(t, 5, configureCentres(2, func(index int, config *collector.Config) {
			if isRecovering {
				config.RecoverCatalog, config.Join = index == tiebreakerIndex, f.Addresses[tiebreakerIndex:]
			}
		}))
		f.Partition(f.Machines[2:4], slices.Concat(f.Machines[:2], f.Machines[4:]))
		hold := f.addHold(0, 0, 8)
		f.Stop(0, 1, 2, 3, 4)
		f.Heal()
		isRecovering = true
		f.Restart(tiebreakerIndex, 2)
		time.Sleep(20 * time.Second)
		f.checkHolds(2, hold)
	})
}

func TestSurvivorsOfALostCentreRestartInOrder(t *testing.T) {
	for _, centreSize := range []int{2, 3} {
		t.Run(fmt.Sprint(centreSize), func(t *testing.T) {
			collectortest.RunVirtual(t, func(t *testing.T) {
				f := startFixture(t, 2*centreSize+1, configureCentres(centreSize, nil))
				time.Sleep(5 * time.Second)
				hold := f.addHold(0, 0, 8)
				for index := range centreSize {
					f.Stop(index)
				}
				for range 2 {
					for index := centreSize; index <= 2*centreSize; index++ {
						time.Sleep(10 * time.Second)
						f.Stop(index)
						time.Sleep(time.Duration(index%2) * 10 * time.Second)
						f.Restart(index)
						f.WaitUntilReady()
						f.checkHolds(centreSize, hold)
					}
				}
			})
		})
	}
}

func TestMetricsShowTheStateOfTheTiebreaker(t *testing.T) {
	collectortest.RunVirtual(t, func(t *testing.T) {
		f := startCentres(t)
		checkSeries := func(index int, expected string) {
			if text, err := f.Client(index).Call(t.Context(), http.MethodGet, "/metrics", nil); !strings.Contains(string(text), "\n"+expected+"\n") {
				t.Errorf("the metrics of member %d lack %q, with the error %v", index, expected, err)
			}
		}
		checkSeries(tiebreakerIndex, "kilntrace_catalog_disk_error 0")
		checkSeries(0, "kilntrace_unavailable_tiebreakers 0")
		f.Partition(f.Machines[:tiebreakerIndex], f.Machines[tiebreakerIndex:])
		time.Sleep(10 * time.Second)
		checkSeries(tiebreakerIndex, "kilntrace_catalog_current 0")
		checkSeries(0, "kilntrace_unavailable_tiebreakers 1")
	})
}
