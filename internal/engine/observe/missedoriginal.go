package observe

import (
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
)

const (
	// minRetransmissionDelay separates a retransmission from a segment that a tap reordered with its acknowledgement.
	minRetransmissionDelay = int64(100 * time.Millisecond)
	// maxAcknowledgementLead, in bytes, separates an acknowledgement from one of another connection with the same ports.
	maxAcknowledgementLead = 1 << 16
)

// repeatedSegment is a segment of the peer's tap whose first copy in the host's tap, at copyTime, is a retransmission.
type repeatedSegment struct {
	absentSegment
	copyTime int64
}

// findRetransmission returns the time of the first copy in x of a TCP segment of connection, if the same tap shows it
// acknowledged at least minRetransmissionDelay before. A single byte can be a keep-alive probe, and is not found.
func (x *segmentIndex) findRetransmission(connection *flow.Connection, segment *flow.Segment) (copyTime int64, found bool) {
	if connection.Flow.Transport != wire.TCP || segment.Length <= 1 {
		return 0, false
	}
	start := flow.Subtract(segment.Sequence, x.base)
	first := x.findFirst(start)
	if first > 0 && x.entries[first-1].covered > start {
		return 0, false
	}
	for i := first; i < min(first+maxCopyCandidates, len(x.entries)) && x.entries[i].start == start; i++ {
		if own := &x.tiles[x.entries[i].tileIndex].Segments[x.direction][x.entries[i].segmentIndex]; own.Length > 0 {
			return own.Time, own.Length >= segment.Length && x.isAcknowledgedBefore(segment.GetEnd(), own.Time-minRetransmissionDelay)
		}
	}
	return 0, false
}

// isAcknowledgedBefore reports whether the last segment of the reverse direction before deadline acknowledges sequence.
func (x *segmentIndex) isAcknowledgedBefore(sequence uint32, deadline int64) bool {
	for _, connection := range slices.Backward(x.tiles[:]) {
		reverse := connection.Segments[x.direction.Reverse()]
		if count := countSegmentsBefore(reverse, deadline); count > 0 {
			return reverse[count-1].Acknowledges(sequence) && !reverse[count-1].Acknowledges(sequence+maxAcknowledgementLead)
		}
	}
	return false
}

// listMissedOriginals returns those of c.repeated that clock, which may be nil, puts before the retransmission.
func (c *comparison) listMissedOriginals(clock *clockMap) (originals []absentSegment) {
	if clock == nil {
		return nil
	}
	for _, repeated := range c.repeated {
		if localTime, _ := clock.convertTime(repeated.Time, repeated.direction); localTime < repeated.copyTime-minRetransmissionDelay {
			originals = append(originals, repeated.absentSegment)
		}
	}
	return originals
}

// isPromptlyAcknowledged reports whether the host acknowledged sent, which reached it at localTime, before a retransmission was due.
func (p *peerTap) isPromptlyAcknowledged(sent absentSegment, tile timeline.Tile, localTime int64) bool {
	acknowledgementTime, found := p.findAcknowledgementBound(sent, tile)
	return found && acknowledgementTime >= localTime-assumedSkew && acknowledgementTime < localTime+minRetransmissionDelay
}

// hasOverlayNear reports whether a backward step of the host's clock can have put an acknowledgement before its segment at instant.
func (r *repair) hasOverlayNear(instant int64) bool {
	tile := timeline.TileAt(instant)
	if _, found := r.overlays[tile]; !found {
		if r.overlays == nil {
			r.overlays = map[timeline.Tile]bool{}
		}
		r.overlays[tile] = r.isOverlaid(tile-1) || r.isOverlaid(tile)
	}
	return r.overlays[tile]
}
