package learn

import (
	"slices"

	"kilntrace/internal/model"
	"kilntrace/internal/model/learn/align"
	"kilntrace/internal/model/learn/profile"
	"kilntrace/internal/model/wire"
)

// addAbortCases gives each static call that the profile aborts, and that has no case for it, a copy of its
// timeout case: a program handles both on its error path.
func (b *builder) addAbortCases(rule *model.Rule, triggers []*profile.Message) {
	added := map[*model.Step]bool{} // the steps whose last case is such a copy
	budget := model.MaxRuleSteps - countSteps(rule.Steps)
	copyTimeoutCases(rule.Steps, added, &budget)
	candidates := slices.DeleteFunc(slices.Clone(triggers), func(trigger *profile.Message) bool {
		return !slices.ContainsFunc(trigger.Children, func(call *profile.Message) bool {
			return call.Kind == wire.KindCall && !call.IsAnswered()
		})
	})
	for _, path := range b.environment.Align(rule, candidates).Paths {
		for _, execution := range path.Executions {
			for _, call := range execution.Messages {
				if call.Kind == wire.KindCall && execution.FindOutcome(call).Name == model.AbortedOutcome {
					delete(added, execution.Step)
				}
			}
		}
	}
	for step := range added {
		step.Cases = step.Cases[:len(step.Cases)-1]
	}
}

func countSteps(steps []model.Step) int { return len(slices.Collect(model.WalkSteps(steps))) }

// copyTimeoutCases adds the cases, also within the copies, while they fit in budget steps.
func copyTimeoutCases(steps []model.Step, added map[*model.Step]bool, budget *int) {
	for step := range model.WalkSteps(steps) {
		timeoutCase := step.FindCase(model.TimeoutOutcome)
		if timeoutCase == nil || step.FindCase(model.AbortedOutcome) != nil || *budget < countSteps(timeoutCase.Steps) {
			continue
		}
		*budget -= countSteps(timeoutCase.Steps)
		step.Cases = append(step.Cases, model.Case{When: model.AbortedOutcome, Steps: model.CloneSteps(timeoutCase.Steps)})
		added[step] = true
	}
}

// defaultReaction is the time from an abort to the next send, in nanoseconds, in a handler that shows no other.
const defaultReaction = 50_000

// abortEstimator corrects the aborts for which alignment had only a lower bound.
type abortEstimator struct {
	// reactions holds the delays after the handler's replied calls. The aborts use them in turn.
	reactions []int64
	nextIndex int
}

func newAbortEstimator(paths []align.Path) *abortEstimator {
	e := &abortEstimator{}
	for _, path := range paths {
		for index := 1; index < len(path.Executions); index++ {
			previous, current := &path.Executions[index-1], &path.Executions[index]
			if len(current.Messages) > 0 && len(previous.Messages) > 0 && previous.Messages[0].IsAnswered() && !current.InParallel {
				e.reactions = append(e.reactions, current.Delay)
			}
		}
	}
	if len(e.reactions) == 0 {
		e.reactions = []int64{defaultReaction}
	}
	return e
}

// estimateAbortTimes returns the time of each abort of path that the profile lacks and that a send directly
// follows. It shortens the delay of that send accordingly.
func (e *abortEstimator) estimateAbortTimes(path align.Path) (times map[*profile.Message]int64) {
	for index, execution := range path.Executions {
		for _, call := range execution.Messages {
			if !execution.AssumesAbort || call.FindEndTime() != 0 {
				continue
			}
			later := path.Executions[index+1:]
			nextIndex := slices.IndexFunc(later, func(other align.Execution) bool {
				return len(other.Messages) > 0 && other.SendTime-other.Delay == align.EstimateAbortTime(call)
			})
			if nextIndex < 0 {
				continue
			}
			next := &later[nextIndex]
			next.Delay = min(next.Delay/2, e.reactions[e.nextIndex%len(e.reactions)])
			e.nextIndex++
			if times == nil {
				times = map[*profile.Message]int64{}
			}
			times[call] = next.SendTime - next.Delay
		}
	}
	return times
}
