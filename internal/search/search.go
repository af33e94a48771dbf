package search

import (
	"cmp"
	"context"
	"maps"
	"math"
	"net/http"
	"slices"
	"sync"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/hedge"
	"kilntrace/internal/model"
	"kilntrace/internal/search/index"
)

// NotIndexed is the reason of a range whose block could not be built or scanned in time.
const NotIndexed = index.NotIndexed

// AllHosts is the host of a missing range that applies to every host.
const AllHosts = "*"

// Search runs request. If ctx has a deadline, it builds absent blocks for at most two thirds of the
// remaining time. progress, which may be nil, receives the number of blocks built.
func (s *Service) Search(ctx context.Context, request Request, progress func(done, total int)) (*Result, error) {
	release, err := s.admitSearch(ctx)
	if err != nil {
		return nil, err
	}
	defer release()
	_, result, err := s.scanWindow(ctx, request, progress)
	return result, err
}

// admitSearch waits until fewer than maxConcurrentSearches are running.
func (s *Service) admitSearch(ctx context.Context) (release func(), err error) {
	if err := s.searches.Acquire(ctx, 1); err != nil {
		return nil, api.Errorf(http.StatusServiceUnavailable, "%d other searches are running: %v", maxConcurrentSearches, err)
	}
	return func() { s.searches.Release(1) }, nil
}

// scanWindow is Search after its admission, and also returns the builder of the result.
func (s *Service) scanWindow(ctx context.Context, request Request, progress func(done, total int)) (*resultBuilder, *Result, error) {
	if err := s.confirmCatalog(ctx); err != nil {
		return nil, nil, err
	}
	extents, err := s.getExtents(ctx)
	if err != nil {
		return nil, nil, err
	}
	reference := s.GetReferenceTime(ctx)
	scan, err := request.buildScan(s.getDefaultWindow(ctx, extents, reference), reference)
	if err != nil {
		return nil, nil, err
	}
	blocks := s.listCapturedBlocks(ctx, extents, scan.Span)
	parts, err := s.splitByModel(request.ModelVersion, scan.Span, blocks)
	if err != nil {
		return nil, nil, err
	}
	scans, err := splitScan(scan, parts)
	if err != nil {
		return nil, nil, err
	}
	buildCtx, cancel := limitBuildTime(ctx, request.Wait)
	defer cancel()
	builder := newResultBuilder(scan, extents)
	probe := s.newCoverageProbe(ctx)
	if s.Cluster != nil {
		go probe.listPending() // the watermarks at the start: what arrives during the search was not flushed
	}
	if request.Wait > 0 && s.Cluster == nil && len(blocks) > 0 {
		if err := parts[0].buildPreview(ctx, max(scan.Span.Start, scan.After.Time, getHull(extents).Start)); err != nil {
			return nil, nil, err
		}
	}
	for position, part := range parts {
		located, err := part.prepareBlocks(ctx, buildCtx, progress)
		if err != nil {
			return nil, nil, err
		}
		tally, scanned := part.gatherTally(ctx, scans[position], located)
		if len(tally.SlowHosts) > 0 {
			unread, err := part.addSlowCalls(ctx, scans[position], tally)
			if err != nil {
				return nil, nil, err
			}
			builder.missing = append(builder.missing, unread...)
		}
		builder.addPart(part, tally, scanned)
	}
	if ctx.Err() == context.Canceled {
		return nil, nil, ctx.Err()
	}
	if s.Cluster != nil {
		builder.missing = probe.markDelivered(builder.missing)
	}
	uncaptured := s.listUncaptured(ctx, probe, parts[len(parts)-1].store.Model, scan.Span, blocks, extents)
	return builder, builder.buildResult(append(uncaptured, listUnmodeled(scan.Span, blocks, parts)...)), nil
}

