package search

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/schedule"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/stitch"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/search/index"
)

// DefaultTimelineRadius is the half-width of a timeline given by Around alone.
const DefaultTimelineRadius = "2s"

const (
	defaultTimelineLength = "4s"
	maxUnfilteredTimeline = 10 * time.Minute
	// maxShortTimeline is the length up to which a timeline follows every message of its hosts before it filters.
	maxShortTimeline = 10 * time.Second
)

// Timeline is the requests that reached one component, optionally with some field values. One may have changed the
// state that another read, as by taking a lock, but no message proves it: they are related, not causal.
type Timeline struct {
	ModelVersion string           `json:"model_version"`
	Status       trace.Status     `json:"status"`
	Start        trace.Time       `json:"start"`
	End          trace.Time       `json:"end"`
	Missing      []trace.Missing  `json:"missing"`
	Component    string           `json:"component"`
	Relation     string           `json:"relation"` // always "related"
	Requests     []RelatedRequest `json:"requests"` // earliest first
	// PossibleMoves is the time in which the component is assumed not to have run on a host that the deployment does not list for it.
	PossibleMoves []TimeRange `json:"possible_moves,omitempty"`
}

// TimeRange is a range of raw time.
type TimeRange struct {
	Start trace.Time `json:"start"`
	End   trace.Time `json:"end"`
}

// RelatedRequest is the steps that the component sent or received during one visit of a trace to its host. Their ids,
// causes and confidences refer to that visit alone.
type RelatedRequest struct {
	Trace string       `json:"trace"` // opens the whole trace
	Steps []trace.Step `json:"steps"`
}

// BuildTimeline uses the window, the component, the fields and the type of request. It selects on the
// component's hosts, because the component itself may receive only hidden messages, and follows no message to another host.
func (s *Service) BuildTimeline(ctx context.Context, request Request, explain api.ExplainFunc) (*Timeline, error) {
	if request.Component == "" {
		return nil, input.Errorf("a timeline needs a component")
	}
	request.Radius = cmp.Or(request.Radius, DefaultTimelineRadius)
	if !request.IsSet() {
		request.Since = defaultTimelineLength
	}
	reference := s.GetReferenceTime(ctx)
	span, _, err := request.Resolve(reference)
	if err != nil {
		return nil, err
	}
	if length := time.Duration(span.End - span.Start); length > maxUnfilteredTimeline && request.Type == "" && len(request.Fields) == 0 {
		return nil, input.Errorf("a timeline of %s needs a type or a field value; without one the limit is %s",
			length, maxUnfilteredTimeline)
	}
	m, err := s.FindModel(ctx, request.ModelVersion, span.Start)
	if err != nil {
		return nil, err
	}
	result, err := buildModelTimeline(ctx, m, request, span, explain)
	if err != nil || request.ModelVersion != "" || span.Start < reference.UnixNano()-wire.MaxSkew {
		return result, err
	}
	// A model that applies to span can have been published while the queries awaited the agents.
	if current, err := s.FindModel(ctx, "", span.Start); err != nil {
		return nil, err
	} else if current.Version() != m.Version() {
		return buildModelTimeline(ctx, current, request, span, explain)
	}
	return result, nil
}

// buildModelTimeline is BuildTimeline for span under m.
func buildModelTimeline(ctx context.Context, m *model.Model, request Request, span timeline.Range, explain api.ExplainFunc) (_ *Timeline, err error) {
	component, found := m.Deployment.FindComponent(request.Component)
	if !found {
		return nil, input.Errorf("component %q is not in the deployment", request.Component)
	}
	selection := trace.Query{Start: trace.Time(span.Start), End: trace.Time(span.End), Type: request.Type}
	if selection.Fields, err = trace.ParseFields(request.Fields); err != nil {
		return nil, err
	}
	answers, unread, err := selectVisits(ctx, m, component, selection, explain)
	if err != nil {
		return nil, err
	}
	isNamed := map[trace.Missing]bool{}
	merged := &trace.Answer{Status: trace.Complete, Missing: []trace.Missing{}}
	for _, answer := range answers {
		if answer.Status == trace.Refused {
			return nil, api.Errorf(http.StatusServiceUnavailable, "%s", answer.Reason)
		}
		merged.Traces = append(merged.Traces, answer.Traces...)
		for _, missing := range answer.Missing {
			if merged.Status = trace.Partial; !isNamed[missing] {
				isNamed[missing] = true
				merged.Missing = append(merged.Missing, missing)
			}
		}
	}
	var possibleMoves []TimeRange
	for _, span := range joinSilences(unread) {
		possibleMoves = append(possibleMoves, TimeRange{trace.Time(span.Start), trace.Time(span.End)})
	}
	return &Timeline{
		ModelVersion: m.Version(), Status: merged.Status, Start: selection.Start, End: selection.End, Missing: merged.Missing,
		Component: request.Component, Relation: "related", Requests: listRelatedRequests(merged, request.Component), PossibleMoves: possibleMoves,
	}, nil
}

