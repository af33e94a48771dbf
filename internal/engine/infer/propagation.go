package infer

import (
	"cmp"
	"math"
	"slices"

	"kilntrace/internal/engine/infer/lattice"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/wire"
)

// A failure that an activation sends propagates one of those that it took in: a failure as its trigger, a failure
// reply, or a call that timed out or was aborted. That is the first that no retry recovered and on which the model shows
// it to depend, unless a copied field shows another. Without such a dependence it originates in its sender.

// causeLink says how certain Step.Cause is, given the steps of the run.
type causeLink struct {
	isLinked    bool
	probability float64
	// alternativeCause is the next most probable cause, with alternativeProbability. It is the step itself for an origin.
	alternativeCause       int
	alternativeProbability float64
}

// receivedFailure is a failure that an activation took in, or sent earlier.
type receivedFailure struct {
	step   int   // as Step.Cause; NoStep for a shared call
	sender int   // the step of the activation that led to it, or NoStep for a shared call
	shared *move // the join, for a shared call
	time   int64
	// latestTime, unless 0, is the time until which the activation may not have noticed an abort.
	latestTime int64
	program.Dependence
	weight float64
}

// HasFailed reports whether the step is a failure message, or a call that timed out or was aborted.
func (s *Step) HasFailed() bool { return s.Failure || s.TimedOut || s.Aborted }

// linkCauses sets Step.Recovered, Step.Cause and Step.SharedCause.
func (r *replayer) linkCauses() {
	if !slices.ContainsFunc(r.steps, func(step Step) bool { return step.HasFailed() }) {
		return
	}
	r.markRecovered()
	// The fields of a later failure are evidence for the causes of the hidden ones that it propagates.
	for index := len(r.steps) - 1; index > 0; index-- {
		if step := &r.steps[index]; step.Failure && r.details[index].instruction != nil && !r.details[index].isLinked {
			var fields []wire.Value
			if step.Event != nil {
				fields = step.Event.Fields
			}
			r.linkCause(index, fields)
		}
	}
}

// findFailure returns the step in which call failed, which is the call or its reply, or NoStep.
func (r *replayer) findFailure(call int) int {
	switch reply := r.details[call].reply; {
	case r.steps[call].TimedOut || r.steps[call].Aborted:
		return call
	case reply != NoStep && r.steps[reply].Failure:
		return reply
	}
	return NoStep
}

// markRecovered sets Step.Recovered. A repetition after which the rule fails all the same is no retry.
func (r *replayer) markRecovered() {
	for call := len(r.steps) - 1; call > 0; call-- {
		if r.details[call].instruction == nil || r.findFailure(call) == NoStep {
			continue
		}
		for retry := call + 1; retry < len(r.steps) && !r.steps[call].Recovered; retry++ {
			hasSucceeded := r.details[retry].reply != NoStep && r.findFailure(retry) == NoStep || r.isSuperseded(call, retry)
			r.setRecovered(call, (hasSucceeded || r.steps[retry].Recovered) && r.isRetry(call, retry))
		}
	}
	var revoked []int
	for call := range r.steps {
		if step := &r.steps[call]; step.Recovered && step.Kind == wire.KindCall && r.failsAfterRepetition(call) {
			revoked = append(revoked, call)
		}
	}
	for _, call := range revoked {
		r.setRecovered(call, false)
	}
}

// isSuperseded reports whether the later of two attempts overcame the failure of call, whatever its own reply: it reached the callee
// after a failed or closed connection, or it is a retry that the rule lacks and got another kind of reply.
func (r *replayer) isSuperseded(call, later int) bool {
	reply, event := r.details[later].reply, r.steps[call].Event
	if reply == NoStep || r.findFailure(later) != reply {
		return false
	}
	return event != nil && (event.IsConnectionAttempt() || r.steps[call].Aborted) || r.details[later].instruction == r.details[call].instruction &&
		lattice.IsRetry(r.details[later].iteration) && r.steps[reply].Type != r.steps[r.findFailure(call)].Type
}

