package verify

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"os"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/search"
	"kilntrace/internal/sim/faults/history"
)

// getExtents returns, by host, the range from its first stored segment to its last.
func (l *ledger) getExtents() map[string]timeline.Range {
	extents := map[string]timeline.Range{}
	for host := range l.byHost {
		if stored := l.listRanges(host, func(e *entry) bool { return e.storedAt != noTime }); len(stored) > 0 {
			extents[host] = timeline.Range{Start: stored[0].Start, End: stored[len(stored)-1].End}
		}
	}
	return extents
}

// searchResult is the part of a search.Result that is checked.
type searchResult struct {
	ModelVersion string          `json:"model_version"`
	Status       trace.Status    `json:"status"`
	Findings     json.RawMessage `json:"findings"`
	Models       []modelRange    `json:"models"` // empty if one model applies
}

type modelRange struct {
	Version    string
	Start, End trace.Time
}

func describeSearch(event history.Search) string {
	return fmt.Sprintf("request %s on %s during %s", event.Parameters, event.Collector, formatRange(event.Interval))
}

// checkSearchRequest checks everything about a search but its result.
func (c *checker) checkSearchRequest(event history.Search) {
	if duration := getDuration(event.Interval); duration > MaxQueryDuration {
		c.report.AddViolation(QueryTime, "%s took %v", describeSearch(event), duration)
	}
	if event.Error != "" && (event.Final || c.mustAnswer(event.Collector, event.Interval)) {
		c.report.AddViolation(Availability, "%s failed: %s", describeSearch(event), event.Error)
	}
}

// checkSearchResults compares the complete and the final results that have the model of o with an offline search.
func (c *checker) checkSearchResults(ctx context.Context, o *oracle) error {
	directory, err := os.MkdirTemp("", "kilntrace-oracle-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	files := &search.FileNode{Source: o.source.getFinalSource(), Engine: o.engine, Extents: c.ledger.getExtents()}
	service := search.NewService(ctx, files, search.Options{Directory: directory})
	defer service.Close()
	for _, event := range c.Searches {
		var result searchResult
		if event.Error == "" {
			err = json.Unmarshal(event.Result, &result)
		}
		if err == nil && event.Error == "" && (event.Final || result.Status == trace.Complete) {
			if len(result.Models) > 0 {
				err = c.compareSearchPart(ctx, service, o, event, result)
			} else if result.ModelVersion == o.model.Version() {
				err = c.compareSearch(ctx, service, event, result)
			}
		}
		if err != nil {
			return fmt.Errorf("%s: %w", describeSearch(event), err)
		}
	}
	return c.checkTimelines(ctx, service, files, o)
}

// compareSearchPart compares the findings of a search across several models, in the time to which that of o applies.
func (c *checker) compareSearchPart(ctx context.Context, service *search.Service, o *oracle, event history.Search, result searchResult) error {
	var findings []json.RawMessage
	var times []struct{ Time trace.Time }
	parameters, err := url.ParseQuery(event.Parameters)
	if err := errors.Join(err, json.Unmarshal(result.Findings, &findings), json.Unmarshal(result.Findings, &times)); err != nil {
		return err
	}
	for _, part := range result.Models {
		if part.Version != o.model.Version() || result.Status != trace.Complete { // a part of a partial search may be complete
			continue
		}
		selected := []json.RawMessage{}
		for index, finding := range times {
			if part.Start <= finding.Time && finding.Time < part.End {
				selected = append(selected, findings[index])
			}
		}
		parameters.Set("start", part.Start.String())
		parameters.Set("end", part.End.String())
		event.Parameters = parameters.Encode()
		result.Findings, _ = json.Marshal(selected) // was parsed above
		err = errors.Join(err, c.compareSearch(ctx, service, event, result))
	}
	return err
}

func (c *checker) compareSearch(ctx context.Context, service *search.Service, event history.Search,
	result searchResult) error {
	parameters, queryErr := url.ParseQuery(event.Parameters)
	request, requestErr := search.ParseRequest(parameters)
	expected, err := service.Search(ctx, request, nil)
	if err := errors.Join(queryErr, requestErr, err); err != nil {
		return err
	}
	c.report.Counts["searches "+string(expected.Status)+" and compared"]++
	c.report.Counts[ComparedFindings] += len(expected.Findings)
	actualFindings, _ := json.Marshal(result.Findings) // escapes as the next line does
	expectedFindings, err := json.Marshal(expected.Findings)
	if result.Status != expected.Status {
		c.report.AddViolation(WrongSearch, "%s is %s, and the oracle's is %s", describeSearch(event), result.Status,
			expected.Status)
	} else if !bytes.Equal(actualFindings, expectedFindings) {
		c.report.AddViolation(WrongSearch, "%s: %s", describeSearch(event),
			describeDifference(actualFindings, expectedFindings))
	}
	return err
}
