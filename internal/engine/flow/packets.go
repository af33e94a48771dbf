// Package flow groups the packets of one tile of one tap by connection. It knows transports, but no application protocol.
package flow

import (
	"iter"
	"math"
	"slices"
	"unsafe"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

// Direction is the direction of a packet, relative to the capturing host.
type Direction uint8

// The directions.
const (
	Inbound Direction = iota
	Outbound
	DirectionCount
)

// Reverse returns the other direction.
func (d Direction) Reverse() Direction { return 1 - d }

// Segment is a TCP segment or a UDP datagram. It holds no pointers: its Connection has the payload.
type Segment struct {
	Time int64
	// Sequence and Length give the sequence numbers of the payload. For TCP they count bytes, cut ones
	// included. For UDP they count messages, in units of Connection.SequenceUnit so that they wrap at 2^32.
	Sequence, Length uint32
	Acknowledgement  uint32
	payloadStart     uint32 // of the captured bytes in Connection.payloads
	sizeAndNetwork   uint32 // their number, above the packet.Network in the lowest byte
	Flags            packet.Flags
	Recovered        bool // it comes from the peer's tap
	MissedByPeer     bool // the peer's tap is known to lack it
	HasZeroWindow    bool // it is no SYN or RST, and advertises a receive window of 0
}

// GetEnd returns the sequence number that follows the payload.
func (s *Segment) GetEnd() uint32 { return s.Sequence + s.Length }

// maxPayloadSize is the number of captured bytes that a Segment can hold. No interface has such frames.
const maxPayloadSize = 1<<24 - 1

func (s *Segment) getPayloadSize() uint32 { return s.sizeAndNetwork >> 8 }

func (s *Segment) getPayloadEnd() uint32 { return s.payloadStart + s.getPayloadSize() }

func (s *Segment) GetNetwork() packet.Network { return packet.Network(s.sizeAndNetwork) }

// GetControlEnd is GetEnd, with the sequence number of a FIN.
func (s *Segment) GetControlEnd() uint32 { return s.GetEnd() + uint32(s.Flags&packet.FIN) }

// IsOpening reports whether s is the SYN of a client.
func (s *Segment) IsOpening() bool { return s.Flags&(packet.SYN|packet.ACK) == packet.SYN }

func (s *Segment) IsClosing() bool { return s.Flags&(packet.FIN|packet.RST) != 0 }

// Acknowledges reports whether s acknowledges every sequence number before end.
func (s *Segment) Acknowledges(end uint32) bool {
	return s.Flags&packet.ACK != 0 && Subtract(s.Acknowledgement, end) >= 0
}

// Subtract returns a - b for sequence numbers that wrap at 2^32.
func Subtract(a, b uint32) int { return int(int32(a - b)) }

// Rejection is an ICMP destination unreachable error for a packet of a connection.
type Rejection struct {
	Time      int64
	Sequence  uint32    // in the TCP header of the rejected packet; for UDP, its packet.HashDatagram or 0
	Direction Direction // of the rejected packet
}

// Connection holds the packets of both directions of a 5-tuple in one tile.
type Connection struct {
	Flow         wire.Flow    // the outbound direction
	Segments     [2][]Segment // by Direction, sorted by Time
	Rejections   []Rejection
	Repetitions  []Repetition // only of the host's own tap
	Peer         deployment.HostIndex
	Protocol     int32  // index into protocol.Description.Protocols
	SequenceUnit uint32 // see Segment.Sequence
	IsMulticast  bool   // one address of Flow is that of a group, so each message names its own peer

	HasJoinedFragments bool             // a segment has fragments in an earlier tile
	Windows            [2]receiveWindow // by the Direction of the segments; only of the host's own tap
	payloads           []byte           // shared by the connections of a tile
	Summary            plainSummary     // only for TCP
	payloadSize        int              // of its own segments
}

// GetPayload returns the captured bytes of segment, which must be one of c's.
func (c *Connection) GetPayload(segment *Segment) []byte {
	end := segment.getPayloadEnd()
	return c.payloads[segment.payloadStart:end:end]
}

func (c *Connection) HasPayload() bool {
	if c.Summary.IsPlain && c.hasSummary() {
		return c.Summary.hasPayload
	}
	for _, segments := range c.Segments {
		for i := range segments {
			if segments[i].Length > 0 {
				return true
			}
		}
	}
	return false
}

// HasEstablishedPayload is HasPayload without that of a client's SYN (RFC 7413), which a failed attempt never delivers.
func (c *Connection) HasEstablishedPayload() bool {
	if c.Summary.IsPlain && c.hasSummary() {
		return c.Summary.hasPayload
	}
	isEstablished := func(s Segment) bool { return s.Length > 0 && !s.IsOpening() }
	return slices.ContainsFunc(c.Segments[Inbound], isEstablished) || slices.ContainsFunc(c.Segments[Outbound], isEstablished)
}

// IterateSegments yields the segments of both directions in time order.
func (c *Connection) IterateSegments() iter.Seq2[Direction, *Segment] {
	return func(yield func(Direction, *Segment) bool) {
		for rest := c.Segments; len(rest[Inbound])+len(rest[Outbound]) > 0; {
			direction := Inbound
			if len(rest[Inbound]) == 0 || len(rest[Outbound]) > 0 && rest[Outbound][0].precedes(&rest[Inbound][0]) {
				direction = Outbound
			}
			if !yield(direction, &rest[direction][0]) {
				return
			}
			rest[direction] = rest[direction][1:]
		}
	}
}

// precedes reports whether s is earlier than other, a segment of the reverse direction. A coarse clock can
// give a SYN the time of its answer.
func (s *Segment) precedes(other *Segment) bool {
	return s.Time < other.Time || s.Time == other.Time && s.Flags&packet.SYN != 0 && other.Acknowledges(s.Sequence)
}

// setPayload makes size bytes at offset in the payloads of its connection those of s.
func (s *Segment) setPayload(offset, size int, network packet.Network) {
	s.payloadStart = uint32(offset)
	s.sizeAndNetwork = uint32(min(size, maxPayloadSize))<<8 | uint32(network)
}

// GetFlow returns the flow of one direction.
func (c *Connection) GetFlow(direction Direction) wire.Flow {
	if direction == Outbound {
		return c.Flow
	}
	return c.Flow.Reverse()
}

// Reverse returns the segments of c as the tap of its other end would hold them.
func (c *Connection) Reverse() *Connection {
	reversed := &Connection{Flow: c.Flow.Reverse(), Segments: [2][]Segment{Inbound: c.Segments[Outbound], Outbound: c.Segments[Inbound]}, payloads: c.payloads}
	reversed.UpdateSummary()
	return reversed
}

// Packets holds the packets of the described protocols that one host exchanged with others in one tile.
// It is immutable.
type Packets struct {
	Connections []Connection
	Runs        []Run              // stands for Connections where a peer needs no more
	Drops       []timeline.Range   // where the tap's drop counter rose
	Missing     []timeline.Missing // the parts of the tile without coverage
	Causes      []string           // why traffic of the tile is not understood
	Fragments   packet.Frames      // of the IP packets that the tile does not complete
	// HasTCPOptions is set by ParseWindow if a segment of Connections has TCP options.
	HasTCPOptions bool
	Counters

	index flowIndex
	// peers is parallel to Connections, or nil. It saves SelectPeer a cache miss for each connection.
	peers    []deployment.HostIndex
	runTable runTable // only from ParseWindow
}

// anyPeer stands in Packets.peers for a connection that sends to a multicast group.
const anyPeer = deployment.HostIndex(math.MinInt32)

func (c *Connection) getSelectingPeer() deployment.HostIndex {
	if c.IsMulticast && len(c.Segments[Outbound]) > 0 {
		return anyPeer
	}
	return c.Peer
}

func listPeers(connections []Connection) []deployment.HostIndex {
	peers := make([]deployment.HostIndex, len(connections))
	for i := range connections {
		peers[i] = connections[i].getSelectingPeer()
	}
	return peers
}

// NewPackets returns packets that consist of connections, whose flows must be distinct.
func NewPackets(connections []Connection) *Packets {
	return &Packets{Connections: connections, index: indexConnections(connections)}
}

func indexConnections(connections []Connection) flowIndex {
	if len(connections) <= maxUnindexedCount {
		return nil
	}
	return flowIndex(nil).rebuildIndex(connections, 0)
}

var EmptyConnection Connection

// UncapturedPackets stands for a tile that was not captured.
var UncapturedPackets = &Packets{Missing: []timeline.Missing{{Range: timeline.Range{End: math.MaxInt64}, Reason: timeline.NotCaptured}}}

// FailedRead is UncapturedPackets after a read error. Its reader discards the result of the computation, which may end at once.
var FailedRead = new(*UncapturedPackets)

// FindIndex returns the index of the connection whose outbound direction is flow, or -1.
func (p *Packets) FindIndex(flow wire.Flow) int { return int(p.index.findIndex(p.Connections, flow)) }

// FindConnection returns the connection whose outbound direction is flow, or one without segments.
func (p *Packets) FindConnection(flow wire.Flow) *Connection {
	if index := p.FindIndex(flow); index >= 0 {
		return &p.Connections[index]
	}
	return &EmptyConnection
}

// IteratePeers yields the Peer of each connection.
func (p *Packets) IteratePeers() iter.Seq[deployment.HostIndex] {
	return func(yield func(deployment.HostIndex) bool) {
		for i := range p.Connections {
			peer := anyPeer
			if p.peers != nil {
				peer = p.peers[i]
			}
			if peer == anyPeer {
				peer = p.Connections[i].Peer
			}
			if !yield(peer) {
				return
			}
		}
	}
}

// IterateExchange yields the indexes of the connections with peer, and of those that send to a multicast group.
func (p *Packets) IterateExchange(peer deployment.HostIndex) iter.Seq[int] {
	return func(yield func(int) bool) {
		peers := p.peers
		if peers == nil {
			peers = listPeers(p.Connections)
		}
		for i, other := range peers {
			if (other == peer || other == anyPeer) && !yield(i) {
				return
			}
		}
	}
}

// SelectPeer returns the connections that IterateExchange yields, and the coverage of p.
func (p *Packets) SelectPeer(peer deployment.HostIndex) *Packets {
	var connections []Connection
	for index := range p.IterateExchange(peer) {
		connections = append(connections, p.Connections[index])
	}
	selected := NewPackets(connections)
	selected.Missing = p.Missing
	return selected
}

// ReplaceConnections returns a copy of p in which each of replacements is added, or stands for the
// connection with its flow.
func (p *Packets) ReplaceConnections(replacements []Connection) *Packets {
	connections := slices.Clone(p.Connections)
	for _, replacement := range replacements {
		if index := p.index.findIndex(p.Connections, replacement.Flow); index >= 0 {
			connections[index] = replacement
		} else {
			connections = append(connections, replacement)
		}
	}
	replaced := &Packets{Connections: connections, index: p.index}
	if len(connections) > len(p.Connections) {
		replaced = NewPackets(connections)
	}
	replaced.Drops, replaced.Missing = p.Drops, p.Missing
	replaced.Causes, replaced.Counters = p.Causes, p.Counters
	replaced.Fragments = p.Fragments
	return replaced
}

// Size returns the approximate memory use of p in bytes.
func (p *Packets) Size() int {
	size := int(unsafe.Sizeof(*p)) + len(p.Connections)*int(unsafe.Sizeof(Connection{})+4*unsafe.Sizeof(p.index[0])) +
		(cap(p.Runs)+cap(p.runTable.runs))*int(unsafe.Sizeof(Run{}))
	for i := range p.Connections {
		size += p.Connections[i].Size()
	}
	for i := range p.Fragments {
		size += len(p.Fragments[i].Data)
	}
	return size
}

// SelectSegments returns those of segments, which are sorted by time, that lie in span.
func SelectSegments(segments []Segment, span timeline.Range) []Segment {
	segments = segments[CountSegmentsBefore(segments, span.Start):]
	return segments[:CountSegmentsBefore(segments, span.End)]
}

// CountSegmentsBefore returns the number of segments, which are sorted by time, that precede time.
func CountSegmentsBefore(segments []Segment, time int64) int {
	if len(segments) == 0 || segments[0].Time >= time {
		return 0
	}
	low, high := 1, len(segments)
	if segments[high-1].Time < time {
		return high
	}
	for low < high {
		if middle := int(uint(low+high) / 2); segments[middle].Time < time {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low
}

// IsWhole reports whether the tap holds the whole payload of s, which belongs to the stream.
func (s *Segment) IsWhole() bool { return s.Length == s.getPayloadSize() && s.Flags&packet.RST == 0 }

// SharesNetwork reports whether s and other have the same VLAN or tunnel. Equal addresses on two of them are separate flows.
func (s *Segment) SharesNetwork(other *Segment) bool { return s.GetNetwork() == other.GetNetwork() }

// receiveWindow summarizes the windows that the captured segments of one direction advertise in one tile, other than a SYN or
// an RST. Their scale is unknown, so only their ratio has a meaning.
type receiveWindow struct{ Latest, Greatest uint16 }

// Counters counts the traffic that yields no described message.
type Counters struct {
	PacketCount           int // every frame of the tile
	UnrelatedPacketCount  int // not TCP or UDP on a described port, or not between this host and another
	UnknownPeerCount      int // packets on a described port whose other address is not in the deployment
	CutPacketCount        int // packets on a described port that the snapshot length cut
	DuplicateCount        int // datagrams that repeat an earlier one, on its flow or on a redundant channel
	UndecodedByteCount    int // captured payload bytes outside every message
	UnknownTypeCount      int // messages that the protocol description lacks; they are in Events
	UnknownComponentCount int // messages whose sender or receiver is no component; they are not
}

// PacketReader returns the packets of one host in tile. It never returns nil.
type PacketReader func(tile timeline.Tile) *Packets

// GetPayloads returns the storage that Segment.GetPayloadStart indexes. The connections of a tile may share it.
func (c *Connection) GetPayloads() []byte { return c.payloads }

// GetPayloadStart returns the offset of the captured bytes of s in Connection.GetPayloads.
func (s *Segment) GetPayloadStart() uint32 { return s.payloadStart }

// IterateConnections yields the connections whose Peer is peer.
func (p *Packets) IterateConnections(peer deployment.HostIndex) iter.Seq[*Connection] {
	return func(yield func(*Connection) bool) {
		for i := range p.Connections {
			mayMatch := p.peers == nil || p.peers[i] == peer || p.peers[i] == anyPeer
			if mayMatch && p.Connections[i].Peer == peer && !yield(&p.Connections[i]) {
				return
			}
		}
	}
}