func (r *replayer) setRecovered(call int, isRecovered bool) {
	r.steps[call].Recovered = isRecovered
	if reply := r.details[call].reply; reply != NoStep {
		r.steps[reply].Recovered = isRecovered && r.steps[reply].Failure
	}
}

// failsAfterRepetition reports whether the activation of a failed call sends a failure that the model shows to depend on
// it despite the repetition, and that no other failure explains.
func (r *replayer) failsAfterRepetition(call int) bool {
	activation := r.steps[call].Parent
	for index := call + 1; index < len(r.steps); index++ {
		step, more := &r.steps[index], &r.details[index]
		if !step.Failure || step.Parent != activation || more.instruction == nil || more.isConcurrentWith(&r.details[call]) {
			continue
		}
		earlier := r.describeFailure(index, &receivedFailure{step: r.findFailure(call), sender: call})
		if r.library.FailsAfterRepetition(r.details[activation].receiver.Handler, more.instruction, &earlier) &&
			!slices.ContainsFunc(r.listReceivedFailures(index), receivedFailure.isFatal) {
			return true
		}
	}
	return false
}

func (f receivedFailure) isFatal() bool { return f.Strength >= minFatalStrength }

// describeFailure returns what the model needs to know of a failure that precedes the step at index.
func (r *replayer) describeFailure(index int, source *receivedFailure) program.EarlierFailure {
	earlier, next := program.EarlierFailure{NextIndex: math.MaxInt}, source.sender+1
	if source.shared != nil {
		earlier.Instruction, earlier.Outcome = source.shared.instruction, source.shared.outcome
		next = r.joins[slices.IndexFunc(r.joins, func(other join) bool { return other.move == source.shared })].position
	} else {
		earlier.Instruction, earlier.Outcome = r.details[source.sender].instruction, r.steps[source.step].Type
		if r.steps[source.step].TimedOut {
			earlier.Outcome = program.Timeout
		} else if r.steps[source.step].Aborted {
			earlier.Outcome = program.Aborted
		}
	}
	for ; next < index && earlier.NextIndex == math.MaxInt; next++ {
		// A fork, and the attempts of one call, leave a failure as their context.
		later := r.details[next].instruction
		if later != nil && r.steps[next].Parent == r.steps[index].Parent && !earlier.Instruction.SharesForkWith(later) &&
			(later.Type != earlier.Instruction.Type || r.findFailure(next) == NoStep) {
			earlier.NextIndex = later.Index
		}
	}
	return earlier
}

// isRetry reports whether the later of two steps repeats the request of the earlier call.
func (r *replayer) isRetry(call, later int) bool {
	first, second := &r.steps[call], &r.steps[later]
	if first.Parent != second.Parent || first.Type != second.Type || r.details[later].instruction == nil ||
		r.details[call].isConcurrentWith(&r.details[later]) {
		return false
	}
	instruction := r.details[later].instruction
	if instruction.FanoutAll && first.To != second.To {
		return false
	}
	areCaptured := first.Event != nil && second.Event != nil
	earlier := r.describeFailure(later, &receivedFailure{step: r.findFailure(call), sender: call})
	isSilentRetry := instruction == r.details[call].instruction && (first.Aborted || lattice.IsRetry(r.details[later].iteration)) // no rule shows it
	if !isSilentRetry && r.library.SendsRegardless(r.details[first.Parent].receiver.Handler, instruction, &earlier) {
		return areCaptured && slices.Equal(first.Event.Fields, second.Event.Fields) && (first.To == second.To || hasArbitraryField(instruction, second.Event))
	}
	for _, binding := range instruction.Bindings {
		if r.changesRequest(call, later, &binding) {
			return false
		}
	}
	return !areCaptured || first.To != second.To || !slices.ContainsFunc(instruction.InstanceFields, func(field int) bool {
		return haveDifferentValues(first.Event, second.Event, field) &&
			!r.isAttemptParameter(call, later, field, first.Event.Fields[field].Number, second.Event.Fields[field].Number)
	})
}

