// Package lattice enumerates, for one trigger, the legal runs of its handler over a host's wire events.
// It executes the handler on a set of states at once, with a beam, and records the transitions.
package lattice

import (
	"math"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer/assign"
	"kilntrace/internal/engine/infer/delay"
	"kilntrace/internal/engine/infer/logspace"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/wire"
)

// Event is a wire event with times relative to Window.Origin.
type Event struct {
	Source *wire.Event
	Message
}

// part is a tile of a window, whose events start at the index first.
type part struct {
	*Tile
	first int32
}

// Window indexes the events that one problem can see.
type Window struct {
	Library *program.Library
	Host    *program.Host
	// Origin is the start of the core, the range whose runs are being decided, in whole ticks.
	Origin int64
	// Horizon is the time from which events are not visible.
	Horizon delay.Ticks
	// FocusStart and FocusEnd bound the events that are being decided. Others only serve as evidence, so the
	// beam is narrower there.
	FocusStart, FocusEnd delay.Ticks
	Events               []Event
	// Requests holds the sent calls and events. Triggers holds the received ones that can start a run; outside the
	// tile of the core, only if that can send a call or an event. Both ascend.
	Requests, Triggers []int32
	SlowReplies        []SlowReply
	// Unmatched holds the captured calls and events that were sent and belong to no stream.
	Unmatched []*wire.Event
	// HostTiles holds whole tiles of the host if Events is only one run, whose silences are then not those of a process.
	HostTiles [][]wire.Event
	// CallTiles holds more such tiles, which show only the receivers that other runs have reached. They do not decide about a pause.
	CallTiles [][]wire.Event
	// Blocks holds the blocked flows of the host. It must be set before Finish.
	Blocks []wire.Block
	// WriteEstimates holds those of the queued calls and events whose backlogs are aligned. It must be set before Finish.
	WriteEstimates map[wire.Ref]*WriteEstimate

	streams                           []stream
	usedStreams                       program.StreamSet                 // those with an event from the focus on
	blockedStreams                    program.StreamSet                 // those with a blockedRoute
	failureStreams                    []int                             // that hold a failure message
	failedCalls                       []failedCall                      // see indexFailedCalls
	runOutcomes                       map[*program.Program][]runOutcome // see indexFailureEvents
	activities                        []activity                        // by activityKey.getIndex
	iterations                        map[iterationKey]delay.Ticks
	faults                            faultCounts
	FaultScore                        logspace.Score // the log factor by which faults are more frequent than in the profile
	pauses                            []pause
	silences                          []silence // of the host, then by component
	hasConfirmedPause, hasLossInFocus bool
	parts                             []part
	tokens                            []token
	typeCounts                        []int32  // as in Tile
	valueCounts                       []uint16 // hash table without collision handling
	bursts                            burstScratch
}

// Reset empties w, and prepares it for eventCount events.
func (w *Window) Reset(library *program.Library, host *program.Host, core timeline.Range, horizon int64, eventCount int) {
	w.Library = library
	w.Host = host
	w.Origin = alignOrigin(core.Start)
	w.pauses, w.hasConfirmedPause = w.pauses[:0], false
	w.HostTiles, w.CallTiles, w.Blocks, w.WriteEstimates = nil, nil, nil, nil
	w.Interrupt()
	w.Horizon = w.ToTicks(horizon)
	w.Events = slices.Grow(w.Events[:0], eventCount)
	w.parts = w.parts[:0]
	w.tokens = w.tokens[:0]
	w.failureStreams = w.failureStreams[:0]
	w.Requests = w.Requests[:0]
	w.Triggers = w.Triggers[:0]
	w.SlowReplies = w.SlowReplies[:0]
	w.Unmatched, w.faults = w.Unmatched[:0], faultCounts{}
	size := 256
	for size < 4*eventCount {
		size *= 2
	}
	w.valueCounts = slices.Grow(w.valueCounts[:0], size)[:size]
	clear(w.valueCounts)
	w.typeCounts = resizeFilled(w.typeCounts, int32(len(library.Model.Types)+1), 0)
	w.activities = resizeFilled(w.activities, int32(2*len(host.Programs)), activity{})
	clear(w.iterations)
	w.streams = slices.Grow(w.streams[:0], len(w.Host.Streams))[:len(w.Host.Streams)]
	for index := range w.streams {
		target := &w.streams[index]
		*target = stream{streamEvents: target.streamEvents, receivers: target.receivers[:0]}
		target.reset()
	}
}

