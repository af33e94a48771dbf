package catalog

import (
	"slices"

	"kilntrace/internal/cluster/api"
)

// HoldUpdate replaces the inputs of a hold, if their version is still PreviousVersion.
type HoldUpdate struct {
	ID              string         `json:"id"`
	PreviousVersion string         `json:"previous_version,omitempty"`
	Inputs          api.HoldInputs `json:"inputs"`
}

func (s *State) applyHoldUpdate(update HoldUpdate) {
	s.Holds = slices.Clone(s.Holds)
	for i, hold := range s.Holds {
		if hold.ID == update.ID && hold.Inputs != nil && hold.Inputs.Version == update.PreviousVersion {
			s.Holds[i].Inputs = &update.Inputs
		}
	}
}
