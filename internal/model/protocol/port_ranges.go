package protocol

import (
	"kilntrace/internal/model/wire"
)

// ListPortRanges returns the first and the last port of each range that a protocol lists, by transport.
func (d *Description) ListPortRanges() (tcp, udp [][2]uint16) {
	for index := range d.Protocols {
		p := &d.Protocols[index]
		for _, ports := range p.PortRanges {
			if bounds := [2]uint16{uint16(ports.First), uint16(ports.Last)}; p.Transport == wire.TCP {
				tcp = append(tcp, bounds)
			} else {
				udp = append(udp, bounds)
			}
		}
	}
	return tcp, udp
}