// ToTicks converts a time on the host's clock.
func (w *Window) ToTicks(time int64) delay.Ticks { return delay.FromNanoseconds(time - w.Origin) }

// Append appends events, which tile indexes for w.Host. Tiles must be appended in time order. w refers to tile
// until the next Reset.
func (w *Window) Append(tile *Tile, events []wire.Event) {
	if len(events) == 0 {
		return
	}
	first := int32(len(w.Events))
	firstToken := int32(len(w.tokens))
	offset := w.ToTicks(tile.origin)
	w.parts = append(w.parts, part{tile, first})
	w.tokens = append(w.tokens, tile.tokens...)
	w.Events = slices.Grow(w.Events, len(events))[:int(first)+len(events)]
	added, messages := w.Events[first:][:len(events)], tile.messages[:len(events)]
	for index := range added {
		event, message := &added[index], &messages[index]
		event.Source = &events[index]
		event.Message = *message
		event.Time, event.firstToken = message.Time+offset, message.firstToken+firstToken
		event.Partner = message.Partner + first&^(message.Partner>>31) // assign.None stays, without a branch
	}
	for index := range w.streams {
		w.streams[index].appendTile(&tile.streams[index], offset, first)
	}
	for _, index := range tile.unmatched {
		w.Unmatched = append(w.Unmatched, &events[index])
	}
	triggers := tile.activeTriggers
	if tile.origin == w.Origin {
		triggers = tile.triggers
	}
	w.Requests = appendIndexes(w.Requests, tile.requests, first)
	w.Triggers = appendIndexes(w.Triggers, triggers, first)
	for _, reply := range tile.slowReplies {
		w.SlowReplies = append(w.SlowReplies, SlowReply{reply.CallTime, first + reply.Event})
	}
	w.countValues(tile)
	w.faults.addCounts(tile.faults)
	w.appendSilences(&tile.silences, offset)
}

func appendIndexes(list, indexes []int32, offset int32) []int32 {
	list = append(list, indexes...)
	for position := len(list) - len(indexes); position < len(list); position++ {
		list[position] += offset
	}
	return list
}

// SelectIndexes returns the elements of an ascending list that lie from start to before end.
func SelectIndexes(list []int32, start, end int32) []int32 {
	first, _ := slices.BinarySearch(list, start)
	count, _ := slices.BinarySearch(list[first:], end)
	return list[first : first+count]
}

// AppendCandidates appends the events of streams, other than the followers of bursts, that precede the index end.
func (w *Window) AppendCandidates(events []int32, streams program.StreamSet, end int32) []int32 {
	for index := range w.streams {
		if !streams.Contains(index) {
			continue
		}
		for _, entry := range w.streams[index].candidates {
			if entry.event < end {
				events = append(events, entry.event)
			}
		}
	}
	return events
}

// findPart returns the first part that has an event at or after time, or nil.
func (w *Window) findPart(time int64) *part {
	for index := range w.parts {
		if next := &w.parts[index]; next.times[len(next.times)-1] >= time {
			return next
		}
	}
	return nil
}

func (w *Window) findFirstEvent(time int64) int32 {
	found := w.findPart(time)
	if found == nil {
		return int32(len(w.Events))
	}
	index, _ := slices.BinarySearch(found.times, time)
	return found.first + int32(index)
}

// FindRange returns the indexes from which and before which the events have their wire.Message.Time in span.
func (w *Window) FindRange(span timeline.Range) (start, end int32) {
	return w.findFirstEvent(span.Start), w.findFirstEvent(span.End)
}

