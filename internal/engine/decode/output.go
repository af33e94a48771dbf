package decode

import (
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// eventList collects the messages of a tile in the order of their connections. A binary message that lies
// within one packet is only located, and is decoded once its position in the time order is known. That writes
// its event once, to its final address.
type eventList struct {
	keys    []eventKey       // parallel to entries
	entries []locatedMessage // by eventKey.getNumber
	events  []wire.Event     // the other messages
	sources []messageSource
	// valueCount is the number of field values of the located messages.
	valueCount int
	sorter     eventSorter
}

// messageSource is one direction of a connection with a binary protocol.
type messageSource struct {
	connection *Connection
	codec      *binaryCodec
	flow       wire.Flow
	direction  Direction
}

// locatedMessage is a binary message within a segment, or else an index into eventList.events.
type locatedMessage struct {
	source       int32 // index into eventList.sources, or noSource
	index        int32 // into the segments of source, or into eventList.events
	offset, size uint32
	header       binaryHeader
}

const noSource = -1

func (l *eventList) reset() {
	clear(l.sources)
	clear(l.events)
	l.sources = l.sources[:0]
	l.truncateTo(listPosition{})
}

// addSource makes a direction of the current connection a source, and returns its index.
func (c *connectionDecoder) addSource(codec *binaryCodec, direction Direction) int32 {
	c.sources = append(c.sources, messageSource{c.current, codec, c.flows[direction], direction})
	return int32(len(c.sources) - 1)
}

func (c *connectionDecoder) addEntry(time int64, entry locatedMessage) {
	c.keys = append(c.keys, newEventKey(time-c.span.Start, len(c.entries)))
	c.entries = append(c.entries, entry)
}

// listPosition is the state of an eventList to which truncateTo returns.
type listPosition struct{ entryCount, eventCount, valueCount int }

func (l *eventList) getPosition() listPosition {
	return listPosition{len(l.entries), len(l.events), l.valueCount}
}

func (l *eventList) truncateTo(position listPosition) {
	l.keys, l.entries = l.keys[:position.entryCount], l.entries[:position.entryCount]
	l.events, l.valueCount = l.events[:position.eventCount], position.valueCount
}

// addEvent appends a message of unknown type. The pointer is valid until the next call.
func (c *connectionDecoder) addEvent(direction Direction, sequence uint64, size int, when arrival) *wire.Event {
	c.addEntry(when.first, locatedMessage{source: noSource, index: int32(len(c.events))})
	c.events = append(c.events, wire.Event{})
	event := &c.events[len(c.events)-1]
	event.ID.Flow, event.ID.Sequence = c.flows[direction], sequence
	event.Peer, event.Size = c.current.Peer, uint32(size)
	event.Type = wire.UnknownType
	event.From, event.To = deployment.UnknownComponent, deployment.UnknownComponent
	setArrival(event, direction, when)
	return event
}

func setArrival(event *wire.Event, direction Direction, when arrival) {
	event.Time, event.EffectiveTime = when.first, when.readable
	event.Origin, event.DeliveryUnknown = when.origin, when.deliveryUnknown
	event.PeerTime, event.Uncertainty = when.peerTime, int64(when.uncertainty)
	event.Outbound = direction == Outbound
	if event.Outbound {
		event.EffectiveTime = when.first
	}
}

// allocateValues returns count absent values.
func (c *connectionDecoder) allocateValues(count int) []wire.Value {
	const maxBlockLength = 256
	if count == 0 {
		return nil
	}
	if len(c.values) < count {
		c.values = make([]wire.Value, max(count, min(len(c.events), maxBlockLength)))
	}
	fields := c.values[:count:count]
	c.values = c.values[count:]
	return fields
}

// buildEvents returns the collected messages in time order. The result has some spare capacity, so that the
// caller can insert recovered and lost messages in place.
func (c *connectionDecoder) buildEvents() []wire.Event {
	events := make([]wire.Event, len(c.keys), len(c.keys)+len(c.keys)/32+min(len(c.keys), 8))
	c.values = make([]wire.Value, c.valueCount)
	for i, key := range c.sorter.sortKeys(c.keys) {
		event, entry := &events[i], &c.entries[key.getNumber()]
		if entry.source == noSource {
			*event = c.events[entry.index]
			continue
		}
		source := &c.sources[entry.source]
		segment := &source.connection.Segments[source.direction][entry.index]
		data := source.connection.GetPayload(segment)[entry.offset:]
		event.ID.Flow, event.ID.Sequence = source.flow, uint64(segment.Sequence+entry.offset)
		if source.flow.Transport != wire.TCP {
			event.ID.Sequence = source.codec.sequenceField.readValue(data)
		}
		event.Peer, event.Size = source.connection.Peer, entry.size
		setArrival(event, source.direction, source.connection.describeSegment(segment))
		source.codec.fillEvent(c, event, entry.header, data[:min(int(entry.size), len(data))])
	}
	return events
}
