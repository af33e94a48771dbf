package search

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/panics"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/search/index"
)

// rollupTimeout bounds the building of one block, which continues after its request has ended.
const rollupTimeout = 5 * time.Minute

// usualReach is the distance from a block within which nearly every build reads.
const usualReach = int64(5 * time.Minute)

// maxCountedAge is the age from which the findings of a block are history, which Options.CountFindings omits.
const maxCountedAge = 10 * time.Minute

// storedBlock describes a block that some collector holds.
type storedBlock struct {
	Block  index.Block
	Holder api.Member
	// Missing counts its times from the start of the block, so the blocks of a long outage share one slice.
	Missing []timeline.Missing
}

// makeRelative changes the times of missing to those of storedBlock.
func makeRelative(block index.Block, missing []timeline.Missing) []timeline.Missing {
	for i := range missing {
		missing[i].Start -= block.Range().Start
		missing[i].End -= block.Range().Start
	}
	return missing
}

// getRange returns the absolute range of an element of s.Missing.
func (s storedBlock) getRange(missing timeline.Missing) timeline.Range {
	return timeline.Range{Start: s.Block.Range().Start + missing.Start, End: s.Block.Range().Start + missing.End}
}

func (s *Service) findBlockOwner(block index.Block) api.Member {
	return s.rankOwners("", block.Range().Start)[0]
}

type blockRequest struct {
	Block  index.Block
	Limits entryLimits
}

// newBlockRequest returns a request for the whole of block that waits for no pass.
func newBlockRequest(block index.Block) blockRequest {
	return blockRequest{block, entryLimits{Span: timeline.Range{End: math.MaxInt64}}}
}

// requestBlock has the first collector that can, in the order of ownership, bring a block up to date. An owner
// fails if its disk is full, for example.
func (t indexContext) requestBlock(ctx context.Context, request blockRequest) (stored storedBlock, err error) {
	for _, member := range t.rankOwners("", request.Block.Range().Start) {
		stored, err = t.peers.ensureBlock.callMember(ctx, t, member, request)
		if err == nil || input.IsError(err) || ctx.Err() != nil {
			break
		}
	}
	return stored, err
}

// ensureBlock builds a block on this node, unless its stored content is current.
func (t indexContext) ensureBlock(ctx context.Context, request blockRequest) (storedBlock, error) {
	key := fmt.Sprint(t.store.Model.Version(), request.Block, request.Limits.Span)
	flight := t.builders[t.class].flights.DoChan(key, func() (_ any, err error) {
		defer panics.Recover(&err)
		ctx, cancel := context.WithTimeout(t.lifetime, rollupTimeout)
		defer cancel()
		dependencies, err := t.store.ReadDependencies(request.Block)
		if err != nil || !t.hasCurrentVersion(dependencies) ||
			t.newCoverageProbe(ctx).hasAnyChanged(dependencies.Missing) && !t.defersRollup(ctx, request.Block, dependencies) {
			dependencies, err = t.buildBlock(ctx, request)
		}
		return storedBlock{request.Block, t.getSelf(), makeRelative(request.Block, slices.Clone(dependencies.Missing))}, err
	})
	select {
	case result := <-flight:
		stored, _ := result.Val.(storedBlock) // absent after a panic
		return stored, result.Err
	case <-ctx.Done():
		return storedBlock{}, ctx.Err()
	}
}

// slotEntries is one read of a rollup.
type slotEntries struct {
	slot    timeline.Slot
	entries index.EntrySet
}

