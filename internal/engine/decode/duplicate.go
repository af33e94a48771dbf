package decode

import (
	"bytes"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/wire"
)

// maxChannelDelay is how much later than the fastest redundant channel another may deliver its copy.
const maxChannelDelay = int64(2 * time.Second)

// duplicateWindow is the number of earlier datagrams of a flow among which a duplicate is recognized.
const duplicateWindow = 32

// findRecentDatagram returns the one of the last datagrams of direction that has sequence and payload, or nil.
func (c *Connection) findRecentDatagram(direction Direction, sequence uint32, payload []byte) *Segment {
	datagrams := c.Segments[direction]
	for i := max(0, len(datagrams)-duplicateWindow); i < len(datagrams); i++ {
		if datagrams[i].Sequence == sequence && bytes.Equal(c.GetPayload(&datagrams[i]), payload) {
			return &datagrams[i]
		}
	}
	return nil
}

// mayRepeatEarlierTile reports whether one of the first datagrams of direction has a number within the range of the
// last ones of the tile before.
func (h *history) mayRepeatEarlierTile(direction Direction) bool {
	earlier := h.getSegments(-1, direction)
	current := h.current.Segments[direction]
	// With few bits, the numbers wrap within the window.
	isWrapping := h.current.SequenceUnit >= 1<<31/(4*duplicateWindow)
	if len(earlier) == 0 ||
		!isWrapping && h.current.isInOrder(direction) &&
			h.getConnection(-1).endsAt(direction, h.current.summary.firstSequences[direction]) {
		return false
	}
	var recent sequenceSpace
	for i := max(0, len(earlier)-duplicateWindow); i < len(earlier); i++ {
		recent.extendRange(earlier[i].Sequence, earlier[i].Sequence)
	}
	return isWrapping ||
		slices.ContainsFunc(current[:min(len(current), duplicateWindow)], func(s Segment) bool { return recent.contains(s.Sequence) })
}

// repeatsEarlierTile reports whether the datagram at index repeats one of the tile before. ParseWindow has
// removed the duplicates within a tile.
func (h *history) repeatsEarlierTile(direction Direction, index int) bool {
	datagram := &h.current.Segments[direction][index]
	return index < duplicateWindow &&
		h.getConnection(-1).findRecentDatagram(direction, datagram.Sequence, h.current.GetPayload(datagram)) != nil
}

// removeLateCopies returns connection, which is that of the tile at offset, without the datagrams that a
// faster redundant channel has delivered.
func (h *history) removeLateCopies(connection *Connection, offset int) *Connection {
	if connection.Flow.Transport != wire.RedundantUDP {
		return connection
	}
	result := *connection
	for direction, datagrams := range connection.Segments {
		if len(datagrams) == 0 {
			continue
		}
		lowest, isContiguous, _ := findLowestSequence(datagrams)
		payloads := map[uint32][]byte{} // by sequence number
		for earlier := offset - timeline.CountTiles(maxChannelDelay); earlier < offset; earlier++ {
			source := h.readConnection(earlier)
			for i := range source.Segments[direction] {
				if datagram := &source.Segments[direction][i]; Subtract(datagram.Sequence, lowest) >= 0 {
					payloads[datagram.Sequence] = source.GetPayload(datagram)
				}
			}
		}
		if isContiguous && len(payloads) == 0 {
			continue
		}
		result.Segments[direction] = slices.DeleteFunc(slices.Clone(datagrams), func(datagram Segment) bool {
			payload := connection.GetPayload(&datagram)
			isCopy := bytes.Equal(payloads[datagram.Sequence], payload)
			payloads[datagram.Sequence] = payload
			return isCopy
		})
	}
	return &result
}
