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

// silence tracks the time since a component, or the host, last sent a message.
type silence struct {
	start        delay.Ticks // never before the first message
	inboundCount int32
	// dueTimes holds when the first calls of the silence were long overdue.
	dueTimes     [maxPauseWitnesses]delay.Ticks
	witnessCount int32
}

// Interrupt states that events are absent before the next one.
func (w *Window) Interrupt() {
	w.silences = resizeFilled(w.silences, int32(len(w.Host.Components)+1), silence{start: never})
}

// trackSilences accounts for the next event of the host.
func (w *Window) trackSilences(source *wire.Event, time delay.Ticks) {
	if source.Outbound {
		if source.Type < 0 && source.IsConnectionFailure() {
			return // the kernel sends it
		}
		w.endSilence(wholeHost, time)
		if component := slices.Index(w.Host.Components, source.From); component >= 0 {
			w.endSilence(component, time)
		}
		return
	}
	host := &w.silences[0]
	host.inboundCount++
	if source.Kind != wire.KindCall {
		return
	}
	if handler := w.Host.FindProgram(source.To, source.Type); handler != nil {
		w.silences[handler.ComponentPosition+1].addWitness(time, handler.Silences[0])
		host.addWitness(time, handler.Silences[1])
	}
}

func (s *silence) addWitness(arrival, typicalSilence delay.Ticks) {
	if s.witnessCount < maxPauseWitnesses && typicalSilence < maxWitnessSilence {
		s.dueTimes[s.witnessCount] = arrival + minPause + 8*typicalSilence
		s.witnessCount++
	}
}

func (w *Window) endSilence(component int, time delay.Ticks) {
	ended := &w.silences[component+1]
	if ended.start != never && time-ended.start >= minPause {
		backlog := minBacklog + backlogPerMessage*delay.Ticks(min(max(ended.inboundCount, 2*ended.witnessCount), maxBacklogCount))
		next := pause{ended.start, time, backlog, component, unwitnessedPauseScore}
		for _, due := range ended.dueTimes[:ended.witnessCount] {
			if due < time {
				next.score = min(next.score+pauseWitnessScore, -logspace.Bit/4)
			}
		}
		if component == wholeHost || next.score > unwitnessedPauseScore {
			w.pauses = append(w.pauses, next)
			w.hasWitnessedPause = w.hasWitnessedPause || next.score > unwitnessedPauseScore
		}
	}
	ended.start, ended.inboundCount, ended.witnessCount = time, 0, 0
}

// considersPauses reports whether findPause can find any.
func (b *Builder) considersPauses() bool {
	return b.Window.hasWitnessedPause || b.Beam.Exhaustive && len(b.Window.pauses) > 0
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
	if !b.considersPauses() || reply.Source == nil {
		return false
	}
	stop := b.findPause(f.program, reply.Time, reply.Time+reorderLimit)
	return stop != nil && expiry <= stop.end
}
