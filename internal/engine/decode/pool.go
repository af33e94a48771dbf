package decode

import (
	"iter"
	"math"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/dissect"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// A pool gives a waiting call any connection that becomes idle, and goes on connecting after that call has timed out. A later
// call then gets the new connection, as it does after a reconnect in the background. This file decides whether the first message
// of a connection is the one that opened it.

const (
	// maxConnectDelay is how long before a SYN the message that has caused it is searched.
	maxConnectDelay = int64(time.Second)
	// maxUsualConnectTime is the duration of a handshake after which its call has probably timed out.
	maxUsualConnectTime = int64(12 * time.Second)
)

// isPooledWrite reports whether the host's first write on the current connection, at writeTime, is not the one that has waited
// since synTime: it follows a pause after establishTime and a possible cause, or its values have reached the host only after
// synTime. Either the pause or the cause suffices if the host has meanwhile written to the server on another connection.
func (c *connectionDecoder) isPooledWrite(synTime, establishTime, writeTime int64) bool {
	hasSegmentSince := func(start int64, direction flow.Direction, isMatch func(flow.Segment) bool) bool {
		span := timeline.Range{Start: start, End: writeTime}
		for tile := timeline.TileAt(start); tile <= timeline.TileAt(writeTime); tile++ {
			connections := c.readTile(int(tile - c.tile)).Connections
			for i := range connections {
				if other := &connections[i]; other.Flow != c.current.Flow &&
					(direction == flow.Inbound || other.Flow.Destination == c.current.Flow.Destination) &&
					slices.ContainsFunc(flow.SelectSegments(other.Segments[direction], span), isMatch) {
					return true
				}
			}
		}
		return false
	}
	isPayload := func(s flow.Segment) bool { return s.Length > 0 && !s.Recovered }
	hasWritten, hasPaused := hasSegmentSince(synTime, flow.Outbound, isPayload), writeTime-establishTime > dissect.MaxWriteGap
	if hasWritten && (hasPaused || hasSegmentSince(establishTime, flow.Inbound, isPayload)) {
		return true
	}
	needsEvidence := writeTime-synTime > maxUsualConnectTime &&
		(hasWritten || hasSegmentSince(synTime, flow.Outbound, func(s flow.Segment) bool { return isCapturedSYN(&s) }))
	events := c.decodeCapturedTile(timeline.TileAt(writeTime))
	index := slices.IndexFunc(events, func(event wire.Event) bool { return event.ID.Flow == c.current.Flow && event.Time == writeTime })
	if index < 0 {
		return needsEvidence
	}
	message := &events[index]
	valueCount, earlierCount := countSharedValues(message, message, nil), c.countEarlierValues(message, synTime)
	if count := c.countLaterValues(message, establishTime); count >= max(earlierCount, 0) && (hasPaused || valueCount == 0 && earlierCount < 0) &&
		(count > earlierCount || !c.hasOpenCause(message, synTime, count)) {
		return true
	}
	earlierCount = max(earlierCount, 0)
	return earlierCount < valueCount && (needsEvidence && earlierCount == 0 || c.countLaterValues(message, synTime) > earlierCount)
}

// countEarlierValues returns the greatest number of field values that message shares with a possible cause of the SYN at
// synTime: a message that its sender has received, or an equal one that it repeats. It is -1 if there is none.
func (c *connectionDecoder) countEarlierValues(message *wire.Event, synTime int64) int {
	count := -1
	for event := range c.iterateEventsBackward(timeline.Range{Start: synTime - maxConnectDelay, End: synTime + 1}) {
		if mayCause(event, message) || isEqualMessage(event, message) {
			count = max(count, countSharedValues(message, event, nil))
		}
	}
	return count
}

// hasOpenCause reports whether a call or event that countEarlierValues rates at valueCount has no reply before message. An
// event never has one, so it counts only if valueCount is positive.
func (c *connectionDecoder) hasOpenCause(message *wire.Event, synTime int64, valueCount int) bool {
	for event := range c.iterateEventsBackward(timeline.Range{Start: synTime - maxConnectDelay, End: synTime + 1}) {
		if (event.Kind == wire.KindCall || event.Kind != wire.KindReply && valueCount > 0) &&
			(mayCause(event, message) || isEqualMessage(event, message)) &&
			countSharedValues(message, event, nil) == valueCount && (event.Kind != wire.KindCall || !c.hasReplyBefore(event, message.Time)) {
			return true
		}
	}
	return false
}

// hasReplyBefore reports whether the tap has captured a reply to call before end.
func (c *connectionDecoder) hasReplyBefore(call *wire.Event, end int64) bool {
	span, flow := timeline.Range{Start: call.Time, End: end}, call.ID.Flow.Reverse()
	for tile := timeline.TileAt(span.Start); tile <= timeline.TileAt(end); tile++ {
		if slices.ContainsFunc(c.decodeCapturedTile(tile), func(event wire.Event) bool {
			return event.Kind == wire.KindReply && event.ID.Flow == flow && span.Contains(event.Time) &&
				(event.CallID == call.CallID || event.CallID == dissect.UnpairedCallID)
		}) {
			return true
		}
	}
	return false
}

// countLaterValues is countEarlierValues for the messages from start on that have not yet caused an equal message. A small
// integer counts only under the same field name.
func (c *connectionDecoder) countLaterValues(message *wire.Event, start int64) int {
	count := -1
	for event := range c.iterateEventsBackward(timeline.Range{Start: max(start, message.Time-connectTimeout), End: message.Time}) {
		if isEqualMessage(event, message) {
			break
		}
		if mayCause(event, message) && event.From != message.To {
			count = max(count, countSharedValues(message, event, func(index, otherIndex int) bool {
				return message.Fields[index].Number > math.MaxUint8 ||
					c.Types[message.Type].Fields[index].Name == c.Types[event.Type].Fields[otherIndex].Name
			}))
		}
	}
	return count
}

// mayCause reports whether the sender of message can be the receiver of event.
func mayCause(event, message *wire.Event) bool {
	return !event.Outbound && (event.To == message.From || event.To == deployment.UnknownComponent || message.From == deployment.UnknownComponent)
}

func isEqualMessage(a, b *wire.Event) bool {
	return a.Outbound == b.Outbound && a.To == b.To && a.Type == b.Type && slices.Equal(a.Fields, b.Fields)
}

// countSharedValues returns the number of fields of message whose value is that of a field of other. isComparable selects the
// pairs of field indexes, or is nil for all.
func countSharedValues(message, other *wire.Event, isComparable func(index, otherIndex int) bool) (count int) {
	for index, value := range message.Fields {
		for otherIndex, otherValue := range other.Fields {
			if value.Present && otherValue.Present && value.Number == otherValue.Number && (isComparable == nil || isComparable(index, otherIndex)) {
				count++
				break
			}
		}
	}
	return count
}

// iterateEventsBackward yields the results of decodeCapturedTile that lie in span, the latest first.
func (c *connectionDecoder) iterateEventsBackward(span timeline.Range) iter.Seq[*wire.Event] {
	return func(yield func(*wire.Event) bool) {
		for tile := timeline.TileAt(span.End - 1); tile >= timeline.TileAt(span.Start); tile-- {
			events := c.decodeCapturedTile(tile)
			for i := len(events) - 1; i >= 0; i-- {
				if span.Contains(events[i].Time) && !yield(&events[i]) {
					return
				}
			}
		}
	}
}

// decodeCapturedTile is DecodeAlone for the segments of tile that are not recovered.
func (c *connectionDecoder) decodeCapturedTile(tile timeline.Tile) []wire.Event {
	if events, found := c.capturedEvents[tile]; found {
		return events
	}
	isRecovered := func(s flow.Segment) bool { return s.Recovered }
	connections := slices.Clone(c.readTile(int(tile - c.tile)).Connections)
	for i := range connections {
		for direction := range flow.DirectionCount {
			if connection := &connections[i]; slices.ContainsFunc(connection.Segments[direction], isRecovered) {
				*connection = connection.Clone()
				connection.Segments[direction] = slices.DeleteFunc(connection.Segments[direction], isRecovered)
			}
		}
	}
	connections = slices.DeleteFunc(connections, func(connection flow.Connection) bool { return connection.CountSegments() == 0 })
	if c.capturedEvents == nil {
		c.capturedEvents = map[timeline.Tile][]wire.Event{}
	}
	c.capturedEvents[tile] = c.DecodeAlone(c.session.Host, tile, flow.NewPackets(connections))
	return c.capturedEvents[tile]
}