// hasArbitraryField reports whether event, a message of call, has a field that is neither a variable nor one of a few constants.
// Two messages with one such value concern the same item, whatever their receivers.
func hasArbitraryField(call *program.Instruction, event *wire.Event) bool {
	for field, value := range event.Fields {
		isBound := slices.ContainsFunc(call.Bindings, func(binding program.Binding) bool {
			return binding.Field == field && (binding.Source != 0 || !binding.Fresh)
		})
		if value.Present && !isBound && !slices.Contains(call.InstanceFields, field) {
			return true
		}
	}
	return false
}

// changesRequest reports whether the later of two calls asks for something else in the field of binding: another key,
// or another of a few constants. A parameter of the attempt and a field with arbitrary values, such as a time, may differ.
func (r *replayer) changesRequest(call, later int, binding *program.Binding) bool {
	first, second := r.steps[call].Event, r.steps[later].Event
	var before, after uint64
	switch {
	case first == nil || second == nil:
		var isBeforeKnown, isAfterKnown bool
		before, isBeforeKnown = r.library.FindConstant(r.details[call].instruction, binding.Field)
		after, isAfterKnown = r.library.FindConstant(r.details[later].instruction, binding.Field)
		if !isBeforeKnown || !isAfterKnown || before == after {
			return false
		}
	case !haveDifferentValues(first, second, binding.Field):
		return false
	case binding.Slot != program.NoSlot:
		return true
	default:
		before, after = first.Fields[binding.Field].Number, second.Fields[binding.Field].Number
	}
	return binding.Source != 0 && !r.isAttemptParameter(call, later, binding.Field, before, after)
}

// isAttemptParameter reports whether field, whose constant changes from before in call to after in later, describes the
// attempt, like a counter or a timeout, and not the request. A value with a name is a request. So is one that first attempts
// also have, if the repetition always has it. So is a small or adjacent value that the repetition has whatever the value of the first
// attempt, since a counter starts at one value. Any other that only repetitions have is a parameter if the activation then reports
// success. If none of this shows, it is a parameter if it counts or doubles.
func (r *replayer) isAttemptParameter(call, later, field int, before, after uint64) bool {
	const (
		minBackoffValue = 10   // smaller values are more often constants than durations
		minRequestShare = 0.05 // a lower share of the first attempts may be misaligned repetitions
	)
	first, repetition := r.details[call].instruction, r.details[later].instruction
	if r.library.Model.Types[repetition.Type].Fields[field].ValueNames != nil {
		return false
	}
	isFirstAttemptValue, doFirstAttemptsVary := first == repetition, false
	for _, binding := range first.Bindings {
		for value, share := range r.library.ValueDistributions[binding.Source].Shares {
			if binding.Field == field && share >= minRequestShare {
				isFirstAttemptValue, doFirstAttemptsVary = isFirstAttemptValue || value == after, doFirstAttemptsVary || value != before
			}
		}
	}
	isAdjacent := after == before+1 || after+1 == before
	if _, isConstant := r.library.FindConstant(repetition, field); isConstant && first != repetition &&
		(isFirstAttemptValue || doFirstAttemptsVary && (isAdjacent || after < minBackoffValue)) {
		return false
	}
	return !isFirstAttemptValue && r.reportsSuccessAfter(later) || isAdjacent || after == 2*before && before >= minBackoffValue
}

// reportsSuccessAfter reports whether the activation that sent the step at index later replies, and sends no failure.
func (r *replayer) reportsSuccessAfter(index int) bool {
	activation := r.steps[index].Parent
	return r.details[activation].reply > index &&
		!slices.ContainsFunc(r.steps[index:], func(step Step) bool { return step.Parent == activation && step.Failure })
}

