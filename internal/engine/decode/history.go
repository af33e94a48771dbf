package decode

import (
	"bytes"
	"iter"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/packets/packet"
)

const (
	// lookback is how long before a segment its earlier transmission is always found.
	lookback = int64(time.Second)
	// maxLookback is that time for a segment that is not acknowledged, and for a series of retransmissions.
	maxLookback = int64(16 * time.Second)
	// retransmissionBurst is how long a sender takes to retransmit its outstanding segments after an outage.
	retransmissionBurst = int64(10 * time.Millisecond)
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

// getConnection returns the packets of the tile at offset from the current one.
func (h *history) getConnection(offset int) *Connection {
	switch offset {
	case 0:
		return h.current
	case -1:
		return h.previous
	}
	return h.read(h.tile + timeline.Tile(offset)).FindConnection(h.current.Flow)
}

func (h *history) getSegments(offset int, direction Direction) []Segment {
	return h.getConnection(offset).Segments[direction]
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
// sequence on, or of the nearest tile before it that holds the segments from which framing starts.
// It is at most -1.
func (h *history) findFirstTransmission(direction Direction, sequence uint32) int {
	first, earliestCopy, hasContext := -1, 0, false
	for offset := -1; offset >= -timeline.CountTiles(maxLookback); offset-- {
		segments := h.getSegments(offset, direction)
		switch {
		case hasBytesFrom(segments, sequence):
			first, earliestCopy, hasContext = offset, offset, Subtract(segments[0].GetEnd(), sequence) <= 0
		case len(segments) > 0:
			if !hasContext {
				first, hasContext = offset, true
			}
			if h.precedesFirstTransmission(offset, direction, sequence) {
				return first
			}
		}
		if len(segments) > 0 && segments[0].Flags&packet.SYN != 0 {
			break
		}
		if earliestCopy-offset >= timeline.CountTiles(lookback) && (hasContext || h.isAcknowledged(direction, sequence+1)) {
			break
		}
	}
	return first
}

// hasBytesFrom reports whether one of segments ends after sequence.
func hasBytesFrom(segments []Segment, sequence uint32) bool {
	for i := range segments {
		if distance := Subtract(segments[i].GetEnd(), sequence); distance > 0 && distance <= maxStreamHole {
			return true
		}
	}
	return false
}

// precedesFirstTransmission reports whether the segments of the tile at offset, which all end at or before
// sequence, show that the byte at sequence had not been sent. They may be retransmissions themselves
// if they are not acknowledged, if later bytes are, or if they are one burst with the current tile.
func (h *history) precedesFirstTransmission(offset int, direction Direction, sequence uint32) bool {
	earliest, reverse := &h.getSegments(offset, direction)[0], h.getSegments(offset, direction.Reverse())
	isAcknowledged := false
	for i := range reverse {
		if reverse[i].Acknowledges(sequence + 1) {
			return false
		}
		isAcknowledged = isAcknowledged || reverse[i].Acknowledges(earliest.GetEnd())
	}
	return earliest.Time < h.tile.Range().Start-retransmissionBurst && (isAcknowledged || h.isAcknowledged(direction, earliest.GetEnd()))
}

// duplicateWindow is the number of earlier datagrams of a flow among which a duplicate is recognized.
const duplicateWindow = 32

// hasRecentDatagram reports whether one of the last datagrams of direction has sequence and payload.
func (c *Connection) hasRecentDatagram(direction Direction, sequence uint32, payload []byte) bool {
	datagrams := c.Segments[direction]
	for i := max(0, len(datagrams)-duplicateWindow); i < len(datagrams); i++ {
		if datagrams[i].Sequence == sequence && bytes.Equal(c.GetPayload(&datagrams[i]), payload) {
			return true
		}
	}
	return false
}

// iterateDatagrams yields the datagrams of the tile at offset, each with the connection that holds it, if
// they do not repeat one of the tile before. ParseWindow has removed the duplicates within a tile.
func (h *history) iterateDatagrams(offset int, direction Direction) iter.Seq2[*Connection, *Segment] {
	return func(yield func(*Connection, *Segment) bool) {
		connection := h.getConnection(offset)
		for i := range connection.Segments[direction] {
			datagram := &connection.Segments[direction][i]
			isRepeat := i < duplicateWindow && h.getConnection(offset-1).hasRecentDatagram(direction, datagram.Sequence, connection.GetPayload(datagram))
			if !isRepeat && !yield(connection, datagram) {
				return
			}
		}
	}
}
