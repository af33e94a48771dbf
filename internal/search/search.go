package search

import (
	"cmp"
	"context"
	"maps"
	"math"
	"net/http"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/hedge"
	"kilntrace/internal/model"
	"kilntrace/internal/search/index"
)

// NotIndexed is the reason of a range whose block could not be built or scanned in time.
const NotIndexed timeline.Reason = "not_indexed"

// AllHosts is the host of a missing range that applies to every host.
const AllHosts = "*"

// Search runs request. If ctx has a deadline, it builds absent blocks for at most two thirds of the
// remaining time. progress, which may be nil, receives the number of blocks built.
func (s *Service) Search(ctx context.Context, request Request, progress func(done, total int)) (*Result, error) {
	if err := s.searches.Acquire(ctx, 1); err != nil {
		return nil, api.Errorf(http.StatusServiceUnavailable, "%d other searches are running: %v", maxConcurrentSearches, err)
	}
	defer s.searches.Release(1)
	if err := s.confirmCatalog(ctx); err != nil {
		return nil, err
	}
	extents := s.node.GetExtents(ctx)
	scan, err := request.buildScan(extents, s.GetReferenceTime(ctx))
	if err != nil {
		return nil, err
	}
	blocks := listCapturedBlocks(extents, scan.Span)
	parts, err := s.splitByModel(request.ModelVersion, scan.Span, blocks)
	if err != nil {
		return nil, err
	}
	scans, err := splitScan(scan, parts)
	if err != nil {
		return nil, err
	}
	buildCtx, cancel := limitBuildTime(ctx, request.Wait)
	defer cancel()
	builder := newResultBuilder(scan)
	if request.Wait > 0 && s.Cluster == nil && len(blocks) > 0 {
		if err := parts[0].buildPreview(ctx, max(scan.Span.Start, scan.After.Time, getHull(extents).Start)); err != nil {
			return nil, err
		}
	}
	for position, part := range parts {
		located, err := part.prepareBlocks(buildCtx, part.span, progress)
		if err != nil {
			return nil, err
		}
		builder.addPart(part, part.gatherTally(ctx, scans[position], located), located)
	}
	if ctx.Err() == context.Canceled {
		return nil, ctx.Err()
	}
	uncaptured := s.listUncaptured(ctx, parts[len(parts)-1].store.Model, scan.Span, blocks, extents)
	return builder.buildResult(append(uncaptured, listUnmodeled(scan.Span, blocks, parts)...)), nil
}

// limitBuildTime returns a context that ends after wait, unless that is 0, or after two thirds of the time of ctx.
func limitBuildTime(ctx context.Context, wait time.Duration) (context.Context, context.CancelFunc) {
	if deadline, found := ctx.Deadline(); found {
		return context.WithTimeout(ctx, min(cmp.Or(wait, math.MaxInt64), time.Until(deadline)*2/3))
	} else if wait > 0 {
		return context.WithTimeout(ctx, wait)
	}
	return context.WithCancel(ctx)
}

// listUncaptured returns the parts of span outside blocks, in which no host has a capture.
func (s *Service) listUncaptured(
	ctx context.Context, m *model.Model, span timeline.Range, blocks []index.Block, extents map[string]timeline.Range,
) []timeline.Missing {
	var captured []timeline.Range
	for _, block := range blocks {
		captured = append(captured, block.Range())
	}
	var expired []timeline.Range
	for _, host := range m.Deployment.Hosts {
		expired = append(expired, s.node.ListExpired(ctx, host.Name, span)...)
	}
	expired = timeline.SubtractRanges(timeline.MergeRanges(expired), captured)
	probe := s.newCoverageProbe(ctx)
	var missing []timeline.Missing
	for _, deleted := range expired {
		missing = append(missing, timeline.Missing{Host: AllHosts, Range: deleted, Reason: timeline.Expired})
	}
	for _, uncaptured := range timeline.SubtractRanges([]timeline.Range{span}, append(captured, expired...)) {
		reason := timeline.NotCaptured
		if hosts := slices.Sorted(maps.Keys(extents)); len(hosts) > 0 {
			latestHost := slices.MaxFunc(hosts, func(a, b string) int { return cmp.Compare(extents[a].End, extents[b].End) })
			reason = cmp.Or(probe.findReason(latestHost, uncaptured.End-1), timeline.NotFlushed)
		}
		missing = append(missing, timeline.Missing{Host: AllHosts, Range: uncaptured, Reason: reason})
	}
	return missing
}

type scanRequest struct {
	Scan   *index.Scan
	Blocks []index.Block
}

// scanBlocks builds again the blocks that it cannot read, as far as maxRebuildTime allows.
func (t indexContext) scanBlocks(ctx context.Context, request scanRequest) (*index.Tally, error) {
	const maxRebuildTime = 2 * time.Second
	tally, err := t.store.ScanBlocks(ctx, request.Scan, request.Blocks)
	if err != nil || len(tally.AbsentBlocks) == 0 {
		return tally, err
	}
	t.Logger.Warn("rebuilding unreadable search index blocks", "count", len(tally.AbsentBlocks))
	buildCtx, cancel := context.WithTimeout(ctx, maxRebuildTime)
	defer cancel()
	for _, block := range tally.AbsentBlocks {
		if _, err := t.ensureBlock(buildCtx, newBlockRequest(block)); err != nil {
			t.logBuildFailure(buildCtx, block, err)
			break
		}
	}
	return t.store.ScanBlocks(ctx, request.Scan, request.Blocks)
}

// gatherTally has each block scanned by its holder, and deletes from located those that were not scanned.
func (t indexContext) gatherTally(ctx context.Context, scan *index.Scan, located map[index.Block]storedBlock) *index.Tally {
	unscanned := map[api.Member][]index.Block{}
	for _, block := range slices.Sorted(maps.Keys(located)) {
		unscanned[located[block].Holder] = append(unscanned[located[block].Holder], block)
	}
	tally := t.store.NewTally(scan)
	assigned := maps.Clone(unscanned)
	for result := range hedge.RunAll(ctx, slices.Collect(maps.Keys(assigned)), func(holder api.Member) (*index.Tally, error) {
		return t.peers.scanBlocks.callMember(ctx, t, holder, scanRequest{scan, assigned[holder]})
	}) {
		if result.Err == nil {
			tally.Add(result.Value, scan.Limit)
			unscanned[result.Target] = result.Value.AbsentBlocks
		}
	}
	for _, block := range slices.Concat(slices.Collect(maps.Values(unscanned))...) {
		delete(located, block)
	}
	return tally
}
