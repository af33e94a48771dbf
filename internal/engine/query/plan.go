package query

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/stitch"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model/deployment"
)

const (
	// MaxSelected limits the messages that one query selects, counted once for each tap.
	MaxSelected = 200_000
	// maxConcurrentScans limits the SelectRequests of one query that are in progress.
	maxConcurrentScans = 2048
)

// Plan is a valid query with the hosts and the window that it must scan.
type Plan struct {
	Query   trace.Query
	filter  *Filter
	locator *stitch.Locator // set for a query by trace id
	window  timeline.Range
	hosts   []deployment.HostIndex
}

// CompileQuery returns a Plan that serves only in a SelectRequest. An invalid query is an input.Error.
func (e *Engine) CompileQuery(query trace.Query) (*Plan, error) {
	if err := query.Validate(); err != nil {
		return nil, err
	}
	filter, err := NewFilter(e.model, query)
	if err != nil {
		return nil, err
	}
	plan := &Plan{Query: query, filter: filter, window: query.Range()}
	if query.Trace == "" {
		return plan, nil
	}
	locator, err := stitch.ParseLocator(query.Trace)
	if err != nil {
		return nil, err
	}
	if hosts := e.model.Deployment.Hosts; int(locator.Host) >= len(hosts) || !hosts[locator.Host].IsCaptured() {
		return nil, input.Errorf("trace id %q does not belong to the deployment of model %s", query.Trace, e.version)
	}
	plan.locator, plan.window, filter.host = &locator, timeline.Range{Start: locator.Time, End: locator.Time + 1}, locator.Host
	return plan, nil
}

// PlanQuery returns the Plan of query, or a Refusal if it would scan more than maxTileCount tiles.
func (e *Engine) PlanQuery(query trace.Query, maxTileCount int64) (*Plan, error) {
	plan, err := e.CompileQuery(query)
	if err != nil {
		return nil, err
	}
	plan.hosts = plan.filter.Hosts()
	if plan.CountTiles() > maxTileCount {
		return nil, Refusef("the query scans %d host-seconds, above the limit of %d; narrow the window, filter by host, or use search",
			plan.CountTiles()/(1e9/timeline.TileLength), maxTileCount/(1e9/timeline.TileLength))
	}
	return plan, nil
}

// Window returns the range in which the plan selects messages.
func (p *Plan) Window() timeline.Range { return p.window }

// CountTiles returns the number of tiles that the plan scans, over all its hosts.
func (p *Plan) CountTiles() int64 {
	return int64(len(p.hosts)) * int64(timeline.TileAt(p.window.End-1)-timeline.TileAt(p.window.Start)+1)
}

// selectMessages calls visit for each selected message as soon as its host has been scanned, and returns
// the absent coverage on which the selection depends.
func (p *Plan) selectMessages(ctx context.Context, executor Executor, visit func(stitch.Probe)) ([]timeline.Missing, error) {
	var (
		mutex         sync.Mutex
		missing       []timeline.Missing
		selectedCount int
	)
	addSelection := func(selection Selection, err error) error {
		if err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		missing = append(missing, selection.Missing...)
		if selectedCount += len(selection.Probes); selectedCount > MaxSelected {
			return Refusef("the query selects more than %d messages; narrow the window or add a filter", MaxSelected)
		}
		for _, probe := range selection.Probes {
			visit(probe)
		}
		return nil
	}
	scans, scanContext := errgroup.WithContext(ctx)
	scans.SetLimit(maxConcurrentScans)
	for slot := timeline.SlotAt(p.window.Start); slot.Range().Start < p.window.End && len(p.hosts) > 0 && scanContext.Err() == nil; slot++ {
		for _, host := range p.hosts {
			request := SelectRequest{p, host, slot.Range().Intersect(p.window)}
			scans.Go(func() error { return addSelection(executor.SelectMessages(scanContext, request)) })
		}
	}
	err := scans.Wait()
	return missing, err
}
