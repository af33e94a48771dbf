package program

import (
	"cmp"
	"math"
	"slices"

	"kilntrace/internal/model"
	"kilntrace/internal/model/wire"
)

// A handler can ignore a failure that it takes in, and then fail for a reason of its own. A failure message depends on
// a failed call if it lies in a case of that call, or if the profile passes the choices between them more often after
// such a failure than without one.

// guard is a choice on the way to a message.
type guard struct {
	start     int    // the Index of the first message in or after the choice
	branches  []bool // those that lead to the message
	decisions []model.Decision
}

// tally counts the profiled activations that reached some guards, and those that passed them.
type tally struct{ passed, total float64 }

// Dependence says how a failure message relates to one earlier failure of its activation.
type Dependence struct {
	// Strength is the probability that the earlier failure makes the handler send the message, and Baseline the
	// probability that the handler sends it otherwise.
	Strength, Baseline float64
}

// EarlierFailure is a failure that an activation took in or sent.
type EarlierFailure struct {
	Instruction *Instruction // the failed call, or the step that sent the failure
	Outcome     wire.TypeIndex
	// NextIndex is the Index of the activation's next message, after which Outcome is not the context of a decision.
	NextIndex int
}

// findGuards sets Instruction.guards and Instruction.enclosingCall in block, whose first message has the Index next. It
// returns the Index of the message after block.
func findGuards(steps []model.Step, block []Instruction, guards []guard, enclosingCall *Instruction, next int) int {
	for index := range block {
		step, instruction, start := &steps[index], &block[index], next
		if instruction.Operation <= Reply {
			instruction.guards, instruction.enclosingCall = guards, enclosingCall
			next++
		}
		for position, callCase := range step.Cases {
			next = findGuards(callCase.Steps, instruction.Branches[position], guards, instruction, next)
		}
		addGuard := func(leadsOn func(branch int) bool) []guard {
			added := guard{start: start, decisions: step.Decisions}
			for branch := range step.Branches {
				added.branches = append(added.branches, leadsOn(branch))
			}
			if instruction.Operation != Choice || !slices.Contains(added.branches, false) {
				return guards
			}
			return append(slices.Clip(guards), added)
		}
		for position, branch := range step.Branches {
			inner := addGuard(func(other int) bool { return other == position })
			next = findGuards(branch, instruction.Branches[position], inner, enclosingCall, next)
		}
		guards = addGuard(func(branch int) bool { return !exitsWithoutFailure(instruction.Branches[branch]) })
	}
	return next
}

func exitsWithoutFailure(block []Instruction) bool {
	return len(block) > 0 && block[len(block)-1].Operation == Return && !sendsFailure(block)
}

// countRecoveries returns about how many profiled activations repeated a failed call with success.
func (l *Library) countRecoveries(steps []model.Step) (count int) {
	failureCounts := map[string]int{} // by the type of the call
	for step := range model.WalkSteps(steps) {
		for _, context := range step.Decisions {
			if context.Iteration > 1 && l.findFailureState(context.Failed, l.findType(context.Previous)) == hasFailedEarlier {
				count += context.Counts[0]
			}
		}
		earlierCount := failureCounts[step.Message]
		for _, outcome := range step.Outcomes {
			if l.IsFailureOutcome(l.findType(outcome.Reply)) {
				failureCounts[step.Message] += outcome.Count
			} else {
				recoveredCount := min(outcome.Count, earlierCount)
				count, earlierCount = count+recoveredCount, earlierCount-recoveredCount
				failureCounts[step.Message] -= recoveredCount
			}
		}
	}
	return count
}

// IsFailureOutcome reports whether outcome is a failure type, Timeout or Aborted.
func (l *Library) IsFailureOutcome(outcome wire.TypeIndex) bool {
	return l.findFailureState(true, outcome) == hasJustFailed
}

// count returns the tally of the contexts that matches accepts.
func (g *guard) count(matches func(context *model.Decision) bool) (result tally) {
	for index := range g.decisions {
		if context := &g.decisions[index]; matches(context) {
			for branch, count := range context.Counts {
				result.total += float64(count)
				if g.branches[branch] {
					result.passed += float64(count)
				}
			}
		}
	}
	return result
}

