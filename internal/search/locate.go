package search

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"kilntrace/internal/base/input"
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
		if len(parts) == 0 || parts[len(parts)-1].store != store {
			parts = append(parts, modelPart{task: task{Service: s, store: store}})
		}
		parts[len(parts)-1].blocks = append(parts[len(parts)-1].blocks, block)
	}
	return parts, err
}

// blockGroup is blocks with equal storedBlock.Dependencies.
type blockGroup struct {
	Blocks       []index.Block
	Dependencies []index.Dependency
}

// listBlocks returns those of blocks that this node holds.
func (t task) listBlocks(_ context.Context, blocks []index.Block) ([]blockGroup, error) {
	var groups []blockGroup
	for block, dependencies := range t.store.ListBlocks(blocks) {
		if dependencies = makeRelative(block, dependencies); len(groups) == 0 || !slices.Equal(groups[len(groups)-1].Dependencies, dependencies) {
			groups = append(groups, blockGroup{Dependencies: dependencies})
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
	for result := range hedge.RunAll(ctx, t.node.LiveMembers(), func(member api.Member) ([]blockGroup, error) {
		return callMember(ctx, t, member, listPath, task.listBlocks, blocks)
	}) {
		for _, group := range result.Value { // the blocks of a collector that fails count as absent
			for _, block := range group.Blocks {
				if _, found := located[block]; !found || t.findBlockOwner(block).ID == result.Target.ID {
					located[block] = storedBlock{block, result.Target, group.Dependencies}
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
	var latest []int // by position in storedBlock.Dependencies: an index into merged
	for _, block := range slices.Sorted(maps.Keys(located)) {
		stored, limit := located[block], getLimit(block)
		for position, dependency := range stored.Dependencies {
			next := dependency.Missing
			next.Range = stored.getRange(dependency).Intersect(limit)
			if position == len(latest) {
				latest = append(latest, 0)
			} else if last := &merged[latest[position]]; next.IsEmpty() {
				continue
			} else if last.Host == next.Host && last.Reason == next.Reason && last.Start <= next.Start && next.Start <= last.End {
				last.End = max(last.End, next.End)
				continue
			}
			latest[position], merged = len(merged), append(merged, next)
		}
	}
	return timeline.NormalizeMissing(merged)
}

// findStaleBlocks returns the blocks with a dependency that has changed. It checks the union of each
// host's dependencies, so an agent that has been down for hours costs one check and not one per block.
func (t task) findStaleBlocks(ctx context.Context, located map[index.Block]storedBlock, extents map[string]timeline.Range) map[index.Block]bool {
	type union struct {
		timeline.Missing
		hasChanged func() bool
	}
	unionsByHost := map[string][]union{}
	for _, merged := range mergeDependencies(located, func(index.Block) timeline.Range { return timeline.Range{End: api.OpenEnd} }) {
		if merged.Reason == timeline.Unavailable || merged.Reason == timeline.NotFlushed && merged.Start < extents[merged.Host].End {
			dependency := index.Dependency{Missing: merged, CoverageVersion: t.node.CoverageVersion(merged.Host)}
			unionsByHost[merged.Host] = append(unionsByHost[merged.Host], union{merged, sync.OnceValue(func() bool { return t.hasChanged(ctx, dependency) })})
		}
	}
	stale := map[index.Block]bool{}
	for block, stored := range located {
		stale[block] = slices.ContainsFunc(stored.Dependencies, func(dependency index.Dependency) bool {
			return dependency.CoverageVersion != t.node.CoverageVersion(dependency.Host) ||
				slices.ContainsFunc(unionsByHost[dependency.Host], func(merged union) bool { return merged.Overlaps(stored.getRange(dependency)) && merged.hasChanged() })
		})
	}
	return stale
}

// prepareBlocks locates the blocks of p, and builds absent and stale ones until ctx ends. It leaves the
// rest to the background. A stale block stays usable, since it names the coverage that it lacks.
func (p modelPart) prepareBlocks(ctx context.Context, extents map[string]timeline.Range, progress func(done, total int)) (map[index.Block]storedBlock, error) {
	located := p.locateBlocks(context.WithoutCancel(ctx), p.blocks)
	stale := p.findStaleBlocks(ctx, located, extents)
	required := slices.DeleteFunc(slices.Clone(p.blocks), func(block index.Block) bool {
		isStale, found := stale[block]
		return found && !isStale
	})
	var mutex sync.Mutex
	builtCount := 0
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentRollups)
	for _, block := range required {
		if ctx.Err() != nil {
			p.queue.scheduleBlock(block, 0)
			continue
		}
		group.Go(func() error {
			stored, err := p.requestBlock(ctx, block)
			if input.IsError(err) {
				return err
			} else if err != nil {
				p.logBuildFailure(ctx, block, err)
				return nil
			}
			mutex.Lock()
			defer mutex.Unlock()
			located[block] = stored
			if builtCount++; progress != nil {
				progress(builtCount, len(required))
			}
			return nil
		})
	}
	return located, group.Wait()
}
