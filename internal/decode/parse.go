package decode

import (
	"net/netip"
	"slices"
	"sync"

	"kilntrace/internal/capture"
	"kilntrace/internal/deployment"
	"kilntrace/internal/packet"
	"kilntrace/internal/wire"
)

// route says where the packets of one directed flow belong.
type route struct {
	connection int32 // index into Packets.Connections, or one of the constants below
	direction  Direction
}

const (
	unrelatedFlow   = -1
	unknownPeerFlow = -2
)

type routedSegment struct {
	Segment
	route
}

// windowParser holds the state of one ParseWindow call. Later calls reuse its buffers.
type windowParser struct {
	*Decoder
	host        deployment.HostIndex
	counters    Counters
	routes      map[packet.Flow]route
	connections []Connection
	segments    []routedSegment
	payloadSize int
}

var windowParsers = sync.Pool{New: func() any { return &windowParser{routes: map[packet.Flow]route{}} }}

// ParseWindow groups the packets that host captured by connection. The result does not alias window.
func (d *Decoder) ParseWindow(host deployment.HostIndex, window capture.Window) *Packets {
	w := windowParsers.Get().(*windowParser)
	defer w.release()
	w.Decoder, w.host, w.counters = d, host, Counters{PacketCount: len(window.Packets)}
	var parser packet.Parser
	var parsed packet.Packet
	for i := range window.Packets {
		if parser.Parse(&window.Packets[i], &parsed) {
			w.addPacket(&parsed, window.Packets[i].Time)
		} else {
			w.counters.UnrelatedPacketCount++
		}
	}
	packets := NewPackets(w.groupSegments())
	packets.Counters, packets.Missing = w.counters, slices.Clone(window.Missing)
	for _, drop := range window.Drops {
		packets.Drops = append(packets.Drops, drop.Range)
	}
	return packets
}

func (w *windowParser) release() {
	clear(w.routes)
	clear(w.segments)
	*w = windowParser{routes: w.routes, connections: w.connections[:0], segments: w.segments[:0]}
	windowParsers.Put(w)
}

func (w *windowParser) addPacket(parsed *packet.Packet, time int64) {
	target, found := w.routes[parsed.Flow]
	if !found {
		target = w.findRoute(parsed.Flow, parsed.Payload)
	}
	switch target.connection {
	case unrelatedFlow:
		w.counters.UnrelatedPacketCount++
		return
	case unknownPeerFlow:
		w.counters.UnknownPeerCount++
		return
	}
	connection := &w.connections[target.connection]
	if parsed.Unreachable {
		connection.Rejections = append(connection.Rejections, Rejection{time, target.direction})
		return
	}
	if parsed.CutLength > 0 {
		w.counters.CutPacketCount++
	}
	segment := Segment{Time: time, Payload: parsed.Payload}
	if parsed.Protocol == packet.TCP {
		segment.Sequence, segment.Length = parsed.Sequence, uint32(len(parsed.Payload)+parsed.CutLength)
		segment.Acknowledgement, segment.Flags = parsed.Acknowledgement, parsed.Flags
		if parsed.Flags&packet.SYN != 0 {
			segment.Sequence++
		}
	} else if numberer, isNumbered := w.codecs[connection.Protocol].(datagramCodec); isNumbered {
		first, count := numberer.numberDatagram(parsed.Payload)
		if count == 0 {
			w.counters.UndecodedByteCount += len(parsed.Payload)
			return
		}
		segment.Sequence, segment.Length = first*connection.SequenceUnit, count*connection.SequenceUnit
	}
	w.segments = append(w.segments, routedSegment{segment, target})
	w.payloadSize += len(segment.Payload)
}

