package placement

import (
	"cmp"
	"maps"
	"slices"

	"kilntrace/internal/base/timeline"
)

// Assignment names the collector that processes a host's segments in time order: its owner.
type Assignment struct {
	CollectorID string `json:"collector"`
	// Since is the time on the host's clock from which the assignment applies to segments.
	Since int64 `json:"since"`
	// IsHeavy marks a host with more than one collector's share of all traffic. A copy of all its segments on the owner
	// would unbalance the disks, so its copies only rotate.
	IsHeavy bool `json:"heavy,omitempty"`
}

// RankHolders is RankByHash with the owner moved to the front, if it keeps a copy of the slot. It displaces the holder
// in its zone, or else the last one. The other holders are those of Rank, so a reader that does not know the owner of a
// past slot still finds its segments there.
func RankHolders(members []Member, weights Weights, hostHash uint64, slot timeline.Slot, owner Assignment) []Member {
	ranked := RankByHash(members, weights, hostHash, slot)
	index := slices.IndexFunc(ranked, func(member Member) bool { return member.ID == owner.CollectorID })
	if index < 0 || slot.Range().Start < owner.Since || owner.IsHeavy && index >= CopyCount {
		return ranked
	}
	first := ranked[index]
	if index >= CopyCount {
		displaced := CopyCount - 1
		for i, holder := range ranked[:CopyCount] {
			if holder.Zone != "" && holder.Zone == first.Zone {
				displaced = i
			}
		}
		ranked[index] = ranked[displaced]
		index = displaced
	}
	copy(ranked[1:], ranked[:index])
	ranked[0] = first
	return ranked
}

// ChooseDefaultOwner returns the owner of a host whose assigned owner, if any, is not among members.
func ChooseDefaultOwner(members []Member, host string) Member { return Rank(members, host, 0)[0] }

// Hosts move once the busiest collector exceeds the mean load by startImbalance or the idlest falls below it by twice as much, and until
// the busiest is within endImbalance.
// The gap keeps fluctuations from moving hosts, since each move repeats some decoding.
const (
	startImbalance = 1.12
	endImbalance   = 1.03
	// minGainDivisor gives the least share of a collector's load that is worth a move.
	minGainDivisor = 1000
	// A host with over hotHostFactor times the mean load moves only if no other can. The cost of its packets can be several
	// times the usual one, as in a failure storm. Each of its owners then seems slow, and would pass it on to the next.
	hotHostFactor = 4
)

// ownerShare is the hosts of one member.
type ownerShare struct {
	hosts []string
	load  float64
	speed float64
}

// getTime returns how long the member takes for its load.
func (s *ownerShare) getTime() float64 { return s.load / s.speed }

// BalanceOwners returns the id of an owner among members for each host of loads. It keeps the owners in current, by
// host, except for the few moves that equalize the time that each takes. speeds holds, by id, the relative speed of the
// members for which it is not 1.
func BalanceOwners(members []Member, speeds, loads map[string]float64, current map[string]Assignment) map[string]string {
	shares := make([]*ownerShare, len(members))
	var totalLoad, totalSpeed float64
	for index, member := range members {
		shares[index] = &ownerShare{speed: cmp.Or(speeds[member.ID], 1)}
		totalSpeed += shares[index].speed
	}
	for _, host := range slices.Sorted(maps.Keys(loads)) {
		index := slices.IndexFunc(members, func(member Member) bool { return member.ID == current[host].CollectorID })
		if index < 0 {
			index = slices.Index(members, ChooseDefaultOwner(members, host))
		}
		shares[index].hosts = append(shares[index].hosts, host)
		shares[index].load += loads[host]
		totalLoad += loads[host]
	}
	meanTime := totalLoad / totalSpeed
	hotLoad := hotHostFactor * totalLoad / float64(len(loads))
	limit := startImbalance * meanTime
	// In a large cluster, the share of one idle collector raises the others by less than startImbalance.
	if slices.ContainsFunc(shares, func(share *ownerShare) bool { return share.getTime() < (3-2*startImbalance)*meanTime }) {
		limit = meanTime
	}
	for moveOneHost(shares, loads, limit, hotLoad) || moveOneHost(shares, loads, limit, totalLoad) {
		limit = min(limit, endImbalance*meanTime)
	}
	owners := map[string]string{}
	for index, share := range shares {
		for _, host := range share.hosts {
			owners[host] = members[index].ID
		}
	}
	return owners
}

// moveOneHost moves a host to the share that takes the least time, from the slowest one above limit that has a suitable
// host of at most maxLoad. It reports whether it found one.
func moveOneHost(shares []*ownerShare, loads map[string]float64, limit, maxLoad float64) bool {
	target := slices.MinFunc(shares, func(a, b *ownerShare) int { return cmp.Compare(a.getTime(), b.getTime()) })
	var source *ownerShare
	var best int
	for _, share := range shares {
		if share.getTime() <= limit || source != nil && share.getTime() <= source.getTime() {
			continue
		}
		// The gain is by how much the longer of the two times falls. It must be worth a move.
		bestGain := limit / minGainDivisor
		for index, host := range share.hosts {
			gain := min(loads[host]/share.speed, share.getTime()-(target.load+loads[host])/target.speed)
			if gain > bestGain && loads[host] <= maxLoad {
				source = share
				best = index
				bestGain = gain
			}
		}
	}
	if source == nil {
		return false
	}
	host := source.hosts[best]
	source.hosts = slices.Delete(source.hosts, best, best+1)
	source.load -= loads[host]
	target.hosts = append(target.hosts, host)
	target.load += loads[host]
	return true
}
