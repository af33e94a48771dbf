package mine

import (
	"iter"
	"slices"

	"kilntrace/internal/model"
	"kilntrace/internal/model/learn/align"
	"kilntrace/internal/model/learn/profile"
)

const (
	maxRepairRounds  = 8
	maxRepairWork    = 5_000_000 // in units of align.Result.Work; about a second
	repairSampleSize = 48
)

// Repair edits rule.Steps, one step at a time, while that lets more of unparsed parse. Except for an
// inferred timeout, an edit only adds paths. triggers holds all activations of the rule.
func Repair(environment *align.Environment, rule *model.Rule, triggers, unparsed []*profile.Message, timeouts Timeouts) {
	r := repairer{detector: newFanoutDetector(environment, triggers), timeouts: timeouts}
	for round, work := 0, 0; round < maxRepairRounds && work < maxRepairWork && len(unparsed) > 0; round++ {
		sample := unparsed[:min(len(unparsed), repairSampleSize)]
		r.listMessages(sample)
		bestCount := 0
		bestCost := 0.0
		trial := *rule
		for edited := range r.listEdits(rule.Steps) {
			trial.Steps = edited
			result := environment.Align(&trial, sample)
			paths, cost := result.Paths, 0.0
			for _, path := range paths {
				cost += path.Cost
			}
			if len(paths) > bestCount || len(paths) == bestCount && cost < bestCost {
				rule.Steps = trial.Steps
				bestCount = len(paths)
				bestCost = cost
			}
			work += result.Work + len(rule.Steps)
			if work >= maxRepairWork {
				break
			}
		}
		if bestCount == 0 {
			return
		}
		unparsed = environment.Align(rule, unparsed).Unparsed
	}
}

type repairer struct {
	detector     *fanoutDetector
	timeouts     Timeouts
	signatures   []signature        // of the messages of the unparsed activations
	maxCounts    map[signature]int  // the most actions of a signature in one of them
	fanouts      map[signature]bool // whether one of them sends a signature to all peers
	hasOpenCalls map[signature]bool // whether one of them has a call of a signature without a reply
	canOmitReply bool               // one of them ends without a reply
}

func (r *repairer) listMessages(triggers []*profile.Message) {
	r.signatures = nil
	r.maxCounts = map[signature]int{}
	r.fanouts = map[signature]bool{}
	r.hasOpenCalls = map[signature]bool{}
	r.canOmitReply = slices.ContainsFunc(triggers, r.detector.environment.EndsWithoutReply)
	for _, trigger := range triggers {
		counts := map[signature]int{}
		for _, group := range r.detector.groupMessages(trigger) {
			key := computeSignature(group[0])
			r.fanouts[key] = r.fanouts[key] || r.detector.isFanout(group)
			r.hasOpenCalls[key] = r.hasOpenCalls[key] ||
				slices.ContainsFunc(group, func(call *profile.Message) bool { return !call.IsAnswered() })
			counts[key]++
			if r.maxCounts[key] == 0 {
				r.signatures = append(r.signatures, key)
			}
			r.maxCounts[key] = max(r.maxCounts[key], counts[key])
		}
	}
}

// listEdits yields each copy of steps that differs from it by one edit. Copies share unedited subtrees.
func (r *repairer) listEdits(steps []model.Step) iter.Seq[[]model.Step] {
	return func(yield func([]model.Step) bool) {
		for index := range steps {
			for replacement := range r.listReplacements(steps[index]) {
				if !yield(slices.Concat(steps[:index], []model.Step{replacement}, steps[index+1:])) {
					return
				}
			}
		}
		for index := range len(steps) + 1 {
			for _, inserted := range r.listInsertions() {
				if !yield(slices.Concat(steps[:index], []model.Step{inserted}, steps[index:])) {
					return
				}
			}
		}
	}
}

// listInsertions returns an optional step for each message; a reply is followed by a return.
func (r *repairer) listInsertions() (insertions []model.Step) {
	for _, key := range r.signatures {
		step := key.makeStep()
		step.FanoutAll, step.Timeout = r.fanouts[key], r.timeouts[key]
		if key.operation == model.Reply {
			insertions = append(insertions, MakeOptional(step, model.Step{Operation: model.Return}))
		} else {
			insertions = append(insertions, MakeOptional(step))
		}
	}
	if r.canOmitReply {
		insertions = append(insertions, MakeOptional(model.Step{Operation: model.Return}))
	}
	return insertions
}

func (r *repairer) listReplacements(step model.Step) iter.Seq[model.Step] {
	return func(yield func(model.Step) bool) {
		for _, generalized := range r.generalizeStep(step) {
			if !yield(generalized) {
				return
			}
		}
		for index, sequence := range step.ListSequences() {
			for steps := range r.listEdits(*sequence) {
				edited := step
				edited.Cases, edited.Branches = slices.Clone(step.Cases), slices.Clone(step.Branches)
				*edited.ListSequences()[index] = steps
				if !yield(edited) {
					return
				}
			}
		}
	}
}

func computeStepSignature(step *model.Step) signature {
	return signature{step.Operation, step.Message, step.To}
}

// generalizeStep returns the variants of step itself: a longer loop, another parallel branch, a timeout,
// a fanout, a repetition or an omission.
func (r *repairer) generalizeStep(step model.Step) (variants []model.Step) {
	switch key := computeStepSignature(&step); step.Operation {
	case model.Loop:
		for inner := range model.WalkSteps(step.Branches[0]) {
			step.MaxIterations = min(max(step.MaxIterations, r.maxCounts[computeStepSignature(inner)]), model.MaxLoopIterations)
		}
		return []model.Step{step}
	case model.Parallel:
		for _, inserted := range r.listInsertions() {
			variants = append(variants, model.Step{
				Operation: model.Parallel,
				Branches:  slices.Concat(step.Branches, [][]model.Step{{inserted}}),
			})
		}
	case model.Call, model.Send:
		corrected := step
		corrected.FanoutAll = step.FanoutAll || r.fanouts[key] && step.Sharing == nil
		if r.timeouts[key] > 0 {
			corrected.Timeout = r.timeouts[key]
		}
		variants = append(variants, corrected, MakeOptional(step))
		variants = append(variants, r.listErrorCases(corrected)...)
		if count := min(r.maxCounts[key], model.MaxLoopIterations); count > 1 {
			variants = append(variants, model.Step{Operation: model.Loop, MaxIterations: count, Branches: [][]model.Step{{step}}})
		}
	}
	return variants
}

// listErrorCases returns the variants of a call with one more case, for a timeout or an abort: a copy of
// another case, or a reply or nothing followed by a return.
func (r *repairer) listErrorCases(call model.Step) (variants []model.Step) {
	var bodies [][]model.Step
	for _, existing := range call.Cases {
		bodies = append(bodies, existing.Steps)
	}
	for _, insertion := range r.listInsertions() {
		if body := insertion.Branches[1]; body[len(body)-1].Operation == model.Return {
			bodies = append(bodies, body)
		}
	}
	for _, outcome := range []string{model.TimeoutOutcome, model.AbortedOutcome} {
		if call.Operation != model.Call || call.FindCase(outcome) != nil || !r.hasOpenCalls[computeStepSignature(&call)] {
			continue
		}
		for _, body := range bodies {
			variant := call
			variant.Cases = slices.Concat(call.Cases, []model.Case{{When: outcome, Steps: model.CloneSteps(body)}})
			variants = append(variants, variant)
		}
	}
	return variants
}
