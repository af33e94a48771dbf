package drift

import (
	"context"
	"testing"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
)

func TestShorterDelayIsAFindingOnlyOutsideParallelBranches(t *testing.T) {
	var profiled, captured model.Histogram
	for range minDelaySamples {
		profiled.Add(800e3)
		captured.Add(200e3)
	}
	steps := []model.Step{
		{Name: "serial", Delay: profiled},
		{Operation: model.Parallel, Branches: [][]model.Step{{{Name: "parallel", Delay: profiled}}}},
	}
	checked := &model.Model{Deployment: &deployment.Deployment{}, Rules: []model.Rule{{Steps: steps}}}
	totals := accumulator{model: checked, delays: map[string]model.Histogram{"serial": captured, "parallel": captured}}
	if delays := totals.buildReport().Delays; len(delays) != 2 || !delays[0].IsFinding || delays[1].IsFinding {
		t.Errorf("delays %+v, expected a finding for the serial step alone", delays)
	}
}

type fixedCoverage map[string]timeline.Range

func (c fixedCoverage) ListUncovered(_ context.Context, host string, _ timeline.Range) ([]timeline.Missing, error) {
	return []timeline.Missing{{Host: host, Range: c[host], Reason: timeline.NotCaptured}}, nil
}

func TestHoleWithinACaptureIsAFault(t *testing.T) {
	site := &deployment.Deployment{Hosts: []deployment.Host{{Name: "late"}, {Name: "rotated"}}}
	totals := accumulator{model: &model.Model{Deployment: site}, faults: map[string]map[string]bool{}}
	window := timeline.Range{End: 9e9}
	coverage := fixedCoverage{"late": {End: 1e9}, "rotated": {Start: 2e9, End: 3e9}}
	testutil.NoError(t, totals.addHoles(t.Context(), coverage, []Sample{{Host: 0, Window: window}, {Host: 1, Window: window}}))
	expected := "its capture lacks 1970-01-01T00:00:02.000000000Z to 1970-01-01T00:00:03.000000000Z; add the rotated file that holds it"
	if len(totals.faults) != 1 || !totals.faults[expected]["rotated"] {
		t.Errorf("faults %v, expected only %q", totals.faults, expected)
	}
}
