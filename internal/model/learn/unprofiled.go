package learn

import (
	"maps"
	"slices"

	"kilntrace/internal/model"
	"kilntrace/internal/model/learn/mine"
	"kilntrace/internal/model/wire"
)

// addUnprofiledPaths makes possible what production can do although the profile lacks it, and lists the
// outcomes of every call. It returns the result of addProxyRules.
func (b *builder) addUnprofiledPaths() (proxies []handler) {
	if b.Structure.Graph != nil {
		b.addGraphEdges()
	}
	b.addUnprofiledPeers()
	guessed := b.addAbsentHandlers()
	replies := b.collectReplies()
	reports := b.listFaultReports()
	for index := range b.model.Rules {
		rule := &b.model.Rules[index]
		if rule.Mined {
			addRetries(rule.Steps, b.listFailedCalls(rule), replies)
		}
		if rule.Mined && b.types[rule.Trigger].Kind == wire.KindCall {
			key := handler{rule.Class, rule.Trigger}
			if len(b.activations[getRuleKey(rule)]) == 0 {
				rule.Steps = append(rule.Steps, makeReplyChoice(replies.listPlausible(key, false))...)
			}
			b.addEarlyExits(rule, replies.listPlausible(key, true))
			b.addFailureExits(rule, replies.listPlausible(key, true), reports[rule.Class])
		}
	}
	b.addAbsentHandlers() // for the events of listFaultReports
	proxies = b.addProxyRules()
	for _, key := range guessed {
		if !slices.Contains(proxies, key) {
			b.addWarning("%q is in neither the structure nor the profile; its rule sends nothing but a reply", key.class+"/"+key.trigger)
		}
	}
	for _, rule := range b.model.Rules {
		for step := range model.WalkSteps(rule.Steps) {
			if step.Operation == model.Call {
				b.listOutcomes(step, replies)
			}
		}
	}
	return proxies
}

// addGraphEdges gives each edge of the call graph that the profile never took an optional step, as late
// as possible before the sender's reply.
func (b *builder) addGraphEdges() {
	for _, edge := range b.Structure.Graph.Edges {
		if edge.From.Trigger == "" || edge.To.Trigger == "" || b.types[edge.To.Trigger].Kind == wire.KindTimer {
			continue
		}
		b.addGuessedRule(handler{edge.From.Class, edge.From.Trigger})
		step := model.Step{Operation: model.Send, To: edge.To.Class, Message: edge.To.Trigger}
		if b.types[step.Message].Kind == wire.KindCall {
			step.Operation = model.Call
		}
		rules := b.model.ListRules(edge.From.Class, edge.From.Trigger)
		for index := range rules {
			if rule := &rules[index]; !containsStep(rule.Steps, func(other *model.Step) bool { return other.To == step.To && other.Message == step.Message }) {
				rule.Steps = slices.Insert(rule.Steps, findFinalReply(rule.Steps), mine.MakeOptional(step))
			}
		}
	}
}

// addAbsentHandlers adds an empty rule for each message that some step sends and no rule receives.
func (b *builder) addAbsentHandlers() (added []handler) {
	for _, sender := range slices.Clone(b.model.Rules) {
		for step := range model.WalkSteps(sender.Steps) {
			if key := (handler{step.To, step.Message}); step.To != "" && b.addGuessedRule(key) {
				added = append(added, key)
			}
		}
	}
	return added
}

func containsStep(steps []model.Step, predicate func(*model.Step) bool) bool {
	for step := range model.WalkSteps(steps) {
		if predicate(step) {
			return true
		}
	}
	return false
}

// continuesAfterReply reports whether control can leave the end of steps after a reply within them.
func continuesAfterReply(steps []model.Step) bool {
	return findFinalReply(steps) < len(steps) && steps[len(steps)-1].Operation != model.Return
}

// findFinalReply returns the index of the first step that can reply without returning, or len(steps).
func findFinalReply(steps []model.Step) int {
	for index, step := range steps {
		if step.Operation == model.Reply || slices.ContainsFunc(step.Branches, continuesAfterReply) ||
			slices.ContainsFunc(step.Cases, func(c model.Case) bool { return continuesAfterReply(c.Steps) }) {
			return index
		}
	}
	return len(steps)
}

// makeReplyChoice returns steps that send one of replies, if there are any.
func makeReplyChoice(replies []string) []model.Step {
	var branches [][]model.Step
	for _, reply := range replies {
		branches = append(branches, []model.Step{{Operation: model.Reply, Message: reply}})
	}
	if len(branches) <= 1 {
		return slices.Concat(branches...)
	}
	return []model.Step{{Operation: model.Choice, Branches: branches}}
}

