package index

import (
	"slices"

	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// program summarizes the rules of one class and release.
type program struct {
	activationCount, failureCount int  // in the profile
	hasOtherTriggers              bool // than calls
	receiverClasses               map[string]bool
}

// profiledCalls counts the calls to one class in the profile.
type profiledCalls struct{ count, timeoutCount, abortCount int }

func (c *profiledCalls) addOutcomes(outcomes []model.Outcome) {
	for _, outcome := range outcomes {
		switch c.count += outcome.Count; outcome.Reply {
		case model.TimeoutOutcome:
			c.timeoutCount += outcome.Count
		case model.AbortedOutcome:
			c.abortCount += outcome.Count
		}
	}
}

func (r *Rules) describePrograms() {
	m, site := r.Model, r.Model.Deployment
	r.programs, r.classCalls = map[string]*program{}, map[string]profiledCalls{}
	for index := range m.Rules {
		rule := &m.Rules[index]
		if r.programs[rule.GetProgram()] == nil {
			r.programs[rule.GetProgram()] = &program{receiverClasses: map[string]bool{}}
		}
		described := r.programs[rule.GetProgram()]
		described.activationCount += rule.Count
		if trigger, found := m.FindType(rule.Trigger); !found || m.Types[trigger].Kind != wire.KindCall {
			described.hasOtherTriggers = true
		}
		for step := range model.WalkSteps(rule.Steps) {
			if sent, found := m.FindType(step.Message); found && m.Types[sent].Failure {
				described.failureCount += step.Count
			}
			if step.To != "" {
				calls := r.classCalls[step.To]
				calls.addOutcomes(step.Outcomes)
				described.receiverClasses[step.To], r.classCalls[step.To] = true, calls
			}
		}
	}
	r.hasUnansweredTriggers = make([]bool, len(site.Components))
	for component := range deployment.ComponentIndex(len(site.Components)) {
		r.hasUnansweredTriggers[component] = r.getProgram(component).hasOtherTriggers ||
			slices.ContainsFunc(site.ListComponentHosts(component), func(host deployment.HostIndex) bool {
				return slices.ContainsFunc(listPossibleComponents(site, host), func(sender deployment.ComponentIndex) bool { return r.maySend(sender, component) })
			})
	}
}

func (r *Rules) getProgram(component deployment.ComponentIndex) program {
	if described := r.programs[r.Model.Deployment.Components[component].GetProgram()]; described != nil {
		return *described
	}
	return program{}
}

func listPossibleComponents(site *deployment.Deployment, host deployment.HostIndex) []deployment.ComponentIndex {
	return slices.Concat(site.ListHostComponents(host), site.ListStandbyComponents(host))
}

func (r *Rules) maySend(sender, receiver deployment.ComponentIndex) bool {
	site := r.Model.Deployment
	return sender != receiver && r.getProgram(sender).receiverClasses[site.Components[receiver].Class] && site.HasPeer(sender, receiver)
}

// MayCall reports whether the model lets a component of the host from send to one of the host to.
func (r *Rules) MayCall(from, to deployment.HostIndex) bool {
	receivers := listPossibleComponents(r.Model.Deployment, to)
	return slices.ContainsFunc(listPossibleComponents(r.Model.Deployment, from), func(sender deployment.ComponentIndex) bool {
		return slices.ContainsFunc(receivers, func(receiver deployment.ComponentIndex) bool { return r.maySend(sender, receiver) })
	})
}

// ProfiledShares is how often the profile has each sign for a component.
type ProfiledShares struct {
	// Refusal is the failures that its program sent for each activation. NoReply and Abort are shares of the calls to its class.
	Refusal, NoReply, Abort float64
}

// GetProfiledShares returns those of component.
func (r *Rules) GetProfiledShares(component deployment.ComponentIndex) ProfiledShares {
	described, calls := r.getProgram(component), r.classCalls[r.Model.Deployment.Components[component].Class]
	divide := func(count, total int) float64 { return float64(count) / float64(max(1, total)) }
	return ProfiledShares{
		divide(described.failureCount, described.activationCount), divide(calls.timeoutCount, calls.count), divide(calls.abortCount, calls.count),
	}
}
