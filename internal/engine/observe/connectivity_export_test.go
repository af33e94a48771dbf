package observe

import (
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// FindProvenRange exports findProvenRange to the tests.
func (o *Observer) FindProvenRange(store Store, host deployment.HostIndex, block *wire.Block) (timeline.Range, error) {
	return o.findProvenRange(store, host, block)
}
