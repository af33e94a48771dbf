package oracle

import (
	"bytes"
	"net/netip"
	"slices"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"

	"kilntrace/internal/sim/wiretest/execution"
)

// Truth is an execution whose logged messages are located in its packets. It is safe for concurrent use.
type Truth struct {
	*execution.Execution
	headers  []header // parallel to Packets
	messages []*message
	calls    map[execution.Exchange]*call
}

// header is a parsed packet.
type header struct {
	flow
	tcp     *layers.TCP // nil for another protocol
	isICMP  bool
	payload []byte
}

type flow struct{ source, destination netip.AddrPort }

type message struct {
	*execution.Message
	sequences []uint32 // the values that a step's wire.sequence may have
	size      int
	carriers  []carrier
}

// carrier is a packet that holds the bytes from start to end of a message.
type carrier struct{ packet, start, end int }

type call struct {
	execution.Call
	request, reply *message // nil if never written
}

// NewTruth indexes recorded.
func NewTruth(recorded *execution.Execution) *Truth {
	t := &Truth{Execution: recorded, calls: map[execution.Exchange]*call{}}
	for _, packet := range recorded.Packets {
		t.headers = append(t.headers, parseHeader(packet.Frame))
	}
	for _, entry := range recorded.Calls {
		t.calls[entry.Exchange] = &call{Call: entry}
	}
	for _, entry := range recorded.Messages {
		locate := t.locateDatagram
		if recorded.Plan.Codec.IsStream() {
			locate = t.locateInStream
		}
		m := locate(entry)
		if t.messages = append(t.messages, m); entry.Kind == execution.KindReply {
			t.calls[entry.Exchange].reply = m
		} else {
			t.calls[entry.Exchange].request = m
		}
	}
	return t
}

func parseHeader(frame []byte) header {
	parsed := gopacket.NewPacket(frame, layers.LayerTypeEthernet, gopacket.NoCopy)
	network := parsed.NetworkLayer().(*layers.IPv4)
	newFlow := func(sourcePort, destinationPort uint16) flow {
		return flow{netip.AddrPortFrom(netip.AddrFrom4([4]byte(network.SrcIP)), sourcePort), netip.AddrPortFrom(netip.AddrFrom4([4]byte(network.DstIP)), destinationPort)}
	}
	switch transport := parsed.TransportLayer().(type) {
	case *layers.TCP:
		return header{flow: newFlow(uint16(transport.SrcPort), uint16(transport.DstPort)), tcp: transport, payload: transport.Payload}
	case *layers.UDP:
		return header{flow: newFlow(uint16(transport.SrcPort), uint16(transport.DstPort)), payload: transport.Payload}
	}
	return header{isICMP: true, payload: network.Payload}
}

func (t *Truth) locateDatagram(entry *execution.Message) *message {
	m := &message{Message: entry, sequences: entry.Sequences, size: len(entry.Payload)}
	for index, h := range t.headers {
		if !h.isICMP && bytes.Contains(h.payload, entry.Payload) {
			m.carriers = append(m.carriers, carrier{index, 0, m.size})
		}
	}
	return m
}

func (t *Truth) locateInStream(entry *execution.Message) *message {
	m := &message{Message: entry, size: entry.Size, sequences: []uint32{0}}
	for index, h := range t.headers {
		if h.flow != (flow{entry.Source, entry.Destination}) {
			continue
		}
		if h.tcp.SYN && t.Packets[index].SendTime < entry.WriteTime {
			m.sequences[0] = h.tcp.Seq + 1 + uint32(entry.Offset)
		}
		offset := int(int32(h.tcp.Seq - m.sequences[0]))
		if start, end := max(offset, 0), min(offset+len(h.payload), m.size); start < end {
			m.carriers = append(m.carriers, carrier{index, start, end})
		}
	}
	return m
}

// isCoveredBy reports whether the packets that accept selects hold every byte of m.
func (m *message) isCoveredBy(accept func(packet int) bool) bool {
	end := 0
	for _, c := range slices.SortedFunc(slices.Values(m.carriers), func(a, b carrier) int { return a.start - b.start }) {
		if c.start <= end && accept(c.packet) {
			end = max(end, c.end)
		}
	}
	return end == m.size
}

// hasCarrier reports whether accept selects a packet with a byte of m.
func (m *message) hasCarrier(accept func(packet int) bool) bool {
	return slices.ContainsFunc(m.carriers, func(c carrier) bool { return accept(c.packet) })
}

func (m *message) isCarriedBy(packet int) bool {
	return m.hasCarrier(func(carrier int) bool { return carrier == packet })
}

func (t *Truth) isDelivered(packet int) bool { return len(t.Packets[packet].ReceiveTimes) > 0 }

// isRejected reports whether an ICMP error quotes m.
func (t *Truth) isRejected(m *message) bool {
	return m.Payload != nil && slices.ContainsFunc(t.headers, func(h header) bool { return h.isICMP && bytes.Contains(h.payload, m.Payload) })
}
