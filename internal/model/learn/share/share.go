// Package share finds the activations that send no call of their own but wait for that of another
// activation: the followers of a single flight, and the members of a batch.
//
// A profile does not mark them, but shows them in two ways. An activation lacks a call that its static handler
// requires, while another's is in flight. Or its idle period ends just after the reply to the other call, however
// long that took. A mutex or a full worker pool also makes an activation wait for another's call, but then it
// sends its own afterwards, and the other's failure does not become its own.
package share

import (
	"cmp"
	"maps"
	"slices"

	"kilntrace/internal/model"
	"kilntrace/internal/model/learn/align"
	"kilntrace/internal/model/learn/profile"
)

const (
	// A follower can appear to continue orderTolerance before the end of the call, and wakeTolerance before its
	// sender continues. Both are in nanoseconds.
	orderTolerance = 50_000
	wakeTolerance  = 1_000_000
	// Joins explain the activations that a static handler does not parse if they complete minCompleted, and
	// completedPercent, of them.
	minCompleted     = 3
	completedPercent = 70
	// keyPercent is the share of joins in which a field must have a value that the follower has seen.
	keyPercent = 95
)

// target identifies the calls of one type to one class.
type target struct{ message, class string }

func getTarget(message *profile.Message) target { return target{message.Type, message.To.Class} }

func compareTargets(a, b target) int {
	return cmp.Or(cmp.Compare(a.message, b.message), cmp.Compare(a.class, b.class))
}

// AddJoins returns triggers, in which each activation that shares a call is replaced by a copy with that call
// among its children.
func (x *Index) AddJoins(environment *align.Environment, rule *model.Rule, triggers []*profile.Message) []*profile.Message {
	if len(triggers) == 0 {
		return triggers
	}
	joined := insertJoins(triggers, x.findTimedJoins(rule, triggers))
	if rule.Mined {
		return joined
	}
	unparsed := environment.Align(rule, joined).Unparsed
	if len(unparsed) == 0 {
		return joined
	}
	isUnparsed := makeSet(unparsed)
	completed := insertJoins(triggers, x.findRequiredJoins(environment, rule, triggers))
	for index := range joined {
		if isUnparsed[joined[index]] {
			joined[index] = completed[index]
		}
	}
	return joined
}

func makeSet(messages []*profile.Message) map[*profile.Message]bool {
	set := map[*profile.Message]bool{}
	for _, message := range messages {
		set[message] = true
	}
	return set
}

// joinSet holds the calls to add to each trigger.
type joinSet map[*profile.Message][]*profile.Message

func insertJoins(triggers []*profile.Message, joins joinSet) []*profile.Message {
	triggers = slices.Clone(triggers)
	for index, trigger := range triggers {
		if added := joins[trigger]; added != nil {
			triggers[index] = new(*trigger)
			triggers[index].Children = slices.Concat(trigger.Children, added)
			slices.SortStableFunc(triggers[index].Children, func(a, b *profile.Message) int { return cmp.Compare(a.SendTime, b.SendTime) })
		}
	}
	return triggers
}

// makeJoin returns the message with which the activation of trigger waits for call from the given time.
func makeJoin(trigger, call *profile.Message, time int64) *profile.Message {
	join := *call
	join.Shared = call
	join.Parent = trigger
	join.Trace = trigger.Trace
	join.SendTime = time
	return &join
}

// findRequiredJoins returns the joins with which a static handler parses activations that it otherwise does not.
func (x *Index) findRequiredJoins(environment *align.Environment, rule *model.Rule, triggers []*profile.Message) joinSet {
	unparsed := environment.Align(rule, triggers).Unparsed
	if len(unparsed) == 0 {
		return nil
	}
	isUnparsed := makeSet(unparsed)
	joins, isDeclared := joinSet{}, false
	for _, path := range environment.AlignWithJoins(rule, triggers, x.listJoins).Paths {
		for _, execution := range path.Executions {
			if len(execution.Messages) == 1 && execution.Messages[0].Shared != nil && isUnparsed[path.Trigger] {
				joins[path.Trigger] = append(joins[path.Trigger], execution.Messages[0])
				isDeclared = isDeclared || execution.Step.Sharing != nil
			}
		}
	}
	if !isDeclared && (len(joins) < minCompleted || len(joins)*100 < len(unparsed)*completedPercent) {
		return nil
	}
	return joins
}

