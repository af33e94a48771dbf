package infer

import (
	"slices"

	"kilntrace/internal/engine/infer/lattice"
	"kilntrace/internal/model/protocol"
)

// mayFollowBackoff reports whether a failure originates in the chosen path of run, and a gRPC or opaque call that fails without a packet could
// be its origin instead. That leaves no wait, and a reply whose status is unknown fits any rule.
func (p *problem) mayFollowBackoff(run int) bool {
	description := p.solver.library.Model.Protocol
	return description != nil && slices.ContainsFunc(description.Protocols, func(next protocol.Protocol) bool { return next.Codec == protocol.GRPC || next.Codec == protocol.Opaque }) &&
		slices.ContainsFunc(p.assignment.Lattices[run].Path, func(edge int32) bool {
			label := p.labels[run][edge]
			return label != nil && (label.Action == lattice.Transmit && label.IsFault || label.IsDowntime)
		})
}
