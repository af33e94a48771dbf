package program

import (
	"slices"

	"kilntrace/internal/base/input"
)

// Evidence names a kind of evidence that a benchmark can disable, to measure what it contributes.
// Disabling one only lowers accuracy; journal/solver-evidence.md has the figures.
type Evidence string

// The kinds of evidence.
const (
	FieldCopies   Evidence = "fields"
	ValueOrigins  Evidence = "value-origins"
	Lookups       Evidence = "lookups"
	BranchContext Evidence = "branch-context"
	LoadCondition Evidence = "load"
	Queueing      Evidence = "queueing"
	Order         Evidence = "order"
)

var evidenceKinds = []Evidence{FieldCopies, ValueOrigins, Lookups, BranchContext, LoadCondition, Queueing, Order}

func parseEvidence(names []string) (map[Evidence]bool, error) {
	kinds := map[Evidence]bool{}
	for _, name := range names {
		if !slices.Contains(evidenceKinds, Evidence(name)) {
			return nil, input.Errorf("unknown kind of evidence %q; expected one of %v", name, evidenceKinds)
		}
		kinds[Evidence(name)] = true
	}
	return kinds, nil
}
