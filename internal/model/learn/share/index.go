package share

import (
	"cmp"
	"maps"
	"slices"
	"sort"

	"kilntrace/internal/model/learn/profile"
	"kilntrace/internal/model/wire"
)

// maxScannedCalls bounds the calls that are examined for one idle period.
const maxScannedCalls = 64

// Index holds the calls of a profile that other activations could share. It is safe for concurrent use.
type Index struct {
	calls   map[callGroup][]*profile.Message // by send time
	targets map[Target]*targetSummary
	// byClass holds the targets of each sending class. It is false for one that an activation sends to several
	// receivers, since a fanout is not shared.
	byClass map[string]map[Target]bool
}

type callGroup struct {
	sender *profile.Endpoint
	target Target
}

type targetSummary struct {
	fields []string
	// typicalLag is the median time from the end of a call to the next send of its activation.
	typicalLag int64
}

// NewIndex indexes the messages of a profile.
func NewIndex(messages []*profile.Message) *Index {
	x := &Index{map[callGroup][]*profile.Message{}, map[Target]*targetSummary{}, map[string]map[Target]bool{}}
	lags := map[Target][]int64{}
	for _, trigger := range messages {
		for index, call := range trigger.Children {
			if call.Kind != wire.KindCall {
				continue
			}
			x.addCall(call, trigger.Children[max(index-maxScannedCalls, 0):index])
			if end := call.FindEndTime(); end != 0 && index+1 < len(trigger.Children) && trigger.Children[index+1].SendTime >= end {
				lags[getTarget(call)] = append(lags[getTarget(call)], trigger.Children[index+1].SendTime-end)
			}
		}
	}
	for _, calls := range x.calls {
		slices.SortStableFunc(calls, func(a, b *profile.Message) int { return cmp.Compare(a.SendTime, b.SendTime) })
	}
	for target, samples := range lags {
		slices.Sort(samples)
		x.targets[target].typicalLag = samples[len(samples)/2]
	}
	return x
}

// addCall adds a call, which its activation sent after earlier.
func (x *Index) addCall(call *profile.Message, earlier []*profile.Message) {
	target, class := getTarget(call), call.From.Class
	group := callGroup{call.From, target}
	x.calls[group] = append(x.calls[group], call)
	if x.targets[target] == nil {
		x.targets[target] = &targetSummary{}
		for _, field := range call.Fields {
			x.targets[target].fields = append(x.targets[target].fields, field.Name)
		}
	}
	if x.byClass[class] == nil {
		x.byClass[class] = map[Target]bool{}
	}
	wasShareable, isKnown := x.byClass[class][target]
	x.byClass[class][target] = (wasShareable || !isKnown) && !slices.ContainsFunc(earlier, func(other *profile.Message) bool {
		return getTarget(other) == target && other.To != call.To && other.FindEndTime() > call.SendTime
	})
}

func (x *Index) listTargets(class string) []Target {
	targets := slices.SortedFunc(maps.Keys(x.byClass[class]), compareTargets)
	return slices.DeleteFunc(targets, func(target Target) bool { return !x.byClass[class][target] })
}

// findCandidate returns the call of another activation for which period waits under h, or nil.
func (x *Index) findCandidate(h hypothesis, period idlePeriod) *profile.Message {
	calls := x.calls[callGroup{period.trigger.To, h.target}]
	first := sort.Search(len(calls), func(index int) bool { return calls[index].SendTime > period.start })
	isMatch := func(call *profile.Message) bool {
		return call.Parent != period.next.Parent && (h.keyField == "" || period.hasSeenKey(call, h.keyField))
	}
	if h.isBatch {
		for _, call := range calls[first:min(first+maxScannedCalls, len(calls))] {
			if isMatch(call) {
				return call
			}
		}
		return nil
	}
	for _, call := range slices.Backward(calls[max(first-maxScannedCalls, 0):first]) {
		if end := call.FindEndTime(); (end > period.start || end == 0 && call.Parent.FindLastEventTime() > period.start) && isMatch(call) {
			return call
		}
	}
	return nil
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
		return message.SendTime <= p.start && (hasKey(message) || message.IsAnswered() && hasKey(message.Reply))
	}))
}
