package lattice

import (
	"slices"
	"time"

	"kilntrace/internal/engine/infer/assign"
	"kilntrace/internal/engine/infer/delay"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// Message holds what the search reads of a wire.Event, in a fifth of its memory and without pointers.
type Message struct {
	Time        delay.Ticks
	Uncertainty delay.Ticks
	// Partner is the reply of a call or the call of a reply, or assign.None if the window lacks it.
	Partner int32
	// Stream is the first stream that holds the event, or -1.
	Stream int32
	// Next is the next message of the burst that the event belongs to, or assign.None.
	Next int32
	// lastAnswered, on the leader of a burst, is the call that stands for all because they end alike, or assign.None.
	lastAnswered int32
	// Handler is the index into Host.Programs of the program that a received call or event triggers, or -1.
	Handler int32
	// Type, From, To, Kind, Origin, IsOutbound, IsFailure and DeliveryUnknown are those of the wire.Event.
	Type     wire.TypeIndex
	From, To deployment.ComponentIndex
	// firstToken and tokenCount locate the values of the fields. A reply or a trigger lacks them if no rule binds any.
	firstToken                             int32
	tokenCount                             uint16
	Kind                                   wire.Kind
	Origin                                 wire.Origin
	IsOutbound, IsFailure, DeliveryUnknown bool
	HasConnectionError                     bool
	IsFollower                             bool
	// IsCrossed: the event leads a burst that is before another at one peer and after it at another peer.
	IsCrossed bool
	// IsSuccess: the message is no failure, and is known to have arrived.
	IsSuccess bool
	// isAmbiguous: several streams hold the event, or it was queued, so it is in no burst.
	isAmbiguous bool
	// MayBeUndelivered: the network, rather than the host's tap, may have lost a received message. Only its sender's
	// tap holds it then, and no acknowledgement shows its arrival.
	MayBeUndelivered bool
}

// IsConnectionAttempt is wire.Message.IsConnectionAttempt.
func (m *Message) IsConnectionAttempt() bool { return m.HasConnectionError && m.Kind == wire.KindCall }

// IsConnectionFailure is wire.Message.IsConnectionFailure.
func (m *Message) IsConnectionFailure() bool { return m.HasConnectionError && m.Kind == wire.KindReply }

// HasUniformOutcome reports whether m leads a burst of calls that all got the same successful reply in time.
func (m *Message) HasUniformOutcome() bool { return m.lastAnswered != assign.None }

// Tile indexes the events of one tile for the programs of one host. Three windows hold each tile, and all that does
// not depend on the window is computed once, here. Its times count from origin and its indexes from its first event.
type Tile struct {
	// Partners is Pairing.Partners.
	Partners []int32
	// CheckedCount is the number of captured calls and events, and UnhandledCount that of the received ones among
	// them that trigger no program.
	CheckedCount, UnhandledCount int
	// Unavailable holds the components of the host that refused or closed the connection of a call.
	Unavailable []deployment.ComponentIndex

	origin                         int64
	messages                       []Message
	times                          []int64 // wire.Message.Time of each event
	tokens                         []token
	valueHashes                    []uint32 // of the fields that count toward Window.estimateFrequency
	typeCounts                     []int32  // of the messages with those fields, by 1 + type
	streams                        []streamEvents
	lost                           []int32 // outbound lost messages that may be calls or events
	requests, triggers             []int32 // as in Window
	activeTriggers                 []int32 // those that can start a run which sends a call or an event
	slowReplies                    []SlowReply
	overdueCalls                   []int32 // the received ones with a late reply in the tile
	unmatched                      []int32 // as Window.Unmatched
	unpairedCalls, unpairedReplies []unpairedEvent
	faults                         faultCounts
	silences                       silenceTracker
}

// SlowReply is a reply that follows its call by at least MinSlowCall.
type SlowReply struct {
	CallTime int64
	Event    int32
}

// MinSlowCall is the least duration, in nanoseconds, of a call with a SlowReply.
const MinSlowCall = int64(90 * time.Millisecond)

// Indexer fills tiles. It is not safe for concurrent use.
type Indexer struct {
	*Tile
	library *program.Library
	host    *program.Host
	pairing Pairing
}

// alignOrigin rounds a time down to a whole tick, so that times relative to two origins differ by a constant.
func alignOrigin(time int64) int64 { return time &^ (delay.Ticks(1).Nanoseconds() - 1) }

// IndexTile overwrites tile with the index of events, which are sorted by wire.Message.Time and begin near start.
func (x *Indexer) IndexTile(tile *Tile, library *program.Library, host *program.Host, start int64, events []wire.Event) {
	x.Tile = tile
	x.library = library
	x.host = host
	tile.reset(library, host, start, len(events))
	x.pairing.Partners = tile.Partners
	x.pairing.Reset(len(events))
	tile.Partners = x.pairing.Partners
	for index := range int32(len(events)) {
		source, message := &events[index], &tile.messages[index]
		x.addMessage(source, message, index)
		if call := x.pairing.AddEvent(events, index); call != assign.None {
			message.Partner, tile.messages[call].Partner = call, index
			tile.faults.countReply(library, &tile.messages[call], message)
			if trigger := &tile.messages[call]; trigger.Handler >= 0 && host.Programs[trigger.Handler].IsOverdue(message.Time-trigger.Time) {
				tile.overdueCalls = append(tile.overdueCalls, call)
			}
		} else if source.Call != nil {
			tile.unpairedReplies = append(tile.unpairedReplies, makeUnpairedEvent(source.Call.Time, &source.Call.ID, index))
		}
	}
	for index, partner := range tile.Partners {
		if partner == assign.None && mayBeCall(tile.messages[index].Kind) {
			tile.unpairedCalls = append(tile.unpairedCalls, makeUnpairedEvent(events[index].Time, &events[index].ID, int32(index)))
		}
	}
	x.Tile, x.pairing.Partners = nil, nil
}

func (t *Tile) reset(library *program.Library, host *program.Host, start int64, eventCount int) {
	t.origin = alignOrigin(start)
	t.faults = faultCounts{}
	t.messages = slices.Grow(t.messages[:0], eventCount)[:eventCount]
	t.times = slices.Grow(t.times[:0], eventCount)[:eventCount]
	t.tokens = slices.Grow(t.tokens[:0], 2*eventCount)
	t.valueHashes = slices.Grow(t.valueHashes[:0], eventCount)
	t.lost, t.overdueCalls = t.lost[:0], t.overdueCalls[:0]
	t.unmatched = t.unmatched[:0]
	t.unpairedCalls = t.unpairedCalls[:0]
	t.unpairedReplies = t.unpairedReplies[:0]
	t.requests = slices.Grow(t.requests[:0], eventCount/4)
	t.triggers = slices.Grow(t.triggers[:0], eventCount/4)
	t.activeTriggers, t.slowReplies = t.activeTriggers[:0], t.slowReplies[:0]
	t.CheckedCount, t.UnhandledCount = 0, 0
	t.Unavailable = t.Unavailable[:0]
	t.typeCounts = resizeFilled(t.typeCounts, int32(len(library.Model.Types)+1), 0)
	t.streams = slices.Grow(t.streams[:0], len(host.Streams))[:len(host.Streams)]
	for index := range t.streams {
		t.streams[index].reset()
	}
	t.silences.reset(host)
}

func (x *Indexer) addMessage(source *wire.Event, m *Message, index int32) {
	x.times[index] = source.Time
	m.Time = delay.FromNanoseconds(source.EffectiveTime - x.origin)
	m.Uncertainty = 0
	m.Partner = assign.None
	m.Stream = -1
	m.Next = assign.None
	m.lastAnswered = assign.None
	m.Handler = -1
	m.Type = source.Type
	m.From = source.From
	m.To = source.To
	m.Kind = source.Kind
	m.Origin = source.Origin
	m.IsOutbound = source.Outbound
	m.IsFailure = source.Failure
	m.DeliveryUnknown = source.DeliveryUnknown
	m.IsSuccess = !source.Failure
	m.HasConnectionError = source.ConnectionError != wire.NoConnectionError
	m.IsFollower = false
	m.isAmbiguous = false
	m.MayBeUndelivered = false
	if source.Origin != wire.Captured || source.Uncertainty != 0 {
		m.Uncertainty = delay.FromNanoseconds(source.Uncertainty)
		m.MayBeUndelivered = source.MayBeUndelivered()
		m.IsSuccess = !source.Failure && source.Origin != wire.Lost && !m.MayBeUndelivered
	}
	m.firstToken, m.tokenCount = int32(len(x.tokens)), 0
	switch {
	case m.Kind == wire.KindReply:
		x.addReply(source, m, index)
	case m.IsOutbound:
		x.addRequest(source, m, index)
	default:
		x.addTrigger(source, m, index)
	}
}

// IsChecked reports whether a call or an event counts toward Tile.CheckedCount.
func (m *Message) IsChecked() bool { return m.Origin == wire.Captured && !m.HasConnectionError }

func (x *Indexer) addTrigger(source *wire.Event, m *Message, index int32) {
	handler := x.host.FindProgram(m.To, m.Type)
	x.silences.addInbound(m, handler)
	if handler != nil {
		m.Handler = int32(handler.Index)
	}
	if handler != nil && len(handler.Bindings) > 0 {
		x.addTokens(source, m)
	}
	if m.IsChecked() {
		x.CheckedCount++
	}
	switch {
	case m.Origin == wire.Lost || handler != nil && handler.Summary.Streams != 0:
		x.triggers = append(x.triggers, index)
		x.activeTriggers = append(x.activeTriggers, index)
	case handler != nil:
		x.triggers = append(x.triggers, index)
	case m.IsChecked():
		x.UnhandledCount++
	}
}

func (x *Indexer) addReply(source *wire.Event, m *Message, index int32) {
	if x.host.GetTraits(m.Type).HasBindings {
		x.addTokens(source, m)
		x.countValues(m)
	}
	if m.IsOutbound {
		x.silences.addOutbound(m, x.host)
	} else {
		x.silences.addInbound(m, nil)
	}
	isRefusal := m.HasConnectionError && m.IsOutbound
	if isRefusal && m.From != deployment.UnknownComponent && !slices.Contains(x.Unavailable, m.From) {
		x.Unavailable = append(x.Unavailable, m.From)
	}
	if source.Call != nil && source.Time-source.Call.Time >= MinSlowCall {
		x.slowReplies = append(x.slowReplies, SlowReply{source.Call.Time, index})
	}
}

func (x *Indexer) addRequest(source *wire.Event, m *Message, index int32) {
	x.addTokens(source, m)
	if x.host.GetTraits(m.Type).HasBindings {
		x.countValues(m)
	}
	x.silences.addOutbound(m, x.host)
	x.requests = append(x.requests, index)
	if m.IsChecked() {
		x.CheckedCount++
	}
	if m.Origin == wire.Lost {
		x.addLost(source, m, index)
		return
	}
	x.addToStreams(source, m, index)
	if m.Stream < 0 {
		x.unmatched = append(x.unmatched, index)
	}
}

// addTokens stores the fields of the latest message.
func (x *Indexer) addTokens(source *wire.Event, m *Message) {
	tokens := x.tokens
	for field := range source.Fields {
		tokens = append(tokens, makeToken(&source.Fields[field]))
	}
	x.tokens, m.tokenCount = tokens, uint16(len(source.Fields))
}

func (x *Indexer) countValues(m *Message) {
	x.typeCounts[m.Type+1]++
	for field, value := range x.tokens[m.firstToken:] {
		x.valueHashes = append(x.valueHashes, hashField(m.Type, field, value))
	}
}

// addToStreams makes a sent call or event a candidate of each stream that can hold it. A connection attempt can
// stand for a message of any type.
func (x *Indexer) addToStreams(source *wire.Event, message *Message, index int32) {
	if message.Type < 0 && !message.IsConnectionAttempt() {
		return
	}
	for _, streamIndex := range x.host.GetTraits(message.Type).Streams {
		if x.host.Streams[streamIndex].From != message.From && message.From != deployment.UnknownComponent {
			continue
		}
		to := x.findReceiver(x.host.Receivers[streamIndex], source)
		if to == deployment.UnknownComponent {
			continue
		}
		target := &x.streams[streamIndex]
		target.candidates = append(target.candidates, candidate{
			time:   message.Time,
			event:  index,
			to:     to,
			values: makeValueFilter(x.tokens[message.firstToken:]),
		})
		if message.IsConnectionAttempt() {
			target.attemptCount++
		}
		target.maxUncertainty = max(target.maxUncertainty, message.Uncertainty)
		message.Stream, message.isAmbiguous = streamIndex, message.Stream >= 0 || source.MaxQueueDelay > 0
		if message.IsFailure {
			target.lastFailure = message.Time
		}
	}
}

// findReceiver returns the one of receivers, which are sorted, to which message goes, or UnknownComponent.
func (x *Indexer) findReceiver(receivers []deployment.ComponentIndex, message *wire.Event) deployment.ComponentIndex {
	if _, isPeer := slices.BinarySearch(receivers, message.To); isPeer {
		return message.To
	}
	if message.To == deployment.UnknownComponent && message.IsConnectionAttempt() {
		for _, receiver := range receivers {
			if x.library.Model.Deployment.MayRunOn(receiver, message.Peer) {
				return receiver
			}
		}
	}
	return deployment.UnknownComponent
}

// addLost lists a sent message that every tap missed in each stream, with each receiver, that it can have.
func (x *Indexer) addLost(source *wire.Event, message *Message, index int32) {
	x.lost = append(x.lost, index)
	for streamIndex, stream := range x.host.Streams {
		isCall := x.library.Model.Types[stream.Type].Kind == wire.KindCall
		if message.Kind != wire.UnknownKind && isCall != (message.Kind == wire.KindCall) ||
			message.From != deployment.UnknownComponent && message.From != stream.From {
			continue
		}
		target := &x.streams[streamIndex]
		for _, to := range x.host.Receivers[streamIndex] {
			if to == message.To || message.To == deployment.UnknownComponent && x.library.Model.Deployment.MayRunOn(to, source.Peer) {
				target.losses = append(target.losses, loss{
					earliest: message.Time - message.Uncertainty,
					latest:   message.Time + message.Uncertainty,
					event:    index,
					to:       to,
				})
			}
		}
	}
}
