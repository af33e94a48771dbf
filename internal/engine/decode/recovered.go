package decode

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sort"

	"kilntrace/internal/model/wire"
)

// RecoveredSegment is a segment of a peer's tap, with Time on the host's clock.
type RecoveredSegment struct {
	Segment
	Payload     []byte
	PeerTime    int64 // on the peer's clock
	Uncertainty int64 // half-width of the range around Time; at most timeline.TileLength
}

// Few segments are recovered, so their PeerTime and Uncertainty are not fields of Segment. They follow
// the payload in Connection.payloads, at these offsets.
const (
	peerTimeOffset    = 0
	uncertaintyOffset = 8
	recoverySize      = 12
)

// spareSegmentCount is the number of segments that a loss burst usually takes from one connection.
const spareSegmentCount = 3

// Clone returns a copy of c whose segments may be modified, and to which InsertRecovered may add.
func (c *Connection) Clone() Connection {
	clone := *c
	for direction, segments := range c.Segments {
		clone.Segments[direction] = append(make([]Segment, 0, len(segments)+spareSegmentCount), segments...)
	}
	clone.summary = plainSummary{}
	clone.compactPayloads(spareSegmentCount * (recoverySize + c.payloadSize/max(1, c.countSegments())))
	return clone
}

// compactPayloads gives c a copy of its own payloads, with capacity for spareSize more bytes.
func (c *Connection) compactPayloads(spareSize int) {
	payloads := make([]byte, 0, c.payloadSize+spareSize)
	for _, segments := range c.Segments {
		for i := range segments {
			segment := &segments[i]
			end := segment.getPayloadEnd()
			if segment.Recovered {
				end += recoverySize
			}
			stored := c.payloads[segment.payloadStart:end]
			segment.payloadStart = uint32(len(payloads))
			payloads = append(payloads, stored...)
		}
	}
	c.payloads, c.payloadSize = payloads, len(payloads)
}

// InsertRecovered inserts a copy of recovered and its payload after the segments of direction that are
// not later. c must come from Clone, or have no segments.
func (c *Connection) InsertRecovered(direction Direction, recovered RecoveredSegment) {
	var recovery [recoverySize]byte
	binary.LittleEndian.PutUint64(recovery[peerTimeOffset:], uint64(recovered.PeerTime))
	binary.LittleEndian.PutUint32(recovery[uncertaintyOffset:], uint32(recovered.Uncertainty))
	segment := recovered.Segment
	segment.setPayload(len(c.payloads), len(recovered.Payload), 0)
	segment.Recovered = true
	c.payloads = append(append(c.payloads, recovered.Payload[:segment.getPayloadSize()]...), recovery[:]...)
	c.insertSegment(direction, segment)
}

// insertSegment inserts segment, whose payload ends c.payloads, after the segments of direction that are not later.
func (c *Connection) insertSegment(direction Direction, segment Segment) {
	segments := c.Segments[direction]
	c.payloadSize = len(c.payloads)
	index := sort.Search(len(segments), func(i int) bool { return segments[i].Time > segment.Time })
	c.Segments[direction] = slices.Insert(segments, index, segment)
}

// arrival says when and from which tap the bytes of a message came. With four fields of one word each,
// the compiler keeps it in registers.
type arrival struct {
	first, readable int64
	peerTime        int64
	provenance
}

// delayPast moves a to just after callTime, unless it is later.
func (a *arrival) delayPast(callTime int64) {
	if a.first <= callTime {
		a.peerTime = cmp.Or(a.peerTime, a.first)
		a.first, a.readable = callTime+1, max(a.readable, callTime+1)
	}
}

type provenance struct {
	uncertainty      int32
	origin           wire.Origin
	deliveryUnknown  bool
	isPartlyCaptured bool
}

func (c *Connection) describeSegment(segment *Segment) arrival {
	when := arrival{first: segment.Time, readable: segment.Time}
	if segment.Recovered {
		recovery := c.payloads[segment.getPayloadEnd():]
		when.peerTime = int64(binary.LittleEndian.Uint64(recovery[peerTimeOffset:]))
		when.uncertainty = int32(binary.LittleEndian.Uint32(recovery[uncertaintyOffset:]))
		when.origin, when.deliveryUnknown = wire.Recovered, segment.DeliveryUnknown
	}
	return when
}
