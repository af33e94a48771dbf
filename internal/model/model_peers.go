package model

import (
	"fmt"
	"slices"

	"kilntrace/internal/model/deployment"
)

// AbsentPeer says that the peers of Component hold no receiver for a call of its rules.
type AbsentPeer struct {
	Component deployment.ComponentIndex
	Call      *Step
}

// Describe returns a sentence that names the component, the class and the step.
func (p AbsentPeer) Describe(site *deployment.Deployment) string {
	return fmt.Sprintf("%s has no peer of class %s, which step %s calls", site.Components[p.Component].Name, p.Call.To, p.Call.Name)
}

// ListAbsentPeers returns one entry for each component and class. It ignores fanouts, which may have no
// receiver, and the calls that mining only guessed.
func (m *Model) ListAbsentPeers() (absent []AbsentPeer) {
	calls := map[string][]*Step{} // by the program that sends them
	for _, rule := range m.Rules {
		for step := range WalkSteps(rule.Steps) {
			isListed := slices.ContainsFunc(calls[rule.GetProgram()], func(other *Step) bool { return other.To == step.To })
			if step.Operation == Call && !step.FanoutAll && (step.Count > 0 || !rule.Mined) && !isListed {
				calls[rule.GetProgram()] = append(calls[rule.GetProgram()], step)
			}
		}
	}
	for index, component := range m.Deployment.Components {
		for _, call := range calls[component.GetProgram()] {
			hasPeer := slices.ContainsFunc(component.Peers, func(name string) bool {
				peer, _ := m.Deployment.FindComponent(name)
				return m.Deployment.Components[peer].Class == call.To
			})
			if component.Peers != nil && !hasPeer {
				absent = append(absent, AbsentPeer{deployment.ComponentIndex(index), call})
			}
		}
	}
	return absent
}
