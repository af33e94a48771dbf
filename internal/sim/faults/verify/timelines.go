package verify

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/url"
	"slices"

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
		actualBytes, actualErr := json.Marshal(&actual)
		expectedBytes, expectedErr := json.Marshal(expected)
		if err := errors.Join(err, actualErr, expectedErr); err != nil {
			return fmt.Errorf("%s: %w", describeSearch(event), err)
		}
		// The workload's own tap loss lies in acknowledged time. The whole captures must show exactly that range too.
		c.checkNamedRanges(asQuery, slices.DeleteFunc(slices.Clone(actual.Missing), func(missing trace.Missing) bool {
			return missing.Reason == string(timeline.NotCaptured) && missing.Detail != "" && slices.Contains(expected.Missing, missing)
		}))
		if !event.Final && actual.Status != trace.Complete {
			continue
		}
		c.report.Counts[ComparedVisits] += len(expected.Requests)
		if !bytes.Equal(actualBytes, expectedBytes) {
			c.report.AddViolation(WrongTimeline, "%s: %s", describeSearch(event), describeDifference(actualBytes, expectedBytes))
		}
	}
	return nil
}

func convertToQuery(event history.Search, query trace.Query) history.Query {
	return history.Query{Interval: event.Interval, Collector: event.Collector, Final: event.Final, Query: query}
}
