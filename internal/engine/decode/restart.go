package decode

import (
	"bytes"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/dissect"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
)

// A datagram that equals a recent one is one message with it. A sender that restarts at once, and starts with the same
// datagrams, gives the same packets as one that resends them. So the tile does not count as understood if both are possible.

// sentDatagram is a datagram of the current flow in any tile.
type sentDatagram struct {
	flow.Segment
	payload []byte
}

// diagnoseRestart adds a cause if a repeated datagram of the current tile may be a new message of a restarted sender. A
// repetition that only the receiver's tap shows is a copy by the network, so the sender's tap decides if there is one.
func (c *connectionDecoder) diagnoseRestart() {
	if c.Site == nil {
		return
	}
	for direction := range flow.DirectionCount {
		if direction == flow.Inbound && (c.current.IsMulticast || c.Site.Hosts[c.current.Peer].IsCaptured()) {
			continue
		}
		recent := c.listRecentDatagrams(direction)
		for _, repetition := range c.listRepetitions(direction, recent) {
			index := slices.IndexFunc(recent, func(datagram sentDatagram) bool {
				return datagram.Time == repetition.Original.Time && datagram.Sequence == repetition.Original.Sequence
			})
			if index >= 0 && c.mayFollowRestart(repetition, recent, index) && !c.isRetry(repetition, recent[index].payload) {
				c.session.Causes = append(c.session.Causes, "a UDP sender repeats its first datagrams unchanged: either it has resent them, "+
					"as the traces assume, or it has restarted, and they are new messages that the traces lack")
				return
			}
		}
	}
}

// listRecentDatagrams returns the datagrams of direction from MaxDatagramDelay before the current tile to its end, with late copies.
func (c *connectionDecoder) listRecentDatagrams(direction flow.Direction) (recent []sentDatagram) {
	for offset := -timeline.CountTiles(MaxDatagramDelay); offset <= 0; offset++ {
		connection := c.readConnection(offset)
		for _, datagram := range connection.Segments[direction] {
			recent = append(recent, sentDatagram{datagram, connection.GetPayload(&datagram)})
		}
	}
	return recent
}

// listRepetitions returns those of direction in the current tile.
func (c *connectionDecoder) listRepetitions(direction flow.Direction, recent []sentDatagram) []flow.Repetition {
	repetitions := slices.Clone(c.current.Repetitions)
	kept := c.current.Segments[direction]
	for _, datagram := range recent {
		if len(kept) > 0 && kept[0] == datagram.Segment {
			kept = kept[1:]
		} else if c.session.Span.Contains(datagram.Time) {
			index := slices.IndexFunc(recent, func(other sentDatagram) bool { return bytes.Equal(other.payload, datagram.payload) })
			repetitions = append(repetitions, flow.Repetition{Time: datagram.Time, Original: recent[index].Segment, Direction: direction})
		}
	}
	return slices.DeleteFunc(repetitions, func(r flow.Repetition) bool { return r.Direction != direction || !r.IsLate() })
}

// mayFollowRestart reports whether the sender can have restarted between recent[index] and its repetition: it has used an
// earlier number for other bytes since, or that datagram was its first. A first number is 0 or 1, or any from which it repeats a series.
func (c *connectionDecoder) mayFollowRestart(repetition flow.Repetition, recent []sentDatagram, index int) bool {
	original, hasSuccessor := recent[index], false
	for _, later := range recent[index+1:] {
		if later.Time >= repetition.Time {
			break
		}
		hasSuccessor = hasSuccessor || later.Sequence == original.GetEnd()
		if flow.Subtract(later.Sequence, original.Sequence) < 0 && slices.ContainsFunc(recent[max(0, index-flow.DuplicateWindow):index],
			func(earlier sentDatagram) bool {
				return earlier.Sequence == later.Sequence && !bytes.Equal(earlier.payload, later.payload)
			}) {
			return true
		}
	}
	if original.Sequence > c.current.SequenceUnit && !hasSuccessor {
		return false
	}
	precedes := func(datagram flow.Segment) bool { return datagram.GetEnd() == original.Sequence }
	if index > 0 {
		return !slices.ContainsFunc(recent[:index], func(datagram sentDatagram) bool { return precedes(datagram.Segment) })
	}
	for offset := -timeline.CountTiles(MaxDatagramDelay) - 1; offset >= -timeline.CountTiles(c.getMaxPause()) && !c.lacksWholeTile(offset); offset-- {
		if earlier := c.readConnection(offset).Segments[repetition.Direction]; len(earlier) > 0 {
			return !slices.ContainsFunc(earlier, precedes)
		}
	}
	return true
}

// isRetry reports whether payload, the datagram of repetition, is a reply, or a call that had no reply by then. Its repetition
// then belongs to the same exchange, whether or not its sender has restarted.
func (c *connectionDecoder) isRetry(repetition flow.Repetition, payload []byte) bool {
	codec, isKeyed := c.Codecs[c.current.Protocol].(dissect.KeyedCodec)
	if !isKeyed {
		return false
	}
	key, kind := codec.ReadExchangeKey(payload)
	return kind == wire.KindReply || kind == wire.KindCall &&
		!slices.ContainsFunc(c.listRecentDatagrams(repetition.Direction.Reverse()), func(datagram sentDatagram) bool {
			otherKey, otherKind := codec.ReadExchangeKey(datagram.payload)
			return otherKind == wire.KindReply && otherKey == key && datagram.Time+flow.MaxSYNCopyDelay <= repetition.Time
		})
}
