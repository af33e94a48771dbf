package decode

import (
	"slices"

	"kilntrace/internal/packets/packet"
)

// Two VLANs can carry UDP flows with equal addresses and ports, each with its own sequence numbers. They can also carry
// copies of one flow. A copied datagram distinguishes the two cases.

// mergeNetworks gives the datagrams of c on each group of networks that mirrors connects the lowest network of the group.
func (c *Connection) mergeNetworks(mirrors [][2]packet.Network) {
	for i, pair := range mirrors {
		kept, replaced := min(pair[0], pair[1]), max(pair[0], pair[1])
		for _, datagrams := range c.Segments {
			for j := range datagrams {
				if datagram := &datagrams[j]; datagram.getNetwork() == replaced {
					datagram.setPayload(int(datagram.payloadStart), int(datagram.getPayloadSize()), kept)
				}
			}
		}
		for j := i + 1; j < len(mirrors); j++ {
			for side, network := range mirrors[j] {
				if network == replaced {
					mirrors[j][side] = kept
				}
			}
		}
	}
}

// listNetworks returns the networks of the captured datagrams of direction in the current tile and the adjacent earlier one.
func (h *history) listNetworks(direction Direction) (networks []packet.Network) {
	for offset := -1; offset <= 0; offset++ {
		datagrams := h.getSegments(offset, direction)
		for i := range datagrams {
			if network := datagrams[i].getNetwork(); !datagrams[i].Recovered && !slices.Contains(networks, network) {
				networks = append(networks, network)
			}
		}
	}
	return networks
}

// selectNetwork returns the captured ones of datagrams on network. The peer's tap may see other tags, so a recovered
// datagram is on every network if includesRecovered is set, and otherwise on none.
func selectNetwork(datagrams []Segment, network packet.Network, includesRecovered bool) []Segment {
	return slices.DeleteFunc(slices.Clone(datagrams), func(datagram Segment) bool {
		if datagram.Recovered {
			return !includesRecovered
		}
		return datagram.getNetwork() != network
	})
}
