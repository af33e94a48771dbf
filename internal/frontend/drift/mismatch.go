package drift

import "kilntrace/internal/engine/mismatch"

// addMismatches records the mismatches that packets prove.
func (a *accumulator) addMismatches(mismatches []mismatch.Mismatch) {
	for _, found := range mismatches {
		if !found.Undecoded.IsEmpty() {
			a.addFault(found.Detail, found.Host)
		}
	}
}
