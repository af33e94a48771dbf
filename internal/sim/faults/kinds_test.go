package faults

import (
	"slices"
	"testing"
)

func TestSchedulesIncludeTheFaultsOfPastBugs(t *testing.T) {
	for _, name := range []string{"expiry", "epoch-removal", "later-model", "failed-disk", "hung-disk", "delayed-command"} {
		if !slices.Contains(ListKinds(), name) {
			t.Errorf("no schedule has a fault of the kind %q", name)
		}
	}
}
