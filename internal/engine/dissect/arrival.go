package dissect

import (
	"cmp"

	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
)

// Arrival says when and from which tap the bytes of a message came. Its fields are those of wire.Event.
type Arrival struct {
	First, Readable int64
	PeerTime        int64
	provenance
}

// provenance is one word, so that the compiler keeps an Arrival in registers.
type provenance struct {
	Uncertainty      int32
	Origin           wire.Origin
	DeliveryUnknown  bool
	IsPartlyCaptured bool
}

// DelayPast moves a to just after callTime, unless it is later.
func (a *Arrival) DelayPast(callTime int64) {
	if a.First <= callTime {
		a.PeerTime = cmp.Or(a.PeerTime, a.First)
		a.First, a.Readable = callTime+1, max(a.Readable, callTime+1)
	}
}

// DescribeSegment returns the arrival of segment, which is one of connection.
func DescribeSegment(connection *flow.Connection, segment *flow.Segment) Arrival {
	when := Arrival{First: segment.Time, Readable: segment.Time}
	if segment.Recovered {
		peerTime, uncertainty, isDeliveryUnknown := connection.GetRecovery(segment)
		when.PeerTime = peerTime
		when.provenance = provenance{Uncertainty: int32(uncertainty), Origin: wire.Recovered, DeliveryUnknown: isDeliveryUnknown}
	}
	return when
}

// DescribeExtent returns the arrival of message, whose first byte must be in s. The origin is Lost
// unless one tap alone has a segment for each of its bytes.
func (s *Stream) DescribeExtent(message Extent) Arrival {
	index := s.FindRange(message.Start)
	when := DescribeSegment(s.Ranges[index].connection, s.Ranges[index].Segment)
	position, isMissedByPeer, hasOwnSegment := message.Start, false, false
	for ; position < message.End && index < len(s.Ranges) && s.Ranges[index].Start <= position; index++ {
		r := &s.Ranges[index]
		position, when.Readable = r.End, r.readable
		isMissedByPeer = isMissedByPeer || r.Segment.MissedByPeer
		hasOwnSegment = hasOwnSegment || !r.Segment.Recovered
		if r.Segment.Recovered {
			part := DescribeSegment(r.connection, r.Segment)
			when.Origin, when.Uncertainty = wire.Recovered, max(when.Uncertainty, part.Uncertainty)
			when.PeerTime = cmp.Or(when.PeerTime, part.PeerTime)
		}
	}
	if position < message.End || isMissedByPeer && when.Origin == wire.Recovered {
		when.Origin = wire.Lost
	}
	when.IsPartlyCaptured = hasOwnSegment && when.Origin == wire.Recovered
	return when
}
