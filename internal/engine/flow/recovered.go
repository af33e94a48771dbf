package flow

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"
)

// RecoveredSegment is a segment of a peer's tap, with Time on the host's clock.
type RecoveredSegment struct {
	Segment
	Payload         []byte
	PeerTime        int64 // on the peer's clock
	Uncertainty     int64 // half-width of the range around Time; at most timeline.TileLength
	DeliveryUnknown bool  // see wire.Event
}

// Few segments are recovered, so their PeerTime and Uncertainty are not fields of Segment. They follow
// the payload in Connection.payloads, at these offsets.
const (
	peerTimeOffset    = 0
	uncertaintyOffset = 8
	deliveryOffset    = 12
	recoverySize      = 13
)

// spareSegmentCount is the number of segments that a loss burst usually takes from one connection.
const spareSegmentCount = 3

// Clone returns a copy of c whose segments may be modified, and to which InsertRecovered may add.
func (c *Connection) Clone() Connection {
	clone := *c
	for direction, segments := range c.Segments {
		clone.Segments[direction] = append(make([]Segment, 0, len(segments)+spareSegmentCount), segments...)
	}
	clone.Summary = plainSummary{}
	spareSize := spareSegmentCount * (recoverySize + c.payloadSize/max(1, c.CountSegments()))
	clone.payloads = clone.movePayloads(make([]byte, 0, c.payloadSize+spareSize))
	clone.payloadSize = len(clone.payloads)
	return clone
}

// movePayloads appends the payloads of the segments of c to payloads, and makes the segments refer to those copies. The caller must
// set c.payloads.
func (c *Connection) movePayloads(payloads []byte) []byte {
	var pending byteRange // of c.payloads
	for _, segments := range c.Segments {
		for i := range segments {
			segment := &segments[i]
			stored := byteRange{segment.payloadStart, segment.getPayloadEnd()}
			if segment.Recovered {
				stored.end += recoverySize
			}
			segment.payloadStart = uint32(len(payloads)) + pending.end - pending.start
			payloads = c.joinPayload(payloads, &pending, stored)
		}
	}
	return append(payloads, c.payloads[pending.start:pending.end]...)
}

// appendPayloads appends the payloads of the segments of c to data.
func (c *Connection) appendPayloads(data []byte) []byte {
	var pending byteRange
	for _, segments := range c.Segments {
		for i := range segments {
			data = c.joinPayload(data, &pending, byteRange{segments[i].payloadStart, segments[i].getPayloadEnd()})
		}
	}
	return append(data, c.payloads[pending.start:pending.end]...)
}

type byteRange struct{ start, end uint32 }

// joinPayload extends pending, a part of c.payloads that data has yet to receive, by next. If they do not adjoin, it first appends
// pending to data.
func (c *Connection) joinPayload(data []byte, pending *byteRange, next byteRange) []byte {
	if next.start == next.end {
		return data
	}
	if next.start != pending.end {
		data, pending.start = append(data, c.payloads[pending.start:pending.end]...), next.start
	}
	pending.end = next.end
	return data
}

// InsertRecovered inserts a copy of recovered and its payload after the segments of direction that are
// not later. c must come from Clone, or have no segments.
func (c *Connection) InsertRecovered(direction Direction, recovered RecoveredSegment) {
	var recovery [recoverySize]byte
	binary.LittleEndian.PutUint64(recovery[peerTimeOffset:], uint64(recovered.PeerTime))
	binary.LittleEndian.PutUint32(recovery[uncertaintyOffset:], uint32(recovered.Uncertainty))
	recovery[deliveryOffset] = byte(encodeBoolean(recovered.DeliveryUnknown))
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

// GetRecovery returns the fields of RecoveredSegment for segment, a recovered segment of c.
func (c *Connection) GetRecovery(segment *Segment) (peerTime, uncertainty int64, isDeliveryUnknown bool) {
	recovery := c.payloads[segment.getPayloadEnd():]
	return int64(binary.LittleEndian.Uint64(recovery[peerTimeOffset:])), int64(binary.LittleEndian.Uint32(recovery[uncertaintyOffset:])),
		recovery[deliveryOffset] != 0
}

// FindLoneRecoveredSYN returns the only segment of c if that is a recovered outbound SYN, or else nil.
func (c *Connection) FindLoneRecoveredSYN() *Segment {
	if sent := c.Segments[Outbound]; len(sent) == 1 && len(c.Segments[Inbound]) == 0 && sent[0].Recovered && sent[0].IsOpening() {
		return &sent[0]
	}
	return nil
}

// InsertJoined inserts segment, in place of its copy from the peer's tap. c must come from Clone.
func (c *Connection) InsertJoined(direction Direction, segment Segment, payload []byte) {
	isCopy := func(other Segment) bool {
		return other.Sequence == segment.Sequence && bytes.Equal(c.GetPayload(&other), payload)
	}
	c.Segments[direction] = slices.DeleteFunc(c.Segments[direction], func(other Segment) bool { return other.Recovered && isCopy(other) })
	if !slices.ContainsFunc(c.Segments[direction], isCopy) {
		segment.setPayload(len(c.payloads), len(payload), segment.GetNetwork())
		c.payloads = append(c.payloads, payload...)
		c.insertSegment(direction, segment)
	}
}