// selectVisits returns the visits that pass the filters of selection on each host that may run component. It adds
// those that only the taps of other hosts show; see peerSearch. unread is the time in which it was silent, and those were not read.
func selectVisits(
	ctx context.Context, m *model.Model, component deployment.ComponentIndex, selection trace.Query, explain api.ExplainFunc,
) (_ []*trace.Answer, unread []timeline.Range, _ error) {
	filter, err := query.NewFilter(m, selection)
	if err != nil {
		return nil, nil, err
	}
	local, length := selection, time.Duration(selection.End-selection.Start)
	isHidden := hasHiddenName(m, selection)
	if isHidden && length > maxUnfilteredTimeline {
		return nil, nil, input.Errorf("the type or a field of the filter is never on the wire, so the timeline is limited to %s", maxUnfilteredTimeline)
	} else if isHidden || length <= maxShortTimeline {
		local.Type, local.Fields = "", nil
	}
	// A host that is too busy for all its messages is asked as for a long window.
	explainVisits := func(ctx context.Context, visits trace.Query) (*trace.Answer, error) {
		answer, err := explain(ctx, visits, m.Version())
		if err == nil && answer.Status == trace.Refused && !isHidden && (visits.Type != selection.Type || len(visits.Fields) != len(selection.Fields)) {
			visits.Type, visits.Fields = selection.Type, selection.Fields
			unmatched := trace.ConvertMissing([]timeline.Missing{{
				Host: cmp.Or(visits.Host, m.Deployment.Components[component].Host), Range: visits.Range(), Reason: stitch.NotSearched,
				Detail: "the filter was not applied to hidden steps, since the query of all messages was refused: " + answer.Reason,
			}})
			if answer, err = explain(ctx, visits, m.Version()); err == nil && answer.Status != trace.Refused && mayMatchHiddenStep(m, selection) {
				answer.Status, answer.Missing = trace.Partial, slices.Concat(answer.Missing, unmatched)
			}
		}
		return answer, err
	}
	site, name := m.Deployment, m.Deployment.Components[component].Name
	hosts := slices.DeleteFunc(slices.Clone(site.ListComponentHosts(component)), func(host deployment.HostIndex) bool {
		return !site.Hosts[host].IsCaptured()
	})
	explainHosts := func(hosts []deployment.HostIndex) ([]*trace.Answer, error) {
		answers := make([]*trace.Answer, len(hosts))
		return answers, schedule.RunAll(ctx, len(hosts), len(hosts), func(ctx context.Context, position int) (err error) {
			onHost := local
			onHost.Host, onHost.IsLocal = site.Hosts[hosts[position]].Name, true
			answers[position], err = explainVisits(ctx, onHost)
			return err
		})
	}
	answers, err := explainHosts(hosts)
	if err != nil {
		return nil, nil, err
	}
	peers := peerSearch{site, name, local, explainVisits}
	peers.removePeerVisits(answers, hosts)
	hasVisit := slices.ContainsFunc(answers, func(answer *trace.Answer) bool { return len(listRelatedRequests(answer, name)) > 0 })
	lacksTap := len(hosts) < len(site.ListComponentHosts(component))
	silences := peers.listSilences(answers)
	var wholes []*trace.Answer // of all taps
	var fallback *trace.Answer // stands in for local answers without a visit
	if lacksTap || !hasVisit && length <= maxShortTimeline {
		whole, err := peers.explainComponent(ctx, "", selection.Range())
		if err != nil {
			return nil, nil, err
		}
		if !hasVisit && (lacksTap || len(whole.Traces) > 0) {
			fallback = whole
		} else if whole.Status != trace.Refused {
			wholes = append(wholes, whole)
		}
	}
	if fallback != nil {
		answers = append(answers, fallback)
	} else if len(wholes) == 0 {
		witnesses := slices.DeleteFunc(site.ListWitnessHosts(component), func(host deployment.HostIndex) bool { return slices.Contains(hosts, host) })
		if wholes, unread, err = peers.probeSilences(ctx, silences, site.Hosts[hosts[0]].Name, witnesses); err != nil {
			return nil, nil, err
		}
	}
	otherHosts := peers.listOtherHosts(wholes, hosts)
	moved, err := explainHosts(otherHosts)
	if err != nil {
		return nil, nil, err
	}
	peers.removePeerVisits(slices.Concat(answers[:len(hosts)], moved), slices.Concat(hosts, otherHosts))
	answers, hosts = append(answers, moved...), append(hosts, otherHosts...)
	if err := completeAttempts(ctx, m, answers, explain); err != nil {
		return nil, nil, err
	}
	removeRepeatedTraces(answers)
	attempts, err := peers.selectHalfOpenAttempts(ctx, answers)
	if err != nil {
		return nil, nil, err
	}
	for _, answer := range slices.Concat(answers, attempts, wholes) {
		answer.Traces = slices.DeleteFunc(answer.Traces, func(visit trace.Trace) bool { return !hasMatchingStep(m, filter, &visit) })
	}
	listedMessages := collectMessages(answers)
	for _, whole := range wholes {
		if peers.restrictToOtherHosts(whole, hosts, listedMessages, silences); len(whole.Traces)+len(whole.Missing) > 0 {
			answers = append(answers, whole)
		}
	}
	return append(answers, attempts...), unread, nil
}

