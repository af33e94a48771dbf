package design

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"kilntrace/internal/sim/app"
)

func swapHosts(system *app.System, first, second int) {
	a, b := &system.Components[first], &system.Components[second]
	a.Host, b.Host = b.Host, a.Host
}

// PlaceInLab turns a result of Deploy into a test environment: its components move at random to two
// thirds of its hosts.
func PlaceInLab(system *app.System, random *rand.Rand) {
	hostCount := system.CountCapturedHosts()
	labHostCount := hostCount * 2 / 3
	for position, component := range random.Perm(hostCount * ComponentsPerHost) {
		system.Components[component].Host = position % labHostCount
	}
	for i := range system.Hosts {
		system.Hosts[i].Name = fmt.Sprintf("lab-%03d", i+1)
		system.Hosts[i].Captured = i < labHostCount
	}
}

// SeparatePeers moves the components of a result of Deploy so that no two peers share a host.
func SeparatePeers(system *app.System) error {
	neighbours := make([][]int, len(system.Components))
	for index, component := range system.Components {
		for _, peer := range component.Peers {
			neighbours[max(index, peer)] = append(neighbours[max(index, peer)], min(index, peer))
		}
	}
	counts := make([]int, system.CountCapturedHosts())
	for index := range len(counts) * ComponentsPerHost {
		best := -1
		for host, count := range counts {
			hasPeer := slices.ContainsFunc(neighbours[index], func(peer int) bool { return system.Components[peer].Host == host })
			if !hasPeer && (best < 0 || count < counts[best]) {
				best = host
			}
		}
		if best < 0 {
			return fmt.Errorf("component %s has a peer on each of the %d hosts; use more hosts", system.Components[index].Name, len(counts))
		}
		system.Components[index].Host = best
		counts[best]++
	}
	return nil
}
