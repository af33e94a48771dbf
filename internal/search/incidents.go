package search

import (
	"context"
	"reflect"
	"slices"
	"time"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/search/incident"
	"kilntrace/internal/search/index"
)

// openIncidentWindow is the time in which ListOpenIncidents finds onsets and usual rates.
const openIncidentWindow = int64(15 * time.Minute)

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
	builder, result, err := s.scanWindow(ctx, request, progress)
	if err != nil {
		return nil, err
	}
	return &Incidents{result.ModelVersion, result.Status, result.Start, result.End, result.Missing, builder.groupIncidents(result)}, nil
}

// ListOpenIncidents returns the incidents that last at the end of the stored index, without building any block. Only one
// member of a cluster reports them.
func (s *Service) ListOpenIncidents(ctx context.Context) []incident.Incident {
	if s.findBlockOwner(0).ID != s.getSelf().ID {
		return nil
	}
	end := GetLiveEnd(time.Now()).UnixNano()
	scan := &index.Scan{Span: timeline.Range{Start: end - openIncidentWindow, End: end}, BucketLength: openIncidentWindow, Limit: 2, ListsSymptoms: true}
	extents := s.node.GetExtents(ctx)
	parts, _ := s.splitByModel("", scan.Span, s.listCapturedBlocks(ctx, extents, scan.Span)) // without a model there is no index
	builder := newResultBuilder(scan, extents)
	for _, part := range parts {
		partScan := new(*scan)
		partScan.Span = part.span
		tally, scanned := part.gatherTally(ctx, partScan, part.locateBlocks(ctx, part.blocks))
		builder.addPart(part, tally, scanned)
	}
	return slices.DeleteFunc(builder.groupIncidents(builder.buildResult(nil)), func(found incident.Incident) bool { return found.End != nil })
}

// groupIncidents returns the incidents of the symptoms of b, which has built result.
func (b *resultBuilder) groupIncidents(result *Result) []incident.Incident {
	site := b.deployment
	return incident.Group(b.symptoms, incident.Site{
		Window: findIndexedWindow(result),
		HasTap: func(host string) bool {
			hostIndex, found := site.FindHost(host)
			return !found || site.Hosts[hostIndex].IsCaptured()
		},
		IsMissing: func(host string, span timeline.Range) bool {
			return isMissingAt(result.Missing, host, (span.Start+span.End)/2)
		},
		ListComponents: func(host string) (names []string) {
			if hostIndex, found := site.FindHost(host); found {
				for _, component := range site.ListHostComponents(hostIndex) {
					names = append(names, site.Components[component].Name)
				}
			}
			return names
		},
		CountInstances: func(class string) int { return len(site.ListClassComponents(class)) },
	})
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

func isMissingAt(ranges []trace.Missing, host string, instant int64) bool {
	for _, missing := range ranges {
		if missing.Host == host && int64(missing.Start) <= instant && instant < int64(missing.End) {
			return true
		}
	}
	return false
}

// addSymptoms adds the symptoms of a tally under site.
func (b *resultBuilder) addSymptoms(site *deployment.Deployment, symptoms []index.Symptom) {
	b.deployment = site
	for position := range symptoms {
		named := &incident.Symptom{Symptom: &symptoms[position]}
		named.HostName = getEndpointName(site, deployment.UnknownComponent, named.Host)
		named.WitnessName = getEndpointName(site, deployment.UnknownComponent, named.Witness)
		if named.Component != deployment.UnknownComponent {
			named.ComponentName, named.ClassName = site.Components[named.Component].Name, site.Components[named.Component].Class
		}
		for caller, component := range named.Callers {
			if component != deployment.UnknownComponent {
				named.CallerNames[caller], named.CallerClasses[caller] = site.Components[component].Name, site.Components[component].Class
			}
		}
		b.symptoms = append(b.symptoms, named)
	}
}
