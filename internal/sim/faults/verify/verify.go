// Package verify checks a history against the promises in docs/guarantees.md.
package verify

import (
	"context"
	"fmt"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/sim/faults/fixture"
	"kilntrace/internal/sim/faults/history"
)

// The promised limits.
const (
	MaxQueryDuration       = 10 * time.Second
	MaxAcknowledgementStop = time.Second // after the death of one collector
	MaxRefusalDuration     = 2 * time.Second
	MaxCollectorMemory     = 4 << 30
	// MaxImbalance bounds the bytes of the busiest collector over the mean, in MinBalanceDuration or more.
	MaxImbalance       = 1.3
	MinBalanceDuration = time.Minute
)

type checker struct {
	*history.History
	*ledger
	report *Report
}

// Check returns the violations and the figures of a run on workload.
func Check(ctx context.Context, workload *fixture.Fixture, events *history.History) (*Report, error) {
	c, err := newChecker(events)
	if err != nil {
		return nil, err
	}
	c.checkSegments(workload.Hosts)
	c.checkRequests()
	return c.report, c.checkAnswers(ctx, workload)
}

func newChecker(events *history.History) (*checker, error) {
	segments, err := buildLedger(events)
	c := &checker{events, segments, NewReport()}
	for _, fault := range events.Faults {
		c.report.Faults[fault.Kind]++
	}
	for _, lookups := range events.Lookups {
		c.report.Counts[StoredTiles] += lookups.HitCount
		c.report.Counts["final tiles solved"] += lookups.MissCount
	}
	return c, err
}

func (c *checker) checkSegments(hosts []string) {
	for _, host := range hosts {
		c.checkDurability(host)
		c.checkResends(host)
		c.checkCapture(host)
		for _, deletion := range c.Deletions {
			c.checkDeletion(deletion, host)
		}
	}
	c.checkRecovery()
	c.checkBalance()
}

// checkRequests checks everything about the users' requests but the content of answers.
func (c *checker) checkRequests() {
	for _, query := range c.Queries {
		duration := getDuration(query.Interval)
		c.report.addSample(queryDuration, duration.Seconds())
		if duration > MaxQueryDuration {
			c.report.AddViolation(QueryTime, "%s took %v", describeQuery(query), duration)
		}
		if query.Error == "" {
			continue
		}
		c.report.Counts["queries without a response"]++
		if query.StatusCode != 0 || query.Final || !slices.Contains(c.listImpaired(query.Interval), query.Collector) {
			c.report.AddViolation(Availability, "%s failed with status %d: %s", describeQuery(query), query.StatusCode,
				query.Error)
		}
	}
	for kind, events := range map[string][]history.Search{"searches": c.Searches, "timelines": c.Timelines, "exports": c.Exports} {
		c.report.Counts[kind] += len(events)
		for _, event := range events {
			c.checkSearchRequest(event)
		}
	}
	for _, request := range c.BadRequests {
		c.checkBadRequest(request)
	}
	c.report.Counts["holds acknowledged"] += len(c.Holds)
	for _, list := range c.HoldLists {
		if index := slices.IndexFunc(c.Holds,
			func(id string) bool { return !slices.Contains(list.IDs, id) }); index >= 0 {
			c.report.AddViolation(LostHold, "%s does not list the acknowledged hold %s", list.Collector, c.Holds[index])
		}
	}
	for _, exit := range c.Exits {
		if exit.PeakMemory > 0 {
			c.report.addSample(collectorMemory, float64(exit.PeakMemory>>20))
		}
		if exit.Error != "" || exit.PeakMemory > MaxCollectorMemory {
			c.report.AddViolation(Process, "%s, with a peak of %d MiB: %s", exit.Process, exit.PeakMemory>>20,
				exit.Error)
		}
	}
}

func (c *checker) checkBadRequest(request history.BadRequest) {
	c.report.Counts["bad requests"]++
	duration := getDuration(request.Interval)
	isHealthy := c.mustAnswer(request.Collector, request.Interval)
	if request.Accepted || isHealthy && !request.Refused {
		c.report.AddViolation(BadInput, "%s: %s responded %q", request.Name, request.Collector, request.Response)
	}
	if isHealthy {
		c.report.addSample(refusalDuration, duration.Seconds())
		if duration > MaxRefusalDuration {
			c.report.AddViolation(RefusalTime, "%s: %s took %v", request.Name, request.Collector, duration)
		}
	}
}

// listFaults returns the faults that overlap interval, without the mere requests of users.
func (c *checker) listFaults(interval timeline.Range) []history.Fault {
	return slices.DeleteFunc(slices.Clone(c.Faults), func(fault history.Fault) bool {
		return fault.IsUserRequest() || !fault.Interval.Overlaps(interval)
	})
}

// listImpaired returns the collectors that a fault impaired at some time in interval.
func (c *checker) listImpaired(interval timeline.Range) (collectors []string) {
	for _, fault := range c.listFaults(interval) {
		collectors = append(collectors, fault.Collectors...)
	}
	slices.Sort(collectors)
	return slices.Compact(collectors)
}

// mustReachData reports whether collector had to reach every acknowledged segment throughout interval:
// it was not impaired, and at most one other collector was.
func (c *checker) mustReachData(collector string, interval timeline.Range) bool {
	impaired := c.listImpaired(interval)
	return len(impaired) <= 1 && !slices.Contains(impaired, collector)
}

// mustAnswer reports whether collector had no reason to refuse a query in interval.
func (c *checker) mustAnswer(collector string, interval timeline.Range) bool {
	return c.mustReachData(collector, interval) &&
		!slices.ContainsFunc(c.listFaults(interval), func(fault history.Fault) bool {
			return fault.Overload
		})
}

func getDuration(interval timeline.Range) time.Duration {
	return time.Duration(interval.End - interval.Start)
}

func formatTime(nanoseconds int64) string {
	return time.Unix(0, nanoseconds).UTC().Format("15:04:05.000")
}

func formatRange(span timeline.Range) string {
	return fmt.Sprintf("[%s, %s)", formatTime(span.Start), formatTime(span.End))
}

func describeQuery(query history.Query) string {
	return fmt.Sprintf("query %s host=%q failures=%t on %s during %s", formatRange(query.Query.Range()),
		query.Query.Host, query.Query.Failures, query.Collector, formatRange(query.Interval))
}
