package verify

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/search"
	"kilntrace/internal/sim/faults/history"
)

// checkTimelines checks the timelines that have the model of o. A complete or final one must equal the offline one.
func (c *checker) checkTimelines(ctx context.Context, service *search.Service, files *search.FileNode, o *oracle) error {
	for _, event := range c.Timelines {
		if event.Error != "" {
			continue
		}
		var actual search.Timeline
		decoder := json.NewDecoder(bytes.NewReader(agentStateDetail.ReplaceAll(event.Result, []byte("$1"))))
		decoder.UseNumber()
		parameters, queryErr := url.ParseQuery(event.Parameters)
		request, requestErr := search.ParseRequest(parameters)
		if err := errors.Join(queryErr, requestErr, decoder.Decode(&actual)); err != nil {
			return fmt.Errorf("%s: %w", describeSearch(event), err)
		}
		if actual.ModelVersion != o.model.Version() {
			continue
		}
		asQuery := convertToQuery(event, trace.Query{Start: actual.Start, End: actual.End})
		c.checkModelVersion(asQuery, actual.ModelVersion)
		expected, err := service.BuildTimeline(ctx, request, files.Explain)
		if err != nil {
			return fmt.Errorf("%s: %w", describeSearch(event), err)
		}
		isEqual, named, err := c.compareTimeline(ctx, service, o, event, request, &actual, expected)
		if err != nil {
			return fmt.Errorf("%s: %w", describeSearch(event), err)
		}
		c.checkNamedRanges(asQuery, named)
		if !event.Final && actual.Status != trace.Complete {
			continue
		}
		c.report.Counts[ComparedVisits] += len(expected.Requests)
		if !isEqual {
			c.report.AddViolation(WrongTimeline, "%s: %s", describeSearch(event), describeDifference(encodeTimeline(&actual), encodeTimeline(expected)))
		}
	}
	return nil
}

// compareTimeline compares actual with expected, from the whole captures, and then with the offline timeline of each earlier state of the
// imports. It returns whether one is equal, and the missing ranges of actual without the tap loss that one names with the same bounds.
func (c *checker) compareTimeline(ctx context.Context, service *search.Service, o *oracle, event history.Search, request search.Request,
	actual, expected *search.Timeline) (isEqual bool, named []trace.Missing, err error) {
	isTapLoss := func(missing trace.Missing) bool { // the workload's own, which lies in acknowledged time
		return missing.Reason == string(timeline.NotCaptured) && missing.Detail != "" && !strings.HasPrefix(missing.Detail, timeline.HoleDetail)
	}
	named = slices.Clone(actual.Missing)
	compare := func(offline *search.Timeline) {
		isEqual = isEqual || bytes.Equal(encodeTimeline(actual), encodeTimeline(offline))
		named = slices.DeleteFunc(named, func(missing trace.Missing) bool {
			return isTapLoss(missing) && slices.Contains(offline.Missing, missing)
		})
	}
	compare(expected)
	for _, source := range c.listEarlierSources(o, event.Interval) {
		if isEqual || actual.Status != trace.Complete && !slices.ContainsFunc(named, isTapLoss) {
			break
		}
		offline, err := service.BuildTimeline(ctx, request, func(ctx context.Context, query trace.Query, _ string) (*trace.Answer, error) {
			return o.explainFrom(ctx, query, source)
		})
		if err != nil {
			return false, nil, err
		}
		compare(offline)
	}
	return isEqual, named, nil
}

func encodeTimeline(result *search.Timeline) []byte {
	encoded, _ := json.Marshal(result) // has no value that fails
	return encoded
}

func convertToQuery(event history.Search, query trace.Query) history.Query {
	return history.Query{Interval: event.Interval, Collector: event.Collector, Final: event.Final, Query: query}
}
