package decode

import (
	"cmp"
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
	directionCount
)

// Reverse returns the other direction.
func (d Direction) Reverse() Direction { return 1 - d }

// Segment is a TCP segment or a UDP datagram. It holds no pointers: its Connection has the payload.
type Segment struct {
	Time int64
	// Sequence and Length give the sequence numbers of the payload. For TCP they count bytes, cut ones
	// included. For UDP they count messages, in units of Connection.SequenceUnit so that they wrap at 2^32.
	Sequence, Length         uint32
	Acknowledgement          uint32
	payloadStart, payloadEnd uint32 // of the captured bytes in Connection.payloads
	Flags                    packet.Flags
	Recovered                bool // it comes from the peer's tap
	MissedByPeer             bool // the peer's tap is known to lack it
	DeliveryUnknown          bool // see wire.Event
}

// GetEnd returns the sequence number that follows the payload.
func (s *Segment) GetEnd() uint32 { return s.Sequence + s.Length }

// Acknowledges reports whether s acknowledges every sequence number before end.
func (s *Segment) Acknowledges(end uint32) bool {
	return s.Flags&packet.ACK != 0 && Subtract(s.Acknowledgement, end) >= 0
}

// Subtract returns a - b for sequence numbers that wrap at 2^32.
func Subtract(a, b uint32) int { return int(int32(a - b)) }

// Rejection is an ICMP destination unreachable error for a packet of a connection.
type Rejection struct {
	Time      int64
	Direction Direction // of the rejected packet
}

// Connection holds the packets of both directions of a 5-tuple in one tile.
type Connection struct {
	Flow         wire.Flow    // the outbound direction
	Segments     [2][]Segment // by Direction, sorted by Time
	Rejections   []Rejection
	Peer         deployment.HostIndex
	Protocol     int32  // index into protocol.Description.Protocols
	SequenceUnit uint32 // see Segment.Sequence
	IsMulticast  bool   // one address of Flow is that of a group, so each message names its own peer

	payloads []byte
}

// GetPayload returns the captured bytes of segment, which must be one of c's.
func (c *Connection) GetPayload(segment *Segment) []byte {
	return c.payloads[segment.payloadStart:segment.payloadEnd:segment.payloadEnd]
}

// storePayload appends a copy of payload to c, and makes it that of segment.
func (c *Connection) storePayload(segment *Segment, payload []byte) {
	segment.payloadStart, segment.payloadEnd = uint32(len(c.payloads)), uint32(len(c.payloads)+len(payload))
	c.payloads = append(c.payloads, payload...)
}

// addSegment appends a segment with a copy of payload. The caller sets the other fields of the result.
func (c *Connection) addSegment(direction Direction, time int64, payload []byte) *Segment {
	segments := &c.Segments[direction]
	*segments = append(*segments, Segment{})
	segment := &(*segments)[len(*segments)-1]
	segment.Time = time
	c.storePayload(segment, payload)
	return segment
}

// GetFlow returns the flow of one direction.
func (c *Connection) GetFlow(direction Direction) wire.Flow {
	if direction == Outbound {
		return c.Flow
	}
	return c.Flow.Reverse()
}

// Packets holds the packets of the described protocols that one host exchanged with others in one tile.
// It is immutable.
type Packets struct {
	Connections []Connection
	Drops       []timeline.Range   // where the tap's drop counter rose
	Missing     []timeline.Missing // the parts of the tile without coverage
	Causes      []string           // why traffic of the tile is not understood
	Counters

	indexByFlow map[wire.Flow]int32 // nil if there are at most maxScannedConnections
}

// maxScannedConnections is the number of connections up to which a linear search is faster than a map.
const maxScannedConnections = 8

// NewPackets returns packets that consist of connections, whose flows must be distinct.
func NewPackets(connections []Connection) *Packets {
	p := &Packets{Connections: connections}
	if len(connections) > maxScannedConnections {
		p.indexByFlow = make(map[wire.Flow]int32, len(connections))
		for i := range connections {
			p.indexByFlow[connections[i].Flow] = int32(i)
		}
	}
	return p
}

func (p *Packets) findIndex(flow wire.Flow) (index int32, found bool) {
	if p.indexByFlow != nil {
		index, found = p.indexByFlow[flow]
		return index, found
	}
	for i := range p.Connections {
		if p.Connections[i].Flow == flow {
			return int32(i), true
		}
	}
	return 0, false
}

var emptyConnection Connection

// FindConnection returns the connection whose outbound direction is flow, or one without segments.
func (p *Packets) FindConnection(flow wire.Flow) *Connection {
	if index, found := p.findIndex(flow); found {
		return &p.Connections[index]
	}
	return &emptyConnection
}

// SelectPeer returns the connections with peer, and the coverage of p.
func (p *Packets) SelectPeer(peer deployment.HostIndex) *Packets {
	var connections []Connection
	for i := range p.Connections {
		if c := &p.Connections[i]; c.Peer == peer || c.IsMulticast && len(c.Segments[Outbound]) > 0 {
			connections = append(connections, *c)
		}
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
		if index, found := p.findIndex(replacement.Flow); found {
			connections[index] = replacement
		} else {
			connections = append(connections, replacement)
		}
	}
	replaced := NewPackets(connections)
	replaced.Drops, replaced.Missing = p.Drops, p.Missing
	replaced.Causes, replaced.Counters = p.Causes, p.Counters
	return replaced
}

// Size returns the approximate memory use of p in bytes.
func (p *Packets) Size() int {
	size := int(unsafe.Sizeof(*p)) + len(p.Connections)*int(unsafe.Sizeof(Connection{})+2*unsafe.Sizeof(wire.Flow{}))
	for i := range p.Connections {
		connection := &p.Connections[i]
		size += (len(connection.Segments[Inbound])+len(connection.Segments[Outbound]))*int(unsafe.Sizeof(Segment{})) + len(connection.payloads)
	}
	return size
}

// ListMissing returns p.Missing.
func (p *Packets) ListMissing() []timeline.Missing { return p.Missing }

// SelectSegments returns those of segments, which are sorted by time, that lie in span.
func SelectSegments(segments []Segment, span timeline.Range) []Segment {
	compareTime := func(segment Segment, time int64) int { return cmp.Compare(segment.Time, time) }
	first, _ := slices.BinarySearchFunc(segments, span.Start, compareTime)
	count, _ := slices.BinarySearchFunc(segments[first:], span.End, compareTime)
	return segments[first : first+count]
}
