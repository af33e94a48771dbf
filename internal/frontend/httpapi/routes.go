// Package httpapi serves the routes with which an engineer investigates a failure: the web interface, and
// the search, timeline and trace routes of the HTTP API. A collector and `kilntrace serve` both mount them.
package httpapi

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"
	"mime"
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
	SitePath  = "/api/v1/site"
	RulesPath = "/api/v1/rules"
	TracePath = "/api/v1/traces/{id}"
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
	handle("GET "+api.SearchPath, api.HandlerFunc(s.serveSearch))
	handle("GET "+api.TimelinePath, api.HoldAnswers(s.serveTimeline))
	handle("GET "+TracePath, api.HoldAnswers(s.serveTrace))
}

// Site lists the names that filters accept, and the time that the captures span.
type Site struct {
	ModelVersion  string     `json:"model_version"`
	Start         trace.Time `json:"start,omitzero"` // the median over the hosts, like End
	End           trace.Time `json:"end,omitzero"`
	EarliestStart trace.Time `json:"earliest_start,omitzero"` // of any host, like LatestEnd
	LatestEnd     trace.Time `json:"latest_end,omitzero"`
	CapturedHosts []string   `json:"captured_hosts"`
	Components    []string   `json:"components"`
	Types         []string   `json:"types"`
}

// DescribeSite returns the names of m.
func DescribeSite(m *model.Model) *Site {
	site := &Site{ModelVersion: m.Version()}
	for _, host := range m.Deployment.Hosts {
		if host.IsCaptured() {
			site.CapturedHosts = append(site.CapturedHosts, host.Name)
		}
	}
	for _, component := range m.Deployment.Components {
		site.Components = append(site.Components, component.Name)
	}
	for _, messageType := range m.Types {
		site.Types = append(site.Types, messageType.Name)
	}
	return site
}

func (s *server) serveSite(w http.ResponseWriter, r *http.Request) error {
	m, err := s.search.FindModel(r.Context(), r.URL.Query().Get("model_version"), math.MaxInt64)
	if err != nil {
		return err
	}
	site := DescribeSite(m)
	extents := s.node.GetExtents(r.Context())
	site.Start, site.End = findMedianExtent(extents)
	var hull timeline.Range
	for _, extent := range extents {
		hull = hull.Hull(extent)
	}
	site.EarliestStart, site.LatestEnd = trace.Time(hull.Start), trace.Time(hull.End)
	api.WriteJSON(w, site)
	return nil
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
	if err == nil {
		api.WriteJSON(w, describe.FormatRules(m))
	}
	return err
}

func (s *server) serveIncidents(w http.ResponseWriter, r *http.Request) error {
	ctx, cancel := context.WithTimeout(r.Context(), searchTimeout)
	defer cancel()
	return serveRequest(w, r, func(request search.Request) (any, error) { return s.search.ListIncidents(ctx, request, nil) })
}

func (s *server) serveSearch(w http.ResponseWriter, r *http.Request) error {
	ctx, cancel := context.WithTimeout(r.Context(), searchTimeout)
	defer cancel()
	return serveRequest(w, r, func(request search.Request) (any, error) { return s.search.Search(ctx, request, nil) })
}

func (s *server) serveTimeline(w http.ResponseWriter, r *http.Request) error {
	ctx := r.Context()
	if s.search.Cluster != nil { // a timeline can take several queries
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, searchTimeout, errTimelineTimeout)
		defer cancel()
	}
	return serveRequest(w, r, func(request search.Request) (any, error) {
		return s.search.BuildTimeline(ctx, request, s.explain)
	})
}

func serveRequest(w http.ResponseWriter, r *http.Request, run func(search.Request) (any, error)) error {
	request, err := search.ParseRequest(r.URL.Query())
	if err != nil {
		return err
	}
	result, err := run(request)
	if err == nil {
		api.WriteJSON(w, result)
	}
	return err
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
		return s.serveExport(w, r, query, answer)
	}
	w.Header().Set("Content-Type", "application/json")
	_ = answer.WriteJSON(w) // fails only if the client has disconnected
	return nil
}

func (s *server) serveExport(w http.ResponseWriter, r *http.Request, query trace.Query, answer *trace.Answer) error {
	format, err := export.FindFormat(r.URL.Query().Get("format"), "")
	if err != nil {
		return err
	}
	if answer.Status == trace.Refused {
		return api.Errorf(http.StatusServiceUnavailable, "%s", answer.Reason)
	}
	m, err := s.node.FindModel(answer.ModelVersion, 0)
	if err != nil {
		return err
	}
	file, err := s.buildExport(r.Context(), format, &export.Subject{
		Model:   m,
		Source:  s.node,
		Queries: []trace.Query{query},
		Answers: []*trace.Answer{answer},
	})
	if err != nil {
		return err
	}
	release, err := s.downloads.ReserveBytes(w, len(file))
	if err != nil {
		return err
	}
	defer release()
	w.Header().Set("Content-Type", format.ContentType)
	w.Header().Set("Content-Disposition",
		mime.FormatMediaType("attachment", map[string]string{"filename": "trace-" + query.Trace + format.Extensions[0]}))
	http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(file))
	return nil
}

// buildExport returns the whole file, so that an error never ends as a truncated download.
func (s *server) buildExport(ctx context.Context, format export.Format, subject *export.Subject) ([]byte, error) {
	defer s.exportCount.Add(-1)
	if s.exportCount.Add(1) > maxExportCount {
		return nil, api.Errorf(http.StatusServiceUnavailable, "%d other exports are running or waiting", maxExportCount)
	}
	waitCtx, cancel := context.WithTimeout(ctx, searchTimeout)
	defer cancel()
	if err := s.exports.Acquire(waitCtx, 1); err != nil {
		return nil, api.Errorf(http.StatusServiceUnavailable, "other exports are running: %v", err)
	}
	defer s.exports.Release(1) // also after a panic, from which net/http recovers
	if s.search.Cluster != nil {
		ctx, cancel = context.WithTimeoutCause(ctx, exportTimeout, errExportTimeout)
		defer cancel()
	}
	var file bytes.Buffer
	err := format.Write(ctx, &file, subject)
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	if refusal, isRefusal := errors.AsType[*query.Refusal](err); isRefusal {
		return nil, api.Errorf(http.StatusServiceUnavailable, "%v", refusal)
	}
	return file.Bytes(), err
}
