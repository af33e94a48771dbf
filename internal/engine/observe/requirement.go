package observe

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// maxHiddenDepth bounds the chain of hidden calls that is followed from a trigger.
const maxHiddenDepth = 4

// requirement lists the messages on the wire without which an activation does not succeed.
type requirement struct {
	Component  deployment.ComponentIndex
	Trigger    wire.TypeIndex
	IsFrequent bool // the trigger is a timer that fires minActivationCount times within timerSilenceTiles
	Messages   []requiredMessage
	// Effects holds the types of the calls that Component sends only at once after a call Trigger from another host.
	Effects []wire.TypeIndex
}

type requiredMessage struct {
	Sender   deployment.ComponentIndex
	Type     wire.TypeIndex
	Receiver deployment.ComponentIndex // UnknownComponent stands for any
}

// requirementFinder derives requirements from a model.
type requirementFinder struct {
	*model.Model
	stepCounts map[[2]string]int // by program and message
}

func newRequirementFinder(m *model.Model) requirementFinder {
	finder := requirementFinder{m, map[[2]string]int{}}
	for i := range m.Rules {
		for step := range model.WalkSteps(m.Rules[i].Steps) {
			finder.stepCounts[[2]string{m.Rules[i].GetProgram(), step.Message}]++
		}
	}
	return finder
}

// findRequirements returns, by component, the requirements of its triggers that have any.
func findRequirements(m *model.Model) [][]requirement {
	finder := newRequirementFinder(m)
	requirements := make([][]requirement, len(m.Deployment.Components))
	for i := range m.Rules {
		rule := &m.Rules[i]
		trigger, _ := m.FindType(rule.Trigger)
		period := rule.Period.Percentile(99)
		isFrequent := period > 0 && minActivationCount*period <= timerSilenceTiles*timeline.TileLength
		for _, component := range m.Deployment.ListClassComponents(rule.Class) {
			if messages := finder.listMessages(component, rule, 0); len(messages) > 0 && m.Deployment.Components[component].Release == rule.Release {
				requirements[component] = append(requirements[component], requirement{
					Component: component, Trigger: trigger, IsFrequent: isFrequent, Messages: messages,
					Effects: finder.listEffects(component, rule),
				})
			}
		}
	}
	return requirements
}

func (f requirementFinder) listMessages(component deployment.ComponentIndex, rule *model.Rule, depth int) (messages []requiredMessage) {
	if rule == nil || rule.Count == 0 || depth > maxHiddenDepth {
		return nil
	}
	for _, step := range f.listRequiredSteps(rule.Steps) {
		messageType, _ := f.FindType(step.Message)
		local, remote := splitReceivers(f.Deployment, component, step.To)
		switch {
		case len(local) == 1 && len(remote) == 0 && step.Operation == model.Call:
			messages = append(messages, f.listMessages(local[0], f.FindComponentRule(local[0], step.Message), depth+1)...)
		case step.FanoutAll && f.Deployment.Components[component].Peers != nil:
			for _, receiver := range remote {
				messages = append(messages, requiredMessage{component, messageType, receiver})
			}
		case len(local) == 0 && len(remote) > 0:
			messages = append(messages, requiredMessage{component, messageType, deployment.UnknownComponent})
		}
	}
	return messages
}

// ListReceiverHosts returns the other hosts to which component, or one that it calls on its own host, can send a message while it handles
// trigger. It omits the types for which isSent holds.
func (o *Observer) ListReceiverHosts(component deployment.ComponentIndex, trigger wire.TypeIndex, isSent func(wire.TypeIndex) bool) (hosts []deployment.HostIndex) {
	site, isVisited := o.model.Deployment, map[*model.Rule]bool{nil: true}
	var visitHandler func(component deployment.ComponentIndex, trigger string)
	visitHandler = func(component deployment.ComponentIndex, trigger string) {
		rule := o.model.FindComponentRule(component, trigger)
		if isVisited[rule] {
			return
		}
		isVisited[rule] = true
		for step := range model.WalkSteps(rule.Steps) {
			if messageType, _ := o.model.FindType(step.Message); (step.Operation == model.Call || step.Operation == model.Send) && !isSent(messageType) {
				local, remote := splitReceivers(site, component, step.To)
				for _, receiver := range local {
					visitHandler(receiver, step.Message)
				}
				for _, receiver := range remote {
					hosts = append(hosts, site.GetComponentHost(receiver))
				}
			}
		}
	}
	visitHandler(component, o.model.Types[trigger].Name)
	slices.Sort(hosts)
	return slices.Compact(hosts)
}

