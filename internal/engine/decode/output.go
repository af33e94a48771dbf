package decode

import (
	"slices"

	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// eventList collects the messages of a tile in the order of their connections. A binary message that lies
// within one captured packet is only located, and is decoded once its position in the time order is known. That writes
// its event once, to its final address.
type eventList struct {
	keys    []eventKey       // parallel to entries
	entries []locatedMessage // by eventKey.getNumber
	events  []wire.Event     // the other messages
	values  []wire.Value     // of events
	sources []messageSource
	sorter  eventSorter
}

// messageSource is one direction of a connection with a binary protocol.
type messageSource struct {
	connection *flow.Connection
	codec      *binaryCodec
	flow       wire.Flow
	direction  flow.Direction
	firstEntry int // its entries end where those of the next source start
}

// locatedMessage is a binary message within a segment, or else stands for the next one of eventList.events.
type locatedMessage struct {
	layout       int32 // index into binaryCodec.layouts, or notLocated
	from, to     deployment.ComponentIndex
	offset, size uint32 // in the payloads of its connection
	sequence     uint32 // of its first byte, for TCP
	valueCount   int32
}

const notLocated = -1

func (l *eventList) reset() {
	clear(l.sources)
	clear(l.events)
	clear(l.values)
	l.sources, l.values = l.sources[:0], l.values[:0]
	l.truncateTo(listPosition{})
}

// addSource makes a direction of the current connection the source of the next located messages.
func (c *connectionDecoder) addSource(codec *binaryCodec, direction flow.Direction) {
	c.sources = append(c.sources, messageSource{
		connection: c.current,
		codec:      codec,
		flow:       c.flows[direction],
		direction:  direction,
		firstEntry: len(c.entries),
	})
}

// listPosition is the state of an eventList to which truncateTo returns.
type listPosition struct{ entryCount, eventCount int }

func (l *eventList) getPosition() listPosition { return listPosition{len(l.entries), len(l.events)} }

func (l *eventList) truncateTo(position listPosition) {
	l.keys, l.entries = l.keys[:position.entryCount], l.entries[:position.entryCount]
	l.events = l.events[:position.eventCount]
}

// addEvent appends a message of unknown type. The pointer is valid until the next call.
func (c *connectionDecoder) addEvent(direction flow.Direction, sequence uint64, size int, when arrival) *wire.Event {
	c.keys = append(c.keys, newEventKey(when.first-c.span.Start, len(c.entries)))
	c.entries = append(c.entries, locatedMessage{layout: notLocated})
	c.events = append(c.events, wire.Event{})
	event := &c.events[len(c.events)-1]
	event.ID.Flow, event.ID.Sequence = c.flows[direction], sequence
	event.Peer, event.Size = c.current.Peer, uint32(size)
	event.Type = wire.UnknownType
	event.From, event.To = deployment.UnknownComponent, deployment.UnknownComponent
	event.Time, event.EffectiveTime = when.first, when.readable
	event.Origin, event.DeliveryUnknown, event.IsPartlyCaptured = when.origin, when.deliveryUnknown, when.isPartlyCaptured
	event.PeerTime, event.Uncertainty = when.peerTime, int64(when.uncertainty)
	event.Outbound = direction == flow.Outbound
	if event.Outbound {
		event.EffectiveTime = when.first
	}
	return event
}

// allocateValues returns count absent values for one of l.events, or nil for 0.
func (l *eventList) allocateValues(count int) []wire.Value {
	if count == 0 {
		return nil
	}
	l.values = append(l.values, make([]wire.Value, count)...)
	return slices.Clip(l.values[len(l.values)-count:])
}

// getEntryRange returns the indexes of the entries from the first one of the source at index to that of the next.
func (l *eventList) getEntryRange(index int) (start, end int) {
	if index+1 < len(l.sources) {
		return l.sources[index].firstEntry, l.sources[index+1].firstEntry
	}
	return l.sources[index].firstEntry, len(l.entries)
}

// buildEvents returns an arena with the collected messages in time order, and with the spare capacity size.
func (c *connectionDecoder) buildEvents(size wire.ArenaSize) wire.Arena {
	for i := range c.events {
		size.AddEvent(&c.events[i])
	}
	size.EventCount += len(c.entries) - len(c.events)
	for i := range c.entries {
		size.ValueCount += int(c.entries[i].valueCount)
	}
	size.HasText = size.HasText || slices.ContainsFunc(c.sources, func(source messageSource) bool { return source.codec.hasText })
	ranks := c.sorter.rankKeys(c.keys)
	arena := wire.NewArena(size)
	arena.Events = arena.Events[:len(c.entries)]
	for i := range c.sources {
		start, end := c.getEntryRange(i)
		c.sources[i].buildEvents(&arena, c.entries[start:end], c.keys[start:end], ranks[start:end], c.span.Start)
	}
	for i, others := 0, c.events; len(others) > 0; i++ {
		if c.entries[i].layout == notLocated {
			arena.CopyEvent(&arena.Events[ranks[i]], &others[0])
			others = others[1:]
		}
	}
	return arena
}

// buildEvents decodes the located ones of entries to the events at ranks. keys count from tileStart. The messages
// of one source resemble each other, so the processor predicts these branches far better than in time order.
func (s *messageSource) buildEvents(arena *wire.Arena, entries []locatedMessage, keys []eventKey, ranks []uint32, tileStart int64) {
	codec := s.codec
	payloads := s.connection.GetPayloads()
	events := arena.Events
	keys, ranks = keys[:len(entries)], ranks[:len(entries)]
	for i := range entries {
		entry := &entries[i]
		if entry.layout == notLocated {
			continue
		}
		event := &events[ranks[i]]
		layout := &codec.layouts[entry.layout]
		data := payloads[entry.offset:][:entry.size]
		event.ID.Flow, event.ID.Sequence = s.flow, uint64(entry.sequence)
		if s.flow.Transport != wire.TCP {
			event.ID.Sequence = codec.sequenceField.readValue(data)
		}
		time := tileStart + keys[i].getOffset()
		event.Time, event.EffectiveTime = time, time
		event.CallID = codec.callIDField.readValue(data)
		event.Type = layout.typeIndex
		event.From, event.To = entry.from, entry.to
		event.Peer, event.Size = s.connection.Peer, entry.size
		event.Kind = layout.kind
		event.Outbound = s.direction == flow.Outbound
		event.Failure = layout.isFailure
		if layout.valueCount > 0 {
			layout.readFields(event, arena.AllocateValues(layout.valueCount), data)
		}
	}
}

// listReceivers returns, sorted, the receivers of the collected calls and events.
func (l *eventList) listReceivers() (receivers []deployment.ComponentIndex) {
	addMessage := func(kind wire.Kind, receiver deployment.ComponentIndex) {
		if kind != wire.KindReply && (len(receivers) == 0 || receivers[len(receivers)-1] != receiver) {
			receivers = append(receivers, receiver)
		}
	}
	for i := range l.sources {
		start, end := l.getEntryRange(i)
		for _, entry := range l.entries[start:end] {
			if entry.layout != notLocated {
				addMessage(l.sources[i].codec.layouts[entry.layout].kind, entry.to)
			}
		}
	}
	for i := range l.events {
		addMessage(l.events[i].Kind, l.events[i].To)
	}
	slices.Sort(receivers)
	return slices.Compact(receivers)
}
