package faults

import (
	"testing"

	"kilntrace/internal/base/input"
)

func TestSchedulesAreSeededAndWithinThePromises(t *testing.T) {
	type combination struct {
		kind          string
		workloadIndex uint64
	}
	combinations := map[combination]bool{}
	for seed := range uint64(500) {
		schedule, _ := NewSchedule(seed, ScheduleOptions{})
		if repeated, _ := NewSchedule(seed, ScheduleOptions{}); repeated.String() != schedule.String() {
			t.Errorf("seed %d gives both %v and %v", seed, schedule, repeated)
		}
		first := schedule.deletion
		if first == nil {
			first = schedule.steps[0].kind
		}
		combinations[combination{first.name, seed % uint64(len(defaultWorkloads))}] = true
		var traits faultTraits
		for _, next := range schedule.steps {
			if next.kind.traits&traits&destroysData != 0 || schedule.Imports && next.kind.traits&needsCapture != 0 {
				t.Errorf("seed %d combines incompatible faults: %v", seed, schedule)
			}
			traits |= next.kind.traits
		}
		late := schedule.lateSteps[0].kind
		if late.traits&traits&destroysData != 0 || late == lateImport && !schedule.Imports {
			t.Errorf("seed %d has an incompatible late fault: %v", seed, schedule)
		}
	}
	if expected := len(faultKinds) * len(defaultWorkloads); len(combinations) != expected {
		t.Errorf("500 seeds have %d combinations of fault and workload, expected %d", len(combinations), expected)
	}
}

func TestUnknownFaultIsAnInputError(t *testing.T) {
	if _, err := NewSchedule(1, ScheduleOptions{Kinds: []string{"flood"}}); !input.IsError(err) {
		t.Errorf("NewSchedule returned %v, expected an input error", err)
	}
}