// appendGuard extends t by the tally of a later guard. A guard without a profiled case changes nothing.
func (t *tally) appendGuard(later tally) {
	switch {
	case t.total == 0:
		*t = later
	case later.total > 0:
		t.passed = float64(t.passed*later.passed) / later.total
	}
}

// countBaseline returns the tally of the activations in which no call has failed.
func (l *Library) countBaseline(handler *Handler, guards []guard) (result tally) {
	isTriggerFailure := l.Model.Types[handler.Trigger].Failure
	for index := range guards {
		result.appendGuard(guards[index].count(func(context *model.Decision) bool {
			return context.Failed == isTriggerFailure && !l.IsFailureOutcome(l.findType(context.Previous))
		}))
	}
	return result
}

// countAfter returns the tally of the activations that had such a failure, and whether it includes recovered ones.
func (l *Library) countAfter(earlier *EarlierFailure, guards []guard) (result tally, hasRecoveries bool) {
	isCall := earlier.Instruction.Operation == Call
	for index := range guards {
		var counted tally
		state := hasFailedEarlier
		if guards[index].start <= earlier.NextIndex {
			state = hasJustFailed
			counted = guards[index].count(func(context *model.Decision) bool {
				return (context.Failed || !isCall) && l.findType(context.Previous) == earlier.Outcome
			})
		}
		if counted.total == 0 && isCall {
			counted = guards[index].count(func(context *model.Decision) bool {
				return l.findFailureState(context.Failed, l.findType(context.Previous)) == state
			})
		}
		result.appendGuard(counted)
		// The context after a parallel step is its earliest failure, also if a retry recovered that.
		hasRecoveries = hasRecoveries || isCall && (state == hasFailedEarlier || len(earlier.Instruction.threads) > 0)
	}
	return result, hasRecoveries
}

// listGuardsAfter returns the guards of i that an activation passes after it has sent earlier.
func (i *Instruction) listGuardsAfter(earlier *Instruction) []guard {
	if earlier.Index >= i.Index { // in an earlier iteration
		return i.guards
	}
	first := slices.IndexFunc(i.guards, func(g guard) bool { return g.start > earlier.Index })
	if first < 0 {
		return nil
	}
	return i.guards[first:]
}

// EstimateDependence returns how failure, a message of handler, depends on an earlier failure that no retry recovered.
func (l *Library) EstimateDependence(handler *Handler, failure *Instruction, earlier *EarlierFailure) Dependence {
	if failure.HasUnknownType() {
		return estimateUnprofiledDependence(earlier)
	}
	if !failure.Failure {
		return l.estimateByValue(handler, failure, earlier)
	}
	guards := failure.listGuardsAfter(earlier.Instruction)
	isEnclosed := earlier.Instruction.Encloses(failure)
	if call := failure.enclosingCall; call != nil && call.Index > earlier.Instruction.Index &&
		earlier.Instruction.Operation == Call && (len(guards) == 0 || guards[0].start > call.Index) &&
		(!isEnclosed || handler.isFallback(call, earlier.Instruction) && call.failsOnlyAfterFailure(failure)) {
		return Dependence{Strength: toleratedFailureOdds, Baseline: 1} // it reacts to a later call
	}
	if len(guards) == 0 {
		return estimateUnguarded(failure, earlier.Instruction)
	}
	baseline := l.countBaseline(handler, guards)
	after, hasRecoveries := l.countAfter(earlier, guards)
	if sole, isCounted := handler.countSoleFailures(earlier); isCounted && !earlier.Instruction.SharesForkWith(failure) {
		after, hasRecoveries = sole, false
	}
	toleratedCount := after.total - after.passed
	if hasRecoveries {
		// A recovered failure says nothing, whether or not the handler then failed by itself.
		recoveredCount := min(float64(handler.recoveryCount), after.total)
		ownCount := float64(recoveredCount*baseline.passed) / max(baseline.total, 1)
		toleratedCount = max(toleratedCount-(recoveredCount-ownCount), 0)
		after.passed = max(after.passed-ownCount, 0)
		if noise := float64(3 * math.Sqrt(ownCount)); toleratedCount <= noise {
			toleratedCount, after.passed = 0, max(after.passed-noise, 0)
		}
	}
	if toleratedCount <= float64(maxMisalignedShare*after.passed) {
		return estimateUncontradicted(baseline.passed/max(baseline.total, 1), after.passed)
	}
	if baseline.total == 0 && isEnclosed {
		baseline = l.countOwnFailures(handler, failure.Type)
	}
	return estimateExcess(baseline, tally{after.passed, after.passed + toleratedCount})
}

