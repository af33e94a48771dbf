package learn

import (
	"maps"
	"slices"

	"kilntrace/internal/model"
	"kilntrace/internal/model/learn/mine"
	"kilntrace/internal/model/wire"
)

// countProductionPeers returns, by class, the most peers that one production component of class lists.
func (b *builder) countProductionPeers(class string) map[string]int {
	maxCounts := map[string]int{}
	for _, component := range b.Deployment.Components {
		if component.Class != class {
			continue
		}
		counts := map[string]int{}
		for _, name := range component.Peers {
			peer, _ := b.Deployment.FindComponent(name)
			peerClass := b.Deployment.Components[peer].Class
			counts[peerClass]++
			maxCounts[peerClass] = max(maxCounts[peerClass], counts[peerClass])
		}
	}
	return maxCounts
}

// addUnprofiledPeers handles a class of production peers to which no rule of their sender sends, because
// the test environment had none. A mined rule may send them any of its messages that they handle, and any
// event that several classes receive.
func (b *builder) addUnprofiledPeers() {
	isAddressed, receiverCounts := map[[2]string]bool{}, map[string]int{}
	for _, rule := range b.model.Rules {
		receiverCounts[rule.Trigger]++
		for step := range model.WalkSteps(rule.Steps) {
			isAddressed[[2]string{rule.Class, step.To}] = true
		}
	}
	for index := range b.model.Rules {
		rule := &b.model.Rules[index]
		if !rule.Mined {
			continue
		}
		for _, class := range slices.Sorted(maps.Keys(b.countProductionPeers(rule.Class))) {
			insertCopies(&rule.Steps, class, func(step model.Step) bool {
				isPlausible := b.model.FindRule(class, step.Message) != nil ||
					step.Operation == model.Send && receiverCounts[step.Message] > 1
				return isPlausible && isAddressed[[2]string{rule.Class, step.To}] && !isAddressed[[2]string{rule.Class, class}] &&
					b.Structure.Graph.Allows(rule.Class, rule.Trigger, class, step.Message)
			})
		}
	}
}

// insertCopies puts an optional copy, addressed to class, before and after each run of selected steps
// with one message type.
func insertCopies(sequence *[]model.Step, class string, isSelected func(model.Step) bool) {
	var result []model.Step
	for index, step := range *sequence {
		for _, inner := range step.ListSequences() {
			insertCopies(inner, class, isSelected)
		}
		addCopy := func(neighbour int) {
			if isSelected(step) && (neighbour < 0 || neighbour == len(*sequence) || (*sequence)[neighbour].Message != step.Message) {
				result = append(result, mine.MakeOptional(model.Step{Operation: step.Operation, Message: step.Message, To: class}))
			}
		}
		addCopy(index - 1)
		result = append(result, step)
		addCopy(index + 1)
	}
	*sequence = result
}

// widenUndecidedFanouts handles the mined steps whose profiled senders had one peer each, while a
// production sender lists several. The profile cannot distinguish one receiver from all, so both become branches
// of a choice without counts.
func (b *builder) widenUndecidedFanouts(rule *model.Rule) {
	if !rule.Mined {
		return
	}
	peerCounts := b.countProductionPeers(rule.Class)
	for _, trigger := range b.activations[getRuleKey(rule)] {
		maps.DeleteFunc(peerCounts, func(class string, count int) bool {
			return count < 2 || b.environment.CountPeers(trigger.To, class) > 1
		})
	}
	for _, step := range slices.Backward(slices.Collect(model.WalkSteps(rule.Steps))) {
		if peerCounts[step.To] > 1 && !step.FanoutAll && step.Sharing == nil {
			all := model.CloneSteps([]model.Step{*step})
			all[0].FanoutAll, all[0].Destination = true, nil
			*step = model.Step{Operation: model.Choice, Count: step.Count, Branches: [][]model.Step{{*step}, all}}
		}
	}
}

// maxFaultReports limits the guessed events of one class.
const maxFaultReports = 4

// listFaultReports returns, by class, optional steps for the failure events that no rule sends. They go to the
// production peers of the class to which none of its rules sends: a profile without failures never uses those.
func (b *builder) listFaultReports() map[string][]model.Step {
	isAddressed := map[[2]string]bool{}
	isSent := map[string]bool{}
	reports := map[string][]model.Step{}
	for _, rule := range b.model.Rules {
		isSent[rule.Trigger], reports[rule.Class] = true, nil
		for step := range model.WalkSteps(rule.Steps) {
			isAddressed[[2]string{rule.Class, step.To}] = true
		}
	}
	events := slices.DeleteFunc(b.Protocol.Types(), func(t wire.Type) bool {
		return t.Kind != wire.KindEvent || !t.Failure || isSent[t.Name]
	})
	for class := range reports {
		for _, receiver := range slices.Sorted(maps.Keys(b.countProductionPeers(class))) {
			for _, event := range events {
				if !isAddressed[[2]string{class, receiver}] && b.Structure.Graph == nil {
					reports[class] = append(reports[class], mine.MakeOptional(model.Step{
						Operation: model.Send,
						Message:   event.Name,
						To:        receiver,
					}))
				}
			}
		}
		if len(reports[class]) > maxFaultReports {
			reports[class] = nil
		}
	}
	return reports
}