// listReceivedFailures returns the failures that can have caused a failure step, the earliest first.
func (r *replayer) listReceivedFailures(index int) (receivedFailures []receivedFailure) {
	activation := r.steps[index].Parent
	for earlier := activation + 1; earlier < index; earlier++ {
		step, more := &r.steps[earlier], &r.details[earlier]
		if step.Parent != activation || step.Recovered || more.instruction == nil ||
			more.isConcurrentWith(&r.details[index]) && !r.mayReactToConcurrentCall(index, earlier) {
			continue
		}
		next := receivedFailure{step: r.findFailure(earlier), sender: earlier, time: step.SendTime}
		switch {
		case step.Failure:
			next.step = earlier
		case next.step == NoStep:
			continue
		case step.TimedOut:
			next.time = r.estimateExpiry(earlier)
		case step.IsUnsent:
			next.time = r.findAbortTime(earlier)
		case more.reply != NoStep:
			next.time = r.steps[more.reply].ReceiveTime
		}
		// Without a known reaction to an abort, an activation that outlasted the call's timeout may have missed it.
		if expiry := step.SendTime + more.instruction.Timeout.Nanoseconds(); step.Aborted && more.instruction.Timeout > 0 &&
			more.instruction.FindOutcome(program.Aborted) == nil && expiry <= r.steps[index].SendTime {
			next.latestTime = expiry + receiveJitter
		} else if step.Aborted && more.instruction.Operation == program.Send { // nothing awaits an event
			next.latestTime = r.steps[index].SendTime
		}
		receivedFailures = append(receivedFailures, next)
	}
	// Nothing awaits an event, so its refusal counts only if no call has failed.
	isEvent := func(next receivedFailure) bool {
		return r.steps[next.step].Aborted && r.details[next.sender].instruction.Operation == program.Send
	}
	if slices.ContainsFunc(receivedFailures, func(next receivedFailure) bool { return r.details[next.sender].instruction.Operation == program.Call }) {
		receivedFailures = slices.DeleteFunc(receivedFailures, isEvent)
	}
	for _, joined := range r.joins {
		hasFailed := joined.outcome == program.Timeout || joined.outcome == program.Aborted ||
			joined.outcome >= 0 && r.library.Model.Types[joined.outcome].Failure
		if hasFailed && joined.activation == activation && joined.position <= index {
			receivedFailures = append(receivedFailures, receivedFailure{
				step:   NoStep,
				sender: NoStep,
				shared: joined.move,
				time:   r.steps[joined.position-1].ReceiveTime,
			})
		}
	}
	slices.SortStableFunc(receivedFailures, func(a, b receivedFailure) int { return cmp.Compare(a.time, b.time) })
	for position := range receivedFailures {
		next := &receivedFailures[position]
		earlier := r.describeFailure(index, next)
		next.Dependence = r.library.EstimateDependence(r.details[activation].receiver.Handler, r.details[index].instruction, &earlier)
	}
	return receivedFailures
}

// mayReactToConcurrentCall reports whether the step at index is a reply that follows the reply to call, and that a mined rule has at the start of
// a parallel branch. The models of earlier releases have that form for a reply at the first failure of parallel calls.
func (r *replayer) mayReactToConcurrentCall(index, call int) bool {
	step, instruction, reply := &r.steps[index], r.details[index].instruction, r.details[call].reply
	return instruction.Operation == program.Reply && r.details[step.Parent].receiver.Mined &&
		reply != NoStep && r.steps[reply].ReceiveTime <= step.SendTime &&
		!slices.ContainsFunc(r.details[step.Parent+1:index], func(other stepDetail) bool {
			return other.instruction != nil && other.instruction.SharesForkWith(instruction) && !other.instruction.IsConcurrentWith(instruction)
		})
}

// leaveTogether reports whether two steps are calls of one fanout whose order the tap does not show.
func (r *replayer) leaveTogether(a, b int) bool {
	instruction := r.details[a].instruction
	return instruction.FanoutAll && instruction.Spread.Median <= maxAtomicSpread && r.details[b].instruction == instruction &&
		r.steps[a].Parent == r.steps[b].Parent && r.details[a].iteration == r.details[b].iteration
}