// countSoleFailures returns the tally of the activations in which only the call of earlier failed: with the same outcome, or else with any. A call that
// never failed alone is taken to be like the mandatory ones beside it. isCounted is false unless the model has such tallies for its parallel step.
func (h *Handler) countSoleFailures(earlier *EarlierFailure) (result tally, isCounted bool) {
	call := earlier.Instruction
	if outcome := call.FindOutcome(earlier.Outcome); outcome != nil && outcome.soleFailures.total > 0 {
		return outcome.soleFailures, true
	}
	var mandatory tally
	for _, other := range h.Messages {
		for _, outcome := range other.Outcomes {
			counted := outcome.soleFailures
			if counted.total == 0 || call.Operation != Call || !other.SharesForkWith(call) {
				continue
			}
			if isCounted = true; other == call {
				result = tally{result.passed + counted.passed, result.total + counted.total}
			} else if counted.passed == counted.total {
				mandatory = tally{mandatory.passed + counted.passed, mandatory.total + counted.total}
			}
		}
	}
	return cmp.Or(result, mandatory), isCounted
}

// isFallback reports whether call, which lies in a case of first, is another call whose success can spare h a failure.
func (h *Handler) isFallback(call, first *Instruction) bool {
	return call.Type != first.Type && !slices.ContainsFunc(h.Messages[call.endIndex:first.endIndex], func(message *Instruction) bool {
		return message.Failure && message.enclosingCall == first && len(message.listGuardsAfter(first)) == 0 &&
			first.findCase(message) == first.findCase(call)
	})
}

// failsOnlyAfterFailure reports whether the case of the call i that holds failure is one for its failures, and some success of
// i avoids a failure. A miss of a cache, or a rollback, leaves the earlier failure as the cause.
func (i *Instruction) failsOnlyAfterFailure(failure *Instruction) bool {
	position, canSucceed := i.findCase(failure), false
	for _, outcome := range i.Outcomes {
		if !outcome.Failure && outcome.Case == position {
			return false
		}
		canSucceed = canSucceed || !outcome.Failure && (outcome.Case < 0 || !sendsFailure(i.Branches[outcome.Case]))
	}
	return canSucceed
}

// findCase returns the index of the case of the call i that encloses message.
func (i *Instruction) findCase(message *Instruction) int {
	var contains func(block []Instruction) bool
	contains = func(block []Instruction) bool {
		for index := range block {
			if &block[index] == message || slices.ContainsFunc(block[index].Branches, contains) {
				return true
			}
		}
		return false
	}
	return slices.IndexFunc(i.Branches, contains)
}

// estimateByValue is EstimateDependence for a message that only the value of a field makes a failure. The profile counts
// its successes and failures together, so the dependence shows only in the data flow, or in a branch of its own.
func (l *Library) estimateByValue(handler *Handler, failure *Instruction, earlier *EarlierFailure) Dependence {
	var received []Binding
	if outcome := earlier.Instruction.FindOutcome(earlier.Outcome); outcome != nil {
		received = outcome.Bindings
	}
	for _, sent := range failure.Bindings {
		isSource := func(source Binding) bool {
			return source.Slot != NoSlot && (source.Slot == sent.Slot || source.Slot == sent.KeySlot)
		}
		if len(l.Model.Types[failure.Type].Fields[sent.Field].FailureValues) > 0 && slices.ContainsFunc(received, isSource) {
			return Dependence{Strength: 1}
		}
	}
	guards := failure.listGuardsAfter(earlier.Instruction)
	if earlier.Instruction.Operation != Call || earlier.Instruction.Encloses(failure) ||
		len(guards) > 0 && l.countBaseline(handler, guards).passed == 0 {
		return Dependence{Strength: 1}
	}
	return estimateUncontradicted(1, 0)
}

