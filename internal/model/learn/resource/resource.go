// Package resource replays a profile on the locks and circuit breakers that structure.yaml declares, and mines
// those that it lacks.
package resource

import (
	"cmp"
	"maps"
	"slices"

	"kilntrace/internal/model"
	"kilntrace/internal/model/learn/align"
	"kilntrace/internal/model/learn/profile"
	"kilntrace/internal/model/wire"
)

const (
	// A mined resource has minConflicts conflicts, and explains minExplainedPercent of them.
	minConflicts        = 5
	minExplainedPercent = 90
	// maxReplyValues is the number of values above which a field of a reply is no reason code.
	maxReplyValues = 16
)

// event is a call or an event that a component received, or a call that it sent.
type event struct {
	*profile.Message
	outcome string // as model.Outcome.Reply; empty for an event
	time    int64  // on the component's clock: of the receipt, or of the end of a sent call
	isSent  bool
	// hasFailedCall: its activation took in a failure, so its own failure originates elsewhere.
	hasFailedCall bool
}

func (e *event) matchesUse(use model.ResourceUse) bool {
	switch {
	case e.Type != use.Message:
		return false
	case use.Outcome == "":
		return e.Kind == wire.KindEvent || e.Reply != nil && !e.Reply.Failure
	case use.Outcome != e.outcome:
		return false
	case use.ReplyField == "":
		return true
	}
	value, found := e.Reply.FindField(use.ReplyField)
	return found && value == use.ReplyValue
}

func (e *event) matchesAny(uses []model.ResourceUse, isSent bool) bool {
	return e.isSent == isSent && slices.ContainsFunc(uses, e.matchesUse)
}

// history holds the events of each component of one class, by time.
type history [][]event

func collectHistories(paths [][]align.Path) map[string]history {
	byComponent := map[*profile.Endpoint][]event{}
	var components []*profile.Endpoint
	for _, rulePaths := range paths {
		for _, path := range rulePaths {
			component := path.Trigger.To
			if byComponent[component] == nil {
				components = append(components, component)
			}
			byComponent[component] = appendEvents(byComponent[component], path)
		}
	}
	histories := map[string]history{}
	for _, component := range components {
		events := byComponent[component]
		slices.SortStableFunc(events, func(a, b event) int { return cmp.Compare(a.time, b.time) })
		histories[component.Class] = append(histories[component.Class], events)
	}
	return histories
}

func appendEvents(events []event, path align.Path) []event {
	received := event{Message: path.Trigger, time: path.Trigger.ReceiveTime}
	if reply := path.Trigger.Reply; reply != nil {
		received.outcome = reply.Type
	}
	for _, execution := range path.Executions {
		for _, call := range execution.Messages {
			if call.Kind != wire.KindCall {
				continue
			}
			end := execution.FindOutcome(call)
			if end.Name == "" || model.IsReplyOutcome(end.Name) && !call.Reply.Failure {
				continue
			}
			received.hasFailedCall = true
			if call.Shared == nil {
				events = append(events, event{Message: call, outcome: end.Name, time: end.Time, isSent: true})
			}
		}
	}
	return append(events, received)
}

// Learn returns the declared resources with their statistics, followed by the mined ones, and then by the breakers
// that the rules of source suggest.
func Learn(declared []model.Resource, source *model.Model, paths [][]align.Path) []model.Resource {
	histories := collectHistories(paths)
	resources := slices.Clone(declared)
	for index := range resources {
		if resource := &resources[index]; resource.Kind == model.Lock {
			histories[resource.Class].replayLock(resource)
		} else {
			histories[resource.Class].replayBreaker(resource)
		}
	}
	for _, class := range slices.Sorted(maps.Keys(histories)) {
		for _, conflict := range histories[class].listConflicts() {
			if isTaken(resources, class, conflict) {
				continue
			}
			if mined := cmp.Or(histories[class].mineLock(conflict), histories[class].mineBreaker(conflict)); mined != nil {
				mined.Name = class + "/" + conflict.Outcome
				mined.Class = class
				mined.Mined = true
				resources = append(resources, *mined)
			}
		}
	}
	for index := range source.Rules {
		for _, breaker := range listGuards(source, &source.Rules[index], source.Rules[index].Steps) {
			if !isTaken(resources, breaker.Class, breaker.Conflicts[0]) && histories[breaker.Class].permitsBreaker(&breaker) {
				resources = append(resources, breaker)
			}
		}
	}
	return resources
}

// isTaken reports whether one of resources has a conflict that overlaps use.
func isTaken(resources []model.Resource, class string, use model.ResourceUse) bool {
	return slices.ContainsFunc(resources, func(resource model.Resource) bool {
		return resource.Class == class && slices.ContainsFunc(resource.Conflicts, func(other model.ResourceUse) bool {
			isDistinct := other.ReplyField != "" && other.ReplyField == use.ReplyField && other.ReplyValue != use.ReplyValue
			return other.Message == use.Message && other.Outcome == use.Outcome && !isDistinct
		})
	})
}

// listConflicts returns the frequent failures that originate in the class: first by each reason code of their
// reply, then regardless of it.
func (h history) listConflicts() (conflicts []model.ResourceUse) {
	counts, valueCounts := map[model.ResourceUse]int{}, map[model.ResourceUse]int{}
	for _, events := range h {
		for _, e := range events {
			if e.isSent || e.hasFailedCall || e.Reply == nil || !e.Reply.Failure {
				continue
			}
			counts[model.ResourceUse{Message: e.Type, Outcome: e.outcome}]++
			for _, field := range e.Reply.Fields {
				use := model.ResourceUse{Message: e.Type, Outcome: e.outcome, ReplyField: field.Name, ReplyValue: field.Value}
				counts[use]++
				if counts[use] == 1 {
					use.ReplyValue = 0
					valueCounts[use]++
				}
			}
		}
	}
	for use, count := range counts {
		valueCount := valueCounts[model.ResourceUse{Message: use.Message, Outcome: use.Outcome, ReplyField: use.ReplyField}]
		if count >= minConflicts && valueCount != 1 && valueCount <= maxReplyValues {
			conflicts = append(conflicts, use)
		}
	}
	slices.SortFunc(conflicts, func(a, b model.ResourceUse) int {
		return cmp.Or(cmp.Compare(a.Message, b.Message), cmp.Compare(a.Outcome, b.Outcome),
			cmp.Compare(b.ReplyField, a.ReplyField), cmp.Compare(a.ReplyValue, b.ReplyValue))
	})
	return conflicts
}

// listFields returns, by type, the field names of the first message of that type that the class sent or received.
func (h history) listFields(isSent bool) map[string][]string {
	fields := map[string][]string{}
	for _, events := range h {
		for _, e := range events {
			if _, found := fields[e.Type]; found || e.isSent != isSent || e.Kind == wire.KindTimer {
				continue
			}
			fields[e.Type] = []string{}
			for _, field := range e.Fields {
				fields[e.Type] = append(fields[e.Type], field.Name)
			}
		}
	}
	return fields
}

func explainsConflicts(resource *model.Resource) bool {
	return resource.ExplainedCount >= minConflicts && resource.ExplainedCount*100 >= resource.ConflictCount*minExplainedPercent
}