// removeRepeatedTraces keeps the first trace with each id.
func removeRepeatedTraces(answers []*trace.Answer) {
	isListed := map[string]bool{} // by trace id
	for _, answer := range answers {
		answer.Traces = slices.DeleteFunc(answer.Traces, func(visit trace.Trace) bool {
			isRepeated := isListed[visit.ID]
			isListed[visit.ID] = true
			return isRepeated
		})
	}
}

// completeAttempts gives each failed connection attempt that a host received the type and the components that it has in its
// whole trace. A SYN states none, and only the caller's run supplies them. One query serves all attempts of a host and slot.
func completeAttempts(ctx context.Context, m *model.Model, answers []*trace.Answer, explain api.ExplainFunc) error {
	type hostSlot struct {
		host string
		slot timeline.Slot
	}
	for _, answer := range answers {
		var slots []hostSlot
		attempts := map[hostSlot][]*trace.Step{}
		for _, visit := range answer.Traces {
			if len(visit.Steps) == 1 && visit.Steps[0].Type == stitch.ConnectionType && len(visit.Steps[0].Evidence) > 0 {
				tap := visit.Steps[0].Evidence[0]
				key := hostSlot{tap.Host, timeline.SlotAt(int64(tap.CaptureTime))}
				if attempts[key] = append(attempts[key], &visit.Steps[0]); len(attempts[key]) == 1 {
					slots = append(slots, key)
				}
			}
		}
		wholes := make([]*trace.Answer, len(slots))
		err := schedule.RunAll(ctx, len(slots), maxConcurrentSearches, func(ctx context.Context, position int) (err error) {
			var span timeline.Range
			for _, attempt := range attempts[slots[position]] {
				time := int64(attempt.Evidence[0].CaptureTime)
				span = span.Hull(timeline.Range{Start: time, End: time + 1})
			}
			failures := trace.Query{Host: slots[position].host, Start: trace.Time(span.Start), End: trace.Time(span.End), Failures: true}
			wholes[position], err = explain(ctx, failures, m.Version())
			return err
		})
		if err != nil {
			return err
		}
		for position, whole := range wholes {
			if answer.Missing = append(answer.Missing, whole.Missing...); whole.Status == trace.Refused {
				answer.Status, answer.Reason = whole.Status, whole.Reason
			}
			steps := map[trace.Wire]trace.Step{}
			for _, current := range whole.Traces {
				for _, step := range current.Steps {
					if step.Wire != nil {
						steps[*step.Wire] = step
					}
				}
			}
			for _, attempt := range attempts[slots[position]] {
				if step, found := steps[*attempt.Wire]; found {
					attempt.Type, attempt.From, attempt.To = step.Type, step.From, step.To
				}
			}
		}
	}
	return nil
}

