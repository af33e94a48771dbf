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
	// CauseOutcome is one of OutcomeNames, or unresolvedName. With it, the three members select exactly one Cause, so an
	// empty name is one that is unknown.
	CauseOutcome string
	Fields       []string // NAME=VALUE, as in a query
	// ExcludesAll selects nothing, whatever the other members.
	ExcludesAll bool
}

// Validate returns an input.Error if f has a name or a value that m does not know.
func (f Filter) Validate(m *model.Model) error {
	_, err := newMatcher(m, f)
	return err
}

// IsHiddenType reports whether rules send the type with the given name, and only to components on their own host.
func IsHiddenType(m *model.Model, name string) bool {
	isSent := false
	for index := range m.Rules {
		rule := &m.Rules[index]
		if rule.Trigger == name && hasRemoteClient(m, rule.Class) {
			return false
		}
		for step := range model.WalkSteps(rule.Steps) {
			if !step.IsMessage() || step.Message != name {
				continue
			}
			isSent = true
			if step.Operation == model.Reply && !IsHiddenType(m, rule.Trigger) ||
				step.Operation != model.Reply && crossesHosts(m.Deployment, rule.Class, step.To) {
				return false
			}
		}
	}
	return isSent
}

// hasRemoteClient reports whether a component that no rule describes, and that can therefore send any request, can have a
// peer of receiverClass on another host.
func hasRemoteClient(m *model.Model, receiverClass string) bool {
	isKnown := map[string]bool{}
	for index := range m.Rules {
		isKnown[m.Rules[index].Class] = true
	}
	for _, component := range m.Deployment.Components {
		if !isKnown[component.Class] && crossesHosts(m.Deployment, component.Class, receiverClass) {
			return true
		}
		isKnown[component.Class] = true
	}
	return false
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
	// A type or a component that the model never puts on the wire also selects the findings whose hidden origin it is.
	isTypeHidden, isComponentHidden bool
	isTypeUnknown                   bool // only findings without a described type match
	causeOutcome                    string
}

func newMatcher(m *model.Model, filter Filter) (*matcher, error) {
	fields, err := trace.ParseFields(filter.Fields)
	if err != nil {
		return nil, err
	}
	result := &matcher{site: m.Deployment, causeOutcome: filter.CauseOutcome}
	if _, found := m.FindType(filter.Type); !found && filter.Type == trace.UnknownType {
		filter.Type, result.isTypeUnknown = "", true
	}
	if filter.CauseOutcome != unresolvedName && !slices.Contains(OutcomeNames[:], filter.CauseOutcome) {
		return nil, input.Errorf("cause outcome %q is not one of %s%s", filter.CauseOutcome, strings.Join(OutcomeNames[:], ", "), unresolvedName)
	}
	if _, err := query.NewFilter(m, trace.Query{Component: filter.Component, Type: filter.Type, Fields: fields}); err != nil {
		return nil, err
	}
	if len(fields) > 0 {
		if result.fields, err = query.NewFilter(m, trace.Query{Fields: fields}); err != nil {
			return nil, err
		}
	}
	result.component, _ = m.Deployment.FindComponent(filter.Component)
	result.typeIndex, _ = m.FindType(filter.Type)
	result.isTypeHidden = result.typeIndex >= 0 && IsHiddenType(m, filter.Type)
	result.isComponentHidden = result.component >= 0 && isHidden(m, result.component)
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

const unresolvedName = "unresolved"

func (c *Cause) getOutcomeName() string {
	if c.IsUnresolved {
		return unresolvedName
	}
	return OutcomeNames[c.Outcome]
}

// hasType reports whether typeIndex is that of the origin, or of the call to which it replies.
func (c *Cause) hasType(typeIndex wire.TypeIndex) bool {
	return typeIndex == c.Type || typeIndex == c.CallType
}

// matchGroup reports whether some findings of group may match, and whether all of them do.
func (m *matcher) matchGroup(group Group) (matchesSome, matchesAll bool) {
	cause := &group.Cause
	if m.causeOutcome != "" && (cause.getOutcomeName() != m.causeOutcome || cause.Type != m.causeType || cause.Component != m.causeComponent) {
		return false, false
	}
	hasType := m.typeIndex < 0 && !m.isTypeUnknown || m.typeIndex == group.Type
	matchesSome = !m.excludedKinds[group.Kind] && (hasType || m.isTypeHidden && cause.hasType(m.typeIndex)) &&
		(m.responsible < 0 || m.responsible == group.Component) && (m.causeType < 0 || cause.hasType(m.causeType)) &&
		(m.causeComponent < 0 || m.causeComponent == cause.Component)
	return matchesSome, hasType && m.host < 0 && m.component < 0 && m.fields == nil
}

// matchFinding reports whether a finding of a group that may match does.
func (m *matcher) matchFinding(finding *Finding) bool {
	if m.host >= 0 && finding.Host != m.host && finding.Peer != m.host ||
		m.typeIndex >= 0 && m.typeIndex != finding.Type && !finding.Origin.IsHidden ||
		m.component >= 0 && !m.involvesComponent(finding) {
		return false
	}
	return m.fields == nil || m.fields.MatchContent(
		&wire.Message{Type: finding.Type, Fields: finding.Fields}, &wire.Message{Type: finding.CallType, Fields: finding.CallFields})
}

// involvesComponent reports whether m.component is an end of finding, can be one that is unidentified, or is its hidden origin.
func (m *matcher) involvesComponent(finding *Finding) bool {
	fromHost, toHost := finding.GetHosts()
	isEnd := func(end deployment.ComponentIndex, host deployment.HostIndex) bool {
		return end == m.component || end == deployment.UnknownComponent && m.site.MayRunOn(m.component, host)
	}
	return isEnd(finding.From, fromHost) || isEnd(finding.To, toHost) ||
		m.isComponentHidden && finding.Origin.IsHidden && finding.Origin.Component == m.component
}
