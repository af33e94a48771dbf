package learn

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"kilntrace/internal/model"
	"kilntrace/internal/model/learn/align"
	"kilntrace/internal/model/learn/mine"
	"kilntrace/internal/model/learn/profile"
	"kilntrace/internal/model/wire"
)

// forEachRule calls visit for all rules concurrently.
func forEachRule(rules []model.Rule, visit func(index int, rule *model.Rule)) {
	var group sync.WaitGroup
	for index := range rules {
		group.Go(func() { visit(index, &rules[index]) })
	}
	group.Wait()
}

// addRule inserts rule in order, unless the model has one for its class, trigger and release.
func (b *builder) addRule(rule model.Rule) (isAdded bool) {
	index, found := slices.BinarySearchFunc(b.model.Rules, rule, model.CompareRules)
	if !found {
		b.model.Rules = slices.Insert(b.model.Rules, index, rule)
	}
	return !found
}

// addGuessedRule adds an empty rule for key, unless a release has one.
func (b *builder) addGuessedRule(key handler) (isAdded bool) {
	return b.model.FindRule(key.class, key.trigger) == nil && b.addRule(model.Rule{Class: key.class, Trigger: key.trigger, Mined: true})
}

// collectActivations groups the profile by handler, without the messages that cannot be observed.
func (b *builder) collectActivations() {
	b.activations = map[ruleKey][]*profile.Message{}
	for _, trigger := range b.Profile.Messages {
		if !trigger.Received || trigger.IsUntraced || trigger.Kind == wire.KindReply {
			continue
		}
		key := b.findRuleKey(trigger)
		isExcluded := func(message *profile.Message) bool {
			return message.Kind != wire.KindReply && b.omitIfUnobservable(key.handler, message.Type, message.To.Class)
		}
		if children := slices.DeleteFunc(slices.Clone(trigger.Children), isExcluded); len(children) < len(trigger.Children) {
			trigger = new(*trigger)
			trigger.Children = children
		}
		b.activations[key] = append(b.activations[key], trigger)
	}
}

// listRules adds a rule for each static or profiled handler.
func (b *builder) listRules() {
	for _, rule := range b.listStaticRules() {
		rule.Steps = b.removeUnobservableSteps(getHandler(&rule), model.CloneSteps(rule.Steps))
		b.addRule(rule)
	}
	for key := range b.activations {
		b.addRule(model.Rule{Class: key.class, Release: key.release, Trigger: key.trigger, Mined: true})
	}
}

// fitRules gives each rule control flow that covers its activations.
func (b *builder) fitRules() {
	warnings := make([][]string, len(b.model.Rules))
	forEachRule(b.model.Rules, func(index int, rule *model.Rule) { warnings[index] = b.fitRule(rule) })
	b.warnings = append(b.warnings, slices.Concat(warnings...)...)
}

// fitRule tries three repairs in order for activations that do not parse: single edits, mining anew if
// a static handler misses most activations, and an alternative branch mined from the rest.
func (b *builder) fitRule(rule *model.Rule) (warnings []string) {
	triggers := b.activations[getRuleKey(rule)]
	if !rule.Mined {
		warnings = b.extendTimeouts(rule, triggers)
	}
	markAwaitedReplies(triggers)
	timeouts := mine.InferTimeouts(triggers, rule.Steps)
	if rule.Mined {
		rule.Steps = mine.DiscoverSteps(b.environment, triggers, timeouts)
	} else {
		b.addAbortCases(rule, triggers)
	}
	unparsed := b.environment.Align(rule, triggers).Unparsed
	if len(unparsed) == 0 {
		return warnings
	}
	addWarning := func(consequence string) {
		warnings = append(warnings, fmt.Sprintf("%q: %d of %d activations %s, such as the one that starts at %v",
			rule.Name(), len(unparsed), len(triggers), consequence, unparsed[0].Location))
	}
	if !rule.Mined {
		addWarning("add paths that the static handler lacks")
	}
	mine.Repair(b.environment, rule, triggers, unparsed, timeouts)
	unparsed = b.environment.Align(rule, triggers).Unparsed
	if !rule.Mined && 2*len(unparsed) > len(triggers) {
		rule.Mined = true
		return append(warnings, b.fitRule(rule)...)
	}
	if len(unparsed) == 0 {
		return warnings
	}
	extended := *rule
	fallback := mine.DiscoverSteps(b.environment, unparsed, timeouts)
	extended.Steps = []model.Step{{Operation: model.Choice, Branches: [][]model.Step{rule.Steps, fallback}, HasFallback: true}}
	if remaining := b.environment.Align(&extended, unparsed).Unparsed; len(remaining) < len(unparsed) {
		*rule, unparsed = extended, remaining
	}
	if len(unparsed) > 0 {
		addWarning("fit no control flow and are ignored")
	}
	return warnings
}

// A stated timeout is wrong if minLateReplies, and lateReplyPercent, of its calls awaited a reply well beyond it.
const (
	minLateReplies   = 3
	lateReplyPercent = 1
)

// extendTimeouts replaces each stated timeout that the profile refutes by the one that it shows, or else by twice
// the longest wait.
func (b *builder) extendTimeouts(rule *model.Rule, triggers []*profile.Message) (warnings []string) {
	callCounts, lateTrips := map[*model.Step]int{}, map[*model.Step][]int64{}
	for _, path := range b.environment.Align(rule, triggers).Paths {
		for _, execution := range path.Executions {
			step := execution.Step
			callCounts[step]++
			if step.Timeout > 0 && execution.Timeout != align.NoTimeout && execution.Timeout > step.Timeout+step.Timeout/4 {
				lateTrips[step] = append(lateTrips[step], execution.Timeout)
			}
		}
	}
	for step := range model.WalkSteps(rule.Steps) {
		trips := lateTrips[step]
		if len(trips) < minLateReplies || len(trips)*100 < callCounts[step]*lateReplyPercent {
			continue
		}
		stated := step.Timeout
		step.Timeout = mine.InferTimeouts(triggers, nil).FindTimeout(step)
		if step.Timeout <= stated {
			step.Timeout = min(2*slices.Max(trips), int64(model.MaxActivationLimit))
		}
		warnings = append(warnings,
			fmt.Sprintf("%q: %d of %d calls of %q awaited their reply beyond the stated timeout of %v, which becomes %v",
				rule.Name(), len(trips), callCounts[step], step.Message, time.Duration(stated), time.Duration(step.Timeout)))
	}
	return warnings
}