func (t indexContext) buildBlock(ctx context.Context, request blockRequest) (index.Dependencies, error) {
	rollups := t.builders[t.class].rollups
	deadline := time.Now().Add(request.Limits.Wait)
	if err := rollups.Acquire(ctx, 1); err != nil {
		return index.Dependencies{}, err
	}
	defer rollups.Release(1)
	var mutex sync.Mutex
	var used []slotEntries
	readEntries := func(slot timeline.Slot, hosts []deployment.HostIndex) (index.EntrySet, error) {
		entries, err := t.gatherEntries(ctx, entriesRequest{slot, hosts, entryLimits{request.Limits.Span, time.Until(deadline)}})
		mutex.Lock()
		defer mutex.Unlock()
		used = append(used, slotEntries{slot, entries})
		return entries, err
	}
	neighborhood := request.Block.Range().Widen(usualReach)
	siteVersion, nearVersion := t.getSiteVersion(), t.getCoverageVersion(neighborhood)
	content, err := index.Rollup(t.store.Rules, request.Block, index.RollupSource{ReadEntries: readEntries, IsConcurrent: t.IsPresolving})
	if err != nil {
		return index.Dependencies{}, err
	}
	if t.class.isBackground() {
		t.recordRollup(request.Block, used)
	}
	content.CoverageVersion = t.getCoverageVersion(content.Reach)
	isUnchanged := t.getSiteVersion() == siteVersion ||
		content.Reach.Intersect(neighborhood) == content.Reach && t.getCoverageVersion(neighborhood) == nearVersion
	// A change that was undone, or that only the owner of an entry has applied, shows in that entry alone.
	session, err := t.node.NewSession(ctx, t.store.Model)
	if err != nil {
		return index.Dependencies{}, err
	}
	for _, read := range used {
		for _, entry := range read.entries {
			isPlaceholder := entry.Reach.IsEmpty()
			isUnchanged = isUnchanged && (isPlaceholder || hasCurrentProvenance(session.Engine(), entry.EntryHeader, read.slot))
		}
	}
	if !isUnchanged { // the entries may precede the change, so the block is stored as stale
		content.CoverageVersion = ^content.CoverageVersion
	}
	if stored, isBetter := t.findBetterContent(ctx, content); isBetter {
		return stored, nil
	}
	if t.CountFindings == nil || time.Since(time.Unix(0, request.Block.Range().End)) > maxCountedAge {
		return content.Dependencies, t.store.WriteBlock(content)
	}
	return content.Dependencies, t.writeAndCount(ctx, content)
}

// findBetterContent returns the dependencies of the stored block if content, being stale or partly unindexed, has nothing
// that the block lacks. A build of another class or process may have stored it while content was rolled up.
func (t indexContext) findBetterContent(ctx context.Context, content *index.Content) (stored index.Dependencies, isBetter bool) {
	// A preliminary entry adds to a block that lacks its slot for any other reason.
	unindexed, absent := map[string][]timeline.Range{}, map[string][]timeline.Range{}
	for _, missing := range content.Missing {
		if missing.Reason == NotIndexed {
			unindexed[missing.Host] = append(unindexed[missing.Host], missing.Range)
			if missing.Detail != index.PreliminaryDetail {
				absent[missing.Host] = append(absent[missing.Host], missing.Range)
			}
		}
	}
	isCurrent := t.hasCurrentVersion(content.Dependencies)
	if isCurrent && len(unindexed) == 0 {
		return stored, false
	}
	stored, err := t.store.ReadDependencies(content.Block)
	if err != nil || !t.hasCurrentVersion(stored) {
		return stored, false
	}
	probe := t.newCoverageProbe(ctx)
	return stored, !isCurrent || !slices.ContainsFunc(stored.Missing, func(missing timeline.Missing) bool {
		unimproved := absent[missing.Host]
		if missing.Detail == index.PreliminaryDetail {
			unimproved = unindexed[missing.Host]
		}
		return len(timeline.SubtractRanges([]timeline.Range{missing.Range}, unimproved)) > 0 && probe.hasChanged(missing)
	})
}

// writeAndCount stores content, and passes the findings that the block's previous content lacked to CountFindings.
func (t indexContext) writeAndCount(ctx context.Context, content *index.Content) error {
	previous := t.countCauses(ctx, content.Block)
	if err := t.store.WriteBlock(content); err != nil {
		return err
	}
	for cause, count := range t.countCauses(ctx, content.Block) {
		if added := count.Count - previous[cause].Count; added > 0 {
			t.CountFindings(cause, added)
		}
	}
	return nil
}

// countCauses returns the causes of a stored block, and none if it cannot be read. It omits the unresolved ones while the block lacks
// entries, since their findings will count under other causes.
func (t indexContext) countCauses(ctx context.Context, block index.Block) map[Cause]index.CauseCount {
	counts := map[Cause]index.CauseCount{}
	tally, err := t.store.ScanBlocks(ctx, &index.Scan{Span: block.Range(), BucketLength: index.BlockLength}, []index.Block{block})
	if err == nil {
		addCauses(counts, t.store.Model, tally)
	}
	if stored, err := t.store.ReadDependencies(block); err == nil && timeline.HasReason(stored.Missing, NotIndexed) {
		maps.DeleteFunc(counts, func(cause Cause, _ index.CauseCount) bool { return cause.Unresolved })
	}
	return counts
}
