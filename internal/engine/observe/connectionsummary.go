package observe

import (
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
)

// ReadFlowSummary returns the connections of which the tap of host captured a packet in tile.
func (o *Observer) ReadFlowSummary(store Store, host deployment.HostIndex, tile timeline.Tile) (flow.Summary, error) {
	r := o.acquireReader(store, host)
	defer r.returnToPool()
	summary := r.readFlowSummary(tile)
	return summary, r.err
}
