package program

import (
	"cmp"
	"slices"
	"sort"

	"kilntrace/internal/engine/infer/logspace"
	"kilntrace/internal/model"
	"kilntrace/internal/model/wire"
)

// minFailureProbability applies to static branches however long the profile went without a failure: a test environment lacks
// many of the faults of production.
const minFailureProbability = 3e-4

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
	table := &i.decisions[0]
	if failed {
		table = &i.decisions[1]
	}
	for _, context := range table.listContexts(iteration) {
		if context.iteration > iteration {
			break
		}
		if context.previous == previous && context.iteration == iteration {
			return context.scores
		}
	}
	return table.fallback
}

// countLikelyIterations returns Instruction.LikelyIterations.
func countLikelyIterations(loop *Instruction) int {
	count := 1
	for _, table := range loop.decisions {
		iteration := 1
		for total := logspace.Score(0); iteration < loop.MaxIterations && total > negligibleLoopScore; iteration++ {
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
		}
		count = max(count, iteration)
	}
	return count
}

// compileDecisions smooths the counts of each context toward those of all contexts with the same failure
// state, and these toward a prior in which failures propagate and rarely originate.
func (l *Library) compileDecisions(handler *Handler, step *model.Step, instruction *Instruction) {
	for index, failed := range []bool{false, true} {
		table := &instruction.decisions[index]
		prior := computePrior(instruction, failed)
		pooled := make([]int, len(prior))
		for _, counted := range step.Decisions {
			if counted.Failed == failed || l.Disabled[BranchContext] {
				for branch, count := range counted.Counts {
					pooled[branch] += count
				}
			}
		}
		shared := smoothCounts(pooled, prior, 1)
		floors := make([]float64, len(prior))
		for branch := range floors {
			canOriginate := instruction.Operation == Choice && sendsFailure(instruction.Branches[branch])
			if canOriginate && !failed && pooled[branch] == 0 && slices.ContainsFunc(step.Decisions, func(d model.Decision) bool { return d.Counts[branch] > 0 }) {
				// The profile took the branch only after a failure, so that is probably its condition.
				shared[branch], canOriginate = shared[branch]/50, false
			}
			floors[branch] = shared[branch] / float64(pooled[branch]+1)
			if canOriginate && !handler.Mined {
				floors[branch] = max(floors[branch], minFailureProbability)
			}
		}
		for _, counted := range step.Decisions {
			if counted.Failed == failed && !l.Disabled[BranchContext] {
				scores := convertToScores(smoothCounts(counted.Counts, shared, 3), floors)
				table.contexts = append(table.contexts, decision{l.findType(counted.Previous), counted.Iteration, scores})
			}
		}
		slices.SortStableFunc(table.contexts, func(a, b decision) int { return cmp.Compare(a.iteration, b.iteration) })
		table.fallback = convertToScores(shared, floors)
	}
	if instruction.Operation == Loop {
		instruction.LikelyIterations = countLikelyIterations(instruction)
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
