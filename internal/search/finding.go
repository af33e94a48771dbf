package search

import (
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/search/index"
)

// describeFinding replaces the indexes of a finding by the names of m.
func describeFinding(m *model.Model, finding *index.Finding) Finding {
	var step trace.Step
	step.AddFields(getType(m, finding.CallType), finding.CallFields)
	step.AddFields(getType(m, finding.Type), finding.Fields)
	fromHost, toHost := finding.GetHosts()
	described := Finding{
		Time: trace.Time(finding.Time), Host: m.Deployment.Hosts[finding.Host].Name,
		Kind: finding.Kind.String(), Possible: finding.IsPossible, Type: getType(m, finding.Type).Name,
		From: getEndpointName(m.Deployment, finding.From, fromHost), To: getEndpointName(m.Deployment, finding.To, toHost),
		Fields: step.Fields, ValueNames: step.ValueNames, DurationNS: finding.Duration, position: finding.Position(),
	}
	described.ConnectionError = finding.ConnectionError.String()
	if finding.Kind != index.Reset {
		described.Trace = finding.GetLocator().String()
	}
	if finding.Origin.Outcome != index.NoCause {
		described.Cause = &FindingCause{describeCause(m, finding.Origin.Cause), trace.Observed}
		if finding.Origin.IsHidden {
			described.Cause.Label = trace.Inferred
		} else if finding.Origin.IsLost {
			described.Cause.Label = trace.Lost
		}
	}
	return described
}

func describeCause(m *model.Model, cause index.Cause) Cause {
	return Cause{
		getType(m, cause.Type).Name,
		getEndpointName(m.Deployment, cause.Component, deployment.UnknownHost),
		index.OutcomeNames[cause.Outcome],
		cause.IsUnresolved,
	}
}

// getType returns a type without a name or fields for wire.UnknownType.
func getType(m *model.Model, typeIndex wire.TypeIndex) *wire.Type {
	if typeIndex == wire.UnknownType {
		return &wire.Type{}
	}
	return &m.Types[typeIndex]
}

func getEndpointName(site *deployment.Deployment, component deployment.ComponentIndex, host deployment.HostIndex) string {
	switch {
	case component != deployment.UnknownComponent:
		return site.Components[component].Name
	case host >= 0:
		return site.Hosts[host].Name
	}
	return ""
}
