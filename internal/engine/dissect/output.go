package dissect

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// Output collects the results of a tile in the order of their connections. A message with a FixedFormat that lies
// within one captured packet is only located, and is decoded once its position in the time order is known. That writes
// its event once, to its final address.
type Output struct {
	Span timeline.Range // of the tile
	flow.Counters
	Signals []Signal
	// Causes says why application traffic is not among the messages. Only Machine.Finish may add to it and to UnitCounts.
	Causes []string
	// UnitCounts counts, by description, the units of the layers below the messages, such as RaSTA PDUs.
	UnitCounts map[string]int

	keys    []eventKey       // parallel to entries
	entries []locatedMessage // by eventKey.getNumber
	events  []wire.Event     // the other messages
	values  []wire.Value     // of events
	sources []messageSource
	sorter  eventSorter
}

// FixedFormat describes messages whose values lie at fixed offsets.
type FixedFormat struct {
	Layouts          []Layout
	CallID, Sequence IntegerField // Sequence is used for datagrams
	HasText          bool         // a layout has a text field
}

// FixedHeader is what the header of a message with a FixedFormat says about it.
type FixedHeader struct {
	Layout   int32 // index into FixedFormat.Layouts, or NoLayout
	From, To deployment.ComponentIndex
	Size     uint32
}

// NoLayout is the FixedHeader.Layout of a type that is not described.
const NoLayout = -1

// messageSource is one direction of a connection with a FixedFormat.
type messageSource struct {
	connection *flow.Connection
	format     *FixedFormat
	direction  flow.Direction
	firstEntry int // its entries end where those of the next source start
}

// locatedMessage is a message within a segment. With NoLayout, it stands for the next one of Output.events.
type locatedMessage struct {
	FixedHeader
	offset   uint32 // in the payloads of its connection
	sequence uint32 // of its first byte, for TCP
}

func (o *Output) reset() {
	clear(o.sources)
	clear(o.events)
	clear(o.values)
	o.RollBack(Checkpoint{})
	o.values, o.Signals, o.Causes, o.UnitCounts = o.values[:0], nil, nil, nil
}

// Checkpoint is the state of an Output to which RollBack returns.
type Checkpoint struct {
	entryCount, eventCount, sourceCount int
	counters                            flow.Counters
}

// GetCheckpoint returns the present state of o.
func (o *Output) GetCheckpoint() Checkpoint {
	return Checkpoint{len(o.entries), len(o.events), len(o.sources), o.Counters}
}

// RollBack removes the messages that were added since checkpoint.
func (o *Output) RollBack(checkpoint Checkpoint) {
	o.keys, o.entries = o.keys[:checkpoint.entryCount], o.entries[:checkpoint.entryCount]
	o.events, o.sources, o.Counters = o.events[:checkpoint.eventCount], o.sources[:checkpoint.sourceCount], checkpoint.counters
}

// CountEvents returns the number of collected messages.
func (o *Output) CountEvents() int { return len(o.entries) }

// CountUnit increments an entry of o.UnitCounts.
func (o *Output) CountUnit(description string) {
	if o.UnitCounts == nil {
		o.UnitCounts = map[string]int{}
	}
	o.UnitCounts[description]++
}

// SelectSource makes direction the source of the messages of the next calls of LocateMessage.
func (s *Session) SelectSource(format *FixedFormat, direction flow.Direction) {
	s.sources = append(s.sources, messageSource{s.Current, format, direction, len(s.entries)})
}

// LocateMessage adds a message of a described type that lies at offset in segment, a captured one of s.Current.
func (s *Session) LocateMessage(segment *flow.Segment, offset uint32, header FixedHeader) {
	s.keys = append(s.keys, newEventKey(segment.Time-s.Span.Start, len(s.entries)))
	s.entries = append(s.entries, locatedMessage{header, segment.GetPayloadStart() + offset, segment.Sequence + offset})
}

// AddEvent adds a message of unknown type. The pointer is valid until the next call.
func (s *Session) AddEvent(direction flow.Direction, sequence uint64, size int, when Arrival) *wire.Event {
	s.keys = append(s.keys, newEventKey(when.First-s.Span.Start, len(s.entries)))
	s.entries = append(s.entries, locatedMessage{FixedHeader: FixedHeader{Layout: NoLayout}})
	s.events = append(s.events, wire.Event{})
	event := &s.events[len(s.events)-1]
	event.ID.Flow, event.ID.Sequence = s.Flows[direction], sequence
	event.Peer, event.Size = s.Current.Peer, uint32(size)
	event.Type = wire.UnknownType
	event.From, event.To = deployment.UnknownComponent, deployment.UnknownComponent
	event.Time, event.EffectiveTime = when.First, when.Readable
	event.Origin, event.DeliveryUnknown, event.IsPartlyCaptured = when.Origin, when.DeliveryUnknown, when.IsPartlyCaptured
	event.PeerTime, event.Uncertainty = when.PeerTime, int64(when.Uncertainty)
	event.Outbound = direction == flow.Outbound
	if event.Outbound {
		event.EffectiveTime = when.First
	}
	return event
}