// listEffects returns requirement.Effects for rule.
func (f requirementFinder) listEffects(component deployment.ComponentIndex, rule *model.Rule) (effects []wire.TypeIndex) {
	trigger, isMessage := f.FindType(rule.Trigger)
	if !isMessage || f.Types[trigger].Kind != wire.KindCall || f.hasLocalSender(component, rule.Trigger) {
		return nil
	}
	for _, step := range listFirstCalls(rule.Steps) {
		isPrompt := step.Count > 0 && step.Sharing == nil && step.Delay.Percentile(99) < minActivationSpread/4
		if isPrompt && f.countSendingSteps(rule.GetProgram(), step.Message) == 1 {
			messageType, _ := f.FindType(step.Message)
			effects = append(effects, messageType)
		}
	}
	return effects
}

// listFirstCalls returns the calls of steps that wait for no other call, and are in no choice or loop.
func listFirstCalls(steps []model.Step) (calls []*model.Step) {
	index := slices.IndexFunc(steps, func(step model.Step) bool { return step.Operation != model.Send })
	if index < 0 {
		return nil
	}
	switch step := &steps[index]; step.Operation {
	case model.Call:
		calls = append(calls, step)
	case model.Parallel:
		for _, branch := range step.Branches {
			calls = append(calls, listFirstCalls(branch)...)
		}
	}
	return calls
}

// hasLocalSender reports whether a component that can share a host with receiver has a step that sends message.
func (f requirementFinder) hasLocalSender(receiver deployment.ComponentIndex, message string) bool {
	site := f.Deployment
	return slices.ContainsFunc(site.ListComponentHosts(receiver), func(host deployment.HostIndex) bool {
		return slices.ContainsFunc(slices.Concat(site.ListHostComponents(host), site.ListStandbyComponents(host)),
			func(sender deployment.ComponentIndex) bool {
				return f.countSendingSteps(site.Components[sender].GetProgram(), message) > 0
			})
	})
}

// countSendingSteps returns the number of steps in the rules of program that send message.
func (f requirementFinder) countSendingSteps(program, message string) int {
	return f.stepCounts[[2]string{program, message}]
}

// splitReceivers returns the peers of sender that have class, by whether they may run on its primary host.
func splitReceivers(
	site *deployment.Deployment, sender deployment.ComponentIndex, class string,
) (local, remote []deployment.ComponentIndex) {
	for _, receiver := range listReceivers(site, &site.Components[sender], []string{class}) {
		switch {
		case site.Components[receiver].Class != class:
		case site.MayRunOn(receiver, site.GetComponentHost(sender)):
			local = append(local, receiver)
		default:
			remote = append(remote, receiver)
		}
	}
	return local, remote
}

// listRequiredSteps returns the calls and sends of steps that precede every successful end of the activation.
func (f requirementFinder) listRequiredSteps(steps []model.Step) (required []*model.Step) {
	for i := range steps {
		switch step := &steps[i]; step.Operation {
		case model.Call, model.Send:
			if step.Count > 0 && step.Sharing == nil {
				required = append(required, step)
			}
		case model.Parallel, model.Loop:
			for _, branch := range step.Branches {
				required = append(required, f.listRequiredSteps(branch)...)
			}
		}
		if f.canEndSuccessfully(steps[i : i+1]) {
			break
		}
	}
	return required
}

// canEndSuccessfully reports whether steps hold a successful reply, or a return without any reply.
func (f requirementFinder) canEndSuccessfully(steps []model.Step) bool {
	var operations []model.Operation
	for step := range model.WalkSteps(steps) {
		if replyType, found := f.FindType(step.Message); step.Operation == model.Reply && found && !f.Types[replyType].Failure {
			return true
		}
		operations = append(operations, step.Operation)
	}
	return slices.Contains(operations, model.Return) && !slices.Contains(operations, model.Reply)
}
