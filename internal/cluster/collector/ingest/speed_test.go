package ingest

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/placement"
)

// timedSite is 600 hosts of equal traffic, whose passes take hostCores each on a collector of seven cores.
type timedSite struct {
	collectorCount int
	hostCores      float64
	hotHostCores   float64 // of the first host, in addition
	slowdown       float64 // of the first collector
}

// runRounds returns the cores that each collector needs after roundCount assignments, and the number of hosts that the last has moved.
func (s timedSite) runRounds(history *loadHistory, owners map[string]placement.Assignment, roundCount int) (cores []float64, movedCount int) {
	var members []api.Member
	for index := range s.collectorCount {
		members = append(members, api.Member{ID: fmt.Sprint("collector-", index)})
	}
	traffic := trafficReport{}
	for index := range 600 {
		traffic[fmt.Sprint("host-", index)] = hostTraffic{Load: 1000}
	}
	for round := range roundCount {
		reports := make([]api.PassTimes, len(members))
		cores = make([]float64, len(members))
		for index, member := range members {
			reports[index] = api.PassTimes{CollectorID: member.ID, CoreCount: 7, HostCores: map[string]float64{}}
			for host, owner := range owners {
				if owner.CollectorID != member.ID {
					continue
				}
				hostCores := s.hostCores
				if host == "host-0" {
					hostCores += s.hotHostCores
				}
				if index == 0 {
					hostCores *= s.slowdown
				}
				cores[index] += hostCores
				reports[index].HostCores[host] = hostCores * (1 + 0.08*float64((round+index)%3-1)) // noise
			}
		}
		history.addReports([]trafficReport{traffic})
		history.times.addReports(reports, history.loads, func(host string) string { return owners[host].CollectorID })
		changes := history.planAssignments(members, owners)
		maps.Copy(owners, changes)
		movedCount = len(changes)
	}
	return cores, movedCount
}

func TestOwnersFollowTheTimeOfThePassesAndSettle(t *testing.T) {
	for name, site := range map[string]timedSite{
		"one expensive host":            {4, 0.025, 3, 1},
		"one slow collector":            {8, 0.03, 0, 3},
		"one slow among idle ones":      {15, 0.01, 0, 8},
		"an expensive and a slow owner": {15, 0.05, 1.5, 2},
	} {
		history, owners := &loadHistory{loads: map[string]float64{}, ends: map[string]int64{}}, map[string]placement.Assignment{}
		recovered := timedSite{site.collectorCount, site.hostCores, 0, 1}
		for _, phase := range []timedSite{site, recovered} {
			cores, _ := phase.runRounds(history, owners, 6)
			total := 0.0
			for _, next := range cores {
				total += next
			}
			if mean := total / float64(len(cores)); slices.Max(cores) > 1.2*mean || slices.Min(cores) < 0.7*mean {
				t.Errorf("%s, %+v: the collectors need %.2f cores", name, phase, cores)
			}
			for range 6 {
				if _, movedCount := phase.runRounds(history, owners, 3); movedCount > 0 {
					t.Errorf("%s, %+v: %d hosts moved under a steady load", name, phase, movedCount)
				}
			}
		}
	}
}

func TestSpeedsOfABusyClusterFollowTheCoresAndTheTimeOfThePasses(t *testing.T) {
	for name, test := range map[string]struct {
		coreCount     int        // of the first collector; the others have 6
		cores         [3]float64 // that equal loads take
		expectedSpeed float64    // of the first collector; 0 if it has none
		expectedRatio float64    // of the cost of its host to that of the second one's
	}{
		"equal":             {6, [...]float64{1.8, 1.8, 1.8}, 1, 1},
		"a third as fast":   {6, [...]float64{3.6, 1.2, 1.2}, 1, 3},
		"beyond its cores":  {6, [...]float64{9, 4.5, 4.5}, 1, 2},
		"a third the cores": {2, [...]float64{1.8, 1.8, 1.8}, 1.0 / 3, 1},
		"a few more cores":  {7, [...]float64{1.8, 1.8, 1.8}, 7.0 / 6, 1},
		"thrice the cores":  {18, [...]float64{1.8, 1.8, 1.8}, maxSpeed, 1},
		"nearly idle peers": {6, [...]float64{0.54, 0.06, 0.06}, 0, 1},
	} {
		loads, reports := map[string]float64{}, []api.PassTimes{}
		for index, cores := range test.cores {
			id := string(rune('a' + index)) // of the collector and of its only host
			loads[id] = 1000
			reports = append(reports, api.PassTimes{CollectorID: id, CoreCount: 6, HostCores: map[string]float64{id: cores}})
		}
		reports[0].CoreCount = test.coreCount
		var history timeHistory
		history.addReports(reports, loads, func(host string) string { return host })
		speeds, costs := history.getCosts(loads)
		if ratio := costs["a"] / costs["b"]; math.Abs(speeds["a"]-test.expectedSpeed) > 0.001 || math.Abs(ratio-test.expectedRatio) > 0.001 {
			t.Errorf("%s: speed %.3f and cost ratio %.3f, expected %.3f and %.3f", name, speeds["a"], ratio, test.expectedSpeed, test.expectedRatio)
		}
	}
}

func TestSmallTimesMoveNoHost(t *testing.T) {
	history, owners := &loadHistory{loads: map[string]float64{}, ends: map[string]int64{}}, map[string]placement.Assignment{}
	site := timedSite{4, 0.001, 0.2, 3}
	site.runRounds(history, owners, 1)
	first := maps.Clone(owners)
	if site.runRounds(history, owners, 5); !maps.Equal(owners, first) {
		t.Error("hosts moved although every collector is nearly idle")
	}
}
