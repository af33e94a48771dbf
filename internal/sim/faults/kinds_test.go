package faults

import (
	"reflect"
	"slices"
	"testing"

	"kilntrace/internal/base/testutil"
	"kilntrace/internal/sim/faults/history"
)

func TestSchedulesIncludeTheFaultsOfPastBugs(t *testing.T) {
	for _, name := range []string{"expiry", "epoch-removal", "later-model", "failed-disk", "hung-disk", "delayed-command"} {
		testutil.ExpectFailure(t, "11.4", func(t testing.TB) {
			if !slices.Contains(ListKinds(), name) {
				t.Errorf("no schedule has a fault of the kind %q", name)
			}
		})
	}
}

func TestHistoryRecordsTimelinesAndExports(t *testing.T) {
	for _, name := range []string{"Timelines", "Exports"} {
		testutil.ExpectFailure(t, "11.4", func(t testing.TB) {
			if _, found := reflect.TypeFor[history.History]().FieldByName(name); !found {
				t.Errorf("history.History has no field %s, so the checker sees no such request", name)
			}
		})
	}
}
