package search

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/hedge"
	"kilntrace/internal/search/index"
)

// listTimeout is how long a search waits for a collector's list of blocks.
const listTimeout = 2 * time.Second

// modelPart is the blocks of a search to which one model applies.
type modelPart struct {
	task
	blocks []index.Block
}

// listCapturedBlocks returns, in order, the blocks in which span overlaps the extent of some host.
func listCapturedBlocks(extents map[string]timeline.Range, span timeline.Range) []index.Block {
	var blocks []index.Block
	for _, extent := range timeline.MergeRanges(slices.Collect(maps.Values(extents))) {
		if extent = extent.Intersect(span); !extent.IsEmpty() {
			for block := index.BlockAt(extent.Start); block.Range().Start < extent.End; block++ {
				blocks = append(blocks, block)
			}
		}
	}
	return slices.Compact(blocks)
}

// splitByModel leaves out the blocks that precede every model. It fails if that leaves none.
func (s *Service) splitByModel(version string, blocks []index.Block) (parts []modelPart, err error) {
	for _, block := range blocks {
		var store *index.Store
		if store, err = s.findStore(version, block.Range().End-1); err != nil {
			continue
		}
		if len(parts) == 0 || parts[len(parts)-1].store.Model.Version() != store.Model.Version() {
			parts = append(parts, modelPart{task: task{s, store, historySearch}})
		}
		parts[len(parts)-1].blocks = append(parts[len(parts)-1].blocks, block)
	}
	return parts, err
}

// blockGroup is blocks with equal storedBlock.Missing.
type blockGroup struct {
	Blocks  []index.Block
	Missing []timeline.Missing
}

// listBlocks returns those of blocks that this node holds for the present captures.
func (t task) listBlocks(_ context.Context, blocks []index.Block) ([]blockGroup, error) {
	var groups []blockGroup
	for block, dependencies := range t.store.ListBlocks(blocks) {
		if dependencies.CoverageVersion != t.getCoverageVersion(block) {
			continue
		}
		if missing := makeRelative(block, dependencies.Missing); len(groups) == 0 || !slices.Equal(groups[len(groups)-1].Missing, missing) {
			groups = append(groups, blockGroup{Missing: missing})
		}
		groups[len(groups)-1].Blocks = append(groups[len(groups)-1].Blocks, block)
	}
	return groups, nil
}

// locateBlocks asks every collector which of blocks it holds. Among several holders it prefers the owner.
func (t task) locateBlocks(ctx context.Context, blocks []index.Block) map[index.Block]storedBlock {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	located := map[index.Block]storedBlock{}
	for result := range hedge.RunAll(ctx, t.listMembers(), func(member api.Member) ([]blockGroup, error) {
		return t.peers.listBlocks.callMember(ctx, t, member, blocks)
	}) {
		for _, group := range result.Value { // the blocks of a collector that fails count as absent
			for _, block := range group.Blocks {
				if _, found := located[block]; !found || t.findBlockOwner(block).ID == result.Target.ID {
					located[block] = storedBlock{block, result.Target, group.Missing}
				}
			}
		}
	}
	return located
}

// mergeDependencies returns the normalized union of the dependencies, each clipped to getLimit of its block.
// It joins those of neighbouring blocks as it goes, so its memory does not grow with the length of an outage.
func mergeDependencies(located map[index.Block]storedBlock, getLimit func(index.Block) timeline.Range) []timeline.Missing {
	var merged []timeline.Missing
	var latest []int // by position in storedBlock.Missing: an index into merged
	for _, block := range slices.Sorted(maps.Keys(located)) {
		stored, limit := located[block], getLimit(block)
		for position, dependency := range stored.Missing {
			next := dependency
			next.Range = stored.getRange(dependency).Intersect(limit)
			if position == len(latest) {
				latest = append(latest, 0)
			} else if last := &merged[latest[position]]; next.IsEmpty() {
				continue
			} else if last.Host == next.Host && last.Reason == next.Reason && last.Detail == next.Detail && last.Start <= next.Start && next.Start <= last.End {
				last.End = max(last.End, next.End)
				continue
			}
			latest[position], merged = len(merged), append(merged, next)
		}
	}
	return timeline.NormalizeMissing(merged)
}

// selectTransient returns the blocks that have a transient dependency.
func selectTransient(located map[index.Block]storedBlock) map[index.Block]storedBlock {
	selected := map[index.Block]storedBlock{}
	for block, stored := range located {
		if timeline.HasTransient(stored.Missing) {
			selected[block] = stored
		}
	}
	return selected
}

// markStaleBlocks returns the blocks with a missing range in reach that has changed, and applies markOutdated to them. It checks the union of each
// host's ranges, so an agent that has been down for hours costs one check and not one per block.
func (t task) markStaleBlocks(ctx context.Context, located map[index.Block]storedBlock, reach timeline.Range) map[index.Block]bool {
	type union struct {
		timeline.Missing
		hasChanged func() bool
	}
	unionsByHost, probe := map[string][]union{}, t.newCoverageProbe(ctx)
	for _, merged := range mergeDependencies(selectTransient(located), func(index.Block) timeline.Range { return reach }) {
		if merged.IsTransient() {
			unionsByHost[merged.Host] = append(unionsByHost[merged.Host], union{merged, sync.OnceValue(func() bool { return probe.hasChanged(merged) })})
		}
	}
	stale := map[index.Block]bool{}
	for block, stored := range located {
		stored.Missing, stale[block] = markOutdated(stored.Missing, func(missing timeline.Missing) bool {
			return slices.ContainsFunc(unionsByHost[missing.Host], func(merged union) bool {
				return merged.Reason == missing.Reason && merged.Overlaps(stored.getRange(missing)) && merged.hasChanged()
			})
		})
		located[block] = stored
	}
	return stale
}
