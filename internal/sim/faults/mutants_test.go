package faults

import "testing"

func TestEveryMutationMatchesTheSource(t *testing.T) {
	for name, defect := range mutations {
		if _, err := defect.WriteOverlay(t.Context(), t.TempDir()); err != nil {
			t.Errorf("mutant %s: %v", name, err)
		}
	}
}
