package decode

import (
	"slices"

	"kilntrace/internal/engine/flow"
	"kilntrace/internal/packets/packet"
)

// Two VLANs can carry UDP flows with equal addresses and ports, each with its own sequence numbers. They can also carry
// copies of one flow. A copied datagram distinguishes the two cases.

// listNetworks returns the networks of the captured datagrams of direction in the current tile and the adjacent earlier one.
func (h *history) listNetworks(direction flow.Direction) (networks []packet.Network) {
	for offset := -1; offset <= 0; offset++ {
		datagrams := h.getSegments(offset, direction)
		for i := range datagrams {
			if network := datagrams[i].GetNetwork(); !datagrams[i].Recovered && !slices.Contains(networks, network) {
				networks = append(networks, network)
			}
		}
	}
	return networks
}

// selectNetwork returns the captured ones of datagrams on network. The peer's tap may see other tags, so a recovered
// datagram is on every network if includesRecovered is set, and otherwise on none.
func selectNetwork(datagrams []flow.Segment, network packet.Network, includesRecovered bool) []flow.Segment {
	return slices.DeleteFunc(slices.Clone(datagrams), func(datagram flow.Segment) bool {
		if datagram.Recovered {
			return !includesRecovered
		}
		return datagram.GetNetwork() != network
	})
}
