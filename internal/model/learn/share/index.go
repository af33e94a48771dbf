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
	targets map[target]*targetSummary
	// byClass holds the targets of each sending class. It is false for one that an activation sends to several
	// receivers, since a fanout is not shared.
	byClass map[string]map[target]bool
}

type callGroup struct {
	sender *profile.Endpoint
	target target
}

type targetSummary struct {
	fields []string
	// maxLag is the usual limit of the time from the end of a call to the next send of its activation.
	maxLag int64
}

// minLag is the least targetSummary.maxLag, in nanoseconds.
const minLag = 200_000

// NewIndex indexes the messages of a profile.
func NewIndex(messages []*profile.Message) *Index {
	x := &Index{map[callGroup][]*profile.Message{}, map[target]*targetSummary{}, map[string]map[target]bool{}}
	lags := map[target][]int64{}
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
	for callee, samples := range lags {
		slices.Sort(samples)
		x.targets[callee].maxLag = max(minLag, 2*samples[len(samples)*3/4])
	}
	return x
}

// addCall adds a call, which its activation sent after earlier.
func (x *Index) addCall(call *profile.Message, earlier []*profile.Message) {
	callee := getTarget(call)
	class := call.From.Class
	group := callGroup{call.From, callee}
	x.calls[group] = append(x.calls[group], call)
	if x.targets[callee] == nil {
		x.targets[callee] = &targetSummary{maxLag: minLag}
		for _, field := range call.Fields {
			x.targets[callee].fields = append(x.targets[callee].fields, field.Name)
		}
	}
	if x.byClass[class] == nil {
		x.byClass[class] = map[target]bool{}
	}
	wasShareable, isKnown := x.byClass[class][callee]
	x.byClass[class][callee] = (wasShareable || !isKnown) && !slices.ContainsFunc(earlier, func(other *profile.Message) bool {
		return getTarget(other) == callee && other.To != call.To && other.FindEndTime() > call.SendTime
	})
}

// listTargets returns the targets that a class sends to without fanout.
func (x *Index) listTargets(class string) []target {
	targets := slices.SortedFunc(maps.Keys(x.byClass[class]), compareTargets)
	return slices.DeleteFunc(targets, func(callee target) bool { return !x.byClass[class][callee] })
}

// listCandidates returns the calls of other activations for which period can wait under h, latest first.
func (x *Index) listCandidates(h hypothesis, period idlePeriod) (candidates []*profile.Message) {
	calls := x.calls[callGroup{period.trigger.To, h.target}]
	first := sort.Search(len(calls), func(index int) bool { return calls[index].SendTime > period.start })
	isMatch := func(call *profile.Message) bool {
		return call.Parent != period.next.Parent && (h.keyField == "" || period.hasSeenKey(call, h.keyField))
	}
	if h.isBatch {
		later := calls[first:min(first+maxScannedCalls, len(calls))]
		if index := slices.IndexFunc(later, isMatch); index >= 0 {
			return []*profile.Message{later[index]}
		}
		return nil
	}
	for _, call := range slices.Backward(calls[max(first-maxScannedCalls, 0):first]) {
		if end := call.FindEndTime(); (end > period.start || end == 0 && call.Parent.FindLastEventTime() > period.start) && isMatch(call) {
			candidates = append(candidates, call)
		}
	}
	return candidates
}
