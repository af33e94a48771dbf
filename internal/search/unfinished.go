package search

import (
	"context"
	"maps"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/search/index"
)

// The rollup of a block of 600 hosts takes seconds in a storm, and its entries then arrive over minutes. In the background, a block that
// lacks entries is therefore rolled up again only once all have arrived, or after an interval that starts at minRollupInterval and doubles.
const minRollupInterval = 4 * time.Second

// maxUnfinishedBlocks holds the blocks of maxTrackedAge.
const maxUnfinishedBlocks = int(int64(maxTrackedAge) / index.BlockLength)

type blockKey struct {
	modelVersion string
	block        index.Block
}

// unfinishedBlock describes the latest rollup of a block, if some of its entries were not indexed. It is immutable.
type unfinishedBlock struct {
	hostsBySlot map[timeline.Slot][]deployment.HostIndex // of those entries, without the ones that have been found since
	builtAt     time.Time
	interval    time.Duration
}

func (t indexContext) getBlockKey(block index.Block) blockKey {
	return blockKey{t.store.Model.Version(), block}
}

// listUnfinished returns the hosts whose entries name a range as not indexed.
func listUnfinished(entries index.EntrySet) (hosts []deployment.HostIndex) {
	for host, entry := range entries {
		if timeline.HasReason(entry.Missing, NotIndexed) {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

// recordRollup replaces the unfinishedBlock of block after a background rollup of used.
func (t indexContext) recordRollup(block index.Block, used []slotEntries) {
	previous, _ := t.unfinishedBlocks.Get(t.getBlockKey(block))
	next := unfinishedBlock{map[timeline.Slot][]deployment.HostIndex{}, time.Now(), max(minRollupInterval, 2*previous.interval)}
	for _, read := range used {
		if hosts := listUnfinished(read.entries); len(hosts) > 0 {
			next.hostsBySlot[read.slot] = append(next.hostsBySlot[read.slot], hosts...)
		}
	}
	if len(next.hostsBySlot) == 0 {
		t.unfinishedBlocks.Remove(t.getBlockKey(block))
	} else {
		t.unfinishedBlocks.Add(t.getBlockKey(block), next)
	}
}

// defersRollup reports whether t keeps the stored content of block, although that is stale. On saturated cores, only a live block is
// rolled up while it lacks entries.
func (t indexContext) defersRollup(ctx context.Context, block index.Block, stored index.Dependencies) bool {
	latest, isUnfinished := t.unfinishedBlocks.Get(t.getBlockKey(block))
	if !isUnfinished || !t.class.isBackground() || !timeline.HasReason(stored.Missing, NotIndexed) {
		return false
	}
	if time.Since(latest.builtAt) >= latest.interval {
		session, err := t.node.NewSession(ctx, t.store.Model)
		if err != nil || t.class == liveIndex || !isSaturated(session) {
			return false
		}
	}
	latest.hostsBySlot = maps.Clone(latest.hostsBySlot)
	defer func() { t.unfinishedBlocks.Add(t.getBlockKey(block), latest) }()
	for _, slot := range slices.Sorted(maps.Keys(latest.hostsBySlot)) {
		if latest.hostsBySlot[slot] = t.selectUnfinished(ctx, slot, latest.hostsBySlot[slot]); len(latest.hostsBySlot[slot]) > 0 {
			return true
		}
		delete(latest.hostsBySlot, slot)
	}
	return false
}

// selectUnfinished returns hosts without some whose entries of slot are finished, and without all if all are. While the first is
// unfinished, it reads no other.
func (t indexContext) selectUnfinished(ctx context.Context, slot timeline.Slot, hosts []deployment.HostIndex) []deployment.HostIndex {
	request := entriesRequest{slot, hosts[:1], entryLimits{Span: slot.Range()}}
	entries, err := t.gatherEntries(ctx, request)
	if err != nil || len(listUnfinished(entries)) > 0 {
		return hosts
	}
	request.Hosts = hosts[1:]
	if entries, err = t.gatherEntries(ctx, request); err != nil {
		return hosts
	}
	return listUnfinished(entries)
}
