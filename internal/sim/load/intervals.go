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
	TimelyCount int `json:"timely_count"` // with the right stated cause within TargetWait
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
		intervals = append(intervals, Interval{start, summarizeSamples(Failure, members), len(selectSamples(members, (*Sample).isTimely))})
	}
	return intervals
}

func formatIntervals(intervals []Interval) string {
	if len(intervals) == 0 {
		return ""
	}
	var text strings.Builder
	fmt.Fprintf(&text, "%-8s %7s %7s %7s %7s %7s %8s %8s %8s\n", "UTC", "queries", "timely", "partial", "refused", "failed", "p50 ms", "p99 ms", "max ms")
	for _, i := range intervals {
		fmt.Fprintf(&text, "%-8s %7d %7d %7d %7d %7d %8.1f %8.1f %8.1f\n", i.Start.Format(time.TimeOnly), i.Count, i.TimelyCount,
			i.Statuses[trace.Partial], i.Statuses[trace.Refused], i.Statuses[failedStatus],
			1e3*i.Waits.Median.Seconds(), 1e3*i.Waits.Tail.Seconds(), 1e3*i.Waits.Max.Seconds())
	}
	return text.String()
}
