package ingest

import (
	"context"
	"slices"

	"kilntrace/internal/cluster/api"
)

const (
	// maxSpeed is the most that a collector can exceed the cores of the median one. It bounds the imbalance of the disks, since an owner holds a copy.
	maxSpeed = 1.3
	// Owners are balanced by time once an equal share of the packets would take startTimedUtilization of some collector's cores, and
	// until that is below endTimedUtilization. Balancing does not change that figure. Smaller times are mostly noise.
	startTimedUtilization = 0.25
	endTimedUtilization   = 0.15
	// timeSmoothing is the weight of the latest report in the time of a host.
	timeSmoothing = 0.5
)

func (s *Service) reportPassTimes(context.Context, struct{}) (times api.PassTimes, _ error) {
	if s.MeasurePassTimes != nil {
		times = s.MeasurePassTimes()
	}
	times.CollectorID = s.cluster.Self().ID
	return times, nil
}

// timeHistory holds what the passes of each host take on its owner. Its zero value is empty.
//
// A host takes longer on a slow collector, which therefore loses hosts until its time equals that of the others. The time after a move is
// unknown until the new owner reports it.
type timeHistory struct {
	hosts      map[string]hostTime
	coreCounts map[string]int // by collector id
	isTimed    bool
}

type hostTime struct {
	cores       float64
	collectorID string // that has measured it
}

// addReports takes the times of the hosts of loads, each from the collector whose id getOwner returns.
func (h *timeHistory) addReports(reports []api.PassTimes, loads map[string]float64, getOwner func(host string) string) {
	previous := h.hosts
	h.hosts, h.coreCounts = map[string]hostTime{}, map[string]int{}
	totalLoad := 0.0
	for host, load := range loads {
		if totalLoad += load; previous[host].cores > 0 {
			h.hosts[host] = previous[host]
		}
	}
	utilization := 0.0
	for _, report := range reports {
		h.coreCounts[report.CollectorID] = report.CoreCount
		ownedCores, ownedLoad := 0.0, 0.0
		for host, cores := range report.HostCores {
			if loads[host] == 0 || cores <= 0 || getOwner(host) != report.CollectorID {
				continue
			}
			if known := previous[host]; known.collectorID == report.CollectorID {
				cores = known.cores + timeSmoothing*(cores-known.cores)
			}
			h.hosts[host] = hostTime{cores, report.CollectorID}
			ownedCores, ownedLoad = ownedCores+cores, ownedLoad+loads[host]
		}
		if ownedLoad > 0 {
			utilization = max(utilization, ownedCores/ownedLoad*totalLoad/float64(len(reports)*max(report.CoreCount, 1)))
		}
	}
	h.isTimed = utilization >= startTimedUtilization || h.isTimed && utilization >= endTimedUtilization
}

// getCosts returns the arguments of placement.BalanceOwners. A host without a time has the mean time of its load.
func (h *timeHistory) getCosts(loads map[string]float64) (speeds, costs map[string]float64) {
	if !h.isTimed {
		return nil, loads
	}
	timedCores, timedLoad := 0.0, 0.0
	for host, measured := range h.hosts {
		timedCores, timedLoad = timedCores+measured.cores, timedLoad+loads[host]
	}
	costs = map[string]float64{}
	for host, load := range loads {
		if costs[host] = h.hosts[host].cores; costs[host] == 0 {
			costs[host] = load * timedCores / timedLoad
		}
	}
	var coreCounts []int
	for _, count := range h.coreCounts {
		coreCounts = append(coreCounts, max(count, 1))
	}
	slices.Sort(coreCounts)
	speeds = map[string]float64{}
	for id, count := range h.coreCounts {
		speeds[id] = min(float64(count)/float64(coreCounts[len(coreCounts)/2]), maxSpeed)
	}
	return speeds, costs
}
