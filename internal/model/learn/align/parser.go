package align

import (
	"math"
	"slices"

	"kilntrace/internal/model"
	"kilntrace/internal/model/learn/profile"
)

const (
	// anomalyCost is the cost of each departure from the exact semantics, such as a truncation.
	anomalyCost = 12.0
	// ambiguityMargin is the cost difference within which a second parse makes an activation ambiguous.
	ambiguityMargin = 8.0
	// The search of one activation visits at most baseBudget + budgetPerMessage * messages steps.
	baseBudget       = 20_000
	budgetPerMessage = 200
)

// parser searches the parses of one activation depth first, with branch and bound. It runs in
// continuation-passing style: a step calls next once for each way in which it can end.
type parser struct {
	environment *Environment
	rule        *model.Rule
	statistics  statistics
	findJoins   JoinFinder
	order       branchOrder

	trigger     *profile.Message
	truncatable bool
	used        []bool // parallel to trigger.Children
	unusedCount int
	executions  []Execution
	workLimit   int
	work        int // steps visited, over all activations

	best       Path
	parseCount int
}

// thread is the state of one branch of control.
type thread struct {
	cost     float64
	time     int64 // end of the previous step
	failed   bool
	previous string
	// firstFailure is the earliest failure outcome since the innermost fork; empty if there is none.
	firstFailure Outcome
	inParallel   bool
	stopped      bool // it returned, or waits forever
}

func (p *parser) parseActivation(trigger *profile.Message) {
	p.trigger = trigger
	p.truncatable = p.environment.MayBeTruncated(trigger)
	p.unusedCount = len(trigger.Children)
	p.used = append(p.used[:0], make([]bool, p.unusedCount)...)
	p.workLimit = p.work + baseBudget + budgetPerMessage*p.unusedCount
	p.best = Path{Cost: math.Inf(1)}
	p.parseCount = 0
	p.parseSteps(p.rule.Steps, thread{time: trigger.ReceiveTime, failed: trigger.Failure}, p.acceptParse)
}

func (p *parser) acceptParse(end thread) {
	if p.unusedCount > 0 || end.cost > p.best.Cost+ambiguityMargin {
		return
	}
	p.parseCount++
	if end.cost < p.best.Cost {
		p.best = Path{p.trigger, slices.Clone(p.executions), end.cost}
	}
}

func (p *parser) pushExecution(execution Execution) { p.executions = append(p.executions, execution) }
func (p *parser) popExecution()                     { p.executions = p.executions[:len(p.executions)-1] }

func (p *parser) parseSteps(steps []model.Step, state thread, next func(thread)) {
	p.work++
	if p.work > p.workLimit || state.cost > p.best.Cost+ambiguityMargin {
		return
	}
	if len(steps) == 0 || state.stopped {
		next(state)
		return
	}
	step := &steps[0]
	parseRest := func(after thread) { p.parseSteps(steps[1:], after, next) }
	switch step.Operation {
	case model.Return:
		state.stopped = true
		p.pushExecution(Execution{Step: step})
		next(state)
		p.popExecution()
	case model.Choice:
		p.parseChoice(step, state, parseRest)
	case model.Loop:
		p.pushExecution(Execution{Step: step})
		p.parseIteration(step, 1, state, parseRest)
		p.popExecution()
	case model.Parallel:
		joined := state
		joined.firstFailure = Outcome{}
		p.pushExecution(Execution{Step: step})
		p.parseBranches(step.Branches, state, joined, parseRest)
		p.popExecution()
	default:
		p.parseMessage(step, state, parseRest)
		p.parseJoins(step, state, parseRest)
	}
	if p.truncatable && (p.unusedCount == 0 || state.inParallel) {
		state.stopped, state.cost = true, state.cost+anomalyCost
		next(state)
	}
}

// takeBranch records a decision. The caller pops it.
func (p *parser) takeBranch(step *model.Step, branch, iteration int, state thread) thread {
	p.pushExecution(Execution{Step: step, Failed: state.failed, Previous: state.previous, Iteration: iteration, Branch: branch})
	state.cost += p.statistics.scoreBranch(step, branch)
	return state
}

func (p *parser) parseChoice(step *model.Step, state thread, next func(thread)) {
	for index, branch := range step.Branches {
		if step.HasFallback && index == len(step.Branches)-1 && p.parseCount > 0 {
			return
		}
		p.parseSteps(branch, p.takeBranch(step, index, 0, state), next)
		p.popExecution()
	}
}

func (p *parser) parseIteration(step *model.Step, iteration int, state thread, next func(thread)) {
	unusedBefore := p.unusedCount
	p.parseSteps(step.Branches[0], state, func(after thread) {
		if after.stopped {
			next(after)
			return
		}
		if iteration < step.MaxIterations && p.unusedCount < unusedBefore {
			p.parseIteration(step, iteration+1, p.takeBranch(step, 1, iteration, after), next)
			p.popExecution()
		}
		next(p.takeBranch(step, 0, iteration, after))
		p.popExecution()
	})
}

// parseBranches parses the remaining branches of a parallel step. Each starts from fork; joined
// accumulates the ends of the earlier ones.
func (p *parser) parseBranches(branches [][]model.Step, fork, joined thread, next func(thread)) {
	if len(branches) == 0 {
		joined.previous = joined.firstFailure.Name
		joined.firstFailure = chooseEarlier(fork.firstFailure, joined.firstFailure)
		next(joined)
		return
	}
	start := fork
	start.cost = joined.cost
	start.inParallel = true
	start.firstFailure = Outcome{}
	p.parseSteps(branches[0], start, func(end thread) {
		merged := joined
		merged.cost, merged.time = end.cost, max(joined.time, end.time)
		merged.failed, merged.stopped = joined.failed || end.failed, joined.stopped || end.stopped
		merged.firstFailure = chooseEarlier(joined.firstFailure, end.firstFailure)
		p.parseBranches(branches[1:], fork, merged, next)
	})
}
