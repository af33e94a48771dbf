package decode

import (
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

// A caller starts to send a message when it connects. If the network loses the SYN or its answer, the message waits for a
// retransmission. At the sender it then has the time of the first SYN, as any message has that of its first transmission.
// Recovered segments are ignored, so that the tiles of the SYN and of the payload have the same result. The exception
// is the first SYN, which each tile takes from PeerEvidence.

// MaxFirstSYNIntervalTiles is how many tiles after a SYN its first retransmission lies, with a timeout of 1 s (RFC 6298).
const MaxFirstSYNIntervalTiles = 5

// PeerEvidence supplies what the packets of the host's tap do not show.
type PeerEvidence interface {
	CorruptionEvidence
	// FindMissedSYN returns the part of connection whose only segment is the recovered SYN that retransmission repeats, or nil.
	FindMissedSYN(connection *flow.Connection, retransmission *flow.Segment) *flow.Connection
}

// maxFirstWriteDelay is how soon after the handshake a caller writes a message that has waited for it.
const maxFirstWriteDelay = int64(50 * time.Millisecond)

func isCapturedSYN(s *flow.Segment) bool { return s.IsOpening() && !s.Recovered && s.Length == 0 }

func isCapturedSYNACK(s *flow.Segment) bool {
	return s.Flags&packet.SYN != 0 && !s.IsOpening() && !s.Recovered
}

// moveDelayedMessage adds the message that has waited for a SYN of the current tile, or lists it in c.movedIDs if the SYN
// lies in an earlier tile.
func (c *connectionDecoder) moveDelayedMessage() {
	syn, found := c.findFirstSYN()
	if !found {
		return
	}
	payload, found := c.findWaitingPayload(syn)
	if !found || syn.offset != 0 && payload.offset != 0 {
		return
	}
	c.addContextFlow()
	id := wire.ID{Flow: c.session.Flows[flow.Outbound], Sequence: uint64(syn.Sequence)}
	if payload.offset == 0 {
		c.movedIDs = append(c.movedIDs, id)
		return
	}
	for _, event := range c.decodeLaterTile(payload.offset) {
		if isMoved(&event, id) {
			if event.Origin == wire.Captured {
				event.PeerTime, event.IsPartlyCaptured = event.Time, syn.Recovered
			}
			event.Time, event.EffectiveTime = syn.Time, syn.Time
			*c.session.AddEvent(flow.Outbound, id.Sequence, int(event.Size), syn.getArrival()) = event
		}
	}
}

func isMoved(event *wire.Event, id wire.ID) bool {
	return event.ID == id && event.Kind != wire.KindReply
}

// removeMovedMessages returns events without those of c.movedIDs.
func (c *connectionDecoder) removeMovedMessages(events []wire.Event) []wire.Event {
	for _, id := range c.movedIDs {
		events = slices.DeleteFunc(events, func(event wire.Event) bool { return isMoved(&event, id) })
	}
	return events
}

// findFirstSYN returns the first SYN that the host has sent for the current incarnation, if the handshake reaches into the
// current tile or ends in the one before.
func (c *connectionDecoder) findFirstSYN() (syn locatedSegment, found bool) {
	if c.Site == nil || c.current.Flow.Transport != wire.TCP {
		return syn, false
	}
	if previous := c.getConnection(-1); c.flags&packet.SYN == 0 && previous.IsPlain() {
		return syn, false
	}
	_, isAnswered := c.findSegment(flow.Inbound, -1, 0, isCapturedSYNACK)
	last := 0
	if c.current.FindLoneRecoveredSYN() != nil {
		last = MaxFirstSYNIntervalTiles
	}
	opening, isOpening := c.findSegment(flow.Outbound, 0, last, isCapturedSYN)
	if !isAnswered && !isOpening {
		return syn, false
	}
	c.isSearching = true
	defer func() { c.isSearching = false }()
	interval := timeline.CountTiles(c.GetMaxSYNInterval())
	for offset, limit := opening.offset, opening.offset-interval; offset >= limit && !c.lacksWholeTile(offset); offset-- {
		if earlier, hasSYN := c.findSegment(flow.Outbound, offset, offset, isCapturedSYN); hasSYN {
			syn, found, limit = earlier, true, offset-interval
		}
	}
	if found && c.evidence != nil {
		if missed := c.evidence.FindMissedSYN(syn.connection, syn.Segment); missed != nil {
			first := missed.FindLoneRecoveredSYN()
			syn = locatedSegment{first, missed, int(timeline.TileAt(first.Time) - c.tile)}
		}
	}
	return syn, found
}

// findWaitingPayload returns the first payload after syn, if the handshake took at least a tile length, succeeded, and the
// host wrote at once.
func (c *connectionDecoder) findWaitingPayload(syn locatedSegment) (payload locatedSegment, found bool) {
	isPrompt := func(s *flow.Segment) bool { return s.Time < syn.Time+timeline.TileLength && isCapturedSYNACK(s) }
	if _, found = c.findSegment(flow.Inbound, syn.offset, 0, isPrompt); found {
		return payload, false
	}
	a := attempt{syn: syn, direction: flow.Outbound}
	if c.findOutcome(&a); a.outcome != wire.NoConnectionError {
		return payload, false
	}
	findFirst := func(direction flow.Direction, deadline int64, isMatch func(*flow.Segment) bool) (locatedSegment, bool) {
		first, found := c.findSegment(direction, syn.offset, int(timeline.TileAt(deadline)-c.tile), isMatch)
		return first, found && first.Time <= deadline
	}
	// Without a captured SYN-ACK, any other segment of the peer ends the search.
	answer, found := findFirst(flow.Inbound, a.answerDeadline, func(s *flow.Segment) bool { return s.Flags&packet.RST == 0 && !s.Recovered })
	if !found || !isCapturedSYNACK(answer.Segment) || isPrompt(answer.Segment) {
		return payload, false
	}
	payload, found = findFirst(flow.Outbound, answer.Time+maxFirstWriteDelay, func(s *flow.Segment) bool { return s.Length > 0 && !s.Recovered })
	// An earlier connection may have had the same initial sequence number.
	for offset := syn.offset + 1; found && offset < payload.offset; offset++ {
		found = !c.readConnection(offset).HasEstablishedPayload()
	}
	return payload, found && payload.Time >= answer.Time && payload.Sequence == syn.Sequence &&
		len(payload.connection.GetPayload(payload.Segment)) >= c.getProtocol().HeaderSize && !c.isPooledWrite(syn.Time, answer.Time, payload.Time)
}