// hasHiddenName reports whether the type of selection, or every type with one of its fields, is never on the wire.
func hasHiddenName(m *model.Model, selection trace.Query) bool {
	for name := range selection.Fields {
		if !slices.ContainsFunc(m.Types, func(other wire.Type) bool { return other.FindField(name) >= 0 && !index.IsHiddenType(m, other.Name) }) {
			return true
		}
	}
	return selection.Type != "" && index.IsHiddenType(m, selection.Type)
}

// mayMatchHiddenStep reports whether a message between two components of one host can have the type of selection or, without
// a type, one of its fields.
func mayMatchHiddenStep(m *model.Model, selection trace.Query) bool {
	isLocal := map[string]bool{} // by type
	for _, isReply := range []bool{false, true} {
		for _, rule := range m.Rules {
			for step := range model.WalkSteps(rule.Steps) {
				if step.IsMessage() && !isLocal[step.Message] && isReply == (step.Operation == model.Reply) {
					isLocal[step.Message] = isReply && isLocal[rule.Trigger] || !isReply && mayShareHost(m.Deployment, rule.Class, step.To)
				}
			}
		}
	}
	for name := range selection.Fields {
		if selection.Type == "" && slices.ContainsFunc(m.Types, func(other wire.Type) bool { return other.FindField(name) >= 0 && isLocal[other.Name] }) {
			return true
		}
	}
	return isLocal[selection.Type]
}

// mayShareHost reports whether a component of senderClass can have a peer of receiverClass on its own host.
func mayShareHost(site *deployment.Deployment, senderClass, receiverClass string) bool {
	return slices.ContainsFunc(site.ListClassComponents(senderClass), func(sender deployment.ComponentIndex) bool {
		hosts := site.ListComponentHosts(sender)
		return slices.ContainsFunc(site.ListClassComponents(receiverClass), func(receiver deployment.ComponentIndex) bool {
			return site.HasPeer(sender, receiver) &&
				slices.ContainsFunc(hosts, func(host deployment.HostIndex) bool { return site.MayRunOn(receiver, host) })
		})
	})
}

// hasMatchingStep reports whether an observed or a hidden step of visit passes filter.
func hasMatchingStep(m *model.Model, filter *query.Filter, visit *trace.Trace) bool {
	return slices.ContainsFunc(trace.NewTree(visit).Nodes, func(node *trace.Node) bool {
		if node.Step == nil {
			return false
		}
		var call *wire.Message
		if node.Step.Kind == trace.KindReply && node.Parent != nil && node.Parent.Step != nil {
			call = convertStep(m, node.Parent.Step)
		}
		return filter.MatchContent(convertStep(m, node.Step), call)
	})
}

// convertStep returns a message with the type and the fields of step.
func convertStep(m *model.Model, step *trace.Step) *wire.Message {
	message := &wire.Message{}
	message.Type, _ = m.FindType(step.Type)
	for _, field := range getType(m, message.Type).Fields {
		var value wire.Value
		if printed, found := step.Fields[field.Name]; found {
			value, _ = field.ParseValue(fmt.Sprint(printed)) // a value that does not parse is absent
		}
		message.Fields = append(message.Fields, value)
	}
	return message
}

func listRelatedRequests(answer *trace.Answer, component string) []RelatedRequest {
	compareSendTimes := func(a, b trace.Step) int { return cmp.Compare(a.SendTime, b.SendTime) }
	requests := []RelatedRequest{}
	for _, current := range answer.Traces {
		steps := slices.DeleteFunc(slices.Clone(current.Steps), func(step trace.Step) bool {
			return step.From != component && step.To != component
		})
		slices.SortStableFunc(steps, compareSendTimes)
		if len(steps) > 0 {
			requests = append(requests, RelatedRequest{current.ID, steps})
		}
	}
	slices.SortStableFunc(requests, func(a, b RelatedRequest) int { return compareSendTimes(a.Steps[0], b.Steps[0]) })
	return requests
}
