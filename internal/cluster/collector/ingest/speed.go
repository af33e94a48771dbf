package ingest

import (
	"slices"

	"kilntrace/internal/cluster/api"
)

const (
	// speedTolerance is the factor by which a collector may differ from the median one and keep an equal share.
	speedTolerance = 1.1
	// minSpeed leaves the slowest collector enough hosts to measure its recovery.
	minSpeed = 0.15
	// maxSpeed bounds the imbalance of the disks, since an owner holds a copy.
	maxSpeed = 1.3
	// A collector whose passes take saturatedUtilization of its cores may be skipping tiles, so its need counts as
	// saturationFactor times that.
	saturatedUtilization = 0.85
	saturationFactor     = 1.2
	// minUtilization is the share of its cores that the passes must take on the median collector for speeds to matter.
	minUtilization = 0.1
)

// passSample is the state of one collector at the end of a balanceInterval.
type passSample struct {
	seconds float64 // api.CollectorStatus.PassSeconds
	load    float64 // of the hosts that it owns
}

// speedHistory holds moving averages of the load that each collector owns, and of the time that this takes. Its zero
// value is empty.
type speedHistory map[string]speedAverage

type speedAverage struct {
	latestSeconds, load, utilization float64
}

// listPassSamples returns the sample of each responsive member, by id.
func (s *Service) listPassSamples(members []api.Member, loads map[string]float64) map[string]passSample {
	owned := map[string]float64{}
	for host, load := range loads {
		owned[s.cluster.GetOwner(host).ID] += load
	}
	samples := map[string]passSample{}
	for _, member := range members {
		if !s.cluster.IsSuspect(member) {
			samples[member.ID] = passSample{s.cluster.GetPeer(member.ID).Status.PassSeconds, owned[member.ID]}
		}
	}
	return samples
}

// addSamples forgets the collectors that have restarted or have no sample.
func (h *speedHistory) addSamples(samples map[string]passSample) {
	next := speedHistory{}
	for id, sample := range samples {
		average, found := (*h)[id]
		if found && sample.seconds >= average.latestSeconds {
			utilization := (sample.seconds - average.latestSeconds) / balanceInterval.Seconds()
			if utilization > saturatedUtilization {
				utilization *= saturationFactor
			}
			average.load += loadSmoothing * (sample.load - average.load)
			average.utilization += loadSmoothing * (utilization - average.utilization)
		} else {
			average = speedAverage{}
		}
		average.latestSeconds = sample.seconds
		next[id] = average
	}
	*h = next
}

// getSpeeds returns the argument of placement.BalanceOwners.
func (h speedHistory) getSpeeds() map[string]float64 {
	var utilizations, capacities []float64
	for _, average := range h {
		if average.utilization > 0 {
			utilizations = append(utilizations, average.utilization)
			capacities = append(capacities, average.load/average.utilization)
		}
	}
	slices.Sort(utilizations)
	slices.Sort(capacities)
	middle := len(capacities) / 2
	if len(capacities) == 0 || utilizations[middle] < minUtilization || capacities[middle] == 0 {
		return nil
	}
	speeds := map[string]float64{}
	for id, average := range h {
		if average.utilization > 0 {
			ratio := average.load / average.utilization / capacities[middle]
			nearestToOne := min(max(1, ratio/speedTolerance), ratio*speedTolerance)
			speeds[id] = min(max(nearestToOne, minSpeed), maxSpeed)
		}
	}
	return speeds
}
