package search

import (
	"context"
	"net/http"
	"reflect"
	"slices"
	"time"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/search/incident"
	"kilntrace/internal/search/index"
)

const (
	// openIncidentWindow is the time in which ListOpenIncidents finds onsets and usual rates.
	openIncidentWindow = int64(15 * time.Minute)
	// maxGroupingDelay is how long after its deadline a request may still group symptoms. A scan that awaits a slow collector ends only then.
	maxGroupingDelay = 500 * time.Millisecond
)

// Incidents is the faults behind the failed requests of a window.
type Incidents struct {
	ModelVersion string              `json:"model_version"` // at the end of the window
	Status       trace.Status        `json:"status"`
	Start        trace.Time          `json:"start"`
	End          trace.Time          `json:"end"`
	Missing      []trace.Missing     `json:"missing"`
	Incidents    []incident.Incident `json:"incidents"` // most failed requests first
}

// ListIncidents returns the incidents of the window of request, which has no filter. Its status is that of Search, which
// also describes ctx and progress.
func (s *Service) ListIncidents(ctx context.Context, request Request, progress func(done, total int)) (*Incidents, error) {
	if !reflect.DeepEqual(request.Filter, index.Filter{}) || request.Cursor != "" {
		return nil, input.Errorf("incidents take a window, but no filter or cursor")
	}
	request.Limit, request.listsSymptoms = 1, true
	release, err := s.admitSearch(ctx)
	if err != nil {
		return nil, err
	}
	defer release()
	builder, result, err := s.scanWindow(ctx, request, progress)
	if err != nil {
		return nil, err
	}
	groupCtx, cancel := extendDeadline(ctx, maxGroupingDelay)
	defer cancel()
	incidents, err := builder.groupIncidents(groupCtx, result)
	if err != nil {
		return nil, api.Errorf(http.StatusServiceUnavailable, "the incidents were not grouped in time; narrow the window: %v", err)
	}
	return &Incidents{result.ModelVersion, result.Status, result.Start, result.End, result.Missing, incidents}, nil
}

// extendDeadline returns a context that ends when ctx is canceled, or delay after its deadline.
func extendDeadline(ctx context.Context, delay time.Duration) (context.Context, context.CancelFunc) {
	extended, cancel := context.WithCancel(context.WithoutCancel(ctx))
	stop := context.AfterFunc(ctx, func() {
		if ctx.Err() == context.Canceled {
			cancel()
		} else {
			time.AfterFunc(delay, cancel)
		}
	})
	return extended, func() {
		stop()
		cancel()
	}
}

// ListOpenIncidents returns the incidents that need an alert at the end of the stored index, without building any block. Only one
// member of a cluster reports them. It fails if ctx ends first.
func (s *Service) ListOpenIncidents(ctx context.Context) ([]incident.Incident, error) {
	if s.findBlockOwner(0).ID != s.getSelf().ID {
		return nil, nil
	}
	end := GetLiveEnd(time.Now()).UnixNano()
	scan := &index.Scan{Span: timeline.Range{Start: end - openIncidentWindow, End: end}, BucketLength: openIncidentWindow, Limit: 2, ListsSymptoms: true}
	builder, err := s.scanStoredBlocks(ctx, scan)
	if err != nil {
		return nil, err
	}
	groupCtx, cancel := extendDeadline(ctx, maxGroupingDelay)
	defer cancel()
	incidents, err := builder.groupIncidents(groupCtx, builder.buildResult(nil))
	return slices.DeleteFunc(incidents, func(found incident.Incident) bool { return !found.NeedsAlert(end) }), err
}

// scanStoredBlocks runs scan on the blocks that some collector holds.
func (s *Service) scanStoredBlocks(ctx context.Context, scan *index.Scan) (*resultBuilder, error) {
	extents, err := s.getExtents(ctx)
	if err != nil {
		return nil, err
	}
	parts, _ := s.splitByModel("", scan.Span, s.listCapturedBlocks(ctx, extents, scan.Span)) // without a model there is no index
	builder := newResultBuilder(scan, extents)
	for _, part := range parts {
		partScan := new(*scan)
		partScan.Span = part.span
		tally, scanned := part.gatherTally(ctx, partScan, part.locateBlocks(ctx, part.blocks))
		builder.addPart(part, tally, scanned)
	}
	return builder, nil
}

// workPart is the work of the site under one model.
type workPart struct {
	rules   *index.Rules
	blocks  map[index.Block]*index.BlockWork
	scanned map[index.Block]storedBlock
	usual   []index.Work // by component
}

