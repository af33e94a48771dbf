package packet

import "slices"

// PortRanges is a set of ports of each transport. A range is its first and its last port.
type PortRanges struct {
	TCP [][2]uint16 `json:"tcp,omitempty"`
	UDP [][2]uint16 `json:"udp,omitempty"`
}

// Contains reports whether r holds the source or the destination of ports.
func (r PortRanges) Contains(ports Ports) bool {
	containsPort := func(bounds [2]uint16) bool {
		return bounds[0] <= ports.Source && ports.Source <= bounds[1] ||
			bounds[0] <= ports.Destination && ports.Destination <= bounds[1]
	}
	return ports.Protocol == TCP && slices.ContainsFunc(r.TCP, containsPort) ||
		ports.Protocol == UDP && slices.ContainsFunc(r.UDP, containsPort)
}
