package query

import (
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/stitch"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model/deployment"
)

// Plan is a valid query with the hosts and the window that it must scan.
type Plan struct {
	Query   trace.Query
	filter  *Filter
	locator *stitch.Locator // set for a query by trace id
	window  timeline.Range
	hosts   []deployment.HostIndex
}

// PlanQuery returns the Plan of query. An invalid query is an input.Error.
func (e *Engine) PlanQuery(query trace.Query) (*Plan, error) {
	if err := query.Validate(); err != nil {
		return nil, err
	}
	filter, err := NewFilter(e.model, query)
	if err != nil {
		return nil, err
	}
	if query.Trace == "" {
		return &Plan{Query: query, filter: filter, window: query.Range(), hosts: filter.Hosts()}, nil
	}
	locator, err := stitch.ParseLocator(query.Trace)
	if err != nil {
		return nil, err
	}
	plan := &Plan{Query: query, filter: filter, locator: &locator, window: timeline.Range{Start: locator.Time, End: locator.Time + 1}}
	if hosts := e.model.Deployment.Hosts; int(locator.Host) < len(hosts) && hosts[locator.Host].IsCaptured() {
		plan.hosts = []deployment.HostIndex{locator.Host}
	}
	return plan, nil
}

// Window returns the range in which the plan selects messages.
func (p *Plan) Window() timeline.Range { return p.window }