// estimateSendTime returns when the timeout of a call started. A tap only delays a packet, so the calls that leave
// together do so at the time of the first captured one. They are 1 ns apart, in the order of the peers.
func (r *replayer) estimateSendTime(call int) int64 {
	step := &r.steps[call]
	if !r.leaveTogether(call, call) {
		return step.SendTime
	}
	earliest, earliestCaptured := step.SendTime, int64(math.MaxInt64)
	for index := step.Parent + 1; index < len(r.steps); index++ {
		if other := &r.steps[index]; r.leaveTogether(call, index) {
			earliest = min(earliest, other.SendTime)
			if other.Event != nil && other.Event.Uncertainty == 0 {
				earliestCaptured = min(earliestCaptured, other.SendTime)
			}
		}
	}
	if earliestCaptured != math.MaxInt64 {
		earliest = earliestCaptured
	}
	peers := r.details[step.Parent].receiver.Targets[r.details[call].instruction.Index].Peers
	return earliest + int64(slices.Index(peers, step.To))
}

// linkCause chooses the cause of a failure that was sent on this host, whose fields have the given values where
// those are present. It returns the likelihood of the values.
func (r *replayer) linkCause(index int, fields []wire.Value) float64 {
	step, link := &r.steps[index], &r.details[index].causeLink
	*link = causeLink{isLinked: true, probability: 1, alternativeCause: NoStep}
	receivedFailures := r.listReceivedFailures(index)
	isTriggerFailure := r.steps[step.Parent].Failure
	switch {
	case len(receivedFailures) > 0:
	case isTriggerFailure:
		step.Cause = step.Parent
		return unknownValueLikelihood
	default:
		return r.linkOwnOrigin(index, fields)
	}
	// The step itself is one more candidate, or the trigger if that is a failure.
	own := receivedFailure{step: index, sender: index, weight: r.weighOrder(receivedFailures)}
	if isTriggerFailure {
		own.step = step.Parent
	}
	priorTotal := own.weight
	if own.weight > 0 {
		own.weight = float64(own.weight * r.weighOwnFields(index, r.selectCopiedFields(index, fields)))
	}
	total := own.weight
	for position := range receivedFailures {
		next := &receivedFailures[position]
		priorTotal += next.weight
		next.weight = float64(next.weight * r.weighCopiedFields(index, next, fields))
		total += next.weight
	}
	if own.weight > 0 {
		receivedFailures = append(receivedFailures, own)
	}
	slices.SortStableFunc(receivedFailures, func(a, b receivedFailure) int { return cmp.Compare(b.weight, a.weight) })
	if len(receivedFailures) > 1 {
		link.alternativeCause = receivedFailures[1].step
		link.alternativeProbability = receivedFailures[1].weight / total
	}
	if receivedFailures[0].step == index {
		link.probability = 1
		likelihood := r.linkOwnOrigin(index, fields)
		link.probability = min(link.probability, own.weight/total)
		return likelihood
	}
	step.Cause, link.probability = receivedFailures[0].step, receivedFailures[0].weight/total
	if step.Cause != step.Parent && !receivedFailures[0].isFatal() {
		link.probability = min(link.probability, approximateConfidence) // the profile does not tell the earlier calls apart
	}
	if shared := receivedFailures[0].shared; shared != nil {
		step.SharedCause = shared.shared
		if shared.shared == nil {
			link.probability = min(link.probability, unknownConfidence) // the origin is hidden in another run
		} else if !shared.shared.Outbound || shared.shared.Failure {
			link.probability = min(link.probability, approximateConfidence) // only its time names the leader of a hidden call
		}
	}
	likelihood := total / priorTotal
	if likelihood <= mismatchLikelihood && step.Event != nil && r.hasWireOrigin(index) {
		link.probability = min(link.probability, unknownConfidence) // the fields name a failure that the run lacks
	}
	return likelihood
}

