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
		c.checkNamedRanges(asQuery, slices.DeleteFunc(slices.Clone(actual.Missing), func(missing trace.Missing) bool {
			return isTapLoss(missing, actual.Missing, expected.Missing)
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

// isTapLoss reports whether missing is the workload's own tap loss, which lies in acknowledged time. expected, from the whole
// captures, must name it too. Its bounds are estimated from the peers' taps, so they can differ, but only if actual names an absent
// range of another host.
func isTapLoss(missing trace.Missing, actual, expected []trace.Missing) bool {
	lacksPeer := slices.ContainsFunc(actual, func(absent trace.Missing) bool {
		return absent.Host != missing.Host && !slices.Contains(expected, absent)
	})
	return missing.Reason == string(timeline.NotCaptured) && missing.Detail != "" && slices.ContainsFunc(expected, func(loss trace.Missing) bool {
		return loss == missing ||
			lacksPeer && loss.Host == missing.Host && loss.Detail == missing.Detail && getMissingRange(loss).Overlaps(getMissingRange(missing))
	})
}

func convertToQuery(event history.Search, query trace.Query) history.Query {
	return history.Query{Interval: event.Interval, Collector: event.Collector, Final: event.Final, Query: query}
}
