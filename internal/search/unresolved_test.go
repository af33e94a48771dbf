package search

import (
	"testing"
	"time"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/search/incident"
	"kilntrace/internal/sim/scenario"
)

// An overloaded cluster solves only some slots. The others have their traffic in the index, but not the origins of their failures.
func TestUnsolvedTimeShowsNoUsualRateOfRefusals(t *testing.T) {
	t.Parallel()
	listIncidents := func(solvedStart time.Duration) []incident.Incident {
		f := newWorkloadFixture(t, scenario.Options{Scenario: "locks", HostCount: 6, HostRate: 600, Seed: 4, Duration: 12 * time.Second, ProfileMessages: 20_000})
		span := timeline.Range{Start: int64(f.expected.Start), End: int64(f.expected.End)}
		f.indexSlots(t, func(_ deployment.HostIndex, slot timeline.Slot) bool {
			return slot < timeline.SlotAt(span.Start+int64(solvedStart))
		})
		f.buildBlocks(t)
		builder, result := scanSpan(t, f.Service, span)
		incidents, err := builder.groupIncidents(t.Context(), result)
		testutil.NoError(t, err)
		return incidents
	}
	for _, solvedStart := range []time.Duration{0, 8 * time.Second} {
		if incidents := listIncidents(solvedStart); len(incidents) > 0 {
			t.Errorf("with runs from %v on, the incidents are %+v, expected none", solvedStart, incidents)
		}
	}
}
