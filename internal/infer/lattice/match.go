package lattice

import (
	"slices"

	"kilntrace/internal/deployment"
	"kilntrace/internal/infer/assign"
	"kilntrace/internal/infer/delay"
	"kilntrace/internal/infer/logspace"
	"kilntrace/internal/infer/program"
	"kilntrace/internal/wire"
)

// maxScan bounds the events that one state examines at one instruction.
const maxScan = 256

// maxFieldScore is about the most that equal fields add to a match.
const maxFieldScore = 12 * logspace.Bit

// plausibleScore is the score of a match that makes a search of the far tail unnecessary.
const plausibleScore = -4 * logspace.Bit

// site is an instruction that sends to another host: to the given receiver, or to any if that is unknown.
type site struct {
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
}

// findMatches fills b.matches and b.ranking with the events that each state can send at a site.
func (b *Builder) findMatches(at *site, states []state) {
	b.matches, b.ranking, b.thresholds = b.matches[:0], b.ranking[:0], noScores
	stream := &b.Window.streams[at.targets.Stream]
	// Scores are relative to the density of the event in its stream.
	normalizer := -stream.rate
	if at.to != deployment.UnknownComponent {
		normalizer += logspace.Log(float64(len(at.targets.Remote)))
	}
	for index := range states {
		s := &states[index]
		if s.awaited != 0 {
			b.matchAwaited(at, s, int32(index), normalizer)
			continue
		}
		b.matchState(at, s, int32(index), normalizer)
	}
}

func (b *Builder) matchState(at *site, s *state, index int32, normalizer logspace.Score) {
	stream := &b.Window.streams[at.targets.Stream]
	earliest, typical, under := s.clock.findEarliest(b.reorder), s.clock.estimate(), s.clock.findCurves(at.conditions.At(s.clock[0].anchor))
	usual, latest := s.clock.findLimits(at.conditions.At(s.clock[0].anchor))
	if s.bounded {
		latest = min(latest, b.deadline)
	}
	threshold, best := &b.thresholds[b.findStratum(s)], logspace.Impossible
	// No timing scores above peak, which falls once the scan has passed the typical delay.
	peak, fieldLimit := under.findPeak(), logspace.Score(0)
	if len(at.instruction.Bindings) > 0 || at.instruction.Destination.Slot != program.NoSlot {
		fieldLimit = maxFieldScore
	}
	first := findFirstCandidate(stream.candidates, earliest-2*stream.maxUncertainty)
	for _, entry := range stream.candidates[first:min(first+maxScan*len(at.targets.Remote), len(stream.candidates))] {
		if entry.time > latest+stream.maxUncertainty || entry.time > usual && best > plausibleScore && !b.Beam.Exhaustive ||
			s.score+normalizer+peak+fieldLimit < *threshold {
			break
		}
		b.scanCount++
		event := &b.Window.Events[entry.event]
		if at.to != deployment.UnknownComponent && entry.to != at.to || entry.time+2*event.Uncertainty < earliest || entry.time-event.Uncertainty > latest {
			continue
		}
		ceiling := s.score + b.prefer(entry.event) + peak
		if ceiling+normalizer+fieldLimit < *threshold {
			continue
		}
		found := match{index, entry.event, entry.to, normalizer, 0}
		if found.score += b.scoreContent(at, s, &found); ceiling+found.score < *threshold {
			continue
		}
		timing := s.clock.measure(event)
		if found.timing = timing.score(&under); entry.time > typical+(typical-earliest) && event.Uncertainty == 0 {
			peak = min(peak, found.timing+2*logspace.Bit)
		}
		best = max(best, found.score+found.timing)
		b.rankMatch(s, found)
	}
	for _, lost := range b.Window.lost {
		if event := &b.Window.Events[lost]; event.Time+event.Uncertainty >= earliest && event.Time-event.Uncertainty <= latest && b.prefer(lost).IsPossible() {
			b.matchLost(at, s, index, lost)
		}
	}
}