// AddConnectionError adds an event with the kind, the components, the call id and the sequence of message.
func (s *Session) AddConnectionError(message wire.Message, direction flow.Direction, outcome wire.ConnectionError, when Arrival) *wire.Event {
	event := s.AddEvent(direction, message.ID.Sequence, 0, when)
	event.ID.Ordinal, event.ConnectionError = wire.ConnectionErrorOrdinal, outcome
	event.Kind, event.Failure = message.Kind, message.Kind == wire.KindReply
	event.From, event.To, event.CallID = message.From, message.To, message.CallID
	return event
}

// AddConnectionFailure adds the reply that ends call, which was sent in direction. It returns nil unless that lies in Span.
// The callee may have closed the connection before the call arrived; the reply then follows the call.
func (s *Session) AddConnectionFailure(call wire.Message, direction flow.Direction, outcome wire.ConnectionError, when Arrival) *wire.Event {
	when.DelayPast(call.Time)
	if when.Readable = when.First; !s.Span.Contains(when.First) {
		return nil
	}
	reply := wire.Message{ID: call.ID, CallID: call.CallID, Kind: wire.KindReply, From: call.To, To: call.From}
	return s.AddConnectionError(reply, direction.Reverse(), outcome, when)
}

// AllocateValues returns count absent values for the result of AddEvent, or nil for 0.
func (o *Output) AllocateValues(count int) []wire.Value {
	if count == 0 {
		return nil
	}
	o.values = append(o.values, make([]wire.Value, count)...)
	return slices.Clip(o.values[len(o.values)-count:])
}

// getEntryRange returns the indexes of the entries from the first one of the source at index to that of the next.
func (o *Output) getEntryRange(index int) (start, end int) {
	if index+1 < len(o.sources) {
		return o.sources[index].firstEntry, o.sources[index+1].firstEntry
	}
	return o.sources[index].firstEntry, len(o.entries)
}

// BuildEvents returns an arena with the collected messages in time order, and with the spare capacity size.
func (o *Output) BuildEvents(size wire.ArenaSize) wire.Arena {
	for i := range o.events {
		size.AddEvent(&o.events[i])
	}
	size.EventCount += len(o.entries) - len(o.events)
	for i, source := range o.sources {
		start, end := o.getEntryRange(i)
		for _, entry := range o.entries[start:end] {
			if entry.Layout != NoLayout {
				size.ValueCount += source.format.Layouts[entry.Layout].ValueCount
			}
		}
		size.HasText = size.HasText || source.format.HasText
	}
	ranks := o.sorter.rankKeys(o.keys)
	arena := wire.NewArena(size)
	arena.Events = arena.Events[:len(o.entries)]
	for i := range o.sources {
		start, end := o.getEntryRange(i)
		o.sources[i].buildEvents(&arena, o.entries[start:end], o.keys[start:end], ranks[start:end], o.Span.Start)
	}
	for i, others := 0, o.events; len(others) > 0; i++ {
		if o.entries[i].Layout == NoLayout {
			arena.CopyEvent(&arena.Events[ranks[i]], &others[0])
			others = others[1:]
		}
	}
	return arena
}

// buildEvents decodes the located ones of entries to the events at ranks. keys count from tileStart. The messages
// of one source resemble each other, so the processor predicts these branches far better than in time order.
func (s *messageSource) buildEvents(arena *wire.Arena, entries []locatedMessage, keys []eventKey, ranks []uint32, tileStart int64) {
	format, payloads, events := s.format, s.connection.GetPayloads(), arena.Events
	tuple := s.connection.GetFlow(s.direction)
	keys, ranks = keys[:len(entries)], ranks[:len(entries)]
	for i := range entries {
		entry := &entries[i]
		if entry.Layout == NoLayout {
			continue
		}
		event, layout, data := &events[ranks[i]], &format.Layouts[entry.Layout], payloads[entry.offset:][:entry.Size]
		event.ID.Flow, event.ID.Sequence = tuple, uint64(entry.sequence)
		if tuple.Transport != wire.TCP {
			event.ID.Sequence = format.Sequence.ReadValue(data)
		}
		time := tileStart + keys[i].getOffset()
		event.Time, event.EffectiveTime = time, time
		event.CallID = format.CallID.ReadValue(data)
		event.Type, event.Kind, event.Failure = layout.Type, layout.Kind, layout.isFailure
		event.From, event.To = entry.From, entry.To
		event.Peer, event.Size = s.connection.Peer, entry.Size
		event.Outbound = s.direction == flow.Outbound
		if layout.ValueCount > 0 {
			layout.ReadFields(event, arena.AllocateValues(layout.ValueCount), data)
		}
	}
}
