// Package httpapi serves the routes with which an engineer investigates a failure: the web interface, and
// the search, timeline and trace routes of the HTTP API. A collector and `kilntrace serve` both mount them.
package httpapi

import (
	"cmp"
	"context"
	"math"
	"net/http"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/frontend/export"
	"kilntrace/internal/frontend/render/describe"
	"kilntrace/internal/frontend/web"
	"kilntrace/internal/model"
	"kilntrace/internal/search"
)

// The routes. Each accepts only GET.
const (
	SitePath     = "/api/v1/site"
	RulesPath    = "/api/v1/rules"
	TracePath    = "/api/v1/traces/{id}"
	IncidentPath = api.IncidentsPath + "/{id}"
)

const (
	searchTimeout = 9 * time.Second
	// exportTimeout limits the building of one export on a collector. With the query and the wait for other exports,
	// it stays below the minute for which api.Client awaits a response.
	exportTimeout = 40 * time.Second
	// maxExportCount limits the exports that are running or waiting.
	maxExportCount = 16
)

var errExportTimeout = query.Refusef("the export did not finish within %s; use `kilntrace export`", exportTimeout)

var errTimelineTimeout = query.Refusef("the timeline did not finish within %s; narrow the window", searchTimeout)

type server struct {
	node        search.Node
	search      *search.Service
	explain     api.ExplainFunc
	exports     *semaphore.Weighted // an export holds its captures in memory, so one runs at a time
	exportCount atomic.Int32        // running or waiting
	downloads   api.SendBudget
}

// RegisterRoutes passes each http.ServeMux pattern to handle.
func RegisterRoutes(handle func(pattern string, handler http.Handler), node search.Node, service *search.Service, explain api.ExplainFunc) {
	s := &server{node: node, search: service, explain: explain, exports: semaphore.NewWeighted(1)}
	web.RegisterRoutes(handle)
	handle("GET "+SitePath, api.HandlerFunc(s.serveSite))
	handle("GET "+RulesPath, api.HandlerFunc(s.serveRules))
	handle("GET "+api.IncidentsPath, api.HandlerFunc(s.serveIncidents))
	handle("GET "+IncidentPath, api.HoldAnswers(s.serveIncidentExport))
	handle("GET "+api.SearchPath, api.HandlerFunc(s.serveSearch))
	handle("GET "+api.TimelinePath, api.HoldAnswers(s.serveTimeline))
	handle("GET "+TracePath, api.HoldAnswers(s.serveTrace))
}

// FilterOptions lists the names that filters accept, and the time that the captures span.
type FilterOptions struct {
	ModelVersion  string     `json:"model_version"`
	Start         trace.Time `json:"start,omitzero"` // the median over the hosts, like End
	End           trace.Time `json:"end,omitzero"`
	EarliestStart trace.Time `json:"earliest_start,omitzero"` // of any host, like LatestEnd
	LatestEnd     trace.Time `json:"latest_end,omitzero"`
	CapturedHosts []string   `json:"captured_hosts"`
	Components    []string   `json:"components"`
	Types         []string   `json:"types"`
}

// ListFilterOptions returns the names of m.
func ListFilterOptions(m *model.Model) *FilterOptions {
	options := &FilterOptions{ModelVersion: m.Version()}
	for _, host := range m.Deployment.Hosts {
		if host.IsCaptured() {
			options.CapturedHosts = append(options.CapturedHosts, host.Name)
		}
	}
	for _, component := range m.Deployment.Components {
		options.Components = append(options.Components, component.Name)
	}
	for _, messageType := range m.Types {
		options.Types = append(options.Types, messageType.Name)
	}
	return options
}

func (s *server) serveSite(w http.ResponseWriter, r *http.Request) error {
	m, err := s.search.FindModel(r.Context(), r.URL.Query().Get("model_version"), math.MaxInt64)
	if err != nil {
		return err
	}
	options := ListFilterOptions(m)
	extents := s.node.GetExtents(r.Context())
	options.Start, options.End = findMedianExtent(extents)
	var hull timeline.Range
	for _, extent := range extents {
		hull = hull.Hull(extent)
	}
	options.EarliestStart, options.LatestEnd = trace.Time(hull.Start), trace.Time(hull.End)
	return api.WriteListing(w, options)
}

func findMedianExtent(extents map[string]timeline.Range) (start, end trace.Time) {
	if len(extents) == 0 {
		return 0, 0
	}
	var starts, ends []int64
	for _, extent := range extents {
		starts = append(starts, extent.Start)
		ends = append(ends, extent.End)
	}
	slices.Sort(starts)
	slices.Sort(ends)
	return trace.Time(starts[(len(starts)-1)/2]), trace.Time(ends[len(ends)/2])
}

func (s *server) serveRules(w http.ResponseWriter, r *http.Request) error {
	m, err := s.search.FindModel(r.Context(), r.URL.Query().Get("model_version"), math.MaxInt64)
	if err != nil {
		return err
	}
	return api.WriteListing(w, describe.FormatRules(m))
}

func (s *server) serveIncidents(w http.ResponseWriter, r *http.Request) error {
	ctx, cancel := context.WithTimeout(r.Context(), searchTimeout)
	defer cancel()
	return s.serveRequest(w, r, func(request search.Request) (any, error) { return s.search.ListIncidents(ctx, request, nil) })
}

func (s *server) serveSearch(w http.ResponseWriter, r *http.Request) error {
	ctx, cancel := context.WithTimeout(r.Context(), searchTimeout)
	defer cancel()
	return s.serveRequest(w, r, func(request search.Request) (any, error) { return s.search.Search(ctx, request, nil) })
}

func (s *server) serveTimeline(w http.ResponseWriter, r *http.Request) error {
	ctx := r.Context()
	if s.search.Cluster != nil { // a timeline can take several queries
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, searchTimeout, errTimelineTimeout)
		defer cancel()
	}
	return s.serveRequest(w, r, func(request search.Request) (any, error) {
		return s.search.BuildTimeline(ctx, request, s.explain)
	})
}

func (s *server) serveRequest(w http.ResponseWriter, r *http.Request, run func(search.Request) (any, error)) error {
	request, err := search.ParseRequest(r.URL.Query())
	if err != nil {
		return err
	}
	result, err := run(request)
	if err != nil {
		return err
	}
	return s.downloads.WriteJSON(w, result)
}

func (s *server) serveTrace(w http.ResponseWriter, r *http.Request) error {
	parameters := r.URL.Query()
	causeOnly, err := strconv.ParseBool(cmp.Or(parameters.Get("cause_only"), "false"))
	if err != nil {
		return input.Errorf("cause_only is %q; expected true or false", parameters.Get("cause_only"))
	}
	query := trace.Query{Trace: r.PathValue("id"), CauseOnly: causeOnly}
	answer, err := s.explain(r.Context(), query, parameters.Get("model_version"))
	if err != nil {
		return err
	}
	if name := parameters.Get("format"); name != "" && name != "json" {
		return s.serveExport(w, r, "trace-"+query.Trace, &export.Subject{Queries: []trace.Query{query}, Answers: []*trace.Answer{answer}})
	}
	w.Header().Set("Content-Type", "application/json")
	_ = answer.WriteJSON(w) // fails only if the client has disconnected
	return nil
}