// linkOwnOrigin is linkCause for a failure that originates in its sender.
func (r *replayer) linkOwnOrigin(index int, fields []wire.Value) float64 {
	link := &r.details[index].causeLink
	if r.followsUnexplainedSilence(index) {
		link.probability = weakGuessConfidence
	}
	if r.details[index].instruction.IsReaction {
		link.probability = unknownConfidence // the run probably lacks the failure that it reacts to
	}
	return r.weighOwnFields(index, fields)
}

// selectCopiedFields returns the values of fields that weighCopiedFields counts.
func (r *replayer) selectCopiedFields(index int, fields []wire.Value) []wire.Value {
	selected := make([]wire.Value, len(fields))
	for _, binding := range r.details[index].instruction.Bindings {
		if isCopiedFromReply(&binding) && binding.Field < len(fields) {
			selected[binding.Field] = fields[binding.Field]
		}
	}
	return selected
}

func isCopiedFromReply(binding *program.Binding) bool {
	return binding.Slot != program.NoSlot && binding.Slot < program.LocalSlots && !binding.Fresh
}

// followsUnexplainedSilence reports whether an unprofiled failure was captured so long after the previous step of its
// activation that a hidden call, which the rule lacks, may have failed in between.
func (r *replayer) followsUnexplainedSilence(index int) bool {
	step := &r.steps[index]
	handler := r.details[step.Parent].receiver
	if step.Event == nil || handler == nil || r.details[index].instruction.IsProfiled {
		return false
	}
	return step.SendTime-r.steps[index-1].ReceiveTime > max(silenceFactor*handler.Duration.Nanoseconds(), minSilence)
}

// hasWireOrigin reports whether the chain of causes from a step ends at a received message.
func (r *replayer) hasWireOrigin(index int) bool {
	return r.details[r.findOrigin(index)].instruction == nil
}

// weighOrder gives each receivedFailure its weight by dependence and time. It returns the weight of the alternative that
// the activation tolerated them all.
func (r *replayer) weighOrder(receivedFailures []receivedFailure) float64 {
	firstFatal := slices.IndexFunc(receivedFailures, receivedFailure.isFatal)
	toleratedShare, baseline := 1.0, 1.0
	for position := range receivedFailures {
		next := &receivedFailures[position]
		odds := toleratedShare
		if firstFatal >= 0 && position > firstFatal {
			odds = max(odds, r.estimateOvertakeOdds(&receivedFailures[firstFatal], next))
		}
		next.weight = float64(odds * next.Strength)
		toleratedShare, baseline = float64(toleratedShare*(1-next.Strength)), min(baseline, next.Baseline)
	}
	return float64(toleratedShare * baseline)
}

// estimateOvertakeOdds returns the odds that the activation propagates later rather than first.
func (r *replayer) estimateOvertakeOdds(first, later *receivedFailure) float64 {
	if first.shared != nil || later.shared != nil || !r.details[first.sender].isConcurrentWith(&r.details[later.sender]) {
		return laterFailureOdds
	}
	if first.latestTime != 0 && later.time <= first.latestTime {
		return missedAbortOdds
	}
	if r.steps[first.step].TimedOut && r.steps[later.step].TimedOut && r.leaveTogether(first.sender, later.sender) {
		return laterPeerOdds
	}
	spread := float64(r.estimateTimeError(first) + r.estimateTimeError(later))
	distance := float64(later.time-first.time) / spread
	squared := float64(distance * distance)
	return max(1/(1+distance+squared+float64(squared*squared)), laterFailureOdds)
}

