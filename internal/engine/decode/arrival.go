package decode

import (
	"cmp"

	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
)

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

func describeSegment(c *flow.Connection, segment *flow.Segment) arrival {
	when := arrival{first: segment.Time, readable: segment.Time}
	if segment.Recovered {
		peerTime, uncertainty, isDeliveryUnknown := c.GetRecovery(segment)
		when.peerTime, when.uncertainty = peerTime, int32(uncertainty)
		when.origin, when.deliveryUnknown = wire.Recovered, isDeliveryUnknown
	}
	return when
}
