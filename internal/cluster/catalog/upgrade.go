package catalog

import (
	"fmt"
	"maps"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
)

// unknownEpoch is the RemovedEpoch.Epoch of time that an unknown epoch, or none, has lost by a removal.
const unknownEpoch = 0

// ListUpgradeRemovals returns the Upgrade.Removed for state. A removal that the log has compacted has left only unowned time
// before a span, so all such time counts as removed, and no live epoch claims it without delivering it. A recovery that has
// discarded a claim leaves the same state, so such a removal is only assumed, and PlanRestoration undoes it.
func (c *Catalog) ListUpgradeRemovals(state *State) map[string][]RemovedEpoch {
	removals := map[string][]RemovedEpoch{}
	maps.Copy(removals, state.ListEarlierRemovals())
	if c.log.getSnapshotIndex() == 0 {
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

// listRestorable returns the parts of r that no epoch has owned since an assumed removal.
func (h Host) listRestorable(removed RemovedEpoch, r timeline.Range) []timeline.Range {
	if !removed.IsAssumed || removed.Epoch == unknownEpoch {
		return nil
	}
	var owned []timeline.Range
	for _, span := range h.ClipSpans(r) {
		owned = append(owned, span.Range)
	}
	return timeline.SubtractRanges(clipRanges(removed.Ranges, r), owned)
}

// PlanRestoration returns the next claim that undoes the assumed removal of an epoch, or nil if that has left no unowned time.
func (s *State) PlanRestoration(removal Removal) *Claim {
	host := s.Hosts[removal.Host]
	ranges := host.listRestorable(host.FindRemoved(removal.Epoch), timeline.Range{End: api.OpenEnd})
	if len(ranges) == 0 {
		return nil
	}
	epoch := api.Epoch{Host: removal.Host, ID: removal.Epoch, Start: ranges[0].Start, End: ranges[0].End}
	return &Claim{Epoch: epoch, Version: host.Version}
}

// describeUnowned returns the missing ranges for r, which no epoch owns. Those of an assumed removal state its alternative.
func (h Host) describeUnowned(name string, r timeline.Range) (missing []timeline.Missing) {
	remaining := []timeline.Range{r}
	for _, removed := range h.Removed {
		for _, part := range h.listRestorable(removed, r) {
			remaining = timeline.SubtractRanges(remaining, []timeline.Range{part})
			missing = append(missing, timeline.Missing{Host: name, Range: part, Reason: timeline.NotCaptured, Detail: fmt.Sprintf(
				"an earlier release removed epoch %[2]s, or a catalog recovery discarded it; `kilntrace epoch restore %[1]s %[2]s` serves it again",
				name, api.FormatEpoch(removed.Epoch))})
		}
	}
	for _, part := range remaining {
		missing = append(missing, timeline.Missing{Host: name, Range: part, Reason: timeline.NotCaptured})
	}
	return missing
}
