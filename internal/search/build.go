package search

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/hedge"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/search/index"
)

// rollupTimeout bounds the building of one block, which continues after its requester has left.
const rollupTimeout = 5 * time.Minute

// storedBlock describes a block that some collector holds.
type storedBlock struct {
	Block  index.Block
	Holder api.Member
	// Dependencies count their times from the start of the block, so the blocks of a long outage share one slice.
	Dependencies []index.Dependency
}

// makeRelative changes the times of dependencies to those of storedBlock.
func makeRelative(block index.Block, dependencies []index.Dependency) []index.Dependency {
	for i := range dependencies {
		dependencies[i].Start -= block.Range().Start
		dependencies[i].End -= block.Range().Start
	}
	return dependencies
}

// getRange returns the absolute range of one of the block's dependencies.
func (s storedBlock) getRange(dependency index.Dependency) timeline.Range {
	return timeline.Range{Start: s.Block.Range().Start + dependency.Start, End: s.Block.Range().Start + dependency.End}
}

func (s *Service) findBlockOwner(block index.Block) api.Member {
	return s.node.RankOwners("", block.Range().Start)[0]
}

// requestBlock has the owner of block bring it up to date. If the owner runs another version, and so lacks
// the route or the model, this node builds it.
func (t task) requestBlock(ctx context.Context, block index.Block) (storedBlock, error) {
	stored, err := callMember(ctx, t, t.findBlockOwner(block), buildPath, task.ensureBlock, block)
	if status := api.GetStatusCode(err); status == http.StatusBadRequest || status == http.StatusNotFound || status == http.StatusMethodNotAllowed {
		return t.ensureBlock(ctx, block)
	}
	return stored, err
}

// ensureBlock builds block on this node, unless its stored content is current.
func (t task) ensureBlock(ctx context.Context, block index.Block) (storedBlock, error) {
	flight := t.getClass().blockFlights.DoChan(fmt.Sprint(t.store.Model.Version(), "/", block), func() (any, error) {
		ctx, cancel := context.WithTimeout(t.lifetime, rollupTimeout)
		defer cancel()
		dependencies, err := t.store.ReadDependencies(block)
		if err != nil || slices.ContainsFunc(dependencies, func(dependency index.Dependency) bool { return t.hasChanged(ctx, dependency) }) {
			dependencies, err = t.buildBlock(ctx, block)
		}
		return storedBlock{block, t.node.Self(), makeRelative(block, dependencies)}, err
	})
	select {
	case result := <-flight:
		return result.Val.(storedBlock), result.Err
	case <-ctx.Done():
		return storedBlock{}, ctx.Err()
	}
}

// hasChanged reports whether a range may no longer be missing for the same reason. It reads only the
// first and the last instant, since an agent delivers a backlog from one of its ends.
func (s *Service) hasChanged(ctx context.Context, dependency index.Dependency) bool {
	if dependency.CoverageVersion != s.node.CoverageVersion(dependency.Host) {
		return true
	}
	return dependency.Reason != timeline.NotCaptured && slices.ContainsFunc([]int64{dependency.Start, dependency.End - 1}, func(instant int64) bool {
		return s.probeCoverage(ctx, dependency.Host, instant) != dependency.Reason
	})
}

// probeCoverage returns why host has no capture of instant, or the empty reason if it has one.
func (s *Service) probeCoverage(ctx context.Context, host string, instant int64) timeline.Reason {
	switch window, err := s.node.ReadWindow(ctx, host, timeline.Range{Start: instant, End: instant + 1}); {
	case err != nil:
		return timeline.Unavailable
	case len(window.Missing) > 0:
		return window.Missing[0].Reason
	}
	return ""
}

func (t task) buildBlock(ctx context.Context, block index.Block) ([]index.Dependency, error) {
	rollups := t.getClass().rollups
	if err := rollups.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer rollups.Release(1)
	content, err := index.Rollup(t.store.Rules, block, func(slot timeline.Slot, hosts []deployment.HostIndex) (index.EntrySet, error) {
		return t.gatherEntries(ctx, slot, hosts)
	})
	if err != nil {
		return nil, err
	}
	return content.Dependencies, t.store.WriteBlock(content)
}

type entriesRequest struct {
	Slot  timeline.Slot
	Hosts []deployment.HostIndex
}

// gatherEntries asks the collector that stores each host's slot. If that fails, it reads the packets itself.
func (t task) gatherEntries(ctx context.Context, slot timeline.Slot, hosts []deployment.HostIndex) (index.EntrySet, error) {
	hostsByOwner := map[api.Member][]deployment.HostIndex{}
	for _, host := range hosts {
		owner := t.node.RankOwners(t.getHostName(host), slot.Range().Start)[0]
		hostsByOwner[owner] = append(hostsByOwner[owner], host)
	}
	entries := index.EntrySet{}
	for result := range hedge.RunAll(ctx, slices.Collect(maps.Keys(hostsByOwner)), func(owner api.Member) (index.EntrySet, error) {
		request := entriesRequest{slot, hostsByOwner[owner]}
		if owner.ID != t.node.Self().ID {
			callCtx, cancel := context.WithTimeout(ctx, t.getClass().entriesTimeout)
			defer cancel()
			if received, err := callMember(callCtx, t, owner, entriesPath, task.readEntries, request); err == nil {
				return received, nil
			}
		}
		return t.readEntries(ctx, request)
	}) {
		if result.Err != nil {
			return nil, result.Err
		}
		maps.Copy(entries, result.Value)
	}
	return entries, ctx.Err()
}

func (t task) getHostName(host deployment.HostIndex) string {
	return t.store.Model.Deployment.Hosts[host].Name
}

// readEntries returns stored entries where they are current, and computes and stores the others.
func (t task) readEntries(ctx context.Context, request entriesRequest) (index.EntrySet, error) {
	lock := &t.getClass().slotLocks[request.Slot%slotLockCount]
	lock.Lock()
	defer lock.Unlock()
	stored := t.store.ReadEntries(request.Slot)
	computed := make([]*index.Entry, len(request.Hosts))
	group, ctx := errgroup.WithContext(ctx)
	for position, host := range request.Hosts {
		if !t.isCurrent(host, stored[host]) {
			group.Go(func() (err error) {
				computed[position], err = t.computeEntry(ctx, host, request.Slot)
				return err
			})
		}
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	entries, hasNewEntry := index.EntrySet{}, false
	for position, host := range request.Hosts {
		entries[host] = cmp.Or(computed[position], stored[host])
		if t.isCurrent(host, computed[position]) {
			stored[host], hasNewEntry = computed[position], true
		}
	}
	if hasNewEntry {
		if err := t.store.WriteEntries(request.Slot, stored); err != nil {
			t.node.Logger().Warn("cannot store search index entries", "error", err)
		}
	}
	return entries, nil
}

func (t task) isCurrent(host deployment.HostIndex, entry *index.Entry) bool {
	return entry != nil && entry.IsCurrent(t.node.CoverageVersion(t.getHostName(host)))
}

func (t task) computeEntry(ctx context.Context, host deployment.HostIndex, slot timeline.Slot) (*index.Entry, error) {
	class := t.getClass()
	if err := class.decoders.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer class.decoders.Release(1)
	if class.throttle != nil {
		defer class.throttle.beginWork(ctx)()
	}
	version := t.node.CoverageVersion(t.getHostName(host)) // read first, so that a concurrent change makes the entry stale
	entry, err := index.BuildEntry(ctx, t.store.Rules, t.node, host, slot)
	if err != nil {
		return nil, err
	}
	entry.CoverageVersion = version
	return entry, nil
}