// listJoins implements align.JoinFinder: the calls in flight at the given time and the next one, as far as they
// can have ended before the activation's last send.
func (x *Index) listJoins(step *model.Step, trigger *profile.Message, time int64) (joins []*profile.Message) {
	if len(trigger.Children) == 0 {
		return nil
	}
	h := hypothesis{target: target{step.Message, step.To}}
	if step.Sharing != nil {
		h.keyField = step.Sharing.KeyField
	}
	period := idlePeriod{trigger, time, trigger.Children[len(trigger.Children)-1]}
	for _, isBatch := range []bool{false, true} {
		h.isBatch = isBatch
		for _, call := range x.listCandidates(h, period) {
			isExpired := step.Timeout > 0 && call.SendTime+step.Timeout <= period.next.SendTime
			if isExpired || hasEnded(call, period.next.SendTime) {
				joins = append(joins, makeJoin(trigger, call, time))
			}
		}
	}
	return joins
}

// findTimedJoins returns the joins that the ends of idle periods show.
func (x *Index) findTimedJoins(rule *model.Rule, triggers []*profile.Message) joinSet {
	declared := map[target]*model.Sharing{}
	for step := range model.WalkSteps(rule.Steps) {
		if step.Sharing != nil {
			declared[target{step.Message, step.To}] = step.Sharing
		}
	}
	periods := listIdlePeriods(triggers)
	joins := joinSet{}
	for _, callee := range x.listTargets(rule.Class) {
		for _, position := range slices.SortedFunc(maps.Keys(periods), compareTargets) {
			h, found := x.selectHypothesis(callee, declared[callee], periods[position])
			for index := 0; found && index < len(periods[position]); index++ {
				x.collectJoins(h, periods[position][index], joins)
			}
		}
	}
	return joins
}

// collectJoins adds the call for which period waits under h; for a single flight with a key, also the retries around it.
func (x *Index) collectJoins(h hypothesis, period idlePeriod, joins joinSet) {
	if period.sendsTo(h.target) ||
		slices.ContainsFunc(joins[period.trigger], func(join *profile.Message) bool { return getTarget(join) == h.target }) {
		return
	}
	call := x.findJoinedCall(h, period)
	if call == nil {
		return
	}
	key, _ := call.FindField(h.keyField)
	for _, attempt := range call.Parent.Children {
		attemptKey, _ := attempt.FindField(h.keyField)
		isRetry := !h.isBatch && h.keyField != "" && getTarget(attempt) == h.target && attemptKey == key &&
			attempt.SendTime < period.next.SendTime
		if attempt == call || isRetry {
			time := period.start
			if attempt.SendTime > call.SendTime {
				time = attempt.SendTime
			}
			joins[period.trigger] = append(joins[period.trigger], makeJoin(period.trigger, attempt, time))
		}
	}
}

// FindKeyField returns the first field of a shared step that is bound to a variable, and whose value the
// followers in paths have seen, or "".
func FindKeyField(step *model.Step, paths []align.Path) string {
	for _, binding := range step.Fields {
		joinCount, seenCount := 0, 0
		for _, path := range paths {
			for _, execution := range path.Executions {
				if execution.Step != step || execution.Messages[0].Shared == nil {
					continue
				}
				joinCount++
				if (idlePeriod{trigger: path.Trigger, start: execution.SendTime}).hasSeenKey(execution.Messages[0], binding.Field) {
					seenCount++
				}
			}
		}
		isKey := binding.Field == step.Sharing.KeyField ||
			step.Sharing.KeyField == "" && joinCount > 0 && seenCount*100 >= joinCount*keyPercent
		if isKey && binding.Variable != 0 {
			return binding.Field
		}
	}
	return ""
}
