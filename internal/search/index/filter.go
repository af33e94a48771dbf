package index

import (
	"slices"
	"strings"

	"kilntrace/internal/base/input"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// Filter selects findings by name. An empty member selects all.
type Filter struct {
	Kinds     string // names of KindNames, separated by commas
	Host      string // at either end
	Component string // the sender or the receiver; for a reset, a component on either host
	// Responsible is the component by which results are counted; see Group.
	Responsible string
	Type        string
	// Cause is the type of the origin, or of the call to which that replies. CauseComponent is Cause.Component.
	Cause, CauseComponent string
	Fields                []string // NAME=VALUE, as in a query
	// ExcludesAll selects nothing, whatever the other members.
	ExcludesAll bool
}

// Validate returns an input.Error if f has a name or a value that m does not know.
func (f Filter) Validate(m *model.Model) error {
	_, err := newMatcher(m, f)
	return err
}

// redirectHiddenNames makes a type or a component that is never on the wire select the findings that it causes.
func (f *Filter) redirectHiddenNames(m *model.Model) {
	if f.Cause == "" && isHiddenType(m, f.Type) {
		f.Type, f.Cause = "", f.Type
	}
	if component, found := m.Deployment.FindComponent(f.Component); found && f.CauseComponent == "" && isHidden(m, component) {
		f.Component, f.CauseComponent = "", f.Component
	}
}

// isHiddenType reports whether rules send the type with the given name, and only to components on their own host.
func isHiddenType(m *model.Model, name string) bool {
	isSent := false
	for index := range m.Rules {
		rule := &m.Rules[index]
		for step := range model.WalkSteps(rule.Steps) {
			if !step.IsMessage() || step.Message != name {
				continue
			}
			isSent = true
			if step.Operation == model.Reply && !isHiddenType(m, rule.Trigger) ||
				step.Operation != model.Reply && crossesHosts(m.Deployment, rule.Class, step.To) {
				return false
			}
		}
	}
	return isSent
}

// crossesHosts reports whether a component of senderClass can have a peer of receiverClass on another host.
func crossesHosts(site *deployment.Deployment, senderClass, receiverClass string) bool {
	return slices.ContainsFunc(site.ListClassComponents(senderClass), func(sender deployment.ComponentIndex) bool {
		return slices.ContainsFunc(site.ListClassComponents(receiverClass), func(receiver deployment.ComponentIndex) bool {
			return site.HasPeer(sender, receiver) && maySeparate(site, sender, receiver)
		})
	})
}

// maySeparate reports whether two components can be on different hosts.
func maySeparate(site *deployment.Deployment, a, b deployment.ComponentIndex) bool {
	return site.GetComponentHost(a) != site.GetComponentHost(b) ||
		len(site.Components[a].StandbyHosts)+len(site.Components[b].StandbyHosts) > 0
}

// isHidden reports whether the deployment lets component exchange messages only with others on its host.
func isHidden(m *model.Model, component deployment.ComponentIndex) bool {
	site := m.Deployment
	for other := range deployment.ComponentIndex(len(site.Components)) {
		isPeer := site.HasPeer(component, other) || site.HasPeer(other, component)
		if isPeer && maySeparate(site, component, other) {
			return false
		}
	}
	return true
}

// matcher is a Filter with its names resolved. A negative index matches anything.
type matcher struct {
	site           *deployment.Deployment
	excludedKinds  [len(KindNames)]bool
	host           deployment.HostIndex
	component      deployment.ComponentIndex
	responsible    deployment.ComponentIndex
	typeIndex      wire.TypeIndex
	causeType      wire.TypeIndex
	causeComponent deployment.ComponentIndex
	fields         *query.Filter // nil without field filters
}

func newMatcher(m *model.Model, filter Filter) (*matcher, error) {
	filter.redirectHiddenNames(m)
	fields, err := trace.ParseFields(filter.Fields)
	if err != nil {
		return nil, err
	}
	result := &matcher{site: m.Deployment}
	if resolved, err := query.NewFilter(m, trace.Query{Component: filter.Component, Type: filter.Type, Fields: fields}); err != nil {
		return nil, err
	} else if len(fields) > 0 {
		result.fields = resolved
	}
	result.component, _ = m.Deployment.FindComponent(filter.Component)
	result.typeIndex, _ = m.FindType(filter.Type)
	var found bool
	if result.responsible, found = m.Deployment.FindComponent(filter.Responsible); !found && filter.Responsible != "" {
		return nil, input.Errorf("component %q is not in the model's deployment", filter.Responsible)
	}
	if result.causeComponent, found = m.Deployment.FindComponent(filter.CauseComponent); !found && filter.CauseComponent != "" {
		return nil, input.Errorf("component %q is not in the model's deployment", filter.CauseComponent)
	}
	if result.causeType, found = m.FindType(filter.Cause); !found && filter.Cause != "" {
		return nil, input.Errorf("message type %q is not in the model", filter.Cause)
	}
	if result.host, found = m.Deployment.FindHost(filter.Host); !found && filter.Host != "" {
		return nil, input.Errorf("host %q is not in the model's deployment", filter.Host)
	}
	names := strings.Fields(strings.ToLower(strings.ReplaceAll(filter.Kinds, ",", " ")))
	for _, name := range names {
		if !slices.Contains(KindNames[:], name) {
			return nil, input.Errorf("kind %q is not one of %s", name, strings.Join(KindNames[:], ", "))
		}
	}
	for kind, name := range KindNames {
		result.excludedKinds[kind] = filter.ExcludesAll || len(names) > 0 && !slices.Contains(names, name)
	}
	return result, nil
}

// matchGroup reports whether some findings of group may match, and whether all of them do.
func (m *matcher) matchGroup(group Group) (matchesSome, matchesAll bool) {
	matchesSome = !m.excludedKinds[group.Kind] && (m.typeIndex < 0 || m.typeIndex == group.Type) &&
		(m.responsible < 0 || m.responsible == group.Component)
	cause := &group.Cause
	matchesSome = matchesSome && (m.causeType < 0 || m.causeType == cause.Type || m.causeType == cause.CallType) &&
		(m.causeComponent < 0 || m.causeComponent == cause.Component)
	return matchesSome, m.host < 0 && m.component < 0 && m.fields == nil
}

// matchFinding reports whether a finding of a group that may match does.
func (m *matcher) matchFinding(finding *Finding) bool {
	involvesHost := func(host deployment.HostIndex) bool { return finding.Host == host || finding.Peer == host }
	if m.host >= 0 && !involvesHost(m.host) {
		return false
	}
	if m.component >= 0 && finding.From != m.component && finding.To != m.component &&
		(finding.Kind != Reset || !involvesHost(m.site.GetComponentHost(m.component))) {
		return false
	}
	return m.fields == nil || m.fields.MatchContent(
		&wire.Message{Type: finding.Type, From: finding.From, To: finding.To, Fields: finding.Fields},
		&wire.Message{Type: finding.CallType, Fields: finding.CallFields})
}