// estimateUnguarded is EstimateDependence if no choice lies between earlier and failure.
func estimateUnguarded(failure, earlier *Instruction) Dependence {
	switch {
	case earlier.Operation != Call, earlier.Encloses(failure), earlier.hasOnlyFailed:
		return Dependence{Strength: 1}
	case len(failure.guards) == 0 && failure.enclosingCall == nil:
		return Dependence{Strength: toleratedFailureOdds, Baseline: 1} // the handler always sends it
	}
	return estimateUncontradicted(1, 0)
}

// estimateUncontradicted returns the dependence on a failure that the profile never shows as tolerated, and count times
// with the message. The handler sends that in ownShare of the activations without a failure.
func estimateUncontradicted(ownShare, count float64) Dependence {
	if ownShare == 0 {
		return Dependence{Strength: 1}
	}
	odds := float64(unprofiledToleranceOdds * raisePower(ownShare, count)) // that the message originates here
	return Dependence{Strength: ownShare / (ownShare + odds), Baseline: ownShare}
}

// estimateExcess returns the dependence on a failure that the profile shows as tolerated at times.
func estimateExcess(baseline, after tally) Dependence {
	ownShare := (baseline.passed + 0.5) / (baseline.total + 1)
	if baseline.passed == 0 { // an own fault is then as improbable as that chance put every case after a failure
		ownShare = float64(ownShare * raisePower(after.total/(after.total+baseline.total+1), after.passed))
	}
	// Only the excess beyond two standard errors counts, and a part of one standard error always remains possible.
	pooledShare := (baseline.passed + after.passed) / (baseline.total + after.total + 1)
	standardError := math.Sqrt(pooledShare/(baseline.total+1) + pooledShare/(after.total+1))
	excess := (after.passed+ownShare)/(after.total+1) - ownShare - (standardError + standardError)
	return Dependence{Strength: max(excess, math.Sqrt(ownShare/(after.total+1))/4), Baseline: ownShare}
}

// raisePower returns base to the integer part of exponent, or to 16 if that is less.
func raisePower(base, exponent float64) float64 {
	result := 1.0
	for range int(min(exponent, 16)) {
		result = float64(result * base)
	}
	return result
}

// countOwnFailures returns how many activations of handler sent a failure of the given type although no call had failed.
func (l *Library) countOwnFailures(handler *Handler, failureType wire.TypeIndex) (result tally) {
	for _, message := range handler.Messages {
		if message.Type == failureType && message.enclosingCall == nil {
			counted := l.countBaseline(handler, message.guards)
			result.passed, result.total = result.passed+counted.passed, max(result.total, counted.total)
		}
	}
	return result
}

// FailsAfterRepetition reports whether handler sends failure after an earlier one although a repetition of that call
// succeeds. The repetition is then no retry, but for instance a fail-safe command.
func (l *Library) FailsAfterRepetition(handler *Handler, failure *Instruction, earlier *EarlierFailure) bool {
	guards := failure.listGuardsAfter(earlier.Instruction)
	if len(guards) == 0 {
		return failure.Failure &&
			(failure.enclosingCall == earlier.Instruction || failure.enclosingCall == nil && earlier.Instruction.hasOnlyFailed)
	}
	baseline := l.countBaseline(handler, guards)
	after, _ := l.countAfter(earlier, guards)
	return handler.recoveryCount > 0 && after.total-after.passed < float64(handler.recoveryCount)/2 &&
		after.passed >= 2 && after.passed > after.total/2 && baseline.passed <= baseline.total/4
}
