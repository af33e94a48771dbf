package placement

import (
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
func RankHolders(members []Member, hostHash uint64, slot timeline.Slot, owner Assignment) []Member {
	ranked := RankByHash(members, hostHash, slot)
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

// Hosts move once the busiest collector exceeds the mean load by startImbalance, and until it is within endImbalance.
// The gap keeps fluctuations from moving hosts, since each move repeats some decoding.
const (
	startImbalance = 1.12
	endImbalance   = 1.03
)

// BalanceOwners returns the id of an owner among members for each host of loads. It keeps the owners in current, by
// host, except for the few moves that even out the load.
func BalanceOwners(members []Member, loads map[string]float64, current map[string]Assignment) map[string]string {
	owners, totals, mean := map[string]string{}, make([]float64, len(members)), 0.0
	hostsByMember := make([][]string, len(members))
	for _, host := range slices.Sorted(maps.Keys(loads)) {
		index := slices.IndexFunc(members, func(member Member) bool { return member.ID == current[host].CollectorID })
		if index < 0 {
			index = slices.Index(members, ChooseDefaultOwner(members, host))
		}
		hostsByMember[index] = append(hostsByMember[index], host)
		totals[index] += loads[host]
		mean += loads[host] / float64(len(members))
	}
	for limit := startImbalance * mean; moveOneHost(hostsByMember, totals, loads, limit); {
		limit = endImbalance * mean
	}
	for index, hosts := range hostsByMember {
		for _, host := range hosts {
			owners[host] = members[index].ID
		}
	}
	return owners
}

// moveOneHost moves a host to the least loaded member, from the busiest one above limit that has a suitable host. It
// reports whether it found one.
func moveOneHost(hostsByMember [][]string, totals []float64, loads map[string]float64, limit float64) bool {
	target := slices.Index(totals, slices.Min(totals))
	source, best := -1, -1
	for member, hosts := range hostsByMember {
		if totals[member] <= limit || source >= 0 && totals[member] <= totals[source] {
			continue
		}
		// The gain is by how much the larger of the two totals falls. It must be worth a move.
		bestGain := limit / 100
		for index, host := range hosts {
			if gain := min(loads[host], totals[member]-totals[target]-loads[host]); gain > bestGain {
				source, best = member, index
				bestGain = gain
			}
		}
	}
	if source < 0 {
		return false
	}
	host := hostsByMember[source][best]
	hostsByMember[source] = slices.Delete(hostsByMember[source], best, best+1)
	hostsByMember[target] = append(hostsByMember[target], host)
	totals[source] -= loads[host]
	totals[target] += loads[host]
	return true
}
