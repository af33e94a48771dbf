package decode

import (
	"bytes"
	"math"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/dissect/rasta"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

const (
	// MaxDatagramDelay is how late the network may deliver a datagram with a wider number, or its copy.
	MaxDatagramDelay = int64(time.Second)
)

// removeLateDatagrams is removeLateCopies for plain UDP. ParseWindow has removed the duplicates within a tile.
func (h *history) removeLateDatagrams(connection *flow.Connection, offset int) *flow.Connection {
	result := connection
	var sources [MaxDatagramDelay / timeline.TileLength]*flow.Connection // by distance minus 1; both directions read them
	for direction := range flow.DirectionCount {
		if len(connection.Segments[direction]) == 0 {
			continue
		}
		own, window := connection.MeasureSequences(direction), connection.GetDuplicateWindow()
		var originals map[uint32][]byte // by sequence number
		tileCount := len(sources)
		if window == flow.DuplicateWindow { // a sender that restarts repeats so few numbers too often
			tileCount = 1
		}
		for i, remaining := 0, window; i < tileCount && remaining > 0; i++ {
			if sources[i] == nil {
				sources[i] = h.readConnection(offset - 1 - i)
			}
			source := sources[i]
			datagrams := source.Segments[direction]
			datagrams, remaining = datagrams[max(0, len(datagrams)-remaining):], remaining-len(datagrams)
			if len(datagrams) == 0 || window > flow.DuplicateWindow && !source.MeasureSequences(direction).Overlaps(own) {
				continue
			}
			if originals == nil {
				originals = map[uint32][]byte{}
			}
			for i := range datagrams {
				originals[datagrams[i].Sequence] = source.GetPayload(&datagrams[i])
			}
		}
		index := 0
		isCopy := func(datagram flow.Segment) bool {
			index++
			return index <= window && bytes.Equal(originals[datagram.Sequence], connection.GetPayload(&datagram))
		}
		if originals != nil {
			result = new(*result)
			result.Segments[direction] = slices.DeleteFunc(slices.Clone(connection.Segments[direction]), isCopy)
		}
	}
	return result
}

// removeLateSYNs is removeLateCopies for TCP. Any other copy is harmless, but that of a SYN would open another connection.
func (h *history) removeLateSYNs(connection *flow.Connection, offset int) *flow.Connection {
	if connection.IsPlain() {
		return connection
	}
	result := connection
	for direction := range flow.DirectionCount {
		isCopy := func(s flow.Segment) bool {
			return s.Flags&packet.SYN != 0 && h.isLateSYN(connection, offset, direction, &s)
		}
		if slices.ContainsFunc(connection.Segments[direction], isCopy) {
			result = new(*result)
			result.Segments[direction] = slices.DeleteFunc(slices.Clone(connection.Segments[direction]), isCopy)
		}
	}
	return result
}

// isLateSYN reports whether syn, a segment of direction in the tile at offset, repeats the SYN of a connection that has
// been established within the last tile length. After a close, a stack with constant initial sequence numbers sends an
// equal SYN, but a new handshake then follows.
func (h *history) isLateSYN(connection *flow.Connection, offset int, direction flow.Direction, syn *flow.Segment) bool {
	recent := timeline.Range{Start: syn.Time - timeline.TileLength, End: syn.Time}
	listSegments := func(direction flow.Direction, span timeline.Range, otherOffset int) (segments []flow.Segment) {
		segments = flow.SelectSegments(connection.Segments[direction], span)
		if other := flow.SelectSegments(h.readConnection(otherOffset).Segments[direction], span); len(other) > 0 {
			segments = slices.Concat(other, segments)
		}
		return segments
	}
	own := listSegments(direction, recent, offset-1)
	var original *flow.Segment
	for i := range own {
		if own[i].Flags&packet.RST == 0 && own[i].Sequence == syn.Sequence && original == nil { // the tap may have missed the SYN
			original = &own[i]
		}
	}
	if original == nil {
		return false
	}
	recent.Start = original.Time
	since := slices.Concat(flow.SelectSegments(own, recent), listSegments(direction.Reverse(), recent, offset-1))
	if !slices.ContainsFunc(since, func(s flow.Segment) bool { return s.Flags&(packet.SYN|packet.RST) == 0 }) {
		return false
	}
	closedAt := int64(math.MaxInt64)
	for i := range since {
		if since[i].IsClosing() {
			closedAt = min(closedAt, since[i].Time)
		}
	}
	if closedAt == math.MaxInt64 || syn.Time-original.Time < flow.MaxSYNCopyDelay {
		return true
	}
	reverse := listSegments(direction.Reverse(), timeline.Range{Start: closedAt, End: syn.Time + 1}, offset-1)
	if syn.IsOpening() {
		following := timeline.Range{Start: syn.Time, End: syn.Time + timeline.TileLength}
		reverse = listSegments(direction.Reverse(), following, offset+1)
		if rejectsAnswer(listSegments(direction, following, offset+1), reverse) {
			return true
		}
	}
	return !slices.ContainsFunc(reverse, func(s flow.Segment) bool { return s.Flags&(packet.SYN|packet.RST) != 0 })
}

// rejectsAnswer reports whether the client reacts to a SYN-ACK among fromServer, but neither acknowledges it nor sends payload.
func rejectsAnswer(fromClient, fromServer []flow.Segment) bool {
	index := slices.IndexFunc(fromServer, func(s flow.Segment) bool { return s.Flags&packet.SYN != 0 })
	if index < 0 {
		return false
	}
	answer := &fromServer[index]
	return slices.ContainsFunc(fromClient, func(s flow.Segment) bool { return s.Time >= answer.Time && !s.IsOpening() }) &&
		!slices.ContainsFunc(fromClient, func(s flow.Segment) bool {
			return s.Length > 0 || s.Flags&packet.ACK != 0 && s.Acknowledgement == answer.Sequence
		})
}

// diagnoseNetworks adds a cause if two VLANs carry different bytes under one sequence number of the current incarnation.
// They are then two connections that cannot be told apart at both taps.
func (c *connectionDecoder) diagnoseNetworks() {
	if c.Site == nil || c.current.Flow.Transport != wire.TCP || c.current.IsPlain() {
		return
	}
	for _, segments := range c.current.Segments {
		if !slices.ContainsFunc(segments, func(s flow.Segment) bool { return s.GetNetwork() != segments[0].GetNetwork() }) {
			continue
		}
		bySequence := map[uint32]*flow.Segment{}
		for i := range segments {
			segment := &segments[i]
			if segment.Length <= 1 || segment.Recovered { // a keep-alive probe has an arbitrary byte
				continue
			}
			other := bySequence[segment.Sequence]
			bySequence[segment.Sequence] = segment
			if other == nil || other.GetNetwork() == segment.GetNetwork() {
				continue
			}
			first, second := c.current.GetPayload(other), c.current.GetPayload(segment)
			if size := min(len(first), len(second)); !bytes.Equal(first[:size], second[:size]) {
				c.session.Causes = append(c.session.Causes, "two VLANs carry different connections with equal addresses, "+
					"ports and sequence numbers; capture only one of them")
				return
			}
		}
	}
}

// RemoveSlowCopies returns connection, a wire.RedundantUDP connection of tile, without the copies of earlier datagrams.
func RemoveSlowCopies(connection *flow.Connection, tile timeline.Tile, read flow.PacketReader) flow.Connection {
	h := history{current: connection, tile: tile, read: read}
	result := h.removeLateCopies(connection, 0)
	result.UpdateSummary()
	return *result
}

// removeLateCopies returns connection, which is that of the tile at offset, without the copies that a slower redundant
// link or channel delivers.
func (h *history) removeLateCopies(connection *flow.Connection, offset int) *flow.Connection {
	switch {
	case connection == &flow.EmptyConnection:
		return connection
	case connection.Flow.Transport == wire.TCP:
		return h.removeWindowProbes(h.removeCorruptSegments(h.removeLateSYNs(connection, offset), offset), offset)
	case connection.Flow.Transport != wire.RedundantUDP:
		return h.removeLateDatagrams(connection, offset)
	}
	result := *connection
	for direction, datagrams := range connection.Segments {
		if len(datagrams) == 0 {
			continue
		}
		lowest, isContiguous, _ := flow.FindLowestSequence(datagrams)
		payloads := map[uint32][][]byte{} // by sequence number, which a new connection can repeat
		for earlier := offset - timeline.CountTiles(rasta.MaxChannelDelay); earlier < offset; earlier++ {
			source := h.readConnection(earlier)
			for i := range source.Segments[direction] {
				if datagram := &source.Segments[direction][i]; flow.Subtract(datagram.Sequence, lowest) >= 0 {
					payloads[datagram.Sequence] = append(payloads[datagram.Sequence], source.GetPayload(datagram))
				}
			}
		}
		if isContiguous && len(payloads) == 0 {
			continue
		}
		result.Segments[direction] = slices.DeleteFunc(slices.Clone(datagrams), func(datagram flow.Segment) bool {
			payload := connection.GetPayload(&datagram)
			isCopy := slices.ContainsFunc(payloads[datagram.Sequence], func(other []byte) bool { return bytes.Equal(other, payload) })
			payloads[datagram.Sequence] = append(payloads[datagram.Sequence], payload)
			return isCopy
		})
	}
	return &result
}
