package decode

import (
	"bytes"
	"iter"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/wire"
)

// maxChannelDelay is how much later than the fastest redundant channel another may deliver its copy.
const maxChannelDelay = int64(2 * time.Second)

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
		lowest, _, _ := findLowestSequence(datagrams)
		payloads := map[uint32][]byte{} // by sequence number
		for earlier := offset - timeline.CountTiles(maxChannelDelay); earlier < offset; earlier++ {
			source := h.readConnection(earlier)
			for i := range source.Segments[direction] {
				if datagram := &source.Segments[direction][i]; Subtract(datagram.Sequence, lowest) >= 0 {
					payloads[datagram.Sequence] = source.GetPayload(datagram)
				}
			}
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
