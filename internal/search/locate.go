package search

import (
	"context"
	"maps"
	"math"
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
		if len(parts) == 0 || parts[len(parts)-1].store.Model.Version() != store.Model.Version() {
			parts = append(parts, modelPart{task: task{Service: s, store: store}})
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
		if dependencies.CoverageVersion != t.getCoverageVersion(block.Range()) {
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

// findStaleBlocks returns the blocks with a missing range in reach that has changed. It checks the union of each
// host's ranges, so an agent that has been down for hours costs one check and not one per block.
func (t task) findStaleBlocks(ctx context.Context, located map[index.Block]storedBlock, reach timeline.Range) map[index.Block]bool {
	type union struct {
		timeline.Missing
		hasChanged func() bool
	}
	unionsByHost := map[string][]union{}
	for _, merged := range mergeDependencies(located, func(index.Block) timeline.Range { return reach }) {
		if merged.IsTransient() {
			unionsByHost[merged.Host] = append(unionsByHost[merged.Host], union{merged, sync.OnceValue(func() bool { return t.hasChanged(ctx, merged) })})
		}
	}
	stale := map[index.Block]bool{}
	for block, stored := range located {
		stale[block] = slices.ContainsFunc(stored.Missing, func(missing timeline.Missing) bool {
			return slices.ContainsFunc(unionsByHost[missing.Host], func(merged union) bool {
				return merged.Reason == missing.Reason && merged.Overlaps(stored.getRange(missing)) && merged.hasChanged()
			})
		})
	}
	return stale
}

// markOutdated renames the transient ranges of a stale block. Some of them have arrived, so only the index lacks them.
func markOutdated(stored storedBlock) storedBlock {
	stored.Missing = slices.Clone(stored.Missing)
	for position := range stored.Missing {
		if missing := &stored.Missing[position]; missing.IsTransient() {
			missing.Reason, missing.Detail = NotIndexed, ""
		}
	}
	return stored
}

// prepareBlocks locates the blocks of p, and builds absent and stale ones for a search of span until ctx ends. It leaves
// the rest to the background. A stale block stays usable, since it names the coverage that it lacks.
func (p modelPart) prepareBlocks(ctx context.Context, span timeline.Range, progress func(done, total int)) (map[index.Block]storedBlock, error) {
	located := p.locateBlocks(context.WithoutCancel(ctx), p.blocks)
	stale := p.findStaleBlocks(ctx, located, timeline.Range{End: span.End + p.store.Model.Parameters.MaxActivation + index.Lookahead})
	var required []index.Block
	for _, block := range p.blocks {
		if stored, found := located[block]; stale[block] {
			located[block] = markOutdated(stored)
		} else if found {
			continue
		}
		required = append(required, block)
	}
	lastSlot := timeline.Slot(math.MaxInt64)
	if p.Cluster != nil {
		lastSlot = timeline.SlotAt(max(span.End+index.Lookahead-1, time.Now().Add(-FlushDelay).UnixNano()))
	}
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
			stored, err := p.requestBlock(ctx, blockRequest{block, lastSlot})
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
