package index

import (
	"slices"

	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// program summarizes the rules of one class and release.
type program struct {
	activationCount, failureCount int  // in the profile; see countOwnFailures
	hasOtherTriggers              bool // than calls
	receiverClasses               map[string]bool
}

// profiledCalls counts the calls to one class in the profile.
type profiledCalls struct{ count, timeoutCount, abortCount, failureCount int }

func (c *profiledCalls) addOutcomes(m *model.Model, outcomes []model.Outcome) {
	for _, outcome := range outcomes {
		switch c.count += outcome.Count; outcome.Reply {
		case model.TimeoutOutcome:
			c.timeoutCount += outcome.Count
		case model.AbortedOutcome:
			c.abortCount += outcome.Count
		default:
			if isFailureOutcome(m, outcome.Reply) {
				c.failureCount += outcome.Count
			}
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
		if !isFailureOutcome(m, rule.Trigger) {
			described.failureCount += countOwnFailures(m, rule.Steps)
		}
		for step := range model.WalkSteps(rule.Steps) {
			if step.To != "" {
				calls := r.classCalls[step.To]
				calls.addOutcomes(m, step.Outcomes)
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

// isFailureOutcome reports whether outcome is a failure message, a timeout or an abort.
func isFailureOutcome(m *model.Model, outcome string) bool {
	typeIndex, found := m.FindType(outcome)
	return found && m.Types[typeIndex].Failure || !model.IsReplyOutcome(outcome)
}

// countOwnFailures returns the failure messages that steps sent in the profile before their activation had taken in a failure. The
// others have another origin, and so are no Refusal of their sender.
func countOwnFailures(m *model.Model, steps []model.Step) (count int) {
	for index := range steps {
		step := &steps[index]
		if isFailureOutcome(m, step.Message) {
			count += step.Count
		}
		for _, outcomeCase := range step.Cases {
			if !isFailureOutcome(m, outcomeCase.When) {
				count += countOwnFailures(m, outcomeCase.Steps)
			}
		}
		for branch, branchSteps := range step.Branches {
			ownCount, totalCount := countBranchDecisions(step, branch)
			count += countOwnFailures(m, branchSteps) * ownCount / totalCount
		}
	}
	return count
}

// countBranchDecisions returns how often step took branch before any failure, and how often in all. Both are 1 without a decision.
func countBranchDecisions(step *model.Step, branch int) (ownCount, totalCount int) {
	if step.Operation == model.Loop {
		branch = 1 // see model.Decision.Counts
	}
	for _, decision := range step.Decisions {
		if totalCount += decision.Counts[branch]; !decision.Failed {
			ownCount += decision.Counts[branch]
		}
	}
	if totalCount == 0 {
		return 1, 1
	}
	return ownCount, totalCount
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
	// Refusal is the failures of its own that its program sent for each activation. The others are shares of the calls to its class.
	Refusal, NoReply, Abort float64
	Failure                 float64 // the failure replies of any origin
}

// GetProfiledShares returns those of component.
func (r *Rules) GetProfiledShares(component deployment.ComponentIndex) ProfiledShares {
	described, calls := r.getProgram(component), r.classCalls[r.Model.Deployment.Components[component].Class]
	divide := func(count, total int) float64 { return float64(count) / float64(max(1, total)) }
	return ProfiledShares{
		divide(described.failureCount, described.activationCount), divide(calls.timeoutCount, calls.count), divide(calls.abortCount, calls.count),
		divide(calls.failureCount, calls.count),
	}
}
