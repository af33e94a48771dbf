package align

import (
	"slices"

	"kilntrace/internal/model"
	"kilntrace/internal/model/learn/profile"
)

const (
	// reorderTolerance is how long before the end of the previous step a message may appear to be sent,
	// in nanoseconds. A profile may hold tap times, and tap order is not application order.
	reorderTolerance = 200_000
	// maxCandidates limits the messages tried for one step of a parallel branch.
	maxCandidates = 4
)

func (p *parser) canMatch(step *model.Step, index int) bool {
	message := p.trigger.Children[index]
	return !p.used[index] && message.Type == step.Message && (step.Operation == model.Reply || message.To.Class == step.To)
}

// parseMessage matches a step with the earliest unused message of its type. In a parallel step that one
// may belong to another branch, so later ones are tried too.
func (p *parser) parseMessage(step *model.Step, state thread, next func(thread)) {
	candidateCount, firstUnused := 0, slices.Index(p.used, false)
	for index, message := range p.trigger.Children {
		if !p.canMatch(step, index) {
			continue
		}
		if !state.inParallel && p.trigger.Children[firstUnused].SendTime < message.SendTime-reorderTolerance {
			return // no later step could match the earlier message
		}
		if message.SendTime >= state.time-reorderTolerance {
			candidateCount++
			if step.FanoutAll {
				p.parseFanout(step, index, state, next)
			} else {
				p.consumeMessages(step, []int{index}, state, next)
			}
		}
		if !state.inParallel || candidateCount == maxCandidates {
			return
		}
	}
	// A component without peers of the class sends nothing.
	if step.Operation != model.Reply && (step.FanoutAll || !p.rule.Mined) && p.environment.CountPeers(p.trigger.To, step.To) == 0 {
		state.cost += anomalyCost
		next(state)
	}
}

// parseFanout matches a step with messages to distinct receivers, starting at index first.
func (p *parser) parseFanout(step *model.Step, first int, state thread, next func(thread)) {
	var indexes []int
	receivers := map[*profile.Endpoint]bool{}
	for index := first; index < len(p.used); index++ {
		if receiver := p.trigger.Children[index].To; p.canMatch(step, index) && !receivers[receiver] {
			receivers[receiver], indexes = true, append(indexes, index)
		}
	}
	p.consumeMessages(step, indexes, state, next)
	state.cost += anomalyCost
	for count := len(indexes) - 1; count > 0 && count >= len(indexes)-maxCandidates; count-- {
		p.consumeMessages(step, indexes[:count], state, next)
	}
}

func (p *parser) consumeMessages(step *model.Step, indexes []int, state thread, next func(thread)) {
	execution := Execution{Step: step, InParallel: state.inParallel, Messages: make([]*profile.Message, len(indexes))}
	for position, index := range indexes {
		p.used[index], execution.Messages[position] = true, p.trigger.Children[index]
	}
	p.unusedCount -= len(indexes)
	execution.Delay = execution.Messages[0].SendTime - state.time
	state.cost += p.statistics.scoreDelay(step, execution.Delay)
	if execution.Delay < 0 {
		state.cost += anomalyCost
	}
	state.time, state.previous = max(state.time, execution.Messages[len(indexes)-1].SendTime), step.Message
	if step.Operation == model.Call {
		p.parseCall(execution, state, next)
	} else {
		p.pushExecution(execution)
		next(state)
		p.popExecution()
	}
	p.unusedCount += len(indexes)
	for _, index := range indexes {
		p.used[index] = false
	}
}

// parseCall applies the step's timeout. A real timer is inexact, so a reply near it is also tried on its
// other side.
func (p *parser) parseCall(execution Execution, state thread, next func(thread)) {
	timeout := execution.Step.Timeout
	if execution.Timeout = timeout; timeout == 0 {
		execution.Timeout = NoTimeout
	}
	p.parseOutcomes(execution, state, next)
	state.cost += anomalyCost
	for _, call := range execution.Messages {
		if timeout > 0 && call.IsAnswered() && call.RoundTrip() > timeout-timeout/8 {
			if execution.Timeout = call.RoundTrip(); execution.Timeout <= timeout {
				execution.Timeout--
			}
			p.parseOutcomes(execution, state, next)
		}
	}
}

func (p *parser) parseOutcomes(execution Execution, state thread, next func(thread)) {
	step := execution.Step
	caseIndex := len(step.Cases)
	var last, failure outcome
	for _, call := range execution.Messages {
		current := outcome{model.TimeoutOutcome, call.SendTime + min(step.Timeout, execution.Timeout)}
		reply := execution.FindReply(call)
		if reply != nil {
			current = outcome{reply.Type, reply.ReceiveTime}
		} else if step.Timeout == 0 || p.truncatable && current.time > p.environment.hostEnds[call.From.Host] {
			state.stopped, execution.Timeout = true, NoTimeout
			continue
		}
		if reply == nil || reply.Failure {
			failure = chooseEarlier(failure, current)
		}
		if current.time >= last.time {
			last = current
		}
		if index := slices.IndexFunc(step.Cases, func(c model.Case) bool { return c.When == current.name }); index >= 0 {
			caseIndex = min(caseIndex, index)
		}
	}
	state.time, state.previous = max(state.time, last.time), last.name
	if failure.name != "" {
		state.failed, state.previous, state.firstFailure = true, failure.name, chooseEarlier(state.firstFailure, failure)
	}
	var caseSteps []model.Step
	if caseIndex < len(step.Cases) {
		caseSteps = step.Cases[caseIndex].Steps
	}
	p.pushExecution(execution)
	p.parseSteps(caseSteps, state, next)
	p.popExecution()
}