// addFailureExits lets a mined handler fail between any two of its steps up to its reply. The solver's
// smoothing makes such an exit likely after a failure outcome, and otherwise rare. Each exit may also send reports.
func (b *builder) addFailureExits(rule *model.Rule, failures []string, reports []model.Step) {
	for index := findFinalReply(rule.Steps); index >= 0; index-- {
		neighbours := rule.Steps[max(index-1, 0):min(index+1, len(rule.Steps))]
		absent := slices.DeleteFunc(slices.Clone(failures), func(failure string) bool {
			return slices.ContainsFunc(neighbours, func(step model.Step) bool { return canStartWith(step, failure) })
		})
		if len(absent) > 0 {
			exit := makeReplyChoice(absent)
			if len(reports) > 0 {
				exit = []model.Step{{Operation: model.Parallel, Branches: [][]model.Step{exit, model.CloneSteps(reports)}}}
			}
			exit = append(exit, model.Step{Operation: model.Return})
			rule.Steps = slices.Insert(rule.Steps, index, mine.MakeOptional(exit...))
		}
	}
}

// addEarlyExits lets a mined handler fail directly after each of its parallel calls that never failed in the profile, without awaiting the
// others. It adds none to a parallel step that the profile shows to await them before it fails.
func (b *builder) addEarlyExits(rule *model.Rule, failures []string) {
	failed := b.listFailedCalls(rule)
	isCall := func(step *model.Step) bool { return step.Operation == model.Call }
	hasFailed := func(step *model.Step) bool { return failed[handler{step.To, step.Message}] || len(step.Cases) > 0 }
	isReply := func(step *model.Step) bool { return step.Operation == model.Reply }
	for index := range findFinalReply(rule.Steps) {
		for fork := range model.WalkSteps(rule.Steps[index : index+1]) {
			steps := slices.Concat(fork.Branches...)
			if fork.Operation != model.Parallel || len(failures) == 0 || containsStep(steps, hasFailed) && !containsStep(steps, isReply) {
				continue
			}
			branches := slices.DeleteFunc(slices.Clone(fork.Branches), func(branch []model.Step) bool { return !containsStep(branch, isCall) })
			for position, branch := range fork.Branches {
				if len(branches) > 1 && containsStep(branch, isCall) && !containsStep(branch, hasFailed) && !containsStep(branch, isReply) {
					fork.Branches[position] = append(branch, mine.MakeOptional(append(makeReplyChoice(failures), model.Step{Operation: model.Return})...))
				}
			}
		}
	}
}

// listFailedCalls returns the handlers whose failure reply some activation of rule received.
func (b *builder) listFailedCalls(rule *model.Rule) map[handler]bool {
	failed := map[handler]bool{}
	for _, trigger := range b.activations[getRuleKey(rule)] {
		for _, call := range trigger.Children {
			if call.Reply != nil && call.Reply.Failure {
				failed[handler{call.To.Class, call.Type}] = true
			}
		}
	}
	return failed
}

// addRetries allows one repetition of each call outside a loop that can fail, but never did in the profile.
func addRetries(steps []model.Step, failed map[handler]bool, replies *replyIndex) {
	for index, step := range steps {
		callee := (handler{step.To, step.Message})
		if step.Operation == model.Call && !failed[callee] && len(replies.listPlausible(callee, true)) > 0 {
			steps[index] = model.Step{Operation: model.Loop, MaxIterations: 2, Branches: [][]model.Step{{step}}}
		} else if step.Operation != model.Loop {
			for _, sequence := range step.ListSequences() {
				addRetries(*sequence, failed, replies)
			}
		}
	}
}

func canStartWith(step model.Step, message string) bool {
	return step.Message == message || step.Operation == model.Choice && slices.ContainsFunc(step.Branches, func(branch []model.Step) bool {
		return len(branch) > 0 && canStartWith(branch[0], message)
	})
}

func (b *builder) listOutcomes(call *model.Step, replies *replyIndex) {
	callee := handler{call.To, call.Message}
	names := slices.AppendSeq(slices.Clone(replies.byHandler[callee]), maps.Keys(b.countReplies(callee)))
	for _, branch := range call.Cases {
		if model.IsReplyOutcome(branch.When) {
			names = append(names, branch.When)
		}
	}
	slices.Sort(names)
	if call.Timeout > 0 || len(names) == 0 {
		names = append(names, model.TimeoutOutcome)
	}
	if call.FindCase(model.AbortedOutcome) != nil {
		names = append(names, model.AbortedOutcome)
	}
	for _, name := range slices.Compact(names) {
		call.Outcomes = append(call.Outcomes, model.Outcome{Reply: name})
	}
	// Without a timeout, a timeout case is unreachable.
	call.Cases = slices.DeleteFunc(call.Cases, func(c model.Case) bool { return call.FindOutcome(c.When) == nil })
}
