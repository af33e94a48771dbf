package load

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"kilntrace/internal/engine/trace"
	"kilntrace/internal/sim/score"
	"kilntrace/internal/sim/simulate"
)

const (
	// TargetWait is the wait within which a right stated cause counts as timely.
	TargetWait = time.Second
	// A query is around an outage if it is due from outageLead before its start to outageTail after it.
	outageLead = 2 * time.Second
	outageTail = 30 * time.Second
)

// Report is the result of a run.
type Report struct {
	Traffic     *Traffic      `json:"traffic,omitempty"` // of a live run
	Cluster     *ClusterUsage `json:"cluster,omitempty"` // of a run on a replay
	BusiestHost string        `json:"busiest_host"`
	OutageStart time.Time     `json:"outage_start,omitzero"` // of the first collector that stayed down
	Kinds       []KindReport  `json:"kinds"`
	// TimelyCause counts the Failure queries with the right stated cause within TargetWait.
	TimelyCause score.Ratio `json:"timely_stated_cause"`
	// TimelyPartialCause also counts the partial answers.
	TimelyPartialCause score.Ratio `json:"timely_stated_cause_with_partial"`
	Intervals          []Interval  `json:"intervals,omitempty"`
	// RepeatedCount is the number of queries that were sent before, because the history has too few.
	RepeatedCount int `json:"repeated_count,omitempty"`
	// Identical counts the compared answers that equal those from capture files in every byte.
	Identical      score.Ratio    `json:"identical,omitzero"`
	Absence        *AbsenceReport `json:"absence,omitempty"`
	Oversized      Summary        `json:"oversized,omitzero"`
	ViolationCount int            `json:"violation_count"`
	// MaxSendDelay and ResentCount bound the load generator's own part in the waits.
	MaxSendDelay time.Duration `json:"max_send_delay_ns"`
	ResentCount  int           `json:"resent_count"`
}

// KindReport is the result for one kind of query.
type KindReport struct {
	Summary
	Subsets       []Subset     `json:"subsets"`
	SelectedCount int          `json:"selected_count"`
	Accuracy      score.Report `json:"accuracy"`
	Samples       []*Sample    `json:"-"` // sorted by Index
}

// Subset describes the samples of one kind that meet a condition.
type Subset struct {
	Condition string `json:"condition"`
	Summary
}

// Summary describes samples of one kind.
type Summary struct {
	Kind     string               `json:"kind"`
	Count    int                  `json:"count"`
	Statuses map[trace.Status]int `json:"statuses"`
	Waits    Waits                `json:"waits"`
}

// Waits are quantiles of waiting times.
type Waits struct {
	Median time.Duration `json:"p50_ns"`
	Tail   time.Duration `json:"p99_ns"`
	Max    time.Duration `json:"max_ns"`
}

// SummarizeWaits sorts waits and returns their quantiles.
func SummarizeWaits(waits []time.Duration) Waits {
	return Waits{simulate.FindQuantile(waits, 0.5), simulate.FindQuantile(waits, 0.99), simulate.FindQuantile(waits, 1)}
}

func (w Waits) String() string {
	return fmt.Sprintf("p50 %.1f ms, p99 %.1f ms, max %.1f ms", 1e3*w.Median.Seconds(), 1e3*w.Tail.Seconds(), 1e3*w.Max.Seconds())
}

func selectSamples(samples []*Sample, isSelected func(*Sample) bool) []*Sample {
	return slices.DeleteFunc(slices.Clone(samples), func(sample *Sample) bool { return !isSelected(sample) })
}

func selectKind(samples []*Sample, kind string) []*Sample {
	return selectSamples(samples, func(sample *Sample) bool { return sample.Kind == kind })
}

func summarizeSamples(kind string, samples []*Sample) Summary {
	statuses := map[trace.Status]int{}
	var waits []time.Duration
	for _, sample := range samples {
		statuses[sample.Status]++
		waits = append(waits, sample.Wait)
	}
	return Summary{kind, len(waits), statuses, SummarizeWaits(waits)}
}

