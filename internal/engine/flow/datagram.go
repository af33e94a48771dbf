package flow

import (
	"bytes"
	"slices"

	"kilntrace/internal/packets/packet"
)

// DuplicateWindow is the number of earlier datagrams among which a duplicate is recognized, if their numbers have 8 bits.
const DuplicateWindow = 32

// DatagramCodec is a codec that supports UDP. Its datagrams are numbered within their flow.
type DatagramCodec interface {
	// NumberDatagram returns the sequence number of the first message of payload, and the number of
	// messages, which is 0 if payload is not of the protocol.
	NumberDatagram(payload []byte) (first, count uint32)
	// MeasureDatagram returns the size of the first datagram of payload, which holds several if the tap
	// captured them before segmentation offload or after receive offload.
	MeasureDatagram(payload []byte) int
	// GetSequenceBits returns the width at which those numbers wrap, at most 32.
	GetSequenceBits() int
}

// GetDuplicateWindow returns the number of datagrams of c within which their numbers cannot wrap.
func (c *Connection) GetDuplicateWindow() int {
	return max(DuplicateWindow, 1<<29/int(max(1, c.SequenceUnit)))
}

// findRecentDatagram returns the one of the last datagrams of direction that has sequence and payload, or nil.
func (c *Connection) findRecentDatagram(direction Direction, sequence uint32, payload []byte) *Segment {
	datagrams := c.Segments[direction]
	for i := len(datagrams) - 1; i >= max(0, len(datagrams)-min(c.GetDuplicateWindow(), MaxDatagramHole)); i-- {
		if datagrams[i].Sequence == sequence && bytes.Equal(c.GetPayload(&datagrams[i]), payload) {
			return &datagrams[i]
		}
	}
	return nil
}

// Repetition is a datagram that equals an earlier one, and that is too late for a copy by a bridge or a mirror port.
type Repetition struct {
	Time      int64
	Original  Segment
	Direction Direction
}

// IsLate reports whether r is a Repetition as defined.
func (r *Repetition) IsLate() bool { return r.Time-r.Original.Time >= MaxSYNCopyDelay }

func (c *Connection) addRepetition(direction Direction, time int64, original *Segment) {
	if repetition := (Repetition{time, *original, direction}); repetition.IsLate() {
		c.Repetitions = append(c.Repetitions, repetition)
	}
}

// MeasureSequences returns the range of the numbers of the datagrams of direction, without its end.
func (c *Connection) MeasureSequences(direction Direction) (space SequenceSpace) {
	datagrams := c.Segments[direction]
	if c.IsInOrder(direction) {
		space.ExtendRange(c.Summary.FirstSequences[direction], c.Summary.Spaces[direction].End-1)
		return space
	}
	for i := range datagrams {
		space.ExtendRange(datagrams[i].Sequence, datagrams[i].GetEnd()-1)
	}
	return space
}

// numberDatagrams replaces the segments of direction, one for each row, by their datagrams. It leaves out duplicates
// and the datagrams that are not of the connection's protocol.
func (w *windowParser) numberDatagrams(connection *Connection, builder *connectionBuilder, direction Direction) {
	datagrams := &connection.Segments[direction]
	w.datagramRows = append(w.datagramRows[:0], *datagrams...)
	*datagrams = (*datagrams)[:0]
	for i := range w.datagramRows {
		row := &w.datagramRows[i]
		for offset, end := int(row.payloadStart), int(row.getPayloadEnd()); offset < end; {
			payload := w.table.Payloads[offset:end]
			payload = payload[:builder.numberer.MeasureDatagram(payload)]
			first, count := builder.numberer.NumberDatagram(payload)
			sequence := first * connection.SequenceUnit
			switch {
			case count == 0:
				w.counters.UndecodedByteCount += len(payload)
			case builder.isDuplicate(connection, direction, sequence, payload, row.GetNetwork()):
				w.counters.DuplicateCount++
				connection.addRepetition(direction, row.Time, connection.findRecentDatagram(direction, sequence, payload))
			default:
				*datagrams = append(*datagrams, Segment{Time: row.Time, Sequence: sequence, Length: count * connection.SequenceUnit})
				(*datagrams)[len(*datagrams)-1].setPayload(offset, len(payload), row.GetNetwork())
				connection.payloadSize += len(payload)
			}
			offset += len(payload)
		}
	}
}

// isDuplicate reports whether a datagram on network repeats a recent one of connection. It updates b.highestOffsets
// and b.mirrors.
func (b *connectionBuilder) isDuplicate(
	connection *Connection, direction Direction, sequence uint32, payload []byte, network packet.Network,
) bool {
	earlier := connection.Segments[direction]
	if len(earlier) == 0 {
		return false
	}
	if offset := sequence - earlier[0].Sequence; offset > b.highestOffsets[direction] {
		b.highestOffsets[direction] = offset
		return false
	}
	original := connection.findRecentDatagram(direction, sequence, payload)
	if original == nil {
		return false
	}
	if pair := [2]packet.Network{original.GetNetwork(), network}; pair[0] != pair[1] && !slices.Contains(b.mirrors, pair) {
		b.mirrors = append(b.mirrors, pair)
	}
	return true
}

// mergeNetworks gives the datagrams of c on each group of networks that mirrors connects the lowest network of the group.
func (c *Connection) mergeNetworks(mirrors [][2]packet.Network) {
	for i, pair := range mirrors {
		kept, replaced := min(pair[0], pair[1]), max(pair[0], pair[1])
		for _, datagrams := range c.Segments {
			for j := range datagrams {
				if datagram := &datagrams[j]; datagram.GetNetwork() == replaced {
					datagram.setPayload(int(datagram.payloadStart), int(datagram.getPayloadSize()), kept)
				}
			}
		}
		for j := i + 1; j < len(mirrors); j++ {
			for side, network := range mirrors[j] {
				if network == replaced {
					mirrors[j][side] = kept
				}
			}
		}
	}
}
