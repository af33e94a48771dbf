package load

import (
	"slices"
	"testing"
	"time"

	"kilntrace/internal/sim/score"
)

func TestReportSplitsWaitsAtAnOutage(t *testing.T) {
	var samples []*Sample
	for second := range int64(100) {
		samples = append(samples, &Sample{Due: time.Unix(second, 0), CrossesBusiestHost: second < 7})
	}
	report := Report{OutageStart: time.Unix(50, 0)}
	report.addKind(Failure, samples, score.Report{})
	var counts []int
	for _, subset := range report.Kinds[0].Subsets {
		counts = append(counts, subset.Count)
	}
	if expected := []int{7, 48, 32, 20}; !slices.Equal(counts, expected) {
		t.Errorf("the subsets have %v samples, expected %v", counts, expected)
	}
}
