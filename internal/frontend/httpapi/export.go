package httpapi

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"mime"
	"net/http"
	"slices"
	"strings"
	"time"

	"kilntrace/internal/base/timespec"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/frontend/export"
	"kilntrace/internal/frontend/render"
	"kilntrace/internal/frontend/render/searchtext"
	"kilntrace/internal/search"
	"kilntrace/internal/search/incident"
)

// serveIncidentExport exports the example traces of one incident of the window. A report starts with the incident itself.
func (s *server) serveIncidentExport(w http.ResponseWriter, r *http.Request) error {
	parameters := r.URL.Query()
	parameters.Del("format")
	request, err := search.ParseRequest(parameters)
	if err != nil {
		return err
	}
	location, err := timespec.ParseLocation(cmp.Or(request.Timezone, "UTC"))
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.Context(), searchTimeout)
	defer cancel()
	result, err := s.search.ListIncidents(ctx, request, nil)
	if err != nil {
		return err
	}
	id := r.PathValue("id")
	position := slices.IndexFunc(result.Incidents, func(found incident.Incident) bool { return found.ID == id })
	if position < 0 {
		return api.Errorf(http.StatusNotFound, "the window has no incident %q", id)
	}
	exported := &result.Incidents[position]
	var preface strings.Builder
	if err := searchtext.WriteIncident(&preface, result, exported, render.Options{Location: location}); err != nil {
		return err
	}
	subject, modelVersion := &export.Subject{Title: searchtext.FormatIncidentTitle(exported), Preface: preface.String()}, request.ModelVersion
	for _, example := range exported.Examples {
		query := trace.Query{Trace: example}
		answer, err := s.explain(r.Context(), query, modelVersion)
		if err != nil {
			return err
		}
		subject.Queries, subject.Answers, modelVersion = append(subject.Queries, query), append(subject.Answers, answer), answer.ModelVersion
	}
	return s.serveExport(w, r, "incident-"+id, subject)
}

// serveExport completes subject, whose answers have one model, and sends it as a file whose name starts with name.
func (s *server) serveExport(w http.ResponseWriter, r *http.Request, name string, subject *export.Subject) error {
	format, err := export.FindFormat(r.URL.Query().Get("format"), "")
	if err != nil {
		return err
	}
	for _, answer := range subject.Answers {
		if answer.Status == trace.Refused {
			return api.Errorf(http.StatusServiceUnavailable, "%s", answer.Reason)
		}
	}
	if subject.Location, err = timespec.ParseLocation(cmp.Or(r.URL.Query().Get("timezone"), "UTC")); err != nil {
		return err
	}
	if subject.Model, err = s.node.FindModel(subject.Answers[0].ModelVersion, 0); err != nil {
		return err
	}
	subject.Source = s.node
	file, err := s.buildExport(r.Context(), format, subject)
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
		mime.FormatMediaType("attachment", map[string]string{"filename": name + format.Extensions[0]}))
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
