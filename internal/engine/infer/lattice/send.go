package lattice

import (
	"slices"

	"kilntrace/internal/engine/infer/assign"
	"kilntrace/internal/engine/infer/delay"
	"kilntrace/internal/engine/infer/logspace"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/deployment"
)

// sendOnWire sends a call or event to a receiver on another host.
func (b *Builder) sendOnWire(f *frame, instruction *program.Instruction, to deployment.ComponentIndex, states []state) []state {
	at := &sendInstruction{frame: f, instruction: instruction, targets: &f.program.Targets[instruction.Index], to: to}
	readyCount := len(states)
	states = b.addDeferredStates(at, states)
	fullWidth := b.Beam.Width
	if b.retriesAmongAttempts(at, states) {
		b.Beam.Width = min(fullWidth, b.Beam.OuterWidth)
	}
	b.findMatches(at, states)
	b.work, b.scanCount = b.work+b.scanCount/4, 0
	result := b.allocateStates()
	forkMark := len(b.forks)
	excess := b.findExcess(states)
	width := b.Beam.Width
	if len(b.ranking) > b.Beam.OuterWidth && !slices.ContainsFunc(b.matches, b.isInFocus) {
		width = b.Beam.OuterWidth
	}
	for _, entry := range b.applyBeam(width) {
		found := &b.matches[entry.index]
		s := states[found.state]
		s.isDeferred, s.isRetrying = false, false
		s.addBias(b.scorePreference(found.event) - excess)
		result = b.consumeMatch(at, &s, found, forkMark, result)
	}
	states, b.Beam.Width = states[:readyCount], fullWidth
	result = b.writeToSilentPeers(at, states, b.writeToBlockedFlows(at, states, result))
	if b.Beam.Exhaustive {
		for index := range result {
			b.addDeviation(&result[index])
		}
	}
	for index := range states {
		s := &states[index]
		if s.awaited != 0 || s.isRetrying {
			continue
		}
		if instruction.Operation == program.Send && b.followsConnectionAttempt(at, s) {
			result = append(result, b.omitEvent(f, instruction, *s, sharedAttemptScore))
		} else if b.Beam.Exhaustive && instruction.Operation == program.Send && !instruction.IsReport() {
			result = append(result, b.omitEvent(f, instruction, *s, undetectedLossScore))
		}
		if !s.bounded && b.suspendThread(f, instruction, s, 0) {
			result = append(result, *s)
		}
	}
	b.releaseStates(states)
	return result
}

// sharedAttemptScore is the log probability that an event waits for the same failed connection as the message before it.
const sharedAttemptScore = -2 * logspace.Bit

// followsConnectionAttempt reports whether the latest message of s is a failed attempt to connect to a receiver of at.
func (b *Builder) followsConnectionAttempt(at *sendInstruction, s *state) bool {
	if !b.Window.faults.hasConnectionFailure || s.sentEnd == 0 || at.instruction.IsReport() {
		return false
	}
	latest := &b.Window.Events[s.sentEnd-1]
	return latest.IsConnectionAttempt() && latest.Time == s.clock[0].anchor && slices.Contains(at.targets.Remote, latest.To)
}

// omitEvent returns the successor of a state whose event no tap shows, at the price score.
func (b *Builder) omitEvent(f *frame, instruction *program.Instruction, s state, score logspace.Score) state {
	label := f.newLabel(Omit, instruction, deployment.UnknownComponent)
	s.previous = instruction.Type
	s.addScore(score)
	b.advanceState(&s, assign.None, b.addLabel(&label))
	return s
}

func (b *Builder) isInFocus(found match) bool {
	time := b.Window.Events[found.event].Time
	return time >= b.Window.FocusStart && time <= b.Window.FocusEnd
}

// suspendThread stops a thread whose next message may lie beyond the horizon, and reports whether it may.
func (b *Builder) suspendThread(f *frame, instruction *program.Instruction, s *state, minProbability float32) bool {
	probability := s.clock.computeSurvival(f.conditions.At(s.clock[0].anchor), b.Window.Horizon-s.clock[0].uncertainty)
	if s.hasWaited && s.clock.isWaiting() { // only a wait that ends just before the horizon hides the message
		probability = min(float32(probability*float32(s.clock[0].chain.Typical))/float32(2*s.clock[0].uncertainty), probability)
	}
	probability = max(probability, minProbability)
	if probability < 1e-3 && minProbability == 0 {
		return false
	}
	label := f.newLabel(Suspend, instruction, deployment.UnknownComponent)
	label.Earliest = s.clock[0].anchor
	label.Latest, _ = s.clock.findLimits(new(s.clock.findCurves(f.conditions.At(s.clock[0].anchor))))
	resumption := max(s.clock[0].estimateLate(4), s.clock[0].estimateLate(1)+int64(s.clock[0].chain.Profiled))
	label.Latest = min(label.Latest, delay.Ticks(min(resumption, int64(delay.MaxTicks))))
	s.status = suspended
	s.addScore(logspace.Log(float64(probability)))
	b.advanceState(s, assign.None, b.addLabel(&label))
	return true
}

// consumeMatch appends to result the successors of a state that sends a matched event.
func (b *Builder) consumeMatch(at *sendInstruction, s *state, found *match, forkMark int, result []state) []state {
	if found.isQueued {
		return b.consumeQueuedCall(at, s, found, result)
	}
	event, instruction := &b.Window.Events[found.event], at.instruction
	label := at.newLabel(Transmit, instruction, found.to)
	label.Event, label.TimingScore = found.event, found.timing
	if s.awaited == 0 {
		label.Timing = s.clock.measureTiming(event)
	}
	label.HasUnusualCode = b.hasUnusualCode(s, instruction, event)
	fields := b.Window.getTokens(&event.Message)
	label.Association = s.findAssociation(at, event.To, fields)
	if instruction.LeadsBranch && s.lead == 0 && event.Uncertainty == 0 && !b.Window.HasHighFaultRate() {
		s.lead = found.event + 1
	}
	s.awaited = 0
	s.addScore(found.score)
	s.assignFields(instruction.Bindings, fields)
	s.assignDestination(&instruction.Destination, found.to)
	s.clock = clock{{b.Trie.AfterOutbound, event.Time, event.Uncertainty}}
	s.previous = instruction.Type
	// After a wait, any wire message dates the rest of its fanout, since the one to the first peer can be unsent.
	if at.to != deployment.UnknownComponent && (at.to == b.Window.listFanoutPeers(at.targets)[0] || b.forks[s.fork].start.isWaiting()) {
		progress := b.forks[s.fork]
		progress.start = s.clock
		s.fork = b.saveFork(forkMark, &progress)
	}
	b.recordUse(at, s, found.event)
	s.sentBurst = event.Next != assign.None
	if instruction.Operation == program.Send {
		return b.addSuccessor(result, s, label.Event, &label)
	}
	if !s.sentBurst {
		return b.awaitReply(at, s, &label, result)
	}
	return b.awaitBurst(at.frame, s, &label, result)
}

// addSuccessor adds the edge that consumes event, to the node of an equal state if result has one.
// Every state of result must come from addSuccessor, which keeps b.hashes parallel to it.
func (b *Builder) addSuccessor(result []state, s *state, event int32, label *Label) []state {
	if equivalent := b.findEquivalentState(result, s); equivalent != nil {
		b.addStateEdge(s, equivalent.node, event, b.addLabel(label))
		equivalent.mergePath(s)
		return result
	}
	b.advanceState(s, event, b.addLabel(label))
	return appendState(result, s)
}
