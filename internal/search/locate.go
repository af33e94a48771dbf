package search

import (
	"context"
	"maps"
	"slices"
	"sort"
	"strings"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/hedge"
	"kilntrace/internal/search/index"
)

// listTimeout is how long a search waits for a collector's list of blocks, and then for the checks of their coverage.
const listTimeout = 2 * time.Second

// minSkippedLength is the least time without a capture, within the extent of a host, that needs no block.
const minSkippedLength = time.Minute

// listCapturedBlocks returns, in order, the blocks in which span overlaps the captured time of some host.
func (s *Service) listCapturedBlocks(ctx context.Context, extents map[string]timeline.Range, span timeline.Range) []index.Block {
	var captured []timeline.Range
	for host, extent := range extents {
		if !extent.Overlaps(span) {
			continue
		}
		// After an error the time counts as captured, and the build of its blocks reports the error.
		uncovered, _ := s.node.ListUncovered(ctx, host, extent.Intersect(span))
		var skipped []timeline.Range
		for _, missing := range uncovered {
			if (missing.Reason == timeline.NotCaptured || missing.Reason == timeline.Expired) &&
				api.MeasureRange(missing.Range) >= minSkippedLength {
				skipped = append(skipped, missing.Range)
			}
		}
		captured = append(captured, timeline.SubtractRanges([]timeline.Range{extent.Intersect(span)}, skipped)...)
	}
	var blocks []index.Block
	for _, part := range timeline.MergeRanges(captured) {
		for block := index.BlockAt(part.Start); block.Range().Start < part.End; block++ {
			blocks = append(blocks, block)
		}
	}
	return slices.Compact(blocks)
}

// blockGroup is blocks with equal storedBlock.Missing.
type blockGroup struct {
	Blocks  []index.Block
	Missing []timeline.Missing
}

// listBlocks returns those of blocks that this node holds for the present captures.
func (t indexContext) listBlocks(_ context.Context, blocks []index.Block) ([]blockGroup, error) {
	var groups []blockGroup
	for block, dependencies := range t.store.ListBlocks(blocks) {
		if t.hasCurrentVersion(dependencies) {
			groups = addToGroups(groups, block, dependencies)
		}
	}
	return groups, nil
}

// addToGroups adds block to the last of groups if that has its missing ranges, which it changes by makeRelative.
func addToGroups(groups []blockGroup, block index.Block, dependencies index.Dependencies) []blockGroup {
	if missing := makeRelative(block, dependencies.Missing); len(groups) == 0 || !slices.Equal(groups[len(groups)-1].Missing, missing) {
		groups = append(groups, blockGroup{Missing: missing})
	}
	groups[len(groups)-1].Blocks = append(groups[len(groups)-1].Blocks, block)
	return groups
}

// locateBlocks asks every collector which of blocks it holds. Among several holders it prefers the owner.
func (t indexContext) locateBlocks(ctx context.Context, blocks []index.Block) map[index.Block]storedBlock {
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

// maxFinalRanges limits the ranges of one host, final reason and detail in a result. The last extends over all later ones, and
// then has joinedDetail.
const maxFinalRanges = 1000

const joinedDetail = "only parts of this range are missing; narrow the window to list them"

// missingRanges is the ranges of one host, reason and detail.
type missingRanges struct {
	key      timeline.Missing // with an empty range
	ranges   []timeline.Range
	isJoined bool // the last of ranges holds time that is not missing
}

func (m *missingRanges) addRange(next timeline.Range) {
	if len(m.ranges) > 0 {
		last := &m.ranges[len(m.ranges)-1]
		if isAdjacent := last.Start <= next.Start && next.Start <= last.End; isAdjacent || len(m.ranges) == maxFinalRanges && !m.key.IsTransient() {
			*last, m.isJoined = last.Hull(next), m.isJoined || !isAdjacent
			return
		}
	}
	m.ranges = append(m.ranges, next)
}

// mergeDependencies returns the normalized union of the dependencies, each clipped to getLimit of its block.
// It joins those of neighbouring blocks as it goes, so its memory does not grow with the length of an outage.
func mergeDependencies(located map[index.Block]storedBlock, getLimit func(index.Block) timeline.Range) []timeline.Missing {
	byKey := map[timeline.Missing]*missingRanges{}
	for _, block := range slices.Sorted(maps.Keys(located)) {
		stored := located[block]
		limit := getLimit(block)
		for _, missing := range stored.Missing {
			next := stored.getRange(missing).Intersect(limit)
			if next.IsEmpty() {
				continue
			}
			key := clearRange(missing)
			known := byKey[key]
			if known == nil {
				known = &missingRanges{key: key}
				byKey[key] = known
			}
			known.addRange(next)
		}
	}
	var merged []timeline.Missing
	for key, known := range byKey {
		for _, part := range known.ranges {
			key.Range = part
			merged = append(merged, key)
		}
		if known.isJoined {
			merged[len(merged)-1].Detail = strings.TrimPrefix(key.Detail+"; "+joinedDetail, "; ")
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

// markStaleBlocks returns the blocks with a missing range in reach that has changed, and applies markOutdated to them.
// It checks the union of each host's ranges, so an agent that has been down for hours costs one check and not one per
// block.
func (t indexContext) markStaleBlocks(ctx context.Context, located map[index.Block]storedBlock, reach timeline.Range) map[index.Block]bool {
	ctx, cancel := context.WithTimeout(ctx, listTimeout) // an unchecked range counts as changed
	defer cancel()
	transient := selectTransient(located)
	probe := t.newCoverageProbe(ctx)
	changed := map[timeline.Missing][]timeline.Range{} // sorted and disjoint, by the other members
	for _, merged := range mergeDependencies(transient, func(index.Block) timeline.Range { return reach }) {
		if probe.hasChanged(merged) {
			changed[clearRange(merged)] = append(changed[clearRange(merged)], merged.Range)
		}
	}
	stale := map[index.Block]bool{}
	for block, stored := range transient {
		stored.Missing, stale[block] = markOutdated(stored.Missing, func(missing timeline.Missing) bool {
			ranges := changed[clearRange(missing)]
			span := stored.getRange(missing)
			next := sort.Search(len(ranges), func(position int) bool { return ranges[position].End > span.Start })
			return next < len(ranges) && ranges[next].Overlaps(span)
		})
		located[block] = stored
	}
	return stale
}

func clearRange(missing timeline.Missing) timeline.Missing {
	missing.Range = timeline.Range{}
	return missing
}
