package profile

import (
	"fmt"
	"maps"
	"slices"
)

// maxListedNames limits the names in one warning.
const maxListedNames = 10

// warningSet collects the names to which each warning applies. The zero value is ready for use.
type warningSet struct {
	names map[string]map[string]bool // by description
}

func (w *warningSet) addName(description, name string) {
	if w.names == nil {
		w.names = map[string]map[string]bool{}
	}
	if w.names[description] == nil {
		w.names[description] = map[string]bool{}
	}
	w.names[description][name] = true
}

func (w *warningSet) listWarnings() (warnings []string) {
	for _, description := range slices.Sorted(maps.Keys(w.names)) {
		names := slices.Sorted(maps.Keys(w.names[description]))
		warnings = append(warnings, fmt.Sprintf("%s (%d): %q", description, len(names), names[:min(len(names), maxListedNames)]))
	}
	return warnings
}
