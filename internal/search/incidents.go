package search

import (
	"context"
	"reflect"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/search/incident"
	"kilntrace/internal/search/index"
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
	builder, result, err := s.scanWindow(ctx, request, progress)
	if err != nil {
		return nil, err
	}
	site := builder.deployment
	incidents := incident.Group(builder.symptoms, incident.Site{
		Window: findIndexedWindow(result),
		IsUncaptured: func(host string, span timeline.Range) bool {
			hostIndex, _ := site.FindHost(host)
			return hostIndex >= 0 && !site.Hosts[hostIndex].IsCaptured() || isMissingAt(result.Missing, host, (span.Start+span.End)/2)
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
	return &Incidents{result.ModelVersion, result.Status, result.Start, result.End, result.Missing, incidents}, nil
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
		named := incident.Symptom{Symptom: &symptoms[position]}
		named.HostName = getEndpointName(site, deployment.UnknownComponent, named.Host)
		named.WitnessName = getEndpointName(site, deployment.UnknownComponent, named.Witness)
		if named.Component != deployment.UnknownComponent {
			named.ComponentName, named.ClassName = site.Components[named.Component].Name, site.Components[named.Component].Class
		}
		for caller, component := range named.Callers {
			named.CallerNames[caller] = getEndpointName(site, component, deployment.UnknownHost)
		}
		b.symptoms = append(b.symptoms, named)
	}
}
