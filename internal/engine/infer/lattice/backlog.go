package lattice

import (
	"cmp"
	"slices"

	"kilntrace/internal/engine/infer/assign"
	"kilntrace/internal/engine/infer/delay"
	"kilntrace/internal/engine/infer/logspace"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// A message in the backlog of a blocked flow was written at an unknown time before its transmission. Its position in the backlog
// is the only evidence of that time.

// WriteEstimate is what the order of a backlog says about the write of one of its messages.
type WriteEstimate struct {
	// Time and Deviation describe the time of the write. Interval is the mean time between two writes of the backlog.
	Time, Deviation, Interval int64
	writers                   []writer
	// KnownShare is the probability that one of the added writers has written the message.
	KnownShare float64
}

// writer is a run that can have written a message, by its first event.
type writer struct {
	start       wire.Ref
	probability float64
}

// AddWriter adds the probability that the run whose first event is start has written the message.
func (e *WriteEstimate) AddWriter(start wire.Ref, probability float64) {
	probability = min(probability, maxKnownShare-e.KnownShare)
	e.writers, e.KnownShare = append(e.writers, writer{start, probability}), e.KnownShare+probability
}

// maxKnownShare allows for an alignment that is wrong although it seems certain.
const maxKnownShare = 0.99

// scoreWriter returns the log probability that the run has written the message of estimate, which may be nil. unknownScore
// is that for a message without a known writer.
func (b *Builder) scoreWriter(estimate *WriteEstimate, unknownScore logspace.Score) logspace.Score {
	if estimate == nil {
		return unknownScore
	}
	probability := float64((1 - estimate.KnownShare) * unknownScore.Exp())
	for _, next := range estimate.writers {
		if b.trigger != assign.None && next.start == b.Window.Events[b.trigger].Source.Ref() {
			probability += next.probability
		}
	}
	return logspace.Log(probability)
}

// queuedMessage is a call or an event of a backlog.
type queuedMessage struct {
	candidate
	estimate *WriteEstimate // may be nil
	// hasAwaitedConnection: its caller can have started its timer only at its transmission.
	hasAwaitedConnection bool
	// earliest bounds the time of the write. expected and spread describe it, without an estimate as if the writes were uniform.
	earliest, expected, spread delay.Ticks
	// peak is the log density of that time at expected, relative to the rate of those writes.
	peak logspace.Score
}

// backlogKey identifies a backlog within a stream.
type backlogKey struct {
	flow     wire.Flow
	earliest int64
}

// indexBacklog fills target.queuedMessages.
func (w *Window) indexBacklog(target *stream) {
	if len(w.Blocks) == 0 {
		return
	}
	getKey := func(entry candidate) backlogKey {
		source := w.Events[entry.event].Source
		return backlogKey{source.ID.Flow, source.GetEarliestWriteTime()}
	}
	counts, ranks := map[backlogKey]int64{}, map[backlogKey]int64{}
	for _, entry := range target.candidates {
		if source := w.Events[entry.event].Source; source.MaxQueueDelay > 0 {
			target.queuedMessages = append(target.queuedMessages, queuedMessage{candidate: entry, earliest: w.ToTicks(source.GetEarliestWriteTime())})
			counts[getKey(entry)]++
		}
	}
	for position := range target.queuedMessages {
		call := &target.queuedMessages[position]
		key := getKey(call.candidate)
		ranks[key]++
		rank, intervalCount, length := ranks[key], counts[key]+1, int64(call.time-call.earliest)
		// These are the mean and the deviation of an order statistic, the latter in intervals between two writes.
		deviation := logspace.Log(float64(rank*(intervalCount-rank))/float64(intervalCount)) / 2
		call.expected = call.earliest + delay.Ticks(length*rank/intervalCount)
		call.spread = max(delay.Ticks(float64(length/intervalCount)*deviation.Exp()), 1)
		call.peak = -deviation - logspace.Bit
		call.hasAwaitedConnection = wire.IsQueuedFor(w.Events[call.event].Source, wire.PendingHandshake, w.Blocks)
		if call.estimate = w.WriteEstimates[w.Events[call.event].Source.Ref()]; call.estimate != nil {
			call.expected, call.spread = w.ToTicks(call.estimate.Time), max(delay.FromNanoseconds(call.estimate.Deviation), 1)
			call.peak = logspace.Log(float64(call.estimate.Interval+1)/float64(call.estimate.Deviation+1)) - logspace.Bit
		}
	}
}

// findEarliestWrite returns the time from which instruction can have written c without having timed out before its transmission.
func (c *queuedMessage) findEarliestWrite(instruction *program.Instruction) delay.Ticks {
	if instruction.Timeout == 0 || c.hasAwaitedConnection {
		return c.earliest
	}
	return max(c.earliest, c.time-instruction.LongestWait-findTimeoutSlack(instruction))
}

// scoreWriteTime returns the log density of a write at time. It is that of Student's distribution, since requests come in bursts.
func (c *queuedMessage) scoreWriteTime(time delay.Ticks) logspace.Score {
	distance := float64(time-c.expected) / float64(c.spread)
	return c.peak - 4*logspace.Log(1+float64(distance*distance)/7)
}

// scorePromptWrite returns the log probability that the run has written event, which is queued, just before its transmission.
func (b *Builder) scorePromptWrite(event *Event) logspace.Score {
	messages := b.Window.streams[event.Stream].queuedMessages
	index, _ := slices.BinarySearchFunc(messages, event.Time, func(next queuedMessage, time delay.Ticks) int { return cmp.Compare(next.time, time) })
	for ; index < len(messages) && messages[index].time == event.Time; index++ {
		if next := &messages[index]; b.Window.Events[next.event].Source == event.Source && next.estimate != nil {
			return b.scoreWriter(next.estimate, next.scoreWriteTime(event.Time))
		}
	}
	return 0
}

// scanBacklog is scanStream for the queued events that s can have written, and for such calls if it would await their transmission.
func (b *Builder) scanBacklog(at *sendInstruction, s *state) {
	calls := b.Window.streams[at.targets.Stream].queuedMessages
	if len(calls) == 0 {
		return
	}
	first, _ := slices.BinarySearchFunc(calls, s.clock.findEarliest(b.reorder), func(next queuedMessage, time delay.Ticks) int { return cmp.Compare(next.time, time) })
	content, threshold, time := b.boundContentScore(at, s), b.thresholds[b.findStratum(s)]-s.score, s.clock.estimateTime()
	b.scanCount += (len(calls) - first) / 4
	for index := first; index < len(calls); index++ {
		call := &calls[index]
		if at.instruction.Operation == program.Call && s.bounded && call.time > b.deadline {
			break
		}
		earliest, limit := call.findEarliestWrite(at.instruction), content.highest
		if at.to != deployment.UnknownComponent && at.to != call.to || !s.clock.canReach(earliest) || !slices.Contains(at.targets.Remote, call.to) {
			continue
		}
		if call.values&content.expected != content.expected {
			limit = content.mismatch
		}
		found, preference := match{event: call.event, to: call.to, isQueued: true}, b.scorePreference(call.event)
		if found.score = b.scoreWriter(call.estimate, call.scoreWriteTime(time)); !preference.IsPossible() || found.score+preference+limit < threshold {
			continue
		}
		b.scanCount++
		share := s.clock.computeShareWithin(at.conditions, earliest, call.time)
		found.score += logspace.Log(max(share, minWriteShare)) + b.scoreFields(&s.registers, at.instruction.Bindings, &b.Window.Events[call.event]) +
			s.scoreDestination(&at.instruction.Destination, call.to, len(at.targets.Remote)+len(at.targets.Hidden))
		if share < minWriteShare || found.score+preference < threshold {
			continue
		}
		if b.scanned = append(b.scanned, found); !b.hasUsed(s, found.event) {
			threshold = max(threshold, found.score+preference-b.Beam.Margin)
		}
	}
}

// expiredWriteProbability is the prior probability that a call which has waited for its connection timed out, although its reply
// followed its transmission within the timeout. Most callers start their timer then, or else do not write after it has fired.
const expiredWriteProbability = 0.1

// consumeQueuedCall is consumeMatch for a result of scanBacklog. The timeout of the call runs from its write.
func (b *Builder) consumeQueuedCall(at *sendInstruction, s *state, found *match, result []state) []state {
	call, instruction := &b.Window.Events[found.event], at.instruction
	label := at.newLabel(Transmit, instruction, found.to)
	label.Event = found.event
	s.addScore(found.score)
	s.assignFields(instruction.Bindings, b.Window.getTokens(&call.Message))
	s.assignDestination(&instruction.Destination, found.to)
	s.previous = instruction.Type
	b.recordUse(at, s, found.event)
	if instruction.Operation == program.Send {
		return b.addSuccessor(result, s, label.Event, &label)
	}
	reply := &noReply
	if call.Partner != assign.None {
		reply = &b.Window.Events[call.Partner]
	}
	switch timeout := instruction.FindOutcome(program.Timeout); {
	case timeout != nil && instruction.Timeout > 0:
		lateness := min(reply.Time, b.Window.Horizon) - s.clock.estimateTime() - instruction.Timeout
		probability := b.estimateTimeoutProbability(instruction, lateness, s.clock[0].uncertainty+s.clock[0].chain.Typical)
		isPrompt := reply.Source != nil && !reply.Source.IsDiscarded && reply.Time-call.Time <= instruction.Timeout
		if isPrompt && wire.IsQueuedFor(call.Source, wire.PendingHandshake, b.Window.Blocks) {
			probability = min(probability, expiredWriteProbability)
		}
		if probability > 0 {
			expired, expiredLabel := *s, label
			expired.addScore(logspace.Log(probability))
			expired.expireCall(instruction, timeout)
			expiredLabel.Outcome = program.Timeout
			result = b.addSuccessor(result, &expired, label.Event, &expiredLabel)
		}
		if probability == 1 {
			return result
		}
		s.addScore(logspace.Log(1 - probability))
	case s.bounded && reply.Time > b.deadline:
		b.assumeTimeoutOfWrite(s, instruction)
		label.Outcome = program.Timeout
		return b.addSuccessor(result, s, label.Event, &label)
	}
	switch {
	case reply.Source != nil:
		s.clock = clock{{b.Trie.AfterInbound, reply.Time, reply.Uncertainty}}
		return b.consumeReply(instruction, s, reply, &label, result)
	case s.bounded:
		return result
	}
	s.status = suspended
	return b.addSuccessor(result, s, label.Event, &label)
}

// scoreReplyTime returns the log density of the time of a run's own reply. That of a queued one is uniform.
func (b *Builder) scoreReplyTime(f *frame, s *state, reply *Event) logspace.Score {
	if reply.Source.MaxQueueDelay == 0 {
		timing := s.clock.measureTiming(reply)
		return timing.Score(f.conditions.At(s.clock[0].anchor))
	}
	share := s.clock.computeShareWithin(f.conditions, b.Window.ToTicks(reply.Source.GetEarliestWriteTime()), reply.Time+reorderLimit)
	return logspace.Log(max(share, 0)/float64(delay.Millisecond) + delay.MinDensity)
}
