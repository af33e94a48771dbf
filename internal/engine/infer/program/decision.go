package program

import (
	"cmp"
	"slices"
	"sort"

	"kilntrace/internal/engine/infer/logspace"
	"kilntrace/internal/model"
	"kilntrace/internal/model/wire"
)

// decision holds the branch scores of a choice or loop in one context.
type decision struct {
	previous  wire.TypeIndex
	iteration int
	scores    []logspace.Score
}

// decisionTable holds the profiled contexts, sorted by iteration, and the scores of all others.
type decisionTable struct {
	contexts []decision
	fallback []logspace.Score
	// afterTimeout, unless nil, replaces fallback after a timeout.
	afterTimeout []logspace.Score
}

// listContexts returns the contexts from the first one of iteration on.
func (t *decisionTable) listContexts(iteration int) []decision {
	if iteration <= 1 {
		return t.contexts
	}
	return t.contexts[sort.Search(len(t.contexts), func(index int) bool { return t.contexts[index].iteration >= iteration }):]
}

// ScoreBranches returns the log probability of each branch of a Choice, or of {exit, repeat} for a Loop,
// in the context that model.Decision describes.
func (i *Instruction) ScoreBranches(failed bool, previous wire.TypeIndex, iteration int) []logspace.Score {
	table := &i.decisions[i.library.findFailureState(failed, previous)]
	for _, context := range table.listContexts(iteration) {
		if context.iteration > iteration {
			break
		}
		if context.previous == previous && context.iteration == iteration {
			return context.scores
		}
	}
	if previous == Timeout && table.afterTimeout != nil {
		return table.afterTimeout
	}
	return table.fallback
}

// countIterations returns the number of iterations of a loop whose log probability under table falls below limit.
func countIterations(loop *Instruction, table *decisionTable, limit logspace.Score) int {
	iteration := 1
	for total := logspace.Score(0); iteration < loop.MaxIterations; iteration++ {
		repeat := logspace.Impossible
		for _, context := range table.listContexts(iteration) {
			if context.iteration > iteration {
				break
			}
			repeat = max(repeat, context.scores[1])
		}
		if !repeat.IsPossible() {
			repeat = table.fallback[1]
		}
		total += repeat
		if total < limit {
			break
		}
	}
	return iteration
}

// The failure states of an activation, each with its own decisionTable.
const (
	hasNotFailed = iota
	// hasFailedEarlier: it took in a failure, but its latest outcome is none.
	hasFailedEarlier
	hasJustFailed
	failureStates
)

func (l *Library) findFailureState(failed bool, previous wire.TypeIndex) int {
	switch {
	case !failed:
		return hasNotFailed
	case previous == Timeout || previous == Aborted || previous >= 0 && l.Model.Types[previous].Failure:
		return hasJustFailed
	}
	return hasFailedEarlier
}

// compileDecisions smooths the counts of each context toward those of all contexts with the same failure
// state, and these toward a prior in which failures propagate and rarely originate.
func (l *Library) compileDecisions(handler *Handler, step *model.Step, instruction *Instruction, followsFailure bool) {
	instruction.library = l
	for state := range instruction.decisions {
		var counted []model.Decision
		for _, context := range step.Decisions {
			if l.findFailureState(context.Failed, l.findType(context.Previous)) == state || l.Disabled[BranchContext] {
				counted = append(counted, context)
			}
		}
		prior := computePrior(instruction, state != hasNotFailed)
		pooled := make([]int, len(prior))
		for _, context := range counted {
			for branch, count := range context.Counts {
				pooled[branch] += count
			}
		}
		shared := smoothCounts(pooled, prior, 1)
		floors := make([]float64, len(prior))
		for branch := range floors {
			canOriginate := instruction.Operation == Choice && sendsFailure(instruction.Branches[branch])
			isTaken := slices.ContainsFunc(step.Decisions, func(d model.Decision) bool { return d.Counts[branch] > 0 })
			if canOriginate && state == hasNotFailed && pooled[branch] == 0 && (isTaken || followsFailure) {
				// The branch was taken only after a failure, or is the first to react to one, so that is probably its condition.
				shared[branch], canOriginate = shared[branch]*unconditionalExitShare, false
				for index := range instruction.Branches[branch] {
					message := &instruction.Branches[branch][index]
					message.MaxFaultScore, message.IsReaction = 0, message.Failure
				}
			}
			floors[branch] = shared[branch] / float64(pooled[branch]+1)
			if canOriginate && !handler.Mined {
				floors[branch] = max(floors[branch], minFailureProbability)
			}
		}
		table := &instruction.decisions[state]
		table.fallback = convertToScores(shared, floors)
		if handler.Mined && state == hasJustFailed {
			// A handler need not treat a timeout like the failure replies of its profile.
			mixed := make([]float64, len(prior))
			for branch := range mixed {
				mixed[branch] = (shared[branch] + prior[branch]) / 2
			}
			table.afterTimeout = convertToScores(mixed, floors)
		}
		if l.Disabled[BranchContext] {
			continue
		}
		for _, context := range counted {
			scores := convertToScores(smoothCounts(context.Counts, shared, 3), floors)
			table.contexts = append(table.contexts, decision{l.findType(context.Previous), context.Iteration, scores})
		}
		slices.SortStableFunc(table.contexts, func(a, b decision) int { return cmp.Compare(a.iteration, b.iteration) })
	}
	if instruction.Operation == Loop {
		body := instruction.Branches[0]
		instruction.IsAssumedRetry = handler.Mined && len(body) == 1 && body[0].Operation == Call &&
			!slices.ContainsFunc(step.Decisions, func(d model.Decision) bool { return d.Counts[1] > 0 })
		instruction.UsualIterations = countIterations(instruction, &instruction.decisions[hasNotFailed], unusualLoopScore)
		for state := range instruction.decisions {
			count := countIterations(instruction, &instruction.decisions[state], negligibleLoopScore)
			instruction.LikelyIterations = max(instruction.LikelyIterations, count)
		}
	}
}

func computePrior(instruction *Instruction, failed bool) []float64 {
	if instruction.Operation == Loop {
		return []float64{0.5, 0.5}
	}
	weights, total := make([]float64, len(instruction.Branches)), 0.0
	for index, branch := range instruction.Branches {
		weights[index] = 1
		if failed && sendsFailure(branch) {
			weights[index] = 4
		}
		total += weights[index]
	}
	for index := range weights {
		weights[index] /= total
	}
	return weights
}

func sendsFailure(block []Instruction) bool {
	for index := range block {
		if block[index].Failure {
			return true
		}
	}
	return false
}

// smoothCounts returns the posterior mean under a Dirichlet prior of the given mean and strength.
func smoothCounts(counts []int, prior []float64, strength float64) []float64 {
	total := strength
	for _, count := range counts {
		total += float64(count)
	}
	probabilities := make([]float64, len(counts))
	for index, count := range counts {
		probabilities[index] = (float64(count) + float64(strength*prior[index])) / total
	}
	return probabilities
}

func convertToScores(probabilities, floors []float64) []logspace.Score {
	scores := make([]logspace.Score, len(probabilities))
	for index, probability := range probabilities {
		scores[index] = logspace.Log(max(probability, floors[index]))
	}
	return scores
}