// LocateEvent returns the wire.Message.Time of an event, and its index in its tile.
func (w *Window) LocateEvent(index int32) (time int64, tileIndex int32) {
	position := len(w.parts) - 1
	for w.parts[position].first > index {
		position--
	}
	tileIndex = index - w.parts[position].first
	return w.parts[position].times[tileIndex], tileIndex
}

// FindEvent returns the index of the referenced event, or assign.None.
func (w *Window) FindEvent(reference wire.Ref) int32 {
	for index := w.findFirstEvent(reference.Time); int(index) < len(w.Events) && w.Events[index].Source.Time == reference.Time; index++ {
		if w.Events[index].Source.ID == reference.ID {
			return index
		}
	}
	return assign.None
}

// getTokens returns the values of the fields of message.
func (w *Window) getTokens(message *Message) []token {
	return w.tokens[message.firstToken : message.firstToken+int32(message.tokenCount)]
}

// Finish completes the index. duration is the total time that the events cover.
func (w *Window) Finish(focus timeline.Range, duration delay.Ticks) {
	w.FocusStart, w.FocusEnd = w.ToTicks(focus.Start), w.ToTicks(focus.End)
	w.usedStreams, w.blockedStreams = 0, 0
	w.hasLossInFocus = slices.ContainsFunc(w.parts, func(next part) bool {
		return slices.ContainsFunc(next.lost, func(index int32) bool {
			lost := &w.Events[next.first+index]
			return lost.Time+lost.Uncertainty >= w.FocusStart && lost.Time-lost.Uncertainty <= w.FocusEnd
		})
	})
	w.FaultScore = w.faults.scoreFaultRate()
	w.indexFailedCalls()
	for index := range w.streams {
		target := &w.streams[index]
		target.sortEvents()
		if count := len(target.candidates); count > 0 && target.candidates[count-1].time >= w.FocusStart {
			w.usedStreams |= 1 << (index & 63)
		}
		if target.lastFailure != noTime {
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
			target.hasFailedCall = target.hasFailedCall ||
				sender.Timeout > 0 && target.longestCall >= sender.Timeout-findTimeoutSlack(sender.Instruction)
		}
		w.indexBlocks(index)
		w.indexBacklog(target)
		w.groupBursts(target, w.Host.Senders[index])
	}
	w.indexFailureEvents()
}

// MayHaveSent reports whether a run of handler in the focus can have sent a message of the window, or can have been paused.
func (w *Window) MayHaveSent(handler *program.Program) bool {
	streams := handler.Summary.Streams
	return streams&w.usedStreams != 0 || streams != 0 && w.hasLossInFocus || w.hasConfirmedPause
}

// hasFailureAfter reports whether a failure message that one of the programs can send follows time.
func (w *Window) hasFailureAfter(time delay.Ticks, programs ...*program.Program) bool {
	for _, index := range w.failureStreams {
		if w.streams[index].lastFailure >= time &&
			slices.ContainsFunc(programs, func(p *program.Program) bool { return p.Summary.Sends[index] > 0 }) {
			return true
		}
	}
	return false
}

func (w *Window) countValues(tile *Tile) {
	counts := w.valueCounts
	for _, hash := range tile.valueHashes {
		counter := &counts[int(hash)&(len(counts)-1)]
		*counter = max(*counter, *counter+1)
	}
	for index, count := range tile.typeCounts {
		w.typeCounts[index] += count
	}
}

func hashField(messageType wire.TypeIndex, field int, value token) uint32 {
	hash := (uint64(uint32(value)) | uint64(messageType)<<40 | uint64(field)<<32) * 0x9e3779b97f4a7c15
	return uint32((hash ^ hash>>31) * 0xbf58476d1ce4e5b9 >> 32)
}

// estimateFrequency returns the share of the window's messages of a type that have value in field.
func (w *Window) estimateFrequency(messageType wire.TypeIndex, field int, value token) float32 {
	count := w.valueCounts[int(hashField(messageType, field, value))&(len(w.valueCounts)-1)]
	return min((float32(count)+0.1)/(float32(min(w.typeCounts[messageType+1], math.MaxUint16))+4), 1)
}
