// Package mismatch finds signs that the model lacks a part of what a host did. The solver cannot weigh such steps, so the
// probabilities of a run with a mismatch are too high.
package mismatch

import (
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model"
	"kilntrace/internal/model/deployment"
)

// Mismatch is one such sign.
type Mismatch struct {
	trace.Mismatch
	// Undecoded is the range of the tiles that hold undescribed packets. It is empty if the sign needs none.
	Undecoded timeline.Range
}

// Finder holds what the search for mismatches needs from a model. It is immutable.
type Finder struct {
	model  *model.Model
	site   *deployment.Deployment
	delays profiledDelays
	listeners
}

// NewFinder returns the Finder of a model.
func NewFinder(source *model.Model) *Finder {
	return &Finder{model: source, site: source.Deployment, delays: findProfiledDelays(source), listeners: findListeners(source)}
}

func (f *Finder) newMismatch(reason string, host deployment.HostIndex, component deployment.ComponentIndex, detail string) Mismatch {
	return Mismatch{Mismatch: trace.Mismatch{
		Reason: reason, Host: f.site.Hosts[host].Name, Component: f.site.Components[component].Name, Detail: detail,
	}}
}
