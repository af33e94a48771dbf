package status

import (
	"context"
	"sync"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
)

// HasExclusiveTime reports whether member stores readable time that none of others does. It compares only the time that all
// of them list within countTimeout.
func (r *Reporter) HasExclusiveTime(ctx context.Context, state *catalog.State, member api.Member, others []api.Member) bool {
	hosts := r.gatherHostProgress(ctx, state, state.ListHostNames())
	var inventories [2]inventory
	var countedEnds [2]int64
	var scans sync.WaitGroup
	for i, members := range [][]api.Member{{member}, others} {
		subset := *state
		subset.Roster.Members = members
		scans.Go(func() {
			inventories[i], countedEnds[i] = r.countCopies(ctx, &subset, hosts, timeline.Range{End: timeline.MaxTime})
		})
	}
	scans.Wait()
	for class, ranges := range inventories[0].ranges {
		exclusive := timeline.SubtractRanges(ranges, inventories[1].ranges[class])
		if len(exclusive) > 0 && exclusive[0].Start < countedEnds[1] && inventories[1].silentCount == 0 {
			return true
		}
	}
	return false
}
