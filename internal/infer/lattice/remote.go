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

const (
	// undetectedLossScore is the prior of a message that every tap missed without a sign of it.
	undetectedLossScore = -16 * logspace.Bit
	// replyBonus makes the density of a run's own reply comparable with a deviation, after which the reply
	// is unexplained and spread over about 15 ms.
	replyBonus = (16 + 8) * logspace.Bit
)

// sendOnWire sends a call or event to a receiver on another host.
func (b *Builder) sendOnWire(f *frame, instruction *program.Instruction, to deployment.ComponentIndex, states []state) []state {
	at := &site{f, instruction, &f.program.Targets[instruction.Index], to}
	b.findMatches(at, states)
	b.work, b.scanCount = b.work+b.scanCount/4, 0
	result, forkMark, excess := b.allocate(), len(b.forks), b.findExcess(states)
	width := b.Beam.Width
	if !slices.ContainsFunc(b.matches, b.isInFocus) {
		width = b.Beam.OuterWidth
	}
	for _, entry := range b.applyBeam(width) {
		found := &b.matches[entry.index]
		s := states[found.state]
		s.addBias(b.prefer(found.event) - excess)
		result = b.consume(at, &s, found, forkMark, result)
	}
	if b.Beam.Exhaustive {
		for index := range result {
			b.addDeviation(&result[index])
		}
	}
	for index := range states {
		s := &states[index]
		if s.awaited != 0 {
			continue
		}
		if b.Beam.Exhaustive && instruction.Operation == program.Send {
			result = append(result, *s)
			result[len(result)-1].previous = instruction.Type
			result[len(result)-1].addScore(undetectedLossScore)
		}
		if !s.bounded && b.suspend(f, instruction, s, 0) {
			result = append(result, *s)
		}
	}
	b.release(states)
	return result
}

func (b *Builder) isInFocus(found match) bool {
	time := b.Window.Events[found.event].Time
	return time >= b.Window.FocusStart && time <= b.Window.FocusEnd
}

// suspend stops a thread whose next message may lie beyond the horizon, and reports whether it may.
func (b *Builder) suspend(f *frame, instruction *program.Instruction, s *state, minProbability float32) bool {
	probability := max(s.clock.computeSurvival(f.conditions.At(s.clock[0].anchor), b.Window.Horizon-s.clock[0].uncertainty), minProbability)
	if probability < 1e-3 && minProbability == 0 {
		return false
	}
	label := f.newLabel(Suspend, instruction, deployment.UnknownComponent)
	label.Earliest = s.clock[0].anchor
	label.Latest, _ = s.clock.findLimits(f.conditions.At(s.clock[0].anchor))
	label.Latest = min(label.Latest, delay.Ticks(min(s.clock[0].estimateLate(4), int64(delay.MaxTicks))))
	s.status = suspended
	s.addScore(logspace.Log(float64(probability)))
	b.advance(s, assign.None, b.addLabel(&label))
	return true
}

// consume appends to result the successors of a state that sends a matched event.
func (b *Builder) consume(at *site, s *state, found *match, forkMark int, result []state) []state {
	event, instruction := &b.Window.Events[found.event], at.instruction
	label := at.newLabel(Transmit, instruction, found.to)
	label.Event, label.TimingScore = found.event, found.timing
	if s.awaited == 0 {
		label.Timing = s.clock.measure(event)
	}
	label.Association = s.findAssociation(at, event.Source)
	s.awaited = 0
	s.addScore(found.score)
	s.assignFields(instruction.Bindings, event.Source)
	s.assignDestination(&instruction.Destination, found.to)
	s.clock, s.previous = clock{{b.Trie.AfterOutbound, event.Time, event.Uncertainty}}, instruction.Type
	if at.to != deployment.UnknownComponent && at.to == b.Window.listFanoutPeers(at.targets)[0] {
		progress := b.forks[s.fork]
		progress.start = s.clock
		s.fork = b.saveFork(forkMark, &progress)
	}
	future := at.future | at.targets.Future
	if instruction.FanoutAll {
		future |= program.ListStreams(at.targets.Hidden)
		if event.Source.Origin == wire.Lost {
			future |= 1 << (at.targets.Stream & 63)
		}
	}
	b.recordUse(at.frame, s, found.event, future)
	s.sentBurst = event.Next != assign.None
	if instruction.Operation == program.Send {
		return b.addSuccessor(result, s, label.Event, &label)
	}
	if !s.sentBurst {
		return b.awaitReply(at, s, &label, result)
	}
	if b.consumeBurst(s, &label) {
		return b.addSuccessor(result, s, label.Event, &label)
	}
	return result
}

// awaitReply appends the states in which a wire call has ended, or is still open at the horizon.
func (b *Builder) awaitReply(at *site, s *state, label *Label, result []state) []state {
	call, reply := &b.Window.Events[label.Event], &noReply
	if call.Partner != assign.None {
		reply = &b.Window.Events[call.Partner]
		if reply.Source.Origin == wire.Lost {
			open := *s
			open.addScore(wrongGuessScore)
			result = b.endCall(at, &open, &noReply, new(*label), result)
		}
	}
	return b.endCall(at, s, reply, label, result)
}