// groupIncidents returns the incidents of the symptoms of b, which has built result.
func (b *resultBuilder) groupIncidents(ctx context.Context, result *Result) ([]incident.Incident, error) {
	if len(b.parts) == 0 {
		return []incident.Incident{}, nil
	}
	rules := b.parts[len(b.parts)-1].rules
	site := rules.Model.Deployment
	listNames := func(components []deployment.ComponentIndex) (names []string) {
		for _, component := range components {
			names = append(names, site.Components[component].Name)
		}
		return names
	}
	return incident.Group(ctx, b.symptoms, &incident.Site{
		Window: findIndexedWindow(result),
		HasTap: func(host string) bool {
			hostIndex, found := site.FindHost(host)
			return !found || site.Hosts[hostIndex].IsCaptured()
		},
		ListMissingReasons: b.listMissingReasons,
		ListComponents: func(host string) []string {
			if hostIndex, found := site.FindHost(host); found {
				return listNames(site.ListHostComponents(hostIndex))
			}
			return nil
		},
		ListInstances: func(class string) []string { return listNames(site.ListClassComponents(class)) },
		MayCall: func(from, to string) bool {
			caller, hasCaller := site.FindHost(from)
			callee, hasCallee := site.FindHost(to)
			return hasCaller && hasCallee && rules.MayCall(caller, callee)
		},
		GetWork: b.getWork, GetUsualWork: b.getUsualWork,
		GetProfiledShares: func(component string) index.ProfiledShares {
			if componentIndex, found := site.FindComponent(component); found {
				return rules.GetProfiledShares(componentIndex)
			}
			return index.ProfiledShares{}
		},
	})
}

// listMissingReasons is incident.Site.ListMissingReasons. It reads the block, since the ranges of a result can be joined.
func (b *resultBuilder) listMissingReasons(host string, instant int64) (reasons []timeline.Reason) {
	for _, part := range b.parts {
		stored := part.scanned[index.BlockAt(instant)]
		for _, missing := range stored.Missing {
			if missing.Host == host && stored.getRange(missing).Contains(instant) {
				reasons = append(reasons, missing.Reason)
			}
		}
	}
	return reasons
}

// getWork is incident.Site.GetWork. Several models can each have a part of block.
func (b *resultBuilder) getWork(host, component string, block index.Block) (sum index.WorkSeries) {
	for _, part := range b.parts {
		work, site := part.blocks[block], part.rules.Model.Deployment
		if work == nil {
			continue
		}
		var replier index.Replier
		var found bool
		replier.Host, _ = site.FindHost(host)
		if replier.Component, found = site.FindComponent(component); !found && component != "" {
			continue
		}
		for interval, counts := range work.GetSeries(site, replier) {
			sum[interval].Add(counts)
		}
	}
	return sum
}

func (b *resultBuilder) getUsualWork(component string) (sum index.Work) {
	for _, part := range b.parts {
		if componentIndex, found := part.rules.Model.Deployment.FindComponent(component); found && part.usual != nil {
			sum.Add(part.usual[componentIndex])
		}
	}
	return sum
}

// findIndexedWindow returns the part of the window of result up to the last message, without the time at its start that no host has.
func findIndexedWindow(result *Result) timeline.Range {
	window := timeline.Range{Start: int64(result.Start), End: int64(result.Start)}
	for _, traffic := range result.Hosts {
		window.End = max(window.End, int64(min(traffic.LastMessage, result.End)))
	}
	for _, missing := range result.Missing {
		if missing.Host == AllHosts && int64(missing.Start) <= window.Start {
			window.Start = min(max(window.Start, int64(missing.End)), window.End)
		}
	}
	return window
}

// addSymptoms adds the symptoms and the work of the tally of part.
func (b *resultBuilder) addSymptoms(part modelPart, tally *index.Tally, scanned map[index.Block]storedBlock) {
	added := workPart{part.store.Rules, map[index.Block]*index.BlockWork{}, scanned, tally.UsualWork}
	for position := range tally.Work {
		added.blocks[tally.Work[position].Block] = &tally.Work[position]
	}
	b.parts = append(b.parts, added)
	site, symptoms := part.store.Model.Deployment, tally.Symptoms
	for position := range symptoms {
		named := &incident.Symptom{Symptom: &symptoms[position]}
		named.HostName = getEndpointName(site, deployment.UnknownComponent, named.Host)
		named.WitnessName = getEndpointName(site, deployment.UnknownComponent, named.Witness)
		if named.Component != deployment.UnknownComponent {
			named.ComponentName, named.ClassName = site.Components[named.Component].Name, site.Components[named.Component].Class
		}
		for _, previous := range named.Previous.ListSuspects() {
			names := [2]string{getEndpointName(site, deployment.UnknownComponent, previous.Host)}
			if previous.Component != deployment.UnknownComponent {
				names[1] = site.Components[previous.Component].Name
			}
			named.PreviousNames = append(named.PreviousNames, names)
		}
		for caller, component := range named.Callers {
			if component != deployment.UnknownComponent {
				named.CallerNames[caller], named.CallerClasses[caller] = site.Components[component].Name, site.Components[component].Class
			}
		}
		b.symptoms = append(b.symptoms, named)
	}
}
