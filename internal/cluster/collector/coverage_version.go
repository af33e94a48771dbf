package collector

import "kilntrace/internal/base/timeline"

// BindCoverageVersion is catalog.State.BindCoverageVersion of the local catalog. The result equals GetCoverageVersion
// until CoverageGeneration changes.
func (n *Node) BindCoverageVersion(host string) func(timeline.Range) uint64 {
	return n.cluster.GetState().BindCoverageVersion(host)
}
