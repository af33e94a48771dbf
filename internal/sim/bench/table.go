package bench

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"kilntrace/internal/sim/score"
)

// Row holds the counts of a directory, or those of one scenario and application over all seeds.
type Row struct {
	Name     string        `json:"name"`
	Accuracy score.Report  `json:"accuracy"`
	CPUTime  time.Duration `json:"explain_cpu_ns"`
	// Workloads holds the metrics of each seed, by the name of its workload.
	Workloads map[string]map[string]score.Ratio `json:"workloads,omitempty"`
}

func (r *Row) addWorkload(name string, report *score.Report, cpuTime time.Duration) {
	if r.Workloads == nil {
		r.Workloads = map[string]map[string]score.Ratio{}
	}
	r.Workloads[name] = report.Metrics
	r.Accuracy.Merge(report)
	r.CPUTime += cpuTime
}

// formatMetric returns the pooled share, and the range of the workloads' shares if there are several.
func (r *Row) formatMetric(metric string) string {
	var percentages []float64
	for _, metrics := range r.Workloads {
		if metrics[metric].Total > 0 {
			percentages = append(percentages, 100*metrics[metric].Share())
		}
	}
	pooled := r.Accuracy.Metrics[metric].FormatPercent()
	if len(percentages) < 2 || !slices.Contains(rangeMetrics, metric) {
		return pooled
	}
	return fmt.Sprintf("%s (%.1f-%.1f)", pooled, slices.Min(percentages), slices.Max(percentages))
}

// Table is the result of an accuracy measurement.
type Table []*Row

// SumRows returns a row with the counts of all rows.
func (t Table) SumRows() *Row {
	total := &Row{Name: "all"}
	for _, row := range t {
		total.Accuracy.Merge(&row.Accuracy)
		total.CPUTime += row.CPUTime
	}
	return total
}

var (
	// rangeMetrics are printed with their range over the seeds.
	rangeMetrics = []string{
		score.StatedCause, score.FaultyHost, score.ConfidentCauses, score.ConfidentCausesWrong, score.Complete, score.CompleteExceptDead,
		score.Exact, score.ConfidentTracesWrong, score.ConfidentStepsWrong,
	}
	tableMetrics = append(slices.Clip(rangeMetrics),
		score.StatedOrigin, score.CandidateOrigin, score.RootCause, score.RequestLink, score.HiddenPrecision, score.HiddenRecall,
		score.Confident, score.ConfidentSteps)
)

// listColumns returns tableMetrics and then the other optional metrics, without the optional ones that have no trial in total.
func listColumns(total *score.Report) (metrics []string) {
	for _, metric := range slices.Concat(tableMetrics, score.OptionalMetricNames) {
		if !slices.Contains(metrics, metric) && (total.Metrics[metric].Total > 0 || !slices.Contains(score.OptionalMetricNames, metric)) {
			metrics = append(metrics, metric)
		}
	}
	return metrics
}

// String returns the table in Markdown.
func (t Table) String() string {
	var text strings.Builder
	total := t.SumRows()
	metrics := listColumns(&total.Accuracy)
	fmt.Fprintf(&text, "| workload | failures | traces | %s | violations | CPU s |\n|%s\n",
		strings.Join(metrics, " | "), strings.Repeat("---|", len(metrics)+5))
	for _, row := range append(t, total) {
		fmt.Fprintf(&text, "| %s | %d | %d |", row.Name, row.Accuracy.Metrics[score.StatedCause].Total,
			row.Accuracy.Metrics[score.Exact].Total)
		for _, metric := range metrics {
			fmt.Fprintf(&text, " %s |", row.formatMetric(metric))
		}
		fmt.Fprintf(&text, " %d | %.1f |\n", row.Accuracy.ViolationCount, row.CPUTime.Seconds())
	}
	return text.String()
}