// getExtents is Node.GetExtents, but fails if ctx has ended. The extents can then lack any host and time.
func (s *Service) getExtents(ctx context.Context) (map[string]timeline.Range, error) {
	extents := s.node.GetExtents(ctx)
	if deadline, found := ctx.Deadline(); found && !time.Now().Before(deadline) { // a call can time out before ctx does
		return nil, api.Errorf(http.StatusServiceUnavailable, "the search reached its deadline before it could start; repeat it later")
	}
	return extents, ctx.Err()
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
	ctx context.Context, probe coverageProbe, m *model.Model, span timeline.Range, blocks []index.Block, extents map[string]timeline.Range,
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
	probe.uncovered = map[string][]timeline.Missing{}
	hosts := slices.Collect(maps.Keys(extents))
	for _, host := range m.Deployment.Hosts {
		if _, found := extents[host.Name]; !found && host.IsCaptured() { // the collectors that hold it may not have responded
			hosts = append(hosts, host.Name)
		}
	}
	slices.Sort(hosts)
	for _, host := range hosts {
		probe.uncovered[host], _ = s.node.ListUncovered(ctx, host, span) // after an error, findReason reads
	}
	var missing []timeline.Missing
	for _, deleted := range expired {
		missing = append(missing, timeline.Missing{Host: AllHosts, Range: deleted, Reason: timeline.Expired})
	}
	for _, uncaptured := range timeline.SubtractRanges([]timeline.Range{span}, append(captured, expired...)) {
		reason := timeline.NotCaptured
		for _, host := range hosts { // any host may still deliver it, not only the one that is furthest
			if reason = cmp.Or(probe.findReason(host, uncaptured.End-1), timeline.NotFlushed); reason != timeline.NotCaptured {
				break
			}
		}
		if reason == timeline.Unavailable && ctx.Err() != nil {
			reason = NotIndexed
		}
		missing = append(missing, timeline.Missing{Host: AllHosts, Range: uncaptured, Reason: reason})
	}
	return missing
}

type scanRequest struct {
	Scan   *index.Scan
	Blocks []index.Block
}

// scanResponse is a tally with the dependencies of the files that it counts.
type scanResponse struct {
	Tally  *index.Tally
	Groups []blockGroup // may also list some of Tally.AbsentBlocks
}

// scanBlocks builds again the blocks that are unreadable or of other captures, as far as maxRebuildTime allows.
func (t indexContext) scanBlocks(ctx context.Context, request scanRequest) (scanResponse, error) {
	const maxRebuildTime = 2 * time.Second
	response, err := t.scanCurrentBlocks(ctx, request)
	if err != nil || len(response.Tally.AbsentBlocks) == 0 {
		return response, err
	}
	t.Logger.Warn("rebuilding unreadable or outdated search index blocks", "count", len(response.Tally.AbsentBlocks))
	buildCtx, cancel := context.WithTimeout(ctx, maxRebuildTime)
	defer cancel()
	for _, block := range response.Tally.AbsentBlocks {
		if _, err := t.ensureBlock(buildCtx, newBlockRequest(block)); err != nil {
			t.logBuildFailure(buildCtx, block, err)
			break
		}
	}
	return t.scanCurrentBlocks(ctx, request)
}

func (t indexContext) scanCurrentBlocks(ctx context.Context, request scanRequest) (response scanResponse, err error) {
	var mutex sync.Mutex
	response.Tally, err = t.store.ScanAcceptedBlocks(ctx, request.Scan, request.Blocks,
		func(block index.Block, dependencies index.Dependencies) bool {
			if !t.hasCurrentVersion(dependencies) {
				return false
			}
			mutex.Lock()
			defer mutex.Unlock()
			response.Groups = addToGroups(response.Groups, block, dependencies)
			return true
		})
	return response, err
}

// gatherTally has each located block scanned by its holder. It returns the blocks that were scanned, with the dependencies
// that they had then.
func (p modelPart) gatherTally(
	ctx context.Context, scan *index.Scan, located map[index.Block]storedBlock,
) (tally *index.Tally, scanned map[index.Block]storedBlock) {
	assigned := map[api.Member][]index.Block{}
	for _, block := range slices.Sorted(maps.Keys(located)) {
		assigned[located[block].Holder] = append(assigned[located[block].Holder], block)
	}
	tally, scanned = p.store.NewTally(scan), map[index.Block]storedBlock{}
	for result := range hedge.RunAll(ctx, slices.Collect(maps.Keys(assigned)), func(holder api.Member) (scanResponse, error) {
		return p.peers.scanBlocks.callMember(ctx, p.indexContext, holder, scanRequest{scan, assigned[holder]})
	}) {
		if result.Err != nil {
			continue
		}
		tally.Add(result.Value.Tally, scan.Limit)
		for _, group := range result.Value.Groups {
			for _, block := range group.Blocks {
				scanned[block] = storedBlock{block, result.Target, group.Missing}
			}
		}
	}
	for _, block := range tally.AbsentBlocks {
		delete(scanned, block)
	}
	// A block that was marked as stale and not rebuilt is marked again.
	changed := maps.Clone(scanned)
	maps.DeleteFunc(changed, func(block index.Block, stored storedBlock) bool {
		return slices.Equal(stored.Missing, located[block].Missing)
	})
	p.markStaleBlocks(ctx, changed, p.getReach())
	maps.Copy(scanned, changed)
	return tally, scanned
}
