package program

import (
	"slices"

	"kilntrace/internal/model"
	"kilntrace/internal/model/wire"
)

// A reply type can be a success or a failure by the value of a field. No packet shows that value if the reply is hidden or lost.

// setValueFailureShares sets Instruction.ValueFailureShare and Outcome.ValueFailureShare.
func (l *Library) setValueFailureShares() {
	for index, handler := range l.ruleHandlers {
		position := 0
		for step := range model.WalkSteps(l.Model.Rules[index].Steps) {
			if !step.IsMessage() {
				continue
			}
			message := handler.Messages[position]
			if position++; message.Operation == Reply {
				message.ValueFailureShare = l.estimateValueFailureShare(message.Type, step)
			}
			for outcome := range message.Outcomes {
				if replyType := message.Outcomes[outcome].Type; l.mayFailByValue(replyType) {
					message.Outcomes[outcome].ValueFailureShare = l.estimateValueFailureShare(replyType, l.listReplySteps(step, replyType)...)
				}
			}
		}
	}
}

func (l *Library) mayFailByValue(replyType wire.TypeIndex) bool {
	return replyType >= 0 && !l.Model.Types[replyType].Failure &&
		slices.ContainsFunc(l.Model.Types[replyType].Fields, func(field wire.Field) bool { return len(field.FailureValues) > 0 })
}

// listReplySteps returns the steps with which the receivers of call send replyType.
func (l *Library) listReplySteps(call *model.Step, replyType wire.TypeIndex) (steps []*model.Step) {
	for _, rule := range l.Model.ListRules(call.To, call.Message) {
		for step := range model.WalkSteps(rule.Steps) {
			if step.Operation == model.Reply && l.findType(step.Message) == replyType {
				steps = append(steps, step)
			}
		}
	}
	return steps
}

// estimateValueFailureShare returns the share of failures among the replies of replyType that steps send, or 0 if no value makes it one.
func (l *Library) estimateValueFailureShare(replyType wire.TypeIndex, steps ...*model.Step) (share float64) {
	if !l.mayFailByValue(replyType) {
		return 0
	}
	for _, field := range l.Model.Types[replyType].Fields {
		failureCount, totalCount := 0, 0
		for _, step := range steps {
			for _, binding := range step.Fields {
				for value, count := range binding.Values {
					if binding.Field == field.Name {
						if totalCount += count; slices.Contains(field.FailureValues, value) {
							failureCount += count
						}
					}
				}
			}
		}
		if len(field.FailureValues) > 0 {
			share = max(share, (float64(failureCount)+priorValueFailureShare)/float64(totalCount+1))
		}
	}
	return share
}
