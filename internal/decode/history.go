package decode

import (
	"bytes"
	"iter"
	"slices"
	"time"

	"kilntrace/internal/timeline"
)

const (
	// lookback is how long before a segment its earlier transmission is always found.
	lookback = int64(time.Second)
	// maxLookback is that time for a segment that is not acknowledged, and for a series of retransmissions.
	maxLookback = int64(16 * time.Second)
)

// history gives access to one connection in the tiles around the one being decoded.
type history struct {
	current, previous *Connection
	tile              timeline.Tile
	read              PacketReader
}

func newHistory(current *Connection, tile timeline.Tile, read PacketReader) history {
	return history{current: current, previous: read(tile - 1).FindConnection(current.Flow), tile: tile, read: read}
}

// getSegments returns the segments of the tile at offset from the current one.
func (h *history) getSegments(offset int, direction Direction) []Segment {
	switch offset {
	case 0:
		return h.current.Segments[direction]
	case -1:
		return h.previous.Segments[direction]
	}
	return h.read(h.tile + timeline.Tile(offset)).FindConnection(h.current.Flow).Segments[direction]
}

// isAcknowledged reports whether the current or the next tile acknowledges direction's bytes before end.
func (h *history) isAcknowledged(direction Direction, end uint32) bool {
	for offset := range 2 {
		if slices.ContainsFunc(h.getSegments(offset, direction.Reverse()), func(s Segment) bool { return s.Acknowledges(end) }) {
			return true
		}
	}
	return false
}

// findFirstTransmission returns the offset of the earliest tile that holds a TCP segment with bytes from
// sequence on, or else of the latest earlier tile with any segment. It is at most -1.
//
// A segment with earlier bytes may be a retransmission itself, so it does not shorten the lookback.
func (h *history) findFirstTransmission(direction Direction, sequence uint32) int {
	first, repeated, hasEarlier := 0, 0, false
	for offset := -1; offset >= -timeline.CountTiles(maxLookback); offset-- {
		segments := h.getSegments(offset, direction)
		if first == 0 && len(segments) > 0 {
			first = offset
		}
		for i := range segments {
			if distance := Subtract(segments[i].GetEnd(), sequence); distance > 0 && distance <= maxStreamHole {
				first, repeated = offset, offset
			} else {
				hasEarlier = true
			}
		}
		if repeated-offset >= timeline.CountTiles(lookback) && (hasEarlier || h.isAcknowledged(direction, sequence+1)) {
			break
		}
	}
	return min(first, -1)
}

// duplicateWindow is the number of earlier datagrams of a flow among which a duplicate is recognized.
const duplicateWindow = 32

func isDuplicate(datagram *Segment, earlier []Segment) bool {
	for i := max(0, len(earlier)-duplicateWindow); i < len(earlier); i++ {
		if earlier[i].Sequence == datagram.Sequence && bytes.Equal(earlier[i].Payload, datagram.Payload) {
			return true
		}
	}
	return false
}

// iterateDatagrams yields the datagrams of the tile at offset that do not repeat one of the tile before.
// ParseWindow has removed the duplicates within a tile.
func (h *history) iterateDatagrams(offset int, direction Direction) iter.Seq[*Segment] {
	return func(yield func(*Segment) bool) {
		datagrams := h.getSegments(offset, direction)
		for i := range datagrams {
			isRepeat := i < duplicateWindow && isDuplicate(&datagrams[i], h.getSegments(offset-1, direction))
			if !isRepeat && !yield(&datagrams[i]) {
				return
			}
		}
	}
}
