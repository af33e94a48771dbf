package lattice

import (
	"slices"
	"sort"

	"kilntrace/internal/engine/infer/delay"
	"kilntrace/internal/engine/infer/logspace"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/wire"
)

// A process can stop for a long time, as under SIGSTOP, a garbage collection or a migration. The tap then shows it
// receive and not send, and everything that was due follows at the end, expired timeouts included.

// pause is a time in which a component, or its whole host, sent nothing.
type pause struct {
	start, end delay.Ticks
	// firstArrival is that of the first call which waited until end. The process stopped between start and about then.
	firstArrival delay.Ticks
	// backlog is the time after end within which the delayed steps run.
	backlog delay.Ticks
	// component is an index into Host.Components, or wholeHost.
	component int
	// score is the log probability that the process was stopped, and not merely idle.
	score logspace.Score
}

const wholeHost = -1

// silence tracks the time since a component, or the host, last sent a message.
type silence struct {
	start        delay.Ticks // noTime before the first message
	inboundCount int32
	// dueTimes holds when the first calls of the silence were long overdue.
	dueTimes         [maxOverdueCalls]delay.Ticks
	overdueCallCount int32
	firstArrival     delay.Ticks // of those calls
}

// Interrupt states that events are absent before the next one.
func (w *Window) Interrupt() {
	w.silences = resizeFilled(w.silences, int32(len(w.Host.Components)+1), silence{start: noTime})
}

// silenceTracker finds the silences within a tile.
type silenceTracker struct {
	// open holds the current silence of the host, then of each component. first holds the one with which the tile
	// began, once that has ended.
	open  []silence
	first []endedSilence
	// ended lists the later ones that lasted for minPause.
	ended []endedSilence
}

// endedSilence is a silence of a component, or of wholeHost, that a message ended.
type endedSilence struct {
	silence
	end       delay.Ticks
	component int
}

func (t *silenceTracker) reset(host *program.Host) {
	t.open = resizeFilled(t.open, int32(len(host.Components)+1), silence{start: noTime})
	t.first, t.ended = t.first[:0], t.ended[:0]
}

func (t *silenceTracker) addOutbound(message *Message, host *program.Host) {
	if message.Type < 0 && message.IsConnectionFailure() {
		return // the kernel sends it
	}
	t.endSilence(wholeHost, message.Time)
	if component := slices.Index(host.Components, message.From); component >= 0 {
		t.endSilence(component, message.Time)
	}
}

// addInbound accounts for a received message, which triggers handler unless that is nil.
func (t *silenceTracker) addInbound(message *Message, handler *program.Program) {
	t.open[0].inboundCount++
	if handler == nil || message.Kind != wire.KindCall {
		return
	}
	for index, waiting := range [...]*silence{&t.open[handler.ComponentPosition+1], &t.open[0]} {
		if typical := handler.Silences[index]; typical < maxHandlerSilence {
			waiting.addOverdueCall(message.Time, message.Time+minPause+8*typical)
		}
	}
}

func (s *silence) addOverdueCall(arrival, due delay.Ticks) {
	if s.overdueCallCount == 0 {
		s.firstArrival = arrival
	}
	if s.overdueCallCount < maxOverdueCalls {
		s.dueTimes[s.overdueCallCount] = due
		s.overdueCallCount++
	}
}

func (t *silenceTracker) endSilence(component int, time delay.Ticks) {
	open := &t.open[component+1]
	if open.start == noTime {
		t.first = append(t.first, endedSilence{*open, time, component})
	} else if time-open.start >= minPause {
		t.ended = append(t.ended, endedSilence{*open, time, component})
	}
	open.start = time
	open.inboundCount = 0
	open.overdueCallCount = 0
}

// extendSilence continues s by a silence of a tile whose times are earlier by offset, or replaces s if that has a start.
func (s *silence) extendSilence(later *silence, offset delay.Ticks) {
	if later.start != noTime {
		*s = silence{start: later.start + offset}
	}
	s.inboundCount += later.inboundCount
	for _, due := range later.dueTimes[:later.overdueCallCount] {
		s.addOverdueCall(later.firstArrival+offset, due+offset)
	}
}

// appendSilences adds the pauses that end in a tile whose times are earlier by offset.
func (w *Window) appendSilences(tile *silenceTracker, offset delay.Ticks) {
	for _, list := range [...][]endedSilence{tile.first, tile.ended} {
		for index := range list {
			ended := &list[index]
			whole := &w.silences[ended.component+1]
			whole.extendSilence(&ended.silence, offset)
			w.addPause(whole, ended.end+offset, ended.component)
		}
	}
	for index := range w.silences {
		w.silences[index].extendSilence(&tile.open[index], offset)
	}
}

