package query

import (
	"cmp"
	"maps"
	"slices"

	"kilntrace/internal/base/input"
	"kilntrace/internal/engine/observe"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// Filter is the filters of a query, with their names resolved. It ignores the query's window.
type Filter struct {
	site         *deployment.Deployment
	host         deployment.HostIndex      // UnknownHost: any
	component    deployment.ComponentIndex // UnknownComponent: any
	messageType  wire.TypeIndex            // UnknownType: any
	fields       []fieldFilter
	witnesses    []deployment.HostIndex // for trace.Query.SeeksMove
	failures     bool
	matchesCalls bool           // messageType is any, or that of a call
	screen       observe.Screen // matches at least what the filter does
}

// fieldFilter holds the condition of one field name, for each type that has the field.
type fieldFilter map[wire.TypeIndex]fieldCondition

type fieldCondition struct {
	index    int
	expected wire.Value // not Present if the type's field cannot have the value
}

// NewFilter resolves the filters of query. An unknown name or value is an input.Error.
func NewFilter(source *model.Model, query trace.Query) (*Filter, error) {
	filter := &Filter{site: source.Deployment, failures: query.Failures}
	var found bool
	if filter.host, found = filter.site.FindHost(query.Host); !found && query.Host != "" {
		return nil, input.Errorf("host %q is not in the model's deployment", query.Host)
	} else if found && !filter.site.Hosts[filter.host].IsCaptured() {
		return nil, input.Errorf("host %q has no tap (captured: false); filter by one of its components instead",
			query.Host)
	}
	if filter.component, found = filter.site.FindComponent(query.Component); !found && query.Component != "" {
		return nil, input.Errorf("component %q is not in the model's deployment", query.Component)
	}
	if query.SeeksMove && found {
		filter.witnesses = filter.site.ListWitnessHosts(filter.component)
	}
	if filter.messageType, found = source.FindType(query.Type); !found && query.Type != "" {
		return nil, input.Errorf("message type %q is not in the model's protocol", query.Type)
	}
	for _, name := range slices.Sorted(maps.Keys(query.Fields)) {
		conditions, err := newFieldFilter(source.Types, name, query.Fields[name])
		if err != nil {
			return nil, err
		}
		filter.fields = append(filter.fields, conditions)
	}
	filter.matchesCalls = filter.messageType == wire.UnknownType || source.Types[filter.messageType].Kind == wire.KindCall
	isFailureType := filter.messageType != wire.UnknownType && source.Types[filter.messageType].Failure
	filter.screen = observe.Screen{
		Type: filter.messageType, Component: filter.component, Failures: filter.failures || isFailureType,
	}
	return filter, nil
}

func newFieldFilter(types []wire.Type, name, text string) (fieldFilter, error) {
	conditions, isPossible := fieldFilter{}, false
	var parseErr error
	for typeIndex := range types {
		if index := types[typeIndex].FindField(name); index >= 0 {
			expected, err := types[typeIndex].Fields[index].ParseValue(text)
			conditions[wire.TypeIndex(typeIndex)] = fieldCondition{index, expected}
			parseErr = cmp.Or(parseErr, err)
			isPossible = isPossible || err == nil
		}
	}
	if len(conditions) == 0 {
		return nil, input.Errorf("no message type has a field %q", name)
	}
	if !isPossible {
		return nil, &input.Error{Err: parseErr}
	}
	return conditions, nil
}

// MatchContent reports whether message matches the type, component and field filters. call is the call of a
// reply, or nil.
func (f *Filter) MatchContent(message, call *wire.Message) bool {
	if !f.matchHeader(message) {
		return false
	}
	for _, conditions := range f.fields {
		present, equal := conditions.compareField(message)
		if !present && call != nil {
			_, equal = conditions.compareField(call)
		}
		if !equal {
			return false
		}
	}
	return true
}

// canMatchContent reports whether MatchContent holds for message and some call.
func (f *Filter) canMatchContent(message *wire.Message) bool {
	return f.matchHeader(message) && !slices.ContainsFunc(f.fields, func(conditions fieldFilter) bool {
		present, equal := conditions.compareField(message)
		return !equal && (present || message.Kind != wire.KindReply)
	})
}

// needsFieldsOf reports whether the values of the fields of message decide whether it matches.
func (f *Filter) needsFieldsOf(message *wire.Message) bool {
	return f.matchHeader(message) && len(f.fields) > 0 && !slices.ContainsFunc(f.fields, func(conditions fieldFilter) bool {
		_, hasField := conditions[message.Type]
		return !hasField
	})
}

// acceptsAll reports whether every message matches.
func (f *Filter) acceptsAll() bool {
	return f.component == deployment.UnknownComponent && f.messageType == wire.UnknownType && len(f.fields) == 0 &&
		!f.failures
}

func (f *Filter) matchHeader(message *wire.Message) bool {
	return (f.messageType == wire.UnknownType || message.Type == f.messageType) &&
		(f.component == deployment.UnknownComponent || message.From == f.component || message.To == f.component)
}

// compareField reports whether message has the field, and whether that has the expected value.
func (f fieldFilter) compareField(message *wire.Message) (present, equal bool) {
	condition, found := f[message.Type]
	if !found || condition.index >= len(message.Fields) || !message.Fields[condition.index].Present {
		return false, false
	}
	return true, condition.expected.Present && message.Fields[condition.index].Number == condition.expected.Number
}

// Hosts returns the hosts whose taps can hold a match, in index order. Only the host filter narrows them, since a query
// must also find a component that has moved, or that has a peer which the model lacks.
func (f *Filter) Hosts() []deployment.HostIndex {
	if f.host != deployment.UnknownHost {
		return []deployment.HostIndex{f.host}
	}
	var hosts []deployment.HostIndex
	for host := range deployment.HostIndex(len(f.site.Hosts)) {
		if f.site.Hosts[host].IsCaptured() {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

// needsCoverage reports whether what the tap of host lacks can hold a match that the query would not find otherwise. A
// host that can neither run the filter's component nor one of its peers has a message of it only if the deployment is
// stale. The tap at the other end then selects that message, and its trace names the host. The reason for the lack
// does not matter, since absent data can arrive and then not be understood. The exception is observe.ConcernsAllHosts.
func (f *Filter) needsCoverage(host deployment.HostIndex) bool {
	_, isWitness := slices.BinarySearch(f.witnesses, host)
	return isWitness || f.mayInvolveHost(host)
}

// mayInvolveHost is needsCoverage under a deployment that is up to date.
func (f *Filter) mayInvolveHost(host deployment.HostIndex) bool {
	if f.component == deployment.UnknownComponent || f.host != deployment.UnknownHost {
		return true
	}
	return slices.ContainsFunc(slices.Concat(f.site.ListHostComponents(host), f.site.ListStandbyComponents(host)),
		func(other deployment.ComponentIndex) bool {
			return other == f.component || f.site.HasPeer(other, f.component) || f.site.HasPeer(f.component, other)
		})
}

// widenType returns a connection attempt with the filter's type, if that is of a call, and any other message as it is. Only
// the trace decides which call the attempt stands for.
func (f *Filter) widenType(message *wire.Message) *wire.Message {
	if !message.IsConnectionAttempt() || !f.matchesCalls {
		return message
	}
	widened := *message
	widened.Type = f.messageType
	return &widened
}

// widenComponent returns message with the filter's component in place of an unknown sender or receiver that it can be.
// Only the trace decides whether it is.
func (f *Filter) widenComponent(host deployment.HostIndex, message *wire.Message) *wire.Message {
	if f.component == deployment.UnknownComponent || message.From == f.component || message.To == f.component {
		return message
	}
	local, remote := message.To, message.From
	if message.Outbound {
		local, remote = remote, local
	}
	if local == deployment.UnknownComponent && f.site.MayRunOn(f.component, host) ||
		remote == deployment.UnknownComponent && f.site.MayRunOn(f.component, message.Peer) {
		widened := *message
		widened.From = f.component
		return &widened
	}
	return message
}
