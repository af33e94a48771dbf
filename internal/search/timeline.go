package search

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"kilntrace/internal/base/input"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/engine/trace"
)

// DefaultTimelineRadius is the half-width of a timeline given by Around alone.
const DefaultTimelineRadius = "2s"

const (
	defaultTimelineLength = "4s"
	maxUnfilteredTimeline = 10 * time.Minute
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
}

// RelatedRequest is the steps that the component sent or received during one visit of a trace to its host. Their ids,
// causes and confidences refer to that visit alone.
type RelatedRequest struct {
	Trace string       `json:"trace"` // opens the whole trace
	Steps []trace.Step `json:"steps"`
}

// BuildTimeline uses the window, the component, the fields and the type of request. It selects on the
// component's host, because the component itself may receive only hidden messages, and follows no message to another host.
func (s *Service) BuildTimeline(ctx context.Context, request Request, explain api.ExplainFunc) (*Timeline, error) {
	if request.Component == "" {
		return nil, input.Errorf("a timeline needs a component")
	}
	request.Radius = cmp.Or(request.Radius, DefaultTimelineRadius)
	if !request.IsSet() {
		request.Since = defaultTimelineLength
	}
	span, _, err := request.Resolve(s.GetReferenceTime(ctx))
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
	component, found := m.Deployment.FindComponent(request.Component)
	if !found {
		return nil, input.Errorf("component %q is not in the deployment", request.Component)
	}
	query := trace.Query{
		Start:   trace.Time(span.Start),
		End:     trace.Time(span.End),
		Host:    m.Deployment.Components[component].Host,
		Type:    request.Type,
		IsLocal: true,
	}
	if query.Fields, err = trace.ParseFields(request.Fields); err != nil {
		return nil, err
	}
	answer, err := explain(ctx, query, m.Version())
	if err != nil {
		return nil, err
	}
	if answer.Status == trace.Refused {
		return nil, api.Errorf(http.StatusServiceUnavailable, "%s", answer.Reason)
	}
	return &Timeline{
		ModelVersion: answer.ModelVersion, Status: answer.Status, Start: query.Start, End: query.End, Missing: answer.Missing,
		Component: request.Component, Relation: "related", Requests: listRelatedRequests(answer, request.Component),
	}, nil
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
