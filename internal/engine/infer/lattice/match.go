package lattice

import (
	"slices"

	"kilntrace/internal/engine/infer/assign"
	"kilntrace/internal/engine/infer/logspace"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/deployment"
)

// sendInstruction is an instruction that sends to another host: to the given receiver, or to any if that is unknown.
type sendInstruction struct {
	*frame
	instruction *program.Instruction
	targets     *program.Targets
	to          deployment.ComponentIndex
}

// match pairs a state with an event that it can send.
type match struct {
	state, event  int32
	to            deployment.ComponentIndex
	score, timing logspace.Score
	isQueued      bool // the event was written before its transmission
}

// findMatches fills b.matches and b.ranking with the events that each state can send at a sendInstruction.
func (b *Builder) findMatches(at *sendInstruction, states []state) {
	b.matches = b.matches[:0]
	b.ranking = b.ranking[:0]
	b.thresholds = b.floors
	stream := &b.Window.streams[at.targets.Stream]
	// Scores are relative to the density of the event in its stream.
	normalizer := -stream.rate
	if at.to != deployment.UnknownComponent {
		normalizer += logspace.Log(float64(len(at.targets.Remote)))
	}
	// The best states come first, so that the thresholds rise early and each scan serves the weaker states too.
	b.order = b.order[:0]
	b.scans = b.scans[:0]
	b.scanned = b.scanned[:0]
	for index := range states {
		b.order = append(b.order, int64(-states[index].score)<<32|int64(index))
	}
	if len(states) > 1 {
		slices.Sort(b.order)
	}
	for _, key := range b.order {
		if index := int32(key); states[index].awaited != 0 {
			b.matchAwaited(at, &states[index], index, normalizer)
		} else {
			b.matchState(at, &states[index], index, normalizer)
		}
	}
}

func (b *Builder) matchState(at *sendInstruction, s *state, index int32, normalizer logspace.Score) {
	stratum := b.findStratum(s)
	matches := b.findScan(s, stratum)
	if matches == nil {
		start := len(b.scanned)
		b.scanStream(at, s, normalizer)
		b.scanLosses(at, s)
		b.scanBacklog(at, s)
		b.scans = append(b.scans, scan{state: s, anchor: s.clock[0].anchor, start: int32(start), end: int32(len(b.scanned))})
		matches = &b.scans[len(b.scans)-1]
	}
	for _, found := range b.scanned[matches.start:matches.end] {
		if s.score+found.score+found.timing >= b.thresholds[stratum] && !b.hasUsed(s, found.event) {
			found.state = index
			b.scanCount++
			b.rankMatch(s, found)
		}
	}
}

// matchAwaited matches the first event of a timer's run, whose density is the timer's rate.
func (b *Builder) matchAwaited(at *sendInstruction, s *state, index int32, normalizer logspace.Score) {
	event := &b.Window.Events[s.awaited-1]
	if int(event.Stream) == at.targets.Stream && (at.to == deployment.UnknownComponent || at.to == event.To) {
		score := normalizer + b.timerRate
		if event.Source.MaxQueueDelay > 0 {
			score = max(score, -logspace.Bit) // a backlog inflates the rate of its stream
		}
		b.addMatch(at, s, match{state: index, event: s.awaited - 1, to: event.To, score: score})
	}
}

func (b *Builder) scorePreference(event int32) logspace.Score {
	if b.Preference == nil {
		return 0
	}
	return b.Preference(event)
}

func (b *Builder) addMatch(at *sendInstruction, s *state, found match) {
	if !b.hasUsed(s, found.event) {
		found.score += b.scoreContent(at, s, &found)
		b.rankMatch(s, found)
	}
}

// scoreContent scores everything about a match but its time.
func (b *Builder) scoreContent(at *sendInstruction, s *state, found *match) logspace.Score {
	event, instruction := &b.Window.Events[found.event], at.instruction
	if event.Next != assign.None && !instruction.FanoutAll ||
		s.bounded && instruction.Operation == program.Call && !b.endsBeforeDeadline(event, instruction) {
		return logspace.Impossible
	}
	score := s.scoreDestination(&instruction.Destination, found.to, len(at.targets.Remote)+len(at.targets.Hidden))
	if event.Source.MaxQueueDelay > 0 && event.Stream >= 0 {
		score += b.scorePromptWrite(event)
	}
	if len(instruction.Bindings) > 0 {
		score += b.scoreFields(&s.registers, instruction.Bindings, event)
	}
	return score
}

func (b *Builder) rankMatch(s *state, found match) {
	found.score += found.timing
	entry := ranked{s.score + found.score + b.scorePreference(found.event), int32(len(b.matches)), int32(b.findStratum(s))}
	if threshold := &b.thresholds[entry.stratum]; entry.score >= *threshold && entry.score.IsPossible() {
		*threshold = max(*threshold, entry.score-b.Beam.Margin)
		b.ranking = append(b.ranking, entry)
		b.matches = append(b.matches, found)
		if len(b.matches)%(4*b.Beam.Width) == 0 {
			b.applyBeam(b.Beam.Width)
		}
	}
}

// endsBeforeDeadline reports whether a call can end, by its reply or its timeout, before the run's reply, or need not.
func (b *Builder) endsBeforeDeadline(call *Event, instruction *program.Instruction) bool {
	if b.mayLeaveCallsOpen(instruction) {
		return true
	}
	if instruction.Timeout > 0 && call.Time-call.Uncertainty+instruction.Timeout-findTimeoutSlack(instruction) <= b.deadline {
		return true
	}
	if call.Partner == assign.None {
		return b.Beam.Exhaustive || b.canAssumeTimeout(instruction, call)
	}
	reply := &b.Window.Events[call.Partner]
	return reply.Time-2*reply.Uncertainty <= b.deadline || b.canAssumeTimeout(instruction, call)
}