func findFirstCandidate(candidates []candidate, time delay.Ticks) int {
	low, high := 0, len(candidates)
	for low < high {
		if middle := (low + high) / 2; candidates[middle].time < time {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low
}

// matchAwaited matches the first event of a timer's run, whose density is the timer's rate.
func (b *Builder) matchAwaited(at *site, s *state, index int32, normalizer logspace.Score) {
	event := &b.Window.Events[s.awaited-1]
	if int(event.Stream) == at.targets.Stream && (at.to == deployment.UnknownComponent || at.to == event.Source.To) {
		b.addMatch(at, s, match{index, s.awaited - 1, event.Source.To, normalizer + b.timerRate, 0})
	}
}

// matchLost matches a message that every tap missed. Its score is the probability of sending to that
// host within the range of the loss.
func (b *Builder) matchLost(at *site, s *state, index, lost int32) {
	event := &b.Window.Events[lost]
	isCall := at.instruction.Operation == program.Call
	if event.Source.Kind != wire.UnknownKind && isCall != (event.Source.Kind == wire.KindCall) ||
		event.Source.From != deployment.UnknownComponent && event.Source.From != at.program.Component {
		return
	}
	timing := s.clock.measure(event)
	score := logspace.Log(float64(2*event.Uncertainty + delay.Microsecond))
	if at.to == deployment.UnknownComponent {
		score -= logspace.Log(float64(len(at.targets.Remote)))
	}
	for _, to := range at.targets.Remote {
		if b.Window.Library.Model.Deployment.GetComponentHost(to) == event.Source.Peer &&
			(at.to == deployment.UnknownComponent || at.to == to) &&
			(event.Source.To == deployment.UnknownComponent || event.Source.To == to) {
			b.addMatch(at, s, match{index, lost, to, score, timing.Score(at.conditions.At(s.clock[0].anchor))})
		}
	}
}

func (b *Builder) prefer(event int32) logspace.Score {
	if b.Preference == nil {
		return 0
	}
	return b.Preference(event)
}

func (b *Builder) addMatch(at *site, s *state, found match) {
	found.score += b.scoreContent(at, s, &found)
	b.rankMatch(s, found)
}

// scoreContent scores everything about a match but its time.
func (b *Builder) scoreContent(at *site, s *state, found *match) logspace.Score {
	event, instruction := &b.Window.Events[found.event], at.instruction
	if slices.Contains(b.listUsed(s), found.event) || s.bounded && instruction.Operation == program.Call && !b.endsBeforeDeadline(event, instruction) {
		return logspace.Impossible
	}
	score := s.scoreDestination(&instruction.Destination, found.to, len(at.targets.Remote)+len(at.targets.Hidden))
	if len(instruction.Bindings) > 0 {
		score += b.scoreFields(&s.registers, instruction.Bindings, event.Source)
	}
	return score
}

func (b *Builder) rankMatch(s *state, found match) {
	found.score += found.timing
	entry := ranked{s.score + found.score + b.prefer(found.event), int32(len(b.matches)), int32(b.findStratum(s))}
	if threshold := &b.thresholds[entry.stratum]; entry.score >= *threshold && entry.score.IsPossible() {
		*threshold = max(*threshold, entry.score-b.Beam.Margin)
		b.ranking, b.matches = append(b.ranking, entry), append(b.matches, found)
		if len(b.matches)%(4*b.Beam.Width) == 0 {
			b.applyBeam(b.Beam.Width)
		}
	}
}

// endsBeforeDeadline reports whether a call can end, by its reply or its timeout, before the run's reply.
func (b *Builder) endsBeforeDeadline(call *Event, instruction *program.Instruction) bool {
	if instruction.Timeout > 0 && call.Time-call.Uncertainty+instruction.Timeout-findTimeoutSlack(instruction) <= b.deadline {
		return true
	}
	if call.Partner == assign.None || b.Beam.Exhaustive && instruction.AssumedTimeout != nil {
		return b.Beam.Exhaustive
	}
	reply := &b.Window.Events[call.Partner]
	return reply.Time-2*reply.Uncertainty <= b.deadline
}

// findTimeoutSlack returns how near to a call's timeout a reply may or may not be in time.
func findTimeoutSlack(call *program.Instruction) delay.Ticks {
	return 500*delay.Microsecond + call.Timeout/32
}
