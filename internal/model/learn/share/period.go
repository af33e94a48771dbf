package share

import (
	"slices"

	"kilntrace/internal/model/learn/profile"
	"kilntrace/internal/model/wire"
)

// idlePeriod is a time in which an activation has no open call. It ends with a send.
type idlePeriod struct {
	trigger *profile.Message
	start   int64
	next    *profile.Message
}

// listIdlePeriods groups the idle periods by the last message before them; the zero target is the trigger.
func listIdlePeriods(triggers []*profile.Message) map[target][]idlePeriod {
	periods := map[target][]idlePeriod{}
	for _, trigger := range triggers {
		start, position := trigger.ReceiveTime, target{}
		for _, message := range trigger.Children {
			if message.SendTime > start && message.Shared == nil {
				periods[position] = append(periods[position], idlePeriod{trigger, start, message})
			}
			start = max(start, message.SendTime, message.FindEndTime())
			position = getTarget(message)
			if message.Kind == wire.KindCall && message.FindEndTime() == 0 {
				break
			}
		}
	}
	return periods
}

func (p idlePeriod) getDuration() int64 { return p.next.SendTime - p.start }

func (p idlePeriod) sendsTo(callee target) bool {
	return slices.ContainsFunc(p.trigger.Children, func(message *profile.Message) bool { return getTarget(message) == callee })
}

// hasSeenKey reports whether the activation received or sent the value of a field of call before the period.
func (p idlePeriod) hasSeenKey(call *profile.Message, keyField string) bool {
	key, found := call.FindField(keyField)
	hasKey := func(message *profile.Message) bool {
		if value, hasName := message.FindField(keyField); hasName {
			return value == key
		}
		return slices.ContainsFunc(message.Fields, func(field profile.Field) bool { return field.Value == key })
	}
	return found && (hasKey(p.trigger) || slices.ContainsFunc(p.trigger.Children, func(message *profile.Message) bool {
		return message.Shared == nil && message.SendTime <= p.start && (hasKey(message) || message.IsAnswered() && hasKey(message.Reply))
	}))
}
