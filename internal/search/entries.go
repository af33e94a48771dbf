package search

import (
	"context"
	"maps"
	"slices"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"kilntrace/internal/base/schedule"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/hedge"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/search/index"
)

const (
	// entriesTimeout bounds the wait for another collector's entries of one slot.
	entriesTimeout = 30 * time.Second
	// maxMemoryEntries holds the slots of two adjacent blocks of 1,000 hosts.
	maxMemoryEntries = 16_000
)

// EntryKey identifies a stored entry.
type EntryKey struct {
	Host    string
	Slot    timeline.Slot
	Variant uint64 // of the model and the format
}

// EntryStore keeps encoded entries. It may lose any of them, and is safe for concurrent use.
type EntryStore interface {
	Get(key EntryKey) (data []byte, found bool)
	Put(key EntryKey, data []byte)
}

type memoryEntries struct{ *lru.Cache[EntryKey, []byte] }

func newMemoryEntries() memoryEntries {
	entries, _ := lru.New[EntryKey, []byte](maxMemoryEntries) // fails only for a size below 1
	return memoryEntries{entries}
}

func (m memoryEntries) Put(key EntryKey, data []byte) { m.Add(key, data) }

// IndexSlot stores the entry of a slot whose observations session has just computed, and schedules the blocks
// that read it.
func (s *Service) IndexSlot(ctx context.Context, session *query.Session, host deployment.HostIndex, slot timeline.Slot) {
	t := task{s, s.getStore(session.Engine().Model()), true}
	if _, err := t.computeEntry(ctx, session, host, slot, t.getCoverageVersion(slot.Range())); err != nil && ctx.Err() == nil {
		s.Logger.Warn("cannot build a search index entry", "host", t.getHostName(host), "start", time.Unix(0, slot.Range().Start), "error", err)
	}
	reach := slot.Range().Widen(wire.MaxSkew)
	s.queue.scheduleBlock(index.BlockAt(reach.Start), settleDelay)
	s.queue.scheduleBlock(index.BlockAt(reach.End-1), settleDelay)
}

type entriesRequest struct {
	Slot  timeline.Slot
	Hosts []deployment.HostIndex
	// IsOptional says that an absent entry is not worth computing, and is to be named as not indexed.
	IsOptional bool
}

type encodedEntries map[deployment.HostIndex][]byte

// gatherEntries asks the owner of each host's slot. If that fails, it computes the entries itself.
func (t task) gatherEntries(ctx context.Context, request entriesRequest) (index.EntrySet, error) {
	hostsByOwner := map[api.Member][]deployment.HostIndex{}
	for _, host := range request.Hosts {
		owner := t.rankOwners(t.getHostName(host), request.Slot.Range().Start)[0]
		hostsByOwner[owner] = append(hostsByOwner[owner], host)
	}
	entries := index.EntrySet{}
	for result := range hedge.RunAll(ctx, slices.Collect(maps.Keys(hostsByOwner)), func(owner api.Member) (encodedEntries, error) {
		return t.requestEntries(ctx, owner, entriesRequest{request.Slot, hostsByOwner[owner], request.IsOptional})
	}) {
		if result.Err != nil {
			return nil, result.Err
		}
		for _, host := range hostsByOwner[result.Target] {
			entry, err := t.store.DecodeEntry(result.Value[host], request.Slot)
			if err != nil {
				return nil, err
			}
			entries[host] = entry
		}
	}
	return entries, ctx.Err()
}

func (t task) requestEntries(ctx context.Context, owner api.Member, request entriesRequest) (encodedEntries, error) {
	if owner.ID != t.getSelf().ID {
		callContext, cancel := context.WithTimeout(ctx, entriesTimeout)
		defer cancel()
		if entries, err := t.peers.readEntries.callMember(callContext, t, owner, request); err == nil {
			return entries, nil
		}
	}
	return t.readEntries(ctx, request)
}

// readEntries returns stored entries where they are current, and computes and stores the others.
func (t task) readEntries(ctx context.Context, request entriesRequest) (encodedEntries, error) {
	version := t.getCoverageVersion(request.Slot.Range())
	entries := encodedEntries{}
	var absent []deployment.HostIndex
	for _, host := range request.Hosts {
		data, entry := t.loadEntry(host, request.Slot, version)
		if entry != nil && t.isCurrent(ctx, entry.Dependencies, version) {
			entries[host] = data
		} else if request.IsOptional || entry == nil && t.isLeftToPresolver(ctx, host, request.Slot) {
			missing := []timeline.Missing{{Host: t.getHostName(host), Range: request.Slot.Range(), Reason: NotIndexed}}
			entries[host] = index.EncodeEntry(&index.Entry{Dependencies: index.Dependencies{Missing: missing}}, request.Slot)
		} else {
			absent = append(absent, host)
		}
	}
	if len(absent) == 0 {
		return entries, nil
	}
	session, err := t.node.NewSession(ctx, t.store.Model)
	if err != nil {
		return nil, err
	}
	session.SetPriority(t.getPriority())
	scheduler := session.Engine().Scheduler()
	computed := make([][]byte, len(absent))
	err = schedule.RunAll(ctx, len(absent), 2*scheduler.CoreCount(), func(ctx context.Context, position int) error {
		return scheduler.Run(ctx, t.getPriority(), func(ctx context.Context) (err error) {
			computed[position], err = t.computeEntry(ctx, session, absent[position], request.Slot, version)
			return err
		})
	})
	for position, host := range absent {
		entries[host] = computed[position]
	}
	return entries, err
}

// isLeftToPresolver reports whether IndexSlot will supply an absent entry. It is not called for a slot without a capture.
func (t task) isLeftToPresolver(ctx context.Context, host deployment.HostIndex, slot timeline.Slot) bool {
	name, span := t.getHostName(host), slot.Range()
	return t.isBackground && t.IsPresolving && (t.probeCoverage(ctx, name, span.Start) == "" || t.probeCoverage(ctx, name, span.End-1) == "")
}

// loadEntry returns both forms of the entry that is stored for coverageVersion, or nil.
func (t task) loadEntry(host deployment.HostIndex, slot timeline.Slot, coverageVersion uint64) ([]byte, *index.Entry) {
	data, found := t.Entries.Get(t.getEntryKey(host, slot))
	if !found {
		return nil, nil
	}
	entry, err := t.store.DecodeEntry(data, slot)
	if err != nil || entry.CoverageVersion != coverageVersion {
		return nil, nil
	}
	return data, entry
}

func (t task) computeEntry(ctx context.Context, session *query.Session, host deployment.HostIndex, slot timeline.Slot, coverageVersion uint64) ([]byte, error) {
	entry, err := index.BuildEntry(ctx, t.store.Rules, session, host, slot)
	if err != nil {
		return nil, err
	}
	entry.CoverageVersion = coverageVersion
	data := index.EncodeEntry(entry, slot)
	t.Entries.Put(t.getEntryKey(host, slot), data)
	return data, nil
}

func (t task) getEntryKey(host deployment.HostIndex, slot timeline.Slot) EntryKey {
	return EntryKey{t.getHostName(host), slot, t.store.GetEntryVariant()}
}

func (t task) getHostName(host deployment.HostIndex) string {
	return t.store.Model.Deployment.Hosts[host].Name
}