// estimateTimeError returns the typical error of the time at which an activation took in a failure.
func (r *replayer) estimateTimeError(next *receivedFailure) int64 {
	if step := &r.steps[next.step]; step.TimedOut {
		// A timeout that only failures have revealed can be the sum of several attempts, of which a blocked flow shows at most the first.
		if call := r.details[next.step].instruction; call.Timeout == 0 || call.IsTimeoutRevealed && (step.Event == nil || step.Event.ID.Flow.Transport == wire.TCP) {
			return next.time - step.SendTime + receiveJitter
		}
	}
	if event := r.steps[next.step].Event; event != nil {
		return event.Uncertainty + receiveJitter
	}
	if r.steps[next.step].TimedOut {
		return r.details[next.sender].instruction.Delay.Median.Nanoseconds() + receiveJitter
	}
	anchor := r.steps[next.sender].SendTime - r.details[next.sender].instruction.Delay.Median.Nanoseconds()
	for index := next.sender + 1; index < next.step; index++ {
		if step := &r.steps[index]; step.Event != nil && step.SendTime <= next.time {
			anchor = max(anchor, step.SendTime)
		}
	}
	return max(next.time-anchor, 0)/3 + receiveJitter
}

// weighOwnFields returns the likelihood of the given field values for a failure that originates in its sender.
func (r *replayer) weighOwnFields(index int, fields []wire.Value) float64 {
	likelihood := 1.0
	for field, value := range fields {
		if !value.Present {
			continue
		}
		share := unknownValueLikelihood
		for _, binding := range r.details[index].instruction.Bindings {
			if distribution := &r.library.ValueDistributions[binding.Source]; binding.Field == field && binding.Source != 0 {
				share = float64(distribution.WeighValue(value.Number, unknownValueLikelihood)) * unknownValueLikelihood
				isCode := distribution.Unseen < maxCodeUnseenShare && binding.Slot < program.LocalSlots
				if isCode && distribution.Shares[value.Number] == 0 || distribution.IsForeign(value.Number) {
					r.details[index].probability = unknownConfidence // the code names a fault that this step never had
				}
			}
		}
		likelihood = float64(likelihood * share)
	}
	return likelihood
}

// weighCopiedFields returns the likelihood of the given field values of a failure step, if it propagates source.
// Only the fields that the activation copies from replies count.
func (r *replayer) weighCopiedFields(index int, source *receivedFailure, fields []wire.Value) float64 {
	var outcome *program.Outcome
	if source.step != source.sender {
		outcome = r.details[source.sender].instruction.FindOutcome(r.steps[source.step].Type)
	}
	likelihood := 1.0
	var sourceFields []wire.Value // what fields implies for a hidden source
	for _, binding := range r.details[index].instruction.Bindings {
		if !isCopiedFromReply(&binding) || binding.Field >= len(fields) || !fields[binding.Field].Present {
			continue
		}
		position := -1
		if outcome != nil {
			position = slices.IndexFunc(outcome.Bindings, func(received program.Binding) bool { return received.Slot == binding.Slot })
		}
		if position < 0 {
			likelihood = float64(likelihood * unknownValueLikelihood)
			continue
		}
		field, event := outcome.Bindings[position].Field, r.steps[source.step].Event
		switch {
		case event == nil:
			if sourceFields == nil {
				sourceFields = make([]wire.Value, r.countFields(&r.steps[source.step]))
			}
			sourceFields[field] = fields[binding.Field]
		case field >= len(event.Fields) || !event.Fields[field].Present:
			likelihood = float64(likelihood * unknownValueLikelihood)
		case event.Fields[field].Number != fields[binding.Field].Number:
			likelihood = float64(likelihood * max(1-float64(binding.MatchProbability), mismatchLikelihood) * unknownValueLikelihood)
		}
	}
	if sourceFields != nil {
		likelihood = float64(likelihood * r.linkCause(source.step, sourceFields))
	}
	return likelihood
}

// haveDifferentValues reports whether two messages of one type both have a field, with different values.
func haveDifferentValues(a, b *wire.Event, field int) bool {
	return field < min(len(a.Fields), len(b.Fields)) && a.Fields[field].Present && b.Fields[field].Present &&
		a.Fields[field].Number != b.Fields[field].Number
}