func (w *Window) addPause(ended *silence, end delay.Ticks, component int) {
	if ended.start == noTime || end-ended.start < minPause {
		return
	}
	backlog := minBacklog + backlogPerMessage*delay.Ticks(min(max(ended.inboundCount, 2*ended.overdueCallCount), maxBacklogCount))
	next := pause{
		start:        ended.start,
		end:          end,
		firstArrival: ended.start,
		backlog:      backlog,
		component:    component,
		score:        unconfirmedPauseScore,
	}
	if ended.overdueCallCount > 0 {
		next.firstArrival = max(ended.firstArrival, ended.start)
	}
	for _, due := range ended.dueTimes[:ended.overdueCallCount] {
		if due < end {
			next.score = min(next.score+overdueCallScore, -logspace.Bit/4)
		}
	}
	if component == wholeHost || next.score > unconfirmedPauseScore {
		w.pauses = append(w.pauses, next)
		w.hasConfirmedPause = w.hasConfirmedPause || next.score > unconfirmedPauseScore
	}
}

// considersPauses reports whether findPause can find any.
func (b *Builder) considersPauses() bool {
	return b.Window.hasConfirmedPause || b.Beam.Exhaustive && len(b.Window.pauses) > 0
}

// findPause returns the most probable pause that can have stopped an activation at some time in [earliest, latest],
// and that lasted well beyond that, or nil.
func (b *Builder) findPause(handler *program.Program, earliest, latest delay.Ticks) (found *pause) {
	for index := range b.Window.pauses {
		next := &b.Window.pauses[index]
		isConsidered := next.score > unconfirmedPauseScore || b.Beam.Exhaustive
		if isConsidered && next.start <= latest && earliest < next.end-next.backlog && (found == nil || next.score > found.score) &&
			(next.component == wholeHost || next.component == handler.ComponentPosition) {
			found = next
		}
	}
	return found
}

// resumeAfterPause appends to states those in which the activation was stopped and continues after the pause.
func (b *Builder) resumeAfterPause(f *frame, instruction *program.Instruction, states []state) []state {
	if !b.considersPauses() {
		return states
	}
	count := len(states)
	for index := range count {
		s := states[index]
		typical := s.clock.estimateTime()
		stop := b.findPause(f.program, typical+instruction.Delay.Median, typical+2*instruction.Delay.Median+reorderLimit)
		if stop == nil || s.awaited != 0 || s.bounded && stop.end > b.deadline {
			continue
		}
		s.clock = clock{{b.Trie.AfterOutbound, stop.end + stop.backlog/4 - instruction.Delay.Median/2,
			stop.backlog/2 + instruction.Delay.Median/2}}
		s.addScore(stop.score)
		states = append(states, s)
	}
	if len(states) > count {
		return b.mergeStates(states)
	}
	return states
}

// estimateMissInPause returns the probability that a call timed out although its reply arrived in time: the caller was
// stopped from before replyTime until after expiry.
func (b *Builder) estimateMissInPause(f *frame, replyTime, expiry delay.Ticks) float64 {
	if !b.considersPauses() {
		return 0
	}
	stop := b.findPause(f.program, replyTime, replyTime+reorderLimit)
	if stop == nil || expiry > stop.end || b.Window.hasOtherSend(f.program, replyTime+reorderLimit, expiry) {
		return 0
	}
	probability := pausedTimeoutProbability
	if stop.score == unconfirmedPauseScore {
		probability = idleTimeoutProbability
	}
	return probability * min(float64(replyTime+reorderLimit-stop.start+1)/float64(stop.firstArrival-stop.start+1), 1)
}

// hasOtherSend reports whether HostTiles shows the component of handler send a message in (start, end).
func (w *Window) hasOtherSend(handler *program.Program, start, end delay.Ticks) bool {
	for _, events := range w.HostTiles {
		first := sort.Search(len(events), func(index int) bool { return w.ToTicks(events[index].Time) > start })
		for index := first; index < len(events) && w.ToTicks(events[index].Time) < end; index++ {
			event := &events[index]
			if event.Outbound && event.From == handler.Component && event.Origin == wire.Captured && event.ConnectionError == wire.NoConnectionError {
				return true
			}
		}
	}
	return false
}
