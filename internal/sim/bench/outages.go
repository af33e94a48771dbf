package bench

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"kilntrace/internal/sim/scenario"
	"kilntrace/internal/sim/score"
)

// The targets for a workload with faults.
const (
	// A random application must instead stay within MaxOutageLoss of its score in scenario.NoFault.
	MinStatedCause          = 0.95
	MaxOutageLoss           = 0.03
	MinFaultyHost           = 0.99
	MaxConfidentCausesWrong = 0.005
)

// OutageTable is a Table that prints only the metrics of the targets for outages, and says which a row misses.
type OutageTable Table

// findCauseTarget returns the least share of score.StatedCause for row.
func (t OutageTable) findCauseTarget(row *Row) float64 {
	_, variant, _ := strings.Cut(row.Name, ", ")
	healthy := slices.IndexFunc(t, func(other *Row) bool { return other.Name == scenario.NoFault+", "+variant })
	if healthy < 0 || !strings.HasPrefix(variant, "random") {
		return MinStatedCause
	}
	return t[healthy].Accuracy.Metrics[score.StatedCause].Share() - MaxOutageLoss
}

func (t OutageTable) listMisses(row *Row) (misses []string) {
	metrics := row.Accuracy.Metrics
	if metrics[score.StatedCause].Share() < t.findCauseTarget(row) {
		misses = append(misses, "cause")
	}
	if host := metrics[score.FaultyHost]; host.Total > 0 && host.Share() < MinFaultyHost {
		misses = append(misses, "host")
	}
	if metrics[score.ConfidentCausesWrong].Share() > MaxConfidentCausesWrong {
		misses = append(misses, "confidence")
	}
	return misses
}

// String returns the table in Markdown.
func (t OutageTable) String() string {
	var text strings.Builder
	metrics := []string{score.StatedCause, score.FaultyHost, score.ConfidentCauses, score.ConfidentCausesWrong, score.Complete, score.CompleteExceptDead}
	fmt.Fprintf(&text, "| workload | failures | cause target | %s | violations | missed targets |\n|%s\n",
		strings.Join(metrics, " | "), strings.Repeat("---|", len(metrics)+5))
	for _, row := range t {
		fmt.Fprintf(&text, "| %s | %d | %.1f%% |", row.Name, row.Accuracy.Metrics[score.StatedCause].Total, 100*t.findCauseTarget(row))
		for _, metric := range metrics {
			fmt.Fprintf(&text, " %s |", row.formatMetric(metric))
		}
		fmt.Fprintf(&text, " %d | %s |\n", row.Accuracy.ViolationCount, cmp.Or(strings.Join(t.listMisses(row), ", "), "none"))
	}
	return text.String()
}
