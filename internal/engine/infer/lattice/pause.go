package lattice

import (
	"slices"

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
	// backlog is the time after end within which the delayed steps run.
	backlog delay.Ticks
	// component is an index into Host.Components, or wholeHost.
	component int
	// score is the log probability that the process was stopped, and not merely idle.
	score logspace.Score
}

const wholeHost = -1

// findPauses fills w.pauses.
func (w *Window) findPauses() {
	w.pauses = w.pauses[:0]
	w.lastSends = resizeFilled(w.lastSends, int32(len(w.Host.Components)+1), -1)
	for index := range w.Events {
		event := &w.Events[index]
		if !event.Source.Outbound || event.Source.IsConnectionFailure() {
			continue
		}
		for _, component := range [...]int{wholeHost, slices.Index(w.Host.Components, event.Source.From)} {
			last := &w.lastSends[component+1]
			if *last >= 0 && event.Time-w.Events[*last].Time >= minPause {
				w.addPause(component, *last, int32(index))
			}
			*last = int32(index)
		}
	}
}

// addPause adds the time between two sent events. Each call that arrived in it and would have been served well
// before its end is evidence.
func (w *Window) addPause(component int, before, after int32) {
	next := pause{start: w.Events[before].Time, end: w.Events[after].Time, backlog: minBacklog, component: component, score: unwitnessedPauseScore}
	for _, event := range w.Events[before+1 : after] {
		source := event.Source
		if source.Outbound || component != wholeHost && source.To != w.Host.Components[component] {
			continue
		}
		next.backlog += backlogPerMessage
		if source.Kind != wire.KindCall || next.end-event.Time < minPause {
			continue
		}
		handler := w.Host.FindProgram(source.To, source.Type)
		if handler != nil && (next.end-event.Time-minPause)/8 > handler.BoundSilence(component == wholeHost) {
			next.score = min(next.score+pauseWitnessScore, -logspace.Bit/4)
		}
	}
	if component == wholeHost || next.score > unwitnessedPauseScore {
		w.pauses = append(w.pauses, next)
	}
}

// findPause returns the most probable pause that can have stopped an activation at some time in [earliest, latest],
// and that lasted well beyond that, or nil.
func (b *Builder) findPause(handler *program.Program, earliest, latest delay.Ticks) (found *pause) {
	for index := range b.Window.pauses {
		next := &b.Window.pauses[index]
		isConsidered := next.score > unwitnessedPauseScore || b.Beam.Exhaustive
		if isConsidered && next.start <= latest && earliest < next.end-next.backlog && (found == nil || next.score > found.score) &&
			(next.component == wholeHost || next.component == handler.ComponentPosition) {
			found = next
		}
	}
	return found
}

// resumeAfterPause appends to states those in which the activation was stopped and continues after the pause.
func (b *Builder) resumeAfterPause(f *frame, instruction *program.Instruction, states []state) []state {
	if len(b.Window.pauses) == 0 {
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
		s.clock = clock{{b.Trie.AfterOutbound, stop.end + stop.backlog/4 - instruction.Delay.Median/2, stop.backlog/2 + instruction.Delay.Median/2}}
		s.addScore(stop.score)
		states = append(states, s)
	}
	if len(states) > count {
		return b.mergeStates(states)
	}
	return states
}

// isMissedInPause reports whether a reply arrived while its caller was stopped, and the call's timeout expired
// before that ended.
func (b *Builder) isMissedInPause(f *frame, reply *Event, expiry delay.Ticks) bool {
	if len(b.Window.pauses) == 0 || reply.Source == nil {
		return false
	}
	stop := b.findPause(f.program, reply.Time, reply.Time+reorderLimit)
	return stop != nil && expiry <= stop.end
}
