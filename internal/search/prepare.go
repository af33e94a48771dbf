package search

import (
	"context"
	"math"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/panics"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/search/index"
)

const (
	// maxEntryWait is how long a live search without a deadline waits for the presolver.
	maxEntryWait = 6 * time.Second
	// rollupReserve is the part of a search's build time that it keeps for the rollup, after waiting for the presolver.
	rollupReserve = 500 * time.Millisecond
)

// preparation builds the blocks that one search needs. Its methods may run concurrently.
type preparation struct {
	modelPart
	progress func(done, total int) // may be nil

	mutex                     sync.Mutex
	located                   map[index.Block]storedBlock
	builtCount, requiredCount int
}

// prepareBlocks locates the blocks of p, and builds absent and stale ones until buildCtx ends. It leaves
// the rest to the background. A stale block stays usable, since it names the coverage that it lacks.
func (p modelPart) prepareBlocks(ctx, buildCtx context.Context, progress func(done, total int)) (map[index.Block]storedBlock, error) {
	current := &preparation{modelPart: p, progress: progress, located: p.locateBlocks(ctx, p.blocks)}
	live, history := current.listRequiredBlocks(ctx)
	current.requiredCount = len(live) + len(history)
	classes, ctx := errgroup.WithContext(buildCtx)
	classes.Go(func() error { return current.buildBlocks(ctx, liveSearch, live) })
	classes.Go(func() error { return current.buildBlocks(ctx, historySearch, history) })
	return current.located, classes.Wait()
}

// buildPreview indexes only the tile that holds start, if its block is absent. The block names the rest as not
// indexed, so it is stale. A whole block of 600 hosts takes several seconds even on many cores.
func (p modelPart) buildPreview(ctx context.Context, start int64) error {
	block := index.BlockAt(start)
	if _, err := p.store.ReadDependencies(block); err == nil {
		return nil
	}
	_, err := p.requestBlock(ctx, blockRequest{block, entryLimits{Span: timeline.TileAt(start).Range()}})
	if input.IsError(err) {
		return err
	}
	return nil // the build of the whole block logs any other error
}

// getReach returns the time on which the findings of p can depend.
func (p modelPart) getReach() timeline.Range {
	return timeline.Range{End: p.span.End + max(p.store.Model.Parameters.MaxActivation, p.store.GetMaxSilence()) + index.Lookahead}
}

// listRequiredBlocks returns the absent and the stale blocks by workClass, and marks the stale ones as outdated.
func (p *preparation) listRequiredBlocks(ctx context.Context) (live, history []index.Block) {
	stale := p.markStaleBlocks(ctx, p.located, p.getReach())
	for _, block := range p.blocks {
		_, found := p.located[block]
		switch {
		case found && !stale[block]:
		case p.IsPresolving && isLiveBlock(block):
			live = append(live, block)
		default:
			history = append(history, block)
		}
	}
	return live, history
}

func (p *preparation) buildBlocks(ctx context.Context, class workClass, blocks []index.Block) error {
	builder := indexContext{p.Service, p.store, class}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentRollups * len(p.listMembers()))
	for _, block := range blocks {
		if ctx.Err() != nil {
			p.queue.scheduleRetry(block, 0)
			continue
		}
		group.Go(func() (err error) {
			defer panics.Recover(&err)
			stored, err := builder.requestBlock(ctx, blockRequest{block, p.chooseLimits(ctx)})
			switch {
			case input.IsError(err):
				return err
			case err != nil:
				p.logBuildFailure(ctx, block, err)
			default:
				p.addBlock(stored)
			}
			return nil
		})
	}
	return group.Wait()
}

// chooseLimits excludes the newest slots of a cluster unless the search depends on them. It waits for no entry if the
// search depends on the future, since its result is then partial in any case.
func (p *preparation) chooseLimits(ctx context.Context) entryLimits {
	if p.Cluster == nil {
		return entryLimits{Span: timeline.Range{End: math.MaxInt64}}
	}
	end := max(p.span.End, GetLiveEnd(time.Now()).UnixNano()) + index.Lookahead
	// Only the next periodic message shows that the last one in the window has not stopped.
	lastInstant := max(end-1, p.span.End+p.store.LongestPeriod)
	limits := entryLimits{Span: timeline.Range{End: timeline.SlotAt(lastInstant).Range().End}, Wait: maxEntryWait}
	if deadline, found := ctx.Deadline(); found {
		limits.Wait = time.Until(deadline) - rollupReserve
	}
	if measureAge(end) < 0 {
		limits.Wait = 0
	}
	return limits
}

func (p *preparation) addBlock(stored storedBlock) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.located[stored.Block] = stored
	p.builtCount++
	if p.progress != nil {
		p.progress(p.builtCount, p.requiredCount)
	}
}
