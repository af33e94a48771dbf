package learn

import (
	"maps"
	"net/http"
	"slices"

	"kilntrace/internal/model"
	"kilntrace/internal/model/protocol"
	"kilntrace/internal/model/wire"
)

// A class that wrote no spans and has no static handler is a proxy if its peers handle messages that it can receive. It
// passes the trace context on, so the profile shows its callers as the senders of those messages.

// gatewayStatuses are those with which an HTTP proxy reports a call that got no reply.
var gatewayStatuses = []uint16{http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout}

// maxRewriteCandidates is the number of calls with equal fields above which none is taken for a rewritten one.
const maxRewriteCandidates = 8

// listSilentClasses returns the deployed classes of which neither the profile nor the structure shows any behaviour.
func (b *builder) listSilentClasses() map[string]bool {
	silent := listDeployedClasses(b.Deployment)
	for _, message := range b.Profile.Messages {
		if message.Kind != wire.KindReply {
			delete(silent, message.From.Class)
		}
		if message.Kind != wire.KindReply && !message.LacksReceiverSpan {
			delete(silent, message.To.Class)
		}
	}
	for _, rule := range b.Structure.Rules {
		delete(silent, rule.Class)
	}
	return silent
}

// addProxyRules gives each proxy a rule for each message that it can forward. It returns them, each after its upstream ones.
func (b *builder) addProxyRules() (added []handler) {
	silent := b.listSilentClasses()
	for count := -1; count < len(added); {
		count = len(added)
		for _, class := range slices.Sorted(maps.Keys(silent)) {
			upstreams := b.listUpstreams(class, silent)
			for _, trigger := range slices.Sorted(maps.Keys(upstreams)) {
				if key := (handler{class, trigger}); !slices.Contains(added, key) {
					b.model.Rules = slices.DeleteFunc(b.model.Rules, func(rule model.Rule) bool { return getHandler(&rule) == key })
					delete(b.activations, ruleKey{handler: key})
					b.addRule(b.makeProxyRule(key, upstreams[trigger]))
					added = append(added, key)
				}
			}
		}
	}
	return added
}

// listUpstreams returns, by trigger, the handlers to which the components of class can forward it.
func (b *builder) listUpstreams(class string, silent map[string]bool) map[string][]handler {
	upstreams := map[string][]handler{}
	isHandled := map[string]bool{}
	var entries []handler
	for _, rule := range b.model.Rules {
		key := getHandler(&rule)
		if rule.Class == class || silent[rule.Class] && !rule.IsProxy {
			continue
		}
		isHandled[rule.Trigger] = isHandled[rule.Trigger] || !rule.IsProxy
		if b.isUnobservable(class, rule.Trigger, rule.Class) {
			continue
		}
		isListed, isUnrestricted := b.findPeerClass(class, rule.Class)
		isListening, isEntry := b.findListeningProtocol(class, rule.Trigger) != nil, b.isEntry(&rule)
		if slices.Contains(upstreams[rule.Trigger], key) || slices.Contains(entries, key) { // by another release
			continue
		}
		if isListed && (isListening || b.hasCaller(class, rule.Trigger, silent)) || isUnrestricted && isListening && isEntry {
			upstreams[rule.Trigger] = append(upstreams[rule.Trigger], key)
		}
		if isListed && isEntry && b.types[rule.Trigger].Kind == wire.KindCall {
			entries = append(entries, key)
		}
	}
	// A proxy that rewrites paths receives calls of types that nothing else handles.
	for _, described := range b.Protocol.Types() {
		if described.Kind != wire.KindCall || isHandled[described.Name] || b.findListeningProtocol(class, described.Name) == nil {
			continue
		}
		candidates := slices.DeleteFunc(slices.Clone(entries), func(entry handler) bool {
			return !slices.EqualFunc(described.Fields, b.types[entry.trigger].Fields, func(x, y wire.Field) bool { return x.Name == y.Name })
		})
		if len(candidates) > 0 && len(candidates) <= maxRewriteCandidates && upstreams[described.Name] == nil {
			upstreams[described.Name] = candidates
		}
	}
	return upstreams
}

