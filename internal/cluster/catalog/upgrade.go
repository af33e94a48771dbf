package catalog

import (
	"maps"
	"slices"

	"kilntrace/internal/base/timeline"
)

// unknownEpoch is the RemovedEpoch.Epoch of time that an unknown epoch, or none, has lost by a removal.
const unknownEpoch = 0

// ListUpgradeRemovals returns the Upgrade.Removed for state. A removal that the log has compacted has left only unowned time
// before a span, so all such time counts as removed, and no live epoch claims it without delivering it. A recovery that has
// discarded a claim leaves the same, and that epoch must regain its acknowledged segments. After one, only known removals count.
func (c *Catalog) ListUpgradeRemovals(state *State) map[string][]RemovedEpoch {
	removals := map[string][]RemovedEpoch{}
	maps.Copy(removals, state.ListEarlierRemovals())
	mayBeRecovered := c.log.getTerm() >= 2*recoveryTermStep // the bootstrap takes the first step
	if c.log.getSnapshotIndex() == 0 || mayBeRecovered {
		return removals
	}
	for name, host := range state.Hosts {
		var unowned []timeline.Range
		var position int64
		for _, span := range host.Spans {
			if position < span.Start {
				unowned = append(unowned, timeline.Range{Start: position, End: span.Start})
			}
			position = span.End
		}
		if len(unowned) > 0 {
			removals[name] = append(slices.Clone(removals[name]), RemovedEpoch{Epoch: unknownEpoch, Ranges: unowned})
		}
	}
	return removals
}

// ListUnattributedRemovals returns the time in r that epoch may have lost by a removal without a record. Such an epoch has no span.
func (h Host) ListUnattributedRemovals(epoch uint64, r timeline.Range) []timeline.Range {
	if len(h.FindRemoved(epoch).Ranges) > 0 || len(h.listSpansOf(epoch)) > 0 {
		return nil
	}
	return clipRanges(h.FindRemoved(unknownEpoch).Ranges, r)
}
