// Package align parses profiled activations with the control flow of a rule: it finds the step that sent
// each message and the branch that each choice and loop took.
//
// An activation is represented by its trigger. All its times are on the clock of the trigger's receiver.
package align

import (
	"math"
	"slices"

	"kilntrace/internal/model"
	"kilntrace/internal/model/learn/profile"
)

// Path is the parse of one activation.
type Path struct {
	Trigger    *profile.Message
	Executions []Execution // in program order
	Cost       float64     // negative log likelihood, up to a constant
}

// Execution is one run of a step. A loop has one with Iteration 0 at its start, and one after each
// iteration.
type Execution struct {
	Step *model.Step

	// Message steps.
	Messages   []*profile.Message
	Delay      int64 // as model.Step.Delay
	Timeout    int64 // the round trip above which a call of this execution timed out
	InParallel bool
	SendTime   int64 // of the first message; earlier than its own SendTime if that is only an upper bound
	// AssumesAbort: the unanswered calls were aborted, at a time that the profile lacks.
	AssumesAbort bool

	// Choices and loops, as in model.Decision.
	Failed    bool
	Previous  string
	Iteration int
	Branch    int
}

// Result holds the parses of a rule's activations.
type Result struct {
	Paths    []Path
	Unparsed []*profile.Message
	Work     int // steps that the search visited
}

// refinementRounds is how often ambiguous activations are parsed again with the statistics of all parses.
const refinementRounds = 2

// Align returns the most probable parse of each activation.
func (e *Environment) Align(rule *model.Rule, triggers []*profile.Message) Result {
	return e.AlignWithJoins(rule, triggers, nil)
}

// JoinFinder returns the calls, with Shared set, that the activation of trigger can share at a call step which it
// reaches at the given time.
type JoinFinder func(step *model.Step, trigger *profile.Message, time int64) []*profile.Message

// AlignWithJoins is Align, but a call step may also take a call from findJoins, which may be nil.
func (e *Environment) AlignWithJoins(rule *model.Rule, triggers []*profile.Message, findJoins JoinFinder) Result {
	p := parser{findJoins: findJoins, environment: e, rule: rule, order: newBranchOrder(rule.Steps, triggers)}
	result := Result{Paths: make([]Path, 0, len(triggers))}
	var ambiguous []int
	for _, trigger := range triggers {
		p.parseActivation(trigger)
		if p.parseCount == 0 {
			result.Unparsed = append(result.Unparsed, trigger)
			continue
		}
		if p.parseCount > 1 {
			ambiguous = append(ambiguous, len(result.Paths))
		}
		result.Paths = append(result.Paths, p.best)
	}
	for round := 0; round < refinementRounds && len(ambiguous) > 0; round++ {
		p.statistics = estimateStatistics(result.Paths)
		for _, index := range ambiguous {
			p.parseActivation(result.Paths[index].Trigger)
			if p.parseCount > 0 {
				result.Paths[index] = p.best
			}
		}
	}
	result.Work = p.work
	return result
}

// statistics scores the executions of steps. A step without an entry has a broad prior.
type statistics map[*model.Step]*stepStatistics

type stepStatistics struct {
	logDelays    []float64 // sorted
	branchCounts map[int]int
}

func computeLogDelay(delay int64) float64 { return math.Log(float64(max(delay, 0) + 1000)) }

func estimateStatistics(paths []Path) statistics {
	result := statistics{}
	for _, path := range paths {
		for _, execution := range path.Executions {
			if len(execution.Messages) > 0 && execution.Messages[0].Shared != nil {
				continue
			}
			entry := result[execution.Step]
			if entry == nil {
				entry = &stepStatistics{branchCounts: map[int]int{}}
				result[execution.Step] = entry
			}
			entry.branchCounts[execution.Branch]++
			entry.logDelays = append(entry.logDelays, computeLogDelay(execution.Delay))
		}
	}
	for _, entry := range result {
		slices.Sort(entry.logDelays)
	}
	return result
}

// scoreDelay returns a cost that is 0 at the step's median delay, with heavy tails in the logarithm.
func (s statistics) scoreDelay(step *model.Step, delay int64) float64 {
	median := computeLogDelay(50_000)
	scale := 2.0
	if entry := s[step]; entry != nil && len(entry.logDelays) >= 5 {
		samples := entry.logDelays
		median, scale = samples[len(samples)/2], 0.2+samples[len(samples)*3/4]-samples[len(samples)/4]
	}
	deviation := (computeLogDelay(delay) - median) / scale
	return 2 * math.Log1p(deviation*deviation)
}

func (s statistics) scoreBranch(step *model.Step, branch int) float64 {
	entry := s[step]
	if entry == nil {
		return 0.5
	}
	return math.Log(float64(len(entry.logDelays)+2) / float64(entry.branchCounts[branch]+1))
}
