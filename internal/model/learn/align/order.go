package align

import (
	"cmp"
	"slices"

	"kilntrace/internal/model"
	"kilntrace/internal/model/learn/profile"
)

// Steps in different branches of a parallel step are equal if they send one type to one class. Timing alone
// would exchange them at random, which destroys the field lookups of each branch. Their messages therefore
// have a preferred order: by the field value that identifies a branch if there is one, else by send time.
const (
	// sendOrderCost and valueOrderCost are charged when a step passes over a preferred message.
	sendOrderCost  = 1.5
	valueOrderCost = 6.0
	// A key identifies branches if it repeats minKeyRepeats times, with the same values in keyPercent of them.
	minKeyRepeats = 5
	keyPercent    = 90
)

type messageClass struct{ message, receiverClass string }

// branchOrder holds the preferred order of the messages of equal steps.
type branchOrder struct {
	equalSteps map[*model.Step]bool
	ranks      map[*profile.Message]int // within an activation; absent where the send order applies
}

func newBranchOrder(steps []model.Step, triggers []*profile.Message) branchOrder {
	order := branchOrder{findEqualSteps(steps), map[*profile.Message]int{}}
	classes := map[messageClass]bool{}
	for step := range order.equalSteps {
		classes[messageClass{step.Message, step.To}] = true
	}
	for class := range classes {
		order.rankMessages(listGroups(triggers, class))
	}
	return order
}

func findEqualSteps(steps []model.Step) map[*model.Step]bool {
	equalSteps := map[*model.Step]bool{}
	for fork := range model.WalkSteps(steps) {
		if fork.Operation != model.Parallel {
			continue
		}
		earlier := map[messageClass]*model.Step{}
		for _, branch := range fork.Branches {
			for step := range model.WalkSteps(branch) {
				if other := earlier[messageClass{step.Message, step.To}]; other != nil {
					equalSteps[step], equalSteps[other] = true, true
				}
			}
			for step := range model.WalkSteps(branch) {
				if step.To != "" && !step.FanoutAll {
					earlier[messageClass{step.Message, step.To}] = step
				}
			}
		}
	}
	return equalSteps
}

// messageGroup holds the messages of one class that one activation sent, by send time.
type messageGroup struct {
	trigger  *profile.Message
	messages []*profile.Message
}

func listGroups(triggers []*profile.Message, class messageClass) (groups []messageGroup) {
	for _, trigger := range triggers {
		messages := slices.DeleteFunc(slices.Clone(trigger.Children), func(message *profile.Message) bool {
			return messageClass{message.Type, message.To.Class} != class
		})
		if len(messages) > 1 {
			groups = append(groups, messageGroup{trigger, messages})
		}
	}
	return groups
}

// branchKey is a hypothesis: the value of keyField in the trigger determines the set of values of valueField
// in a group. An empty keyField is a constant.
type branchKey struct{ keyField, valueField string }

type keyedValue struct{ key, value uint64 }

func (k branchKey) getKeyedValue(group messageGroup, message *profile.Message) keyedValue {
	key, _ := group.trigger.FindField(k.keyField)
	value, _ := message.FindField(k.valueField)
	return keyedValue{key, value}
}

func (k branchKey) isSupported(groups []messageGroup) bool {
	previous := map[uint64][]uint64{}
	repeatCount, matchCount := 0, 0
	for _, group := range groups {
		var values []uint64
		for _, message := range group.messages {
			values = append(values, k.getKeyedValue(group, message).value)
		}
		slices.Sort(values)
		values = slices.Compact(values)
		key, _ := group.trigger.FindField(k.keyField)
		if earlier, found := previous[key]; found && len(earlier) == len(values) {
			repeatCount++
			if len(values) > 1 && slices.Equal(earlier, values) {
				matchCount++
			}
		}
		previous[key] = values
	}
	return repeatCount >= minKeyRepeats && matchCount*100 >= repeatCount*keyPercent
}

func findBranchKey(groups []messageGroup) (key branchKey, found bool) {
	if len(groups) == 0 {
		return key, false
	}
	for _, keyField := range append([]profile.Field{{}}, groups[0].trigger.Fields...) {
		for _, valueField := range groups[0].messages[0].Fields {
			key = (branchKey{keyField.Name, valueField.Name})
			if key.isSupported(groups) {
				return key, true
			}
		}
	}
	return key, false
}

// rankMessages orders each group by the mean send position of its values, if a key identifies the branches.
func (o branchOrder) rankMessages(groups []messageGroup) {
	key, found := findBranchKey(groups)
	if !found {
		return
	}
	positionSums, counts := map[keyedValue]int{}, map[keyedValue]int{}
	for _, group := range groups {
		for position, message := range group.messages {
			positionSums[key.getKeyedValue(group, message)] += position
			counts[key.getKeyedValue(group, message)]++
		}
	}
	for _, group := range groups {
		slices.SortStableFunc(group.messages, func(first, second *profile.Message) int {
			a, b := key.getKeyedValue(group, first), key.getKeyedValue(group, second)
			return cmp.Or(cmp.Compare(positionSums[a]*counts[b], positionSums[b]*counts[a]), cmp.Compare(a.value, b.value))
		})
		for rank, message := range group.messages {
			o.ranks[message] = rank
		}
	}
}

// scoreOrder returns the cost of matching step with the child at index while others are preferred.
func (p *parser) scoreOrder(step *model.Step, index int, state thread) (cost float64) {
	if !p.order.equalSteps[step] {
		return 0
	}
	rank, isRanked := p.order.ranks[p.trigger.Children[index]]
	for otherIndex, other := range p.trigger.Children {
		switch {
		case !p.canMatch(step, otherIndex) || other.SendTime < state.time:
		case isRanked && p.order.ranks[other] < rank:
			return valueOrderCost
		case !isRanked && otherIndex < index:
			return sendOrderCost
		}
	}
	return 0
}
