package decode

import (
	"slices"
	"sync"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/dissect"
	"kilntrace/internal/engine/dissect/rasta"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

const (
	// maxDatagramReordering is how far from a hole, in time, a datagram with an 8-bit number may fill it.
	maxDatagramReordering = int64(100 * time.Millisecond)
)

// Hole is a range of sequence numbers that were sent and that the tap lacks.
type Hole struct {
	Flow         wire.Flow
	Start, End   uint32         // as in Segment.Sequence
	Unit         uint32         // Connection.SequenceUnit
	Span         timeline.Range // from the last packet before the hole to the one that revealed it
	Peer         deployment.HostIndex
	Outbound     bool
	MessageCount int32 // by a dissect.HoleCounter, or else 0
}

// GetLength returns the number of bytes of a TCP hole, or of messages of a UDP hole.
func (h *Hole) GetLength() int { return int((h.End - h.Start) / h.Unit) }

func (h *Hole) getDirection() flow.Direction {
	if h.Outbound {
		return flow.Outbound
	}
	return flow.Inbound
}

// SubtractSegments returns the parts of holes that segments do not fill. It reuses the storage of holes.
func SubtractSegments(holes []Hole, segments []flow.Segment) []Hole {
	for i := 0; i < len(segments) && len(holes) > 0; i++ {
		holes = subtractRange(holes, segments[i].Sequence, segments[i].GetEnd())
	}
	return holes
}

// SubtractRuns is SubtractSegments for those of runs that are direction of the connection with the outbound direction tuple.
func SubtractRuns(holes []Hole, runs []flow.Run, tuple wire.Flow, direction flow.Direction) []Hole {
	for i := range runs {
		if run := &runs[i]; run.Flow == tuple && run.Direction == direction {
			holes = subtractRange(holes, run.Start, run.End)
		}
	}
	return holes
}

func subtractRange(holes []Hole, start, end uint32) []Hole {
	for i := len(holes) - 1; i >= 0 && start != end; i-- {
		if flow.Subtract(end, holes[i].Start) <= 0 || flow.Subtract(start, holes[i].End) >= 0 {
			continue
		}
		before, after := holes[i], holes[i]
		before.End, after.Start = start, end
		remaining := slices.DeleteFunc([]Hole{before, after}, func(part Hole) bool { return flow.Subtract(part.End, part.Start) <= 0 })
		holes = slices.Replace(holes, i, i+1, remaining...)
	}
	return holes
}

// FindHoles returns the holes that the packets of tile reveal and do not fill. It reads tile and the one
// before it, so a later packet may still fill a hole.
func FindHoles(tile timeline.Tile, read flow.PacketReader) []Hole {
	return findSelectedHoles(tile, read, nil)
}

// FindFlowHoles is FindHoles for the connections whose outbound direction is among flows.
func FindFlowHoles(tile timeline.Tile, read flow.PacketReader, flows []wire.Flow) []Hole {
	if len(flows) == 0 {
		return nil
	}
	return findSelectedHoles(tile, read, flows)
}

var holeHistories = sync.Pool{New: func() any { return &history{} }}

// findSelectedHoles is FindFlowHoles, where nil stands for all flows.
func findSelectedHoles(tile timeline.Tile, read flow.PacketReader, flows []wire.Flow) (holes []Hole) {
	h := holeHistories.Get().(*history)
	defer holeHistories.Put(h)
	defer h.resetHistory(0, nil)
	h.resetHistory(tile, read)
	h.isHoleSearch = true
	addHoles := func() {
		for direction := range flow.DirectionCount {
			holes = append(holes, h.findHoles(direction, 0)...)
		}
	}
	connections := read(tile).Connections
	if len(connections) > 0 && flows == nil {
		h.prefetched = h.readTile(-1).PrefetchConnections()
	}
	for i := range connections {
		if flows == nil || slices.Contains(flows, connections[i].Flow) {
			h.visitIncarnations(&connections[i], addHoles)
		}
	}
	return holes
}

// holeScanner follows the highest sequence number of one flow through time.
type holeScanner struct {
	isStarted bool
	frontier  uint32 // every earlier sequence number has been sent
	time      int64  // the latest time at which frontier had not been sent
	maxJump   int
	// restartUnit is the Connection.SequenceUnit if flow.IsRestart applies, and else 0.
	restartUnit uint32
	from        int64 // holes revealed earlier are not recorded
	holes       []Hole
}

// advanceSequence records that every sequence number before sequence had been sent at time.
func (s *holeScanner) advanceSequence(sequence uint32, time int64) {
	distance := flow.Subtract(sequence, s.frontier)
	switch {
	case !s.isStarted || distance > s.maxJump || distance < -s.maxJump || s.restartUnit != 0 && flow.IsRestart(s.frontier, sequence, s.restartUnit):
		s.isStarted, s.time = true, time
	case distance <= 0:
		return
	case time < s.from:
	case len(s.holes) > 0 && s.holes[len(s.holes)-1].End == s.frontier && s.holes[len(s.holes)-1].Span.Start == s.time:
		last := &s.holes[len(s.holes)-1]
		last.End, last.Span.End = sequence, time+1
	default:
		s.holes = append(s.holes, Hole{Start: s.frontier, End: sequence, Span: timeline.Range{Start: s.time, End: time + 1}})
	}
	s.frontier = sequence
}

// scanSegments processes the segments of the flow and those of its reverse direction in time order.
func (s *holeScanner) scanSegments(segments, reverse []flow.Segment) {
	for len(segments) > 0 || len(reverse) > 0 {
		if len(segments) == 0 || len(reverse) > 0 && reverse[0].Time < segments[0].Time {
			if reverse[0].Flags&packet.ACK != 0 {
				s.advanceSequence(reverse[0].Acknowledgement, reverse[0].Time)
			}
			reverse = reverse[1:]
			continue
		}
		segment := &segments[0]
		segments = segments[1:]
		if segment.Flags&packet.SYN != 0 {
			s.isStarted = false
		}
		s.advanceSequence(segment.Sequence, segment.Time)
		if end := segment.GetControlEnd(); flow.Subtract(end, s.frontier) >= 0 {
			s.frontier, s.time = end, segment.Time
		}
	}
}

// isGapless reports whether each segment of the current tile starts where the one before it ends, and
// nothing later is acknowledged. That is the usual case, and far cheaper to test than scanning for holes.
func (h *history) isGapless(direction flow.Direction, maxJump int) bool {
	previous, current := h.getSegments(-1, direction), h.getSegments(0, direction)
	if len(current) == 0 && h.current.Flow.Transport != wire.TCP {
		return true
	}
	if earlier, summary := h.getConnection(-1), &h.current.Summary; h.current.IsInOrder(direction) {
		start := summary.FirstSequences[direction]
		if earlier.EndsAt(direction, start) || earlier.CountSegments() == 0 && summary.Spaces[direction].Start == start {
			return true
		}
	}
	if len(previous) == 0 {
		return false
	}
	last := &previous[len(previous)-1]
	end := last.GetEnd()
	for i := range current {
		if current[i].Sequence != end {
			return false
		}
		end = current[i].GetEnd()
	}
	for offset := -1; offset <= 0 && h.current.Flow.Transport == wire.TCP; offset++ {
		reverse := h.getSegments(offset, direction.Reverse())
		for i := len(reverse) - 1; i >= 0 && reverse[i].Time >= last.Time; i-- {
			if int(end-reverse[i].Acknowledgement) > maxJump && reverse[i].Flags&packet.ACK != 0 {
				return false
			}
		}
	}
	return true
}

// findHoles returns the holes that the current tile reveals and that no tile up to lastOffset fills.
// On redundant channels, each later tile stands for the delay of a slow channel.
func (h *history) findHoles(direction flow.Direction, lastOffset int) []Hole {
	connection := h.current
	scanner := holeScanner{maxJump: flow.MaxStreamHole, from: h.tile.Range().Start}
	if connection.Flow.Transport != wire.TCP {
		scanner.maxJump = flow.MaxDatagramHole * int(connection.SequenceUnit)
	}
	// With fewer than 16 bits, too many real holes end at 0 or 1.
	if connection.Flow.Transport == wire.UDP && connection.SequenceUnit <= 1<<16 {
		scanner.restartUnit = connection.SequenceUnit
	}
	if h.isGapless(direction, scanner.maxJump) {
		return nil
	}
	var networks []packet.Network
	if connection.Flow.Transport == wire.UDP {
		networks = h.listNetworks(direction)
	}
	if len(networks) < 2 {
		return h.scanHoles(scanner, direction, lastOffset, func(segments []flow.Segment, _ bool) []flow.Segment { return segments })
	}
	var holes []Hole
	for _, network := range networks {
		holes = append(holes, h.scanHoles(scanner, direction, lastOffset, func(datagrams []flow.Segment, isFilling bool) []flow.Segment {
			return selectNetwork(datagrams, network, isFilling)
		})...)
	}
	return holes
}

// scanHoles is findHoles for the segments that selectOwn returns, either for revealing holes or for filling them.
func (h *history) scanHoles(
	scanner holeScanner, direction flow.Direction, lastOffset int, selectOwn func(segments []flow.Segment, isFilling bool) []flow.Segment,
) []Hole {
	connection := h.current
	for offset := -1; offset <= 0; offset++ {
		scanner.scanSegments(selectOwn(h.getSegments(offset, direction), false), h.getSegments(offset, direction.Reverse()))
	}
	firstOffset, reordering := -1, maxDatagramReordering
	if connection.Flow.Transport == wire.RedundantUDP {
		firstOffset = -timeline.CountTiles(rasta.MaxChannelDelay) - 1 // a late copy in the tile before can start a hole
		reordering = rasta.MaxChannelDelay
		lastOffset *= timeline.CountTiles(rasta.MaxChannelDelay)
	} else if connection.Flow.Transport == wire.UDP && connection.GetDuplicateWindow() > flow.DuplicateWindow {
		firstOffset, reordering = -timeline.CountTiles(MaxDatagramDelay), MaxDatagramDelay
		if direction == flow.Inbound {
			lastOffset *= timeline.CountTiles(MaxDatagramDelay)
		}
	}
	var holes []Hole
	var indexes flow.SegmentIndexes
	for _, hole := range scanner.holes {
		hole.Flow = connection.GetFlow(direction)
		hole.Unit = connection.SequenceUnit
		hole.Peer = connection.Peer
		hole.Outbound = direction == flow.Outbound
		if connection.Flow.Transport == wire.RedundantUDP {
			if hole.Start = h.skipToOpening(hole, direction, firstOffset, lastOffset); hole.Start == hole.End {
				continue
			}
		}
		parts := []Hole{hole}
		for offset := firstOffset; offset <= lastOffset && len(parts) > 0; offset++ {
			var segments []flow.Segment
			if connection.Flow.Transport == wire.UDP && offset < -1 { // removing their copies would read still earlier tiles
				segments = h.readConnection(offset).Segments[direction]
			} else {
				segments = h.getSegments(offset, direction)
			}
			if len(scanner.holes) > 1 {
				segments = indexes.SelectSequences(segments, hole.Start, int(hole.End-hole.Start))
			}
			if connection.Flow.Transport != wire.TCP {
				segments = flow.SelectSegments(segments, hole.Span.Widen(reordering))
			}
			parts = SubtractSegments(parts, selectOwn(segments, true))
		}
		holes = append(holes, parts...)
	}
	return holes
}

// addHoles adds those of holes, which are of the current connection, that hold messages of which nothing was decoded.
func (c *connectionDecoder) addHoles(holes []Hole) {
	for _, hole := range holes {
		if c.current.Flow.Transport == wire.TCP {
			if hole.Outbound || !c.isAwaited(hole) {
				c.addAlignedHole(hole)
			}
		} else if machine, retransmits := c.getMachine().(dissect.Retransmitter); !retransmits ||
			!machine.AwaitsRetransmission(hole.getDirection(), hole.Start, hole.End-1, hole.Span) {
			c.tap.Holes = append(c.tap.Holes, hole)
		}
	}
}

// addAlignedHole moves the ends of a TCP hole to the boundaries of the messages around it, and adds what remains.
func (c *connectionDecoder) addAlignedHole(hole Hole) {
	direction := hole.getDirection()
	stream := &c.session.Streams[direction]
	getExtent := func() dissect.Extent {
		return dissect.Extent{Start: stream.GetPosition(hole.Start, c.session.Span.Start), End: stream.GetPosition(hole.End, c.session.Span.Start)}
	}
	start, end := getExtent().Start, getExtent().End
	index := slices.IndexFunc(c.session.Skipped[direction], func(skipped dissect.Extent) bool { return skipped.Start < end && end <= skipped.End })
	if index < 0 {
		return
	}
	skipped := c.session.Skipped[direction][index]
	hole.Start, hole.End = uint32(max(start, skipped.Start)), uint32(min(stream.FindHole(end), skipped.End))
	if counter, counts := c.getMachine().(dissect.HoleCounter); counts {
		if hole.MessageCount = int32(counter.CountHoleMessages(direction, getExtent())); hole.MessageCount == 0 {
			return
		}
	}
	if last := len(c.tap.Holes) - 1; last >= 0 && c.tap.Holes[last].Flow == hole.Flow && c.tap.Holes[last].End == hole.Start {
		c.tap.Holes[last].End, c.tap.Holes[last].Span.End = hole.End, hole.Span.End
	} else if hole.GetLength() > finLength || c.hasPayloadFrom(direction, hole.End) {
		c.tap.Holes = append(c.tap.Holes, hole)
	}
}

// isAwaited reports whether the host itself lacks the bytes of an inbound hole: the network lost them.
func (h *history) isAwaited(hole Hole) bool {
	isAnswered := false
	for offset := range 2 {
		sent := h.getSegments(offset, flow.Outbound)
		isAnswered = isAnswered || len(sent) > 0 && sent[len(sent)-1].Time >= hole.Span.End-1
	}
	return (isAnswered || h.isRevealedByAcknowledgement(hole)) && !h.isAcknowledged(flow.Inbound, hole.Start+1)
}

// isRevealedByAcknowledgement reports whether an inbound hole shows only in the bare acknowledgement of the host's latest payload or FIN.
// Bytes that the peer sent after receiving that would have carried the acknowledgement, so the hole is older, and the host did not have it.
func (h *history) isRevealedByAcknowledgement(hole Hole) bool {
	received := flow.SelectSegments(h.getSegments(0, flow.Inbound), timeline.Range{Start: hole.Span.End - 1, End: hole.Span.End})
	if len(received) != 1 || received[0].HasContent() {
		return false
	}
	isAnswered := func(sent flow.Segment) bool {
		return sent.HasContent() && received[0].Acknowledges(sent.GetControlEnd())
	}
	return slices.ContainsFunc(flow.SelectSegments(h.getSegments(-1, flow.Outbound), hole.Span), isAnswered) ||
		slices.ContainsFunc(flow.SelectSegments(h.getSegments(0, flow.Outbound), hole.Span), isAnswered)
}

// hasPayloadFrom reports whether the current tile has bytes of direction from sequence on, so that no FIN precedes them.
func (h *history) hasPayloadFrom(direction flow.Direction, sequence uint32) bool {
	return slices.ContainsFunc(h.getSegments(0, direction), func(s flow.Segment) bool { return s.Length > 0 && flow.Subtract(s.Sequence, sequence) >= 0 })
}

// skipToOpening returns the start of hole, which is of direction, or the number within it at which a RaSTA connection starts in
// one of the tiles at the offsets first to last. It returns the end if the PDU there may be a late one of the connection before.
func (h *history) skipToOpening(hole Hole, direction flow.Direction, first, last int) (start uint32) {
	start = hole.Start
	hasPredecessor := false
	for offset := first; offset <= last; offset++ {
		connection := h.getConnection(offset)
		for _, pdu := range connection.Segments[direction] {
			switch isOpening := rasta.IsOpening(connection.GetPayload(&pdu)); {
			case isOpening && hasPredecessor:
				return hole.End
			case isOpening && pdu.Sequence-start <= hole.End-start:
				start = pdu.Sequence
			}
			hasPredecessor = hasPredecessor || pdu.GetEnd() == hole.End
		}
	}
	return start
}
