package load

import (
	"fmt"
	"strings"
	"time"

	"kilntrace/internal/sim/score"
	"kilntrace/internal/sim/simulate"
	"kilntrace/internal/trace"
)

// targetWait is the wait within which a right root cause counts for Report.TimelyRootCause.
const targetWait = time.Second

// Report is the result of a run.
type Report struct {
	Traffic Traffic      `json:"traffic"`
	Kinds   []KindReport `json:"kinds"`
	// TimelyRootCause counts the Failure queries with the right root cause within targetWait.
	TimelyRootCause score.Ratio `json:"timely_root_cause"`
	ViolationCount  int         `json:"violation_count"`
}

// KindReport is the result for one kind of query.
type KindReport struct {
	Summary
	SelectedCount int          `json:"selected_count"`
	Accuracy      score.Report `json:"accuracy"`
}

// Summary describes the samples of one kind.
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

func summarizeSamples(samples []*Sample, kind string) Summary {
	statuses := map[trace.Status]int{}
	var waits []time.Duration
	for _, sample := range selectSamples(samples, kind) {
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
	added := KindReport{Summary: summarizeSamples(samples, kind), Accuracy: accuracy}
	for _, sample := range samples {
		if added.SelectedCount += sample.SelectedCount; kind == Failure {
			r.TimelyRootCause.AddTrial(sample.RightRootCause && sample.Wait <= targetWait)
		}
	}
	r.Kinds = append(r.Kinds, added)
	r.ViolationCount += accuracy.ViolationCount
}

// String returns the accuracy of each kind, and then the summary.
func (r *Report) String() string {
	var accuracy, summary strings.Builder
	for _, kind := range r.Kinds {
		if kind.Count > 0 {
			fmt.Fprintf(&accuracy, "%s queries, selecting %.1f messages each\n%v\n", kind.Kind, float64(kind.SelectedCount)/float64(kind.Count), &kind.Accuracy)
			fmt.Fprintln(&summary, kind.Summary)
		}
	}
	return fmt.Sprintf("%voffered %v\n%vviolations: %d\nright root cause within %v: %v\n",
		&accuracy, r.Traffic, &summary, r.ViolationCount, targetWait, r.TimelyRootCause)
}
