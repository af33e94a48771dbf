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
		named, err := c.omitTapLoss(ctx, service, o, event, request, &actual, expected)
		if err != nil {
			return fmt.Errorf("%s: %w", describeSearch(event), err)
		}
		c.checkNamedRanges(asQuery, named)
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

// omitTapLoss returns the missing ranges of actual without the workload's own tap loss, which lies in acknowledged time. An offline timeline
// must name exactly that range too: expected, or one without the hosts that had not been imported. Each tap can narrow the range.
func (c *checker) omitTapLoss(ctx context.Context, service *search.Service, o *oracle, event history.Search, request search.Request,
	actual, expected *search.Timeline) ([]trace.Missing, error) {
	isTapLoss := func(missing trace.Missing) bool {
		return missing.Reason == string(timeline.NotCaptured) && missing.Detail != ""
	}
	remaining := slices.Clone(actual.Missing)
	omitNamed := func(offline *search.Timeline) {
		remaining = slices.DeleteFunc(remaining, func(missing trace.Missing) bool {
			return isTapLoss(missing) && slices.Contains(offline.Missing, missing)
		})
	}
	omitNamed(expected)
	for _, hosts := range c.listUnimportedSets(event.Interval) {
		if len(hosts) == 0 || !slices.ContainsFunc(remaining, isTapLoss) {
			continue
		}
		offline, err := service.BuildTimeline(ctx, request, func(ctx context.Context, query trace.Query, _ string) (*trace.Answer, error) {
			return o.explainFrom(ctx, query, unimportedSource{o.source, hosts})
		})
		if err != nil {
			return nil, err
		}
		omitNamed(offline)
	}
	return remaining, nil
}

// listUnimportedSets returns each set of hosts that can have been those without any import at some time in interval.
func (c *checker) listUnimportedSets(interval timeline.Range) [][]string {
	sets := [][]string{nil}
	for host, entries := range c.byHost {
		if len(c.listReplayed(host)) > 0 || slices.ContainsFunc(entries, func(e *entry) bool { return e.storedAt < interval.Start }) {
			continue
		}
		mayBeImported := slices.ContainsFunc(entries, func(e *entry) bool { return e.seenAt <= interval.End })
		for index, hosts := range sets {
			if sets[index] = append(slices.Clone(hosts), host); mayBeImported {
				sets = append(sets, hosts)
			}
		}
	}
	return sets
}

func convertToQuery(event history.Search, query trace.Query) history.Query {
	return history.Query{Interval: event.Interval, Collector: event.Collector, Final: event.Final, Query: query}
}
