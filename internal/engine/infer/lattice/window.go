// Package lattice enumerates, for one trigger, the legal runs of its handler over a host's wire events.
// It executes the handler on a set of states at once, with a beam, and records the transitions.
package lattice

import (
	"cmp"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer/assign"
	"kilntrace/internal/engine/infer/delay"
	"kilntrace/internal/engine/infer/logspace"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// Event is a wire event with times relative to Window.Origin.
type Event struct {
	Source      *wire.Event
	Time        delay.Ticks
	Uncertainty delay.Ticks
	// Partner is the reply of a call or the call of a reply, or assign.None if the window lacks it.
	Partner int32
	// Stream is the first stream that holds the event, or -1.
	Stream int32
	// Next is the next message of the burst that the event belongs to, or assign.None.
	Next int32
	// TileIndex is the index of Source in its tile.
	TileIndex int32
	// Kind and IsOutbound are those of Source.
	Kind       wire.Kind
	IsOutbound bool
	IsFollower bool
	// isAmbiguous: several streams hold the event, so it is in no burst.
	isAmbiguous bool
	// IsSuccess: the message is no failure, and is known to have arrived.
	IsSuccess   bool
	messageType wire.TypeIndex
	// lastAnswered, on the leader of a burst, is the call that stands for all because they end alike, or assign.None.
	lastAnswered int32
}

// candidate is an entry of a stream.
type candidate struct {
	time   delay.Ticks
	event  int32
	to     deployment.ComponentIndex
	values valueFilter
}

// stream indexes the events of a program.Stream.
type stream struct {
	candidates     []candidate // sorted by time
	maxUncertainty delay.Ticks
	receivers      []deployment.ComponentIndex // set only if they are assumed
	lastFailure    delay.Ticks
	// longestCall and hasFailedCall concern the calls that were sent before the origin.
	longestCall   delay.Ticks
	hasFailedCall bool
	rate          logspace.Score // events per tick
}

func (s *stream) sortEvents() {
	for index := 1; index < len(s.candidates); index++ {
		if s.candidates[index].time < s.candidates[index-1].time {
			slices.SortStableFunc(s.candidates, func(a, b candidate) int { return cmp.Compare(a.time, b.time) })
			return
		}
	}
}

// Window indexes the events that one problem can see.
type Window struct {
	Library *program.Library
	Host    *program.Host
	// Core is the range whose runs are being decided. Origin is its start.
	Core   timeline.Range
	Origin int64
	// Horizon is the time from which events are not visible.
	Horizon delay.Ticks
	// FocusStart and FocusEnd bound the events that are being decided. Others only serve as evidence, so the
	// beam is narrower there.
	FocusStart, FocusEnd delay.Ticks
	Events               []Event
	// Unmatched holds the captured calls and events that were sent and belong to no stream.
	Unmatched []*wire.Event

	streams                           []stream
	usedStreams                       program.StreamSet // those with an event from the focus on
	failureStreams                    []int             // that hold a failure message
	activities                        []activity        // by activityKey.getIndex
	iterations                        map[iterationKey]delay.Ticks
	faults                            faultCounts
	FaultScore                        logspace.Score // the log factor by which faults are more frequent than in the profile
	pauses                            []pause
	silences                          []silence // of the host, then by component
	hasWitnessedPause, hasLossInFocus bool
	calls                             CallTable
	times                             []int64  // wire.Message.Time of each event
	early                             []int32  // replies whose estimated time precedes that of their call
	lost                              []int32  // outbound lost messages that may be calls or events
	valueCounts                       []uint16 // hash table without collision handling
}

// Reset empties w, and prepares it for eventCount events.
func (w *Window) Reset(library *program.Library, host *program.Host, core timeline.Range, horizon int64, eventCount int) {
	w.Library, w.Host, w.Origin = library, host, core.Start
	w.Core, w.times, w.early = core, w.times[:0], w.early[:0]
	w.pauses, w.hasWitnessedPause = w.pauses[:0], false
	w.Interrupt()
	w.calls.Reset(eventCount)
	w.Horizon = w.ToTicks(horizon)
	w.Events, w.lost, w.failureStreams = slices.Grow(w.Events[:0], eventCount), w.lost[:0], w.failureStreams[:0]
	w.Unmatched, w.faults = w.Unmatched[:0], faultCounts{}
	size := 256
	for size < 4*eventCount {
		size *= 2
	}
	w.valueCounts = slices.Grow(w.valueCounts[:0], size)[:size]
	clear(w.valueCounts)
	w.activities = resizeFilled(w.activities, int32(2*len(host.Programs)), activity{})
	clear(w.iterations)
	w.streams = slices.Grow(w.streams[:0], len(w.Host.Streams))[:len(w.Host.Streams)]
	for index := range w.streams {
		w.streams[index] = stream{lastFailure: never, receivers: w.streams[index].receivers[:0], candidates: w.streams[index].candidates[:0]}
	}
}

// ToTicks converts a time on the host's clock.
func (w *Window) ToTicks(time int64) delay.Ticks { return delay.FromNanoseconds(time - w.Origin) }

// Add appends the event with the given index in its tile, unless it belongs to a run outside w.Core that competes
// for nothing. Events must be added in the order of wire.Message.Time.
func (w *Window) Add(source *wire.Event, tileIndex int32) {
	time, traits := w.ToTicks(source.EffectiveTime), w.Host.GetTraits(source.Type)
	w.trackSilences(source, time)
	isReply := source.Kind == wire.KindReply
	if !traits.IsActive && source.Outbound == isReply {
		start := source.Time
		if source.Call != nil {
			start = source.Call.Time
		}
		if !w.Core.Contains(start) {
			return
		}
	}
	index := int32(len(w.Events))
	w.Events, w.times = append(w.Events, Event{}), append(w.times, source.Time)
	event := &w.Events[index]
	event.Source, event.Time, event.TileIndex, event.messageType = source, time, tileIndex, source.Type
	event.Partner, event.Stream, event.Next, event.lastAnswered = assign.None, -1, assign.None, assign.None
	event.Kind, event.IsOutbound = source.Kind, source.Outbound
	event.IsSuccess = !source.Failure && source.Origin != wire.Lost && !event.MayBeUndelivered()
	if source.Uncertainty != 0 {
		event.Uncertainty = delay.FromNanoseconds(source.Uncertainty)
	}
	switch {
	case isReply:
		w.pairReply(index)
	case source.Outbound && source.Origin == wire.Lost:
		w.lost = append(w.lost, index)
	case source.Outbound:
		w.addToStreams(event, index, traits)
		if event.Stream < 0 {
			w.Unmatched = append(w.Unmatched, source)
		}
	}
	if source.Kind == wire.KindCall || source.Kind == wire.UnknownKind {
		w.calls.Add(source, index)
	}
	if traits.HasBindings && (source.Outbound || isReply) {
		w.countValues(source)
	}
}

func (w *Window) pairReply(index int32) {
	reply := &w.Events[index]
	reference := reply.Source.Call
	if reference == nil {
		return
	}
	if call := w.calls.Find(reference); call != assign.None && w.Events[call].Partner == assign.None {
		reply.Partner, w.Events[call].Partner = call, index
		w.countReply(&w.Events[call], reply)
	} else if reference.Time >= reply.Source.Time {
		w.early = append(w.early, index)
	}
}

// addToStreams makes a sent call or event a candidate of each stream that can hold it. A connection attempt can
// stand for a message of any type.
func (w *Window) addToStreams(event *Event, index int32, traits *program.TypeTraits) {
	source := event.Source
	if source.Type < 0 && !source.IsConnectionAttempt() {
		return
	}
	for _, streamIndex := range traits.Streams {
		if w.Host.Streams[streamIndex].From != source.From && source.From != deployment.UnknownComponent {
			continue
		}
		to := w.findReceiver(w.Host.Receivers[streamIndex], source)
		if to == deployment.UnknownComponent {
			continue
		}
		target := &w.streams[streamIndex]
		target.candidates = append(target.candidates, candidate{event.Time, index, to, makeValueFilter(source)})
		target.maxUncertainty = max(target.maxUncertainty, event.Uncertainty)
		event.Stream, event.isAmbiguous = streamIndex, event.Stream >= 0
		if source.Failure {
			target.lastFailure = event.Time
		}
	}
}

// findReceiver returns the one of receivers, which are sorted, to which message goes, or UnknownComponent.
func (w *Window) findReceiver(receivers []deployment.ComponentIndex, message *wire.Event) deployment.ComponentIndex {
	if _, isPeer := slices.BinarySearch(receivers, message.To); isPeer {
		return message.To
	}
	if message.To == deployment.UnknownComponent && message.IsConnectionAttempt() {
		for _, receiver := range receivers {
			if w.Library.Model.Deployment.MayRunOn(receiver, message.Peer) {
				return receiver
			}
		}
	}
	return deployment.UnknownComponent
}

// FindRange returns the indexes from which and before which the events have their wire.Message.Time in span.
func (w *Window) FindRange(span timeline.Range) (start, end int32) {
	first, _ := slices.BinarySearch(w.times[:len(w.Events)], span.Start)
	last, _ := slices.BinarySearch(w.times[:len(w.Events)], span.End)
	return int32(first), int32(last)
}

// FindEvent returns the index of the referenced event, or assign.None.
func (w *Window) FindEvent(reference *wire.Ref) int32 {
	if reference == nil {
		return assign.None
	}
	times := w.times[:len(w.Events)]
	for index, _ := slices.BinarySearch(times, reference.Time); index < len(times) && times[index] == reference.Time; index++ {
		if id := &w.Events[index].Source.ID; id.Sequence == reference.ID.Sequence && *id == reference.ID {
			return int32(index)
		}
	}
	return assign.None
}

// Finish completes the index. duration is the total time that the events cover.
func (w *Window) Finish(focus timeline.Range, duration delay.Ticks) {
	w.FocusStart, w.FocusEnd = w.ToTicks(focus.Start), w.ToTicks(focus.End)
	w.usedStreams = 0
	w.hasLossInFocus = slices.ContainsFunc(w.lost, func(index int32) bool {
		lost := &w.Events[index]
		return lost.Time+lost.Uncertainty >= w.FocusStart && lost.Time-lost.Uncertainty <= w.FocusEnd
	})
	for _, reply := range w.early {
		if call := w.calls.Find(w.Events[reply].Source.Call); call != assign.None && w.Events[call].Partner == assign.None {
			w.Events[reply].Partner, w.Events[call].Partner = call, reply
		}
	}
	w.FaultScore = w.faults.scoreFaultRate()
	for index := range w.streams {
		target := &w.streams[index]
		target.sortEvents()
		if count := len(target.candidates); count > 0 && target.candidates[count-1].time >= w.FocusStart {
			w.usedStreams |= 1 << (index & 63)
		}
		if target.lastFailure != never {
			w.failureStreams = append(w.failureStreams, index)
		}
		target.rate = logspace.Log(float64(max(len(target.candidates), 1)) / float64(duration))
		isAssumed := w.Host.Senders[index][0].IsAssumed
		for _, entry := range target.candidates {
			if entry.time >= 0 && !isAssumed {
				break
			}
			if isAssumed && !slices.Contains(target.receivers, entry.to) {
				target.receivers = append(target.receivers, entry.to)
			}
			if call := &w.Events[entry.event]; call.Kind == wire.KindCall && call.Time < 0 {
				end := w.Horizon
				if call.Partner != assign.None {
					end = w.Events[call.Partner].Time
				}
				target.longestCall = max(target.longestCall, end-call.Time)
				target.hasFailedCall = target.hasFailedCall || call.Partner == assign.None || !w.Events[call.Partner].IsSuccess
			}
		}
		for _, sender := range w.Host.Senders[index] {
			target.hasFailedCall = target.hasFailedCall || sender.Timeout > 0 && target.longestCall >= sender.Timeout-findTimeoutSlack(sender.Instruction)
		}
		w.groupBursts(target, w.Host.Senders[index])
	}
}

// MayHaveSent reports whether a run of handler in the focus can have sent a message of the window, or can have been paused.
func (w *Window) MayHaveSent(handler *program.Program) bool {
	streams := handler.Summary.Streams
	return streams&w.usedStreams != 0 || streams != 0 && w.hasLossInFocus || w.hasWitnessedPause
}

// hasFailureAfter reports whether a failure message that one of the programs can send follows time.
func (w *Window) hasFailureAfter(time delay.Ticks, programs ...*program.Program) bool {
	for _, index := range w.failureStreams {
		if w.streams[index].lastFailure >= time && slices.ContainsFunc(programs, func(p *program.Program) bool { return p.Summary.Sends[index] > 0 }) {
			return true
		}
	}
	return false
}

func (w *Window) countValues(source *wire.Event) {
	for field := range source.Fields {
		for _, counter := range [...]*uint16{w.findCounter(source.Type, field, makeToken(source.Fields[field])), w.findCounter(source.Type, field, anyToken)} {
			*counter = max(*counter, *counter+1)
		}
	}
}

func (w *Window) findCounter(messageType wire.TypeIndex, field int, value token) *uint16 {
	hash := (uint64(uint32(value)) | uint64(messageType)<<40 | uint64(field)<<32) * 0x9e3779b97f4a7c15
	return &w.valueCounts[(hash^hash>>31)*0xbf58476d1ce4e5b9>>32&uint64(len(w.valueCounts)-1)]
}

// estimateFrequency returns the share of the window's messages of a type that have value in field.
func (w *Window) estimateFrequency(messageType wire.TypeIndex, field int, value token) float32 {
	return min((float32(*w.findCounter(messageType, field, value))+0.1)/(float32(*w.findCounter(messageType, field, anyToken))+4), 1)
}
