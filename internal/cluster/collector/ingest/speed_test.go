package ingest

import (
	"fmt"
	"maps"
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

func TestSmallTimesMoveNoHost(t *testing.T) {
	history, owners := &loadHistory{loads: map[string]float64{}, ends: map[string]int64{}}, map[string]placement.Assignment{}
	site := timedSite{4, 0.001, 0.2, 3}
	site.runRounds(history, owners, 1)
	first := maps.Clone(owners)
	if site.runRounds(history, owners, 5); !maps.Equal(owners, first) {
		t.Error("hosts moved although every collector is nearly idle")
	}
}
