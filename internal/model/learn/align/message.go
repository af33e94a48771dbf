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
	// maxReplyLead limits how long before the next message a reply whose time is an upper bound is put.
	maxReplyLead = 100_000
)

func (p *parser) canMatch(step *model.Step, index int) bool {
	message := p.trigger.Children[index]
	return !p.used[index] && message.Type == step.Message && (message.Shared == nil || !step.FanoutAll) &&
		(step.Operation == model.Reply || message.To.Class == step.To)
}

// parseMessage matches a step with the earliest unused message of its type. In a parallel step that one
// may belong to another branch, so later ones are tried too.
func (p *parser) parseMessage(step *model.Step, state thread, next func(thread)) {
	candidateCount := 0
	firstUnused := slices.Index(p.used, false)
	for index, message := range p.trigger.Children {
		if !p.canMatch(step, index) {
			continue
		}
		if !state.inParallel && !message.IsSendTimeBound && p.trigger.Children[firstUnused].SendTime < message.SendTime-reorderTolerance {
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

// parseJoins lets a call step send nothing, and take the outcome of another activation's call.
func (p *parser) parseJoins(step *model.Step, state thread, next func(thread)) {
	state.cost += anomalyCost
	if p.findJoins == nil || step.Operation != model.Call || step.FanoutAll || state.cost > p.best.Cost+ambiguityMargin {
		return
	}
	for _, join := range p.findJoins(step, p.trigger, state.time) {
		p.parseCall(Execution{
			Step:       step,
			InParallel: state.inParallel,
			SendTime:   state.time,
			Messages:   []*profile.Message{join},
		}, state, next)
	}
}

// parseFanout matches a step with messages to distinct receivers, starting at index first.
func (p *parser) parseFanout(step *model.Step, first int, state thread, next func(thread)) {
	var indexes []int
	receivers := map[*profile.Endpoint]bool{}
	for index := first; index < len(p.used); index++ {
		if receiver := p.trigger.Children[index].To; p.canMatch(step, index) && !receivers[receiver] {
			receivers[receiver] = true
			indexes = append(indexes, index)
		}
	}
	p.consumeMessages(step, indexes, state, next)
	state.cost += anomalyCost
	for count := len(indexes) - 1; count > 0 && count >= len(indexes)-maxCandidates; count-- {
		p.consumeMessages(step, indexes[:count], state, next)
	}
}

// findSendTime returns the send time of a used message. If that is an upper bound, the message precedes the
// unused ones, which later steps send.
func (p *parser) findSendTime(message *profile.Message, state thread) int64 {
	if !message.IsSendTimeBound || state.inParallel || p.unusedCount == 0 {
		return message.SendTime
	}
	nextTime := p.trigger.Children[slices.Index(p.used, false)].SendTime
	return min(message.SendTime, nextTime-min(maxReplyLead, max(nextTime-state.time, 0)/4))
}

func (p *parser) consumeMessages(step *model.Step, indexes []int, state thread, next func(thread)) {
	execution := Execution{Step: step, InParallel: state.inParallel, Messages: make([]*profile.Message, len(indexes))}
	for position, index := range indexes {
		p.used[index], execution.Messages[position] = true, p.trigger.Children[index]
	}
	p.unusedCount -= len(indexes)
	state.cost += p.scoreOrder(step, indexes[0], state)
	execution.SendTime = p.findSendTime(execution.Messages[0], state)
	if execution.SendTime < execution.Messages[0].SendTime-reorderTolerance {
		state.cost += anomalyCost / 2
	}
	execution.Delay = execution.SendTime - state.time
	if execution.Messages[0].Shared == nil {
		state.cost += p.statistics.scoreDelay(step, execution.Delay)
	}
	if execution.Delay < 0 {
		state.cost += anomalyCost
	}
	state.time, state.previous = max(state.time, execution.SendTime), step.Message
	if len(indexes) > 1 {
		state.time = max(state.time, execution.Messages[len(indexes)-1].SendTime)
	}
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