// findPeerClass reports whether a captured component of class lists a peer of peerClass, and whether one has no list.
func (b *builder) findPeerClass(class, peerClass string) (isListed, isUnrestricted bool) {
	site := b.Deployment
	for _, index := range site.ListClassComponents(class) {
		if peers := site.Components[index].Peers; site.Hosts[site.GetComponentHost(index)].IsCaptured() {
			isUnrestricted = isUnrestricted || peers == nil
			isListed = isListed || slices.ContainsFunc(peers, func(name string) bool {
				peer, _ := site.FindComponent(name)
				return site.Components[peer].Class == peerClass
			})
		}
	}
	return isListed, isUnrestricted
}

// findListeningProtocol returns a protocol with messageType on a port of class, or nil.
func (b *builder) findListeningProtocol(class, messageType string) *protocol.Protocol {
	for _, index := range b.Deployment.ListClassComponents(class) {
		if found := b.Protocol.FindProtocolOfType(messageType, b.Deployment.Components[index].Ports); found != nil {
			return found
		}
	}
	return nil
}

// hasCaller reports whether class is a peer of a component that sends messageType, or that is silent.
func (b *builder) hasCaller(class, messageType string, silent map[string]bool) bool {
	if b.types[messageType].Kind == wire.KindTimer {
		return false
	}
	for _, caller := range slices.Sorted(maps.Keys(listDeployedClasses(b.Deployment))) {
		if b.countProductionPeers(caller)[class] > 0 && (silent[caller] || b.sendsType(caller, messageType)) {
			return true
		}
	}
	return false
}

func (b *builder) sendsType(class, messageType string) bool {
	for _, rule := range b.model.Rules {
		if rule.Class == class && containsStep(rule.Steps, func(step *model.Step) bool { return step.Message == messageType }) {
			return true
		}
		for _, trigger := range b.activations[getRuleKey(&rule)] {
			if rule.Trigger == messageType && trigger.From.Class == class {
				return true
			}
		}
	}
	return false
}

// isEntry reports whether the profile has an activation of rule that starts a trace.
func (b *builder) isEntry(rule *model.Rule) bool {
	for _, trigger := range b.activations[getRuleKey(rule)] {
		if trigger.Parent == nil {
			return true
		}
	}
	return false
}

// makeProxyRule returns a choice with one branch for each of upstreams. For a call, a last branch replies without forwarding.
func (b *builder) makeProxyRule(key handler, upstreams []handler) model.Rule {
	var branches [][]model.Step
	var ownReplies []string
	for _, upstream := range upstreams {
		step := model.Step{Operation: model.Send, Message: upstream.trigger, To: upstream.class}
		if b.types[key.trigger].Kind == wire.KindCall {
			step.Operation = model.Call
			replies := slices.Sorted(maps.Keys(b.countReplies(upstream)))
			failures := b.listGatewayFailures(key, replies)
			replies = slices.Compact(slices.Sorted(slices.Values(slices.Concat(replies, failures)))) // an upstream in an outage sends those too
			for _, reply := range replies {
				step.Cases = append(step.Cases, model.Case{When: reply, Steps: makeReplyChoice([]string{reply})})
			}
			step.Cases = append(step.Cases, model.Case{When: model.AbortedOutcome, Steps: makeReplyChoice(failures)})
			ownReplies = append(ownReplies, replies...)
		}
		branches = append(branches, []model.Step{step})
	}
	if slices.Sort(ownReplies); len(ownReplies) > 0 {
		branches = append(branches, makeReplyChoice(slices.Compact(ownReplies)))
	}
	return model.Rule{Class: key.class, Trigger: key.trigger, IsProxy: true, Steps: []model.Step{{Operation: model.Choice, Branches: branches}}}
}

// countReplies returns the profiled count of each reply type that a handler can send.
func (b *builder) countReplies(key handler) map[string]int {
	counts := map[string]int{}
	for _, rule := range b.model.ListRules(key.class, key.trigger) {
		for step := range model.WalkSteps(rule.Steps) {
			if step.Operation == model.Reply {
				counts[step.Message] += step.Count
			}
		}
	}
	return counts
}

// listGatewayFailures returns the replies with which a proxy can report a call that got none. Unless its protocol has
// such statuses, those are the failures among upstreamReplies.
func (b *builder) listGatewayFailures(key handler, upstreamReplies []string) (failures []string) {
	if listening := b.findListeningProtocol(key.class, key.trigger); listening != nil {
		for _, status := range gatewayStatuses {
			if reply := listening.MatchStatus(status); reply != nil && !slices.Contains(failures, reply.Name) {
				failures = append(failures, reply.Name)
			}
		}
	}
	if len(failures) > 0 {
		return failures
	}
	return slices.DeleteFunc(slices.Clone(upstreamReplies), func(reply string) bool { return !b.types[reply].Failure })
}