// findRoute classifies a packet whose flow is not in w.routes. That of a redundant channel never is,
// since the payload selects the connection.
func (w *windowParser) findRoute(flow packet.Flow, payload []byte) route {
	protocolIndex := w.description.FindProtocolByPorts(wire.Transport(flow.Protocol), flow.Source.Port(), flow.Destination.Port())
	direction, peer, isOwn := w.orientFlow(flow)
	if protocolIndex < 0 || !isOwn {
		return w.addRoute(flow, route{connection: unrelatedFlow})
	}
	if w.site != nil && peer == deployment.UnknownHost {
		return w.addRoute(flow, route{connection: unknownPeerFlow})
	}
	if redundant, isRedundant := w.codecs[protocolIndex].(redundantCodec); isRedundant {
		source, destination, valid := redundant.identifyEndpoints(payload)
		if !valid {
			return route{connection: unrelatedFlow}
		}
		flow = packet.Flow{Source: w.nameEndpoint(flow.Source, source), Destination: w.nameEndpoint(flow.Destination, destination), Protocol: packet.Protocol(wire.RedundantUDP)}
		if target, found := w.routes[flow]; found {
			return target
		}
		direction, _, _ = w.orientFlow(flow)
	}
	connection := Connection{Peer: peer, Protocol: int32(protocolIndex)}
	connection.Flow = wire.Flow{Source: wire.NewEndpoint(flow.Source), Destination: wire.NewEndpoint(flow.Destination), Transport: wire.Transport(flow.Protocol)}
	connection.Flow = connection.GetFlow(direction)
	if flow.Protocol == packet.TCP {
		connection.SequenceUnit = 1
	} else if numberer, isNumbered := w.codecs[protocolIndex].(datagramCodec); isNumbered {
		connection.SequenceUnit = 1 << (32 - numberer.getSequenceBits())
	}
	w.connections = append(w.connections, connection)
	return w.addRoute(flow, route{int32(len(w.connections) - 1), direction})
}

// addRoute records the route of both directions of flow, and returns target.
func (w *windowParser) addRoute(flow packet.Flow, target route) route {
	w.routes[flow.Reverse()] = route{target.connection, target.direction.Reverse()}
	w.routes[flow] = target
	return target
}

// nameEndpoint returns the endpoint of a wire.RedundantUDP flow, given that of one of its channels.
func (w *windowParser) nameEndpoint(channel netip.AddrPort, id uint16) netip.AddrPort {
	if w.site == nil {
		return netip.AddrPortFrom(netip.IPv4Unspecified(), id)
	}
	host, _ := w.site.FindHostByAddress(channel.Addr())
	return netip.AddrPortFrom(w.site.Hosts[host].Addresses[0].WithZone(""), id)
}

// orientFlow returns the direction and peer of flow, and whether exactly one of its ends is on w.host.
func (w *windowParser) orientFlow(flow packet.Flow) (direction Direction, peer deployment.HostIndex, isOwn bool) {
	if w.site == nil {
		if flow.Source.Compare(flow.Destination) < 0 {
			direction = Outbound
		}
		return direction, deployment.UnknownHost, true
	}
	source, _ := w.site.FindHostByAddress(flow.Source.Addr())
	destination, _ := w.site.FindHostByAddress(flow.Destination.Addr())
	if source == w.host {
		return Outbound, destination, destination != w.host
	}
	return Inbound, source, destination == w.host
}

// groupSegments copies the segments and their payloads into two allocations, ordered by connection.
func (w *windowParser) groupSegments() []Connection {
	connections := slices.Clone(w.connections)
	counts := make([][2]int, len(connections))
	for i := range w.segments {
		counts[w.segments[i].connection][w.segments[i].direction]++
	}
	storage := make([]Segment, len(w.segments))
	for i := range connections {
		for direction, count := range counts[i] {
			connections[i].Segments[direction], storage = storage[:0:count], storage[count:]
		}
	}
	payloads := make([]byte, 0, w.payloadSize)
	for i := range w.segments {
		routed, start := &w.segments[i], len(payloads)
		connection := &connections[routed.connection]
		target := &connection.Segments[routed.direction]
		if connection.Flow.Transport != wire.TCP && isDuplicate(&routed.Segment, *target) {
			w.counters.DuplicateCount++
			continue
		}
		payloads = append(payloads, routed.Payload...)
		routed.Payload = payloads[start:len(payloads):len(payloads)]
		*target = append(*target, routed.Segment)
	}
	return connections
}
