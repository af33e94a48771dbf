package inspect

import (
	"cmp"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

// maxListedPorts is the number of ports in a report.
const maxListedPorts = 20

// TransportReport counts payload bytes from the headers, so it includes those that the snapshot length cut.
type TransportReport struct {
	TCPByteCount       int `json:"tcp_bytes"`
	TCPUniqueByteCount int `json:"tcp_unique_bytes"` // without retransmissions and duplicates
	TCPHoleByteCount   int `json:"tcp_hole_bytes"`   // never captured, between captured bytes of one flow
	UDPByteCount       int `json:"udp_bytes"`
	DatagramCount      int `json:"udp_datagrams"`
	UnreachableCount   int `json:"icmp_unreachable"`
	// Ports lists the busiest ports. A packet counts for the lower of its two.
	Ports []PortCount `json:"ports"`
}

// PortCount is the traffic of one port.
type PortCount struct {
	Transport   string `json:"transport"`
	Port        uint16 `json:"port"`
	PacketCount int    `json:"packets"`
}

// byteSet holds the captured bytes of a TCP flow, as ranges of unwrapped sequence numbers.
type byteSet struct {
	ranges      []timeline.Range
	mergedCount int // the length of ranges after they were last merged
	last        int64
}

func (s *byteSet) addRange(sequence uint32, length int) {
	s.last += int64(flow.Subtract(sequence, uint32(s.last)))
	s.ranges = append(s.ranges, timeline.Range{Start: s.last, End: s.last + int64(length)})
	if len(s.ranges) > 2*s.mergedCount+16 {
		s.ranges = timeline.MergeRanges(s.ranges)
		s.mergedCount = len(s.ranges)
	}
}

type transportCounter struct {
	report       TransportReport
	flows        map[packet.Flow]*byteSet
	packetCounts map[PortCount]int // the keys have no PacketCount
}

func newTransportCounter() *transportCounter {
	return &transportCounter{flows: map[packet.Flow]*byteSet{}, packetCounts: map[PortCount]int{}}
}

func (c *transportCounter) addPacket(parsed *packet.Packet) {
	if parsed.Unreachable {
		c.report.UnreachableCount++
		return
	}
	c.packetCounts[PortCount{
		Transport: wire.Transport(parsed.Protocol).String(),
		Port:      min(parsed.Source.Port(), parsed.Destination.Port()),
	}]++
	sequence, length := parsed.Sequence, len(parsed.Payload)+parsed.CutLength
	if parsed.Protocol == packet.UDP {
		c.report.DatagramCount++
		c.report.UDPByteCount += length
		return
	}
	if parsed.Flags&packet.SYN != 0 {
		sequence++
		if earlier := c.flows[parsed.Flow]; earlier != nil && uint32(earlier.ranges[0].Start) != sequence {
			c.closeFlow(parsed.Flow) // a new connection reuses the ports
		}
	}
	if length > 0 {
		if c.flows[parsed.Flow] == nil {
			c.flows[parsed.Flow] = &byteSet{}
		}
		c.flows[parsed.Flow].addRange(sequence, length)
		c.report.TCPByteCount += length
	}
}

func (c *transportCounter) closeFlow(flow packet.Flow) {
	ranges := timeline.MergeRanges(c.flows[flow].ranges)
	for i, captured := range ranges {
		c.report.TCPUniqueByteCount += int(captured.End - captured.Start)
		if i > 0 {
			c.report.TCPHoleByteCount += int(captured.Start - ranges[i-1].End)
		}
	}
	delete(c.flows, flow)
}

func (c *transportCounter) buildReport() TransportReport {
	for flow := range c.flows {
		c.closeFlow(flow)
	}
	ports := []PortCount{}
	for port, count := range c.packetCounts {
		ports = append(ports, PortCount{port.Transport, port.Port, count})
	}
	slices.SortFunc(ports, func(a, b PortCount) int {
		return cmp.Or(b.PacketCount-a.PacketCount, cmp.Compare(a.Port, b.Port), cmp.Compare(a.Transport, b.Transport))
	})
	c.report.Ports = ports[:min(len(ports), maxListedPorts)]
	return c.report
}