// endCall is awaitReply for a given reply, whose Source is nil if there is none.
func (b *Builder) endCall(at *site, s *state, reply *Event, label *Label, result []state) []state {
	call, instruction := &b.Window.Events[label.Event], at.instruction
	if timeout := instruction.FindOutcome(program.Timeout); timeout != nil && instruction.Timeout > 0 {
		expiry, slack := call.Time+instruction.Timeout, findTimeoutSlack(instruction)+call.Uncertainty+reply.Uncertainty
		if (reply.Time >= expiry-slack || reply.Source != nil && reply.Source.DeliveryUnknown) && expiry-slack < b.Window.Horizon {
			expired := *s
			expired.expire(instruction, timeout)
			label.Outcome = program.Timeout
			result = b.addSuccessor(result, &expired, label.Event, label)
			if reply.Time > expiry+slack && (reply.Source != nil || !b.Beam.Exhaustive) {
				return result
			}
		}
	}
	if instruction.AssumedTimeout != nil && s.bounded && reply.Time > b.deadline {
		b.assumeTimeout(s, instruction, call)
		label.Outcome = program.Timeout
		return b.addSuccessor(result, s, label.Event, label)
	}
	if reply.Source == nil && !s.bounded && label.Outcome != program.Timeout {
		s.status = suspended
		return b.addSuccessor(result, s, label.Event, label)
	}
	if reply.Source == nil {
		if !s.bounded || !b.Beam.Exhaustive {
			return result
		}
		// The run went on, so the reply arrived and no tap shows it.
		reply = &Event{Source: &undetectedReply, Time: (call.Time + b.deadline) / 2, Uncertainty: max(b.deadline-call.Time, 0) / 2}
		s.addScore(undetectedLossScore / 2)
	}
	s.clock = clock{{b.Trie.AfterInbound, reply.Time, reply.Uncertainty}}
	return b.takeReply(instruction, s, reply, label, result)
}

// assumeTimeout ends a call that outlasts the run's reply by a timeout that the profile never showed.
func (b *Builder) assumeTimeout(s *state, instruction *program.Instruction, call *Event) {
	outcome := instruction.AssumedTimeout
	s.clock = clock{{b.Trie.AfterOutbound, (call.Time + b.deadline) / 2, max(b.deadline-call.Time, 0) / 2}}
	s.addScore(outcome.Score)
	s.takeOutcome(outcome, true, b.deadline)
}

var noReply = Event{Time: delay.MaxTicks}

var undetectedReply = wire.Event{Message: wire.Message{Type: wire.UnknownType}, Origin: wire.Lost}

// takeReply appends the state after a reply; if its type is not known, one for each type.
func (b *Builder) takeReply(call *program.Instruction, s *state, reply *Event, label *Label, result []state) []state {
	if outcome := call.FindOutcome(reply.Source.Type); outcome != nil {
		b.takeKnownReply(s, outcome, &b.Window.Events[label.Event], reply)
		label.Outcome = outcome.Type
		return b.addSuccessor(result, s, label.Event, label)
	}
	for index := range call.Outcomes {
		if outcome := &call.Outcomes[index]; outcome.Type != program.Timeout {
			guessed := *s
			guessed.addScore(outcome.Score)
			guessed.takeOutcome(outcome, outcome.Failure, reply.Time)
			label.Outcome = outcome.Type
			result = b.addSuccessor(result, &guessed, label.Event, label)
		}
	}
	return result
}

func (b *Builder) takeKnownReply(s *state, outcome *program.Outcome, call, reply *Event) {
	s.addScore(b.scoreEcho(&s.registers, outcome.Bindings, call.Source, reply.Source))
	if s.takeOutcome(outcome, reply.Source.Failure, reply.Time) {
		s.assignFields(outcome.Bindings, reply.Source)
	}
}

// addSuccessor adds the edge that consumes event, to the node of an equal state if result has one.
func (b *Builder) addSuccessor(result []state, s *state, event int32, label *Label) []state {
	if twin := b.findTwin(result, s); twin != nil {
		b.connect(s, twin.node, event, b.addLabel(label))
		twin.absorb(s)
		return result
	}
	b.advance(s, event, b.addLabel(label))
	return append(result, *s)
}

// replyOnWire sends the reply to the run's trigger. Pairing has identified it, so it only constrains the run.
func (b *Builder) replyOnWire(f *frame, instruction *program.Instruction, states []state) []state {
	if b.reply == assign.None {
		for index := range states {
			b.suspend(f, instruction, &states[index], 1e-4)
		}
		return states
	}
	reply := &b.Window.Events[b.reply]
	if reply.Source.Type != instruction.Type && reply.Source.Origin != wire.Lost {
		return states[:0]
	}
	label := f.newLabel(Transmit, instruction, reply.Source.To)
	label.Event = b.reply
	b.matches, b.ranking = b.matches[:0], b.ranking[:0]
	for index := range states {
		if s := &states[index]; reply.Time+2*reply.Uncertainty >= s.clock.findEarliest(b.reorder) {
			timing := s.clock.measure(reply)
			found := match{state: int32(index), timing: timing.Score(f.conditions.At(s.clock[0].anchor))}
			found.score = replyBonus + found.timing + b.scoreFields(&s.registers, instruction.Bindings, reply.Source)
			b.ranking, b.matches = append(b.ranking, ranked{score: s.score + found.score, index: int32(len(b.matches))}), append(b.matches, found)
		}
	}
	result, excess := b.allocate(), b.findExcess(states)
	for _, entry := range b.applyBeam(2 * b.Beam.Width) {
		found := &b.matches[entry.index]
		s := &states[found.state]
		label.Timing, label.TimingScore = s.clock.measure(reply), found.timing
		s.addScore(found.score)
		s.addBias(-excess)
		s.assignFields(instruction.Bindings, reply.Source)
		s.clock = clock{{b.Trie.AfterOutbound, reply.Time, reply.Uncertainty}}
		if s.fork == 0 && f.program.Targets[instruction.Index].Future == 0 {
			s.used, s.usedHash = usedSet{}, 0
		}
		s.replied, s.bounded, s.previous = true, false, instruction.Type
		result = b.addSuccessor(result, s, assign.None, &label)
	}
	b.release(states)
	return result
}