func (s Summary) String() string {
	return fmt.Sprintf("%d %s queries (%d partial, %d refused, %d failed): %v", s.Count, s.Kind,
		s.Statuses[trace.Partial], s.Statuses[trace.Refused], s.Statuses[failedStatus], s.Waits)
}

func (r *Report) addKind(kind string, samples []*Sample, accuracy score.Report) {
	slices.SortFunc(samples, func(a, b *Sample) int { return a.Index - b.Index })
	added := KindReport{Summary: summarizeSamples(kind, samples), Accuracy: accuracy, Samples: samples}
	for _, sample := range samples {
		added.SelectedCount += sample.SelectedCount
		if kind == Failure {
			r.TimelyCause.AddTrial(sample.isTimely())
			r.TimelyPartialCause.AddTrial(sample.HasRightCause && sample.Wait <= TargetWait)
		}
		r.MaxSendDelay = max(r.MaxSendDelay, sample.SendDelay)
		if sample.AttemptCount > 1 {
			r.ResentCount++
		}
	}
	added.addSubset("through the busiest host, "+r.BusiestHost, func(s *Sample) bool { return s.CrossesBusiestHost })
	if start, end := r.OutageStart.Add(-outageLead), r.OutageStart.Add(outageTail); !r.OutageStart.IsZero() {
		added.addSubset("before a collector's outage", func(s *Sample) bool { return s.Due.Before(start) })
		added.addSubset("around its start", func(s *Sample) bool { return !s.Due.Before(start) && s.Due.Before(end) })
		added.addSubset("afterwards", func(s *Sample) bool { return !s.Due.Before(end) })
	}
	r.Kinds = append(r.Kinds, added)
	r.ViolationCount += accuracy.ViolationCount
}

// ListSamples returns the scored samples of kind.
func (r *Report) ListSamples(kind string) []*Sample {
	return r.Kinds[slices.Index(kinds, kind)].Samples
}

func (k *KindReport) addSubset(condition string, isSelected func(*Sample) bool) {
	if samples := selectSamples(k.Samples, isSelected); len(samples) > 0 {
		k.Subsets = append(k.Subsets, Subset{condition, summarizeSamples(k.Kind, samples)})
	}
}

// String returns the accuracy of each kind, and then the summary.
func (r *Report) String() string {
	var accuracy, summary strings.Builder
	summary.WriteString(formatIntervals(r.Intervals))
	if r.Traffic != nil {
		fmt.Fprintln(&summary, "offered", r.Traffic)
	}
	for _, kind := range r.Kinds {
		if kind.Count > 0 {
			fmt.Fprintf(&accuracy, "%s queries, selecting %.1f messages each\n%v\n", kind.Kind, float64(kind.SelectedCount)/float64(kind.Count), &kind.Accuracy)
			fmt.Fprintln(&summary, kind.Summary)
		}
		for _, subset := range kind.Subsets {
			fmt.Fprintf(&summary, "  %s: %v\n", subset.Condition, subset.Summary)
		}
	}
	if r.Oversized.Count > 0 {
		fmt.Fprintln(&summary, r.Oversized)
	}
	if r.RepeatedCount > 0 {
		fmt.Fprintf(&summary, "the history is too short: %d queries were repeats\n", r.RepeatedCount)
	}
	if r.Identical.Total > 0 {
		fmt.Fprintln(&summary, "identical to the answers from capture files:", r.Identical)
	}
	if r.Absence != nil {
		fmt.Fprint(&summary, r.Absence)
	}
	if r.Cluster != nil {
		fmt.Fprint(&summary, r.Cluster)
	}
	fmt.Fprintf(&summary, "load generator: sent at most %.1f ms late, resent %d queries\n", 1e3*r.MaxSendDelay.Seconds(), r.ResentCount)
	return fmt.Sprintf("%v%vviolations: %d\nright stated cause within %v: %v\nright in partial answers too: %v\n",
		&accuracy, &summary, r.ViolationCount, TargetWait, r.TimelyCause, r.TimelyPartialCause)
}