// countProxyRule counts each activation of the upstream rules as one that the proxy has forwarded. Its delays stay unknown.
func (b *builder) countProxyRule(rule *model.Rule) {
	choice := &rule.Steps[0]
	counts := make([]int, len(choice.Branches))
	for index, branch := range choice.Branches {
		forward := &branch[0]
		if forward.To == "" {
			continue
		}
		for _, upstream := range b.model.ListRules(forward.To, forward.Message) {
			forward.Count += upstream.Count
		}
		for reply, count := range b.countReplies(handler{forward.To, forward.Message}) {
			forward.FindOutcome(reply).Count, forward.FindCase(reply).Steps[0].Count = count, count
		}
		if forward.Message == rule.Trigger { // a rewrite is only a guess
			counts[index] = forward.Count
		}
		rule.Count += forward.Count
	}
	choice.Count, choice.Decisions = rule.Count, []model.Decision{{Counts: counts}}
}

// routeThroughProxies addresses each step of rule to the peers of its class that lead to its receiver. If there are
// several kinds of those, it becomes a choice without counts.
func (b *builder) routeThroughProxies(rule *model.Rule) {
	peerCounts := b.countProductionPeers(rule.Class)
	for _, step := range slices.Backward(slices.Collect(model.WalkSteps(rule.Steps))) {
		var branches [][]model.Step
		for _, class := range slices.Sorted(maps.Keys(peerCounts)) {
			if class != step.To && b.forwardsTo(handler{class, step.Message}, step.To) {
				branches = append(branches, []model.Step{b.readdressStep(step, class)})
			}
		}
		if len(branches) > 0 && peerCounts[step.To] > 0 {
			branches = append(branches, []model.Step{*step})
		}
		if len(branches) == 1 {
			*step = branches[0][0]
		} else if len(branches) > 1 {
			*step = model.Step{Operation: model.Choice, Count: step.Count, Branches: branches}
		}
	}
}

// forwardsTo reports whether key is the rule of a proxy that leads to class, perhaps through others.
func (b *builder) forwardsTo(key handler, class string) bool {
	rule := b.model.FindRule(key.class, key.trigger)
	return rule != nil && rule.IsProxy && containsStep(rule.Steps, func(step *model.Step) bool {
		return step.To != "" && (step.To == class || b.forwardsTo(handler{step.To, step.Message}, class))
	})
}

// readdressStep returns a copy of step that goes to proxy. The caller handles a failure that only the proxy sends like
// a call without a reply, or else like another failure.
func (b *builder) readdressStep(step *model.Step, proxy string) model.Step {
	result := model.CloneSteps([]model.Step{*step})[0]
	result.To, result.Destination, result.Outcomes = proxy, nil, slices.Clone(step.Outcomes)
	failureCase := slices.IndexFunc(step.Cases, func(c model.Case) bool { return !model.IsReplyOutcome(c.When) })
	if failureCase < 0 {
		failureCase = slices.IndexFunc(step.Cases, func(c model.Case) bool { return b.types[c.When].Failure })
	}
	for _, reply := range slices.Sorted(maps.Keys(b.countReplies(handler{proxy, step.Message}))) {
		if result.FindOutcome(reply) != nil {
			continue
		}
		result.Outcomes = append(result.Outcomes, model.Outcome{Reply: reply})
		if failureCase >= 0 && b.types[reply].Failure {
			result.Cases = append(result.Cases, model.Case{When: reply, Steps: model.CloneSteps(step.Cases[failureCase].Steps)})
		}
	}
	return result
}

// completeProxies counts the rules of proxies, which addProxyRules returned, and routes the steps of the others through them.
func (b *builder) completeProxies(proxies []handler) {
	var classes []string
	for _, key := range proxies {
		b.countProxyRule(b.model.FindRule(key.class, key.trigger))
		classes = append(classes, key.class)
	}
	for index := range b.model.Rules {
		if rule := &b.model.Rules[index]; len(proxies) > 0 && !rule.IsProxy {
			b.routeThroughProxies(rule)
		}
	}
	slices.Sort(classes)
	b.addListWarning("classes without spans or handlers that are taken for proxies, which forward each request to a peer", slices.Compact(classes))
}
