// Package model defines the interaction model: everything except captures that affects an answer.
// It holds integer counts from the profile; package infer smooths them into probabilities.
package model

import (
	"sync"

	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/protocol"
	"kilntrace/internal/model/wire"
)

// Model is immutable once built or loaded.
type Model struct {
	Protocol   *protocol.Description  `json:"protocol"`
	Deployment *deployment.Deployment `json:"deployment"`
	Types      []wire.Type            `json:"types"` // by wire.TypeIndex; includes "timer:NAME"
	Rules      []Rule                 `json:"rules"` // sorted by class, trigger and release
	Resources  []Resource             `json:"resources,omitempty"`
	// LocalTransit is the time from send to receive within a host. RemoteTransit is the same between
	// hosts, taken as half of a round trip so that skew cancels.
	LocalTransit  Histogram  `json:"local_transit"`
	RemoteTransit Histogram  `json:"remote_transit"`
	Parameters    Parameters `json:"parameters"`

	versionOnce sync.Once
	version     string
}

// SolverRevision increases whenever the same captures and model file would give another answer.
const SolverRevision = 6

// Parameters configures reconstruction.
type Parameters struct {
	// MaxActivation is the longest time from a call to its reply, in nanoseconds.
	MaxActivation int64 `json:"max_activation"`
	// Solver and DisabledEvidence have no effect. Model files of solver revision 2 can hold them, and their
	// versions depend on them.
	Solver           string   `json:"solver,omitempty"`
	DisabledEvidence []string `json:"disabled_evidence,omitempty"`
}
