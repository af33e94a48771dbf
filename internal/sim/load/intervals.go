package load

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"kilntrace/internal/engine/trace"
)

// Interval describes the Failure queries that were due in one interval of the wall clock.
type Interval struct {
	Start time.Time `json:"start"`
	Summary
	TimelyCount int     `json:"timely_count"` // with the right stated cause within TargetWait
	Cores       float64 `json:"cores"`        // of all collectors
}

// splitIntoIntervals starts each interval at a multiple of length, and omits those without a query.
func splitIntoIntervals(samples []*Sample, length time.Duration) (intervals []Interval) {
	byStart := map[time.Time][]*Sample{}
	for _, sample := range samples {
		start := sample.Due.Round(0).Truncate(length).UTC()
		byStart[start] = append(byStart[start], sample)
	}
	for _, start := range slices.SortedFunc(maps.Keys(byStart), time.Time.Compare) {
		members := byStart[start]
		intervals = append(intervals, Interval{
			Start: start, Summary: summarizeSamples(Failure, members),
			TimelyCount: len(selectSamples(members, (*Sample).isTimely)),
		})
	}
	return intervals
}

// addUsage adds what the collectors used, and the intervals unless intervalLength is 0.
func (r *Report) addUsage(usage *ClusterUsage, intervalLength time.Duration) {
	r.Cluster = usage
	if intervalLength <= 0 {
		return
	}
	r.Intervals = splitIntoIntervals(r.ListSamples(Failure), intervalLength)
	for index, interval := range r.Intervals {
		r.Intervals[index].Cores = usage.computeCores(interval.Start, interval.Start.Add(intervalLength))
	}
}

func formatIntervals(intervals []Interval) string {
	if len(intervals) == 0 {
		return ""
	}
	var text strings.Builder
	fmt.Fprintf(&text, "%-8s %7s %7s %7s %7s %7s %8s %8s %8s %6s\n", "UTC", "queries", "timely", "partial", "refused", "failed", "p50 ms", "p99 ms", "max ms", "cores")
	for _, i := range intervals {
		fmt.Fprintf(&text, "%-8s %7d %7d %7d %7d %7d %8.1f %8.1f %8.1f %6.1f\n", i.Start.Format(time.TimeOnly), i.Count, i.TimelyCount,
			i.Statuses[trace.Partial], i.Statuses[trace.Refused], i.Statuses[failedStatus],
			1e3*i.Waits.Median.Seconds(), 1e3*i.Waits.Tail.Seconds(), 1e3*i.Waits.Max.Seconds(), i.Cores)
	}
	return text.String()
}
