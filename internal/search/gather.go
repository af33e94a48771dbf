package search

import (
	"context"
	"maps"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/hedge"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/search/index"
)

// entriesTimeout bounds the wait for another collector's entries of one slot.
const entriesTimeout = 30 * time.Second

// entryLimits bounds the work for absent entries. What they exclude is named as not indexed.
type entryLimits struct {
	// Span is the whole tiles to compute.
	Span timeline.Range
	// Wait is how long the entries that the presolver has yet to supply are awaited.
	Wait time.Duration
}

type entriesRequest struct {
	Slot   timeline.Slot
	Hosts  []deployment.HostIndex
	Limits entryLimits
}

type encodedEntries map[deployment.HostIndex][]byte

// gatherEntries asks the owner of each host's slot. If that fails, it reads the entries itself.
func (t indexContext) gatherEntries(ctx context.Context, request entriesRequest) (index.EntrySet, error) {
	hostsByOwner := map[api.Member][]deployment.HostIndex{}
	for _, host := range request.Hosts {
		owner := t.rankOwners(t.getHostName(host), request.Slot.Range().Start)[0]
		hostsByOwner[owner] = append(hostsByOwner[owner], host)
	}
	entries := make(index.EntrySet, len(request.Hosts))
	for result := range hedge.RunAll(ctx, slices.Collect(maps.Keys(hostsByOwner)), func(owner api.Member) (encodedEntries, error) {
		return t.requestEntries(ctx, owner, entriesRequest{request.Slot, hostsByOwner[owner], request.Limits})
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

func (t indexContext) requestEntries(ctx context.Context, owner api.Member, request entriesRequest) (encodedEntries, error) {
	if owner.ID != t.getSelf().ID {
		callContext, cancel := context.WithTimeout(ctx, entriesTimeout)
		defer cancel()
		start := time.Now()
		if entries, err := t.peers.readEntries.callMember(callContext, t, owner, request); err == nil {
			return entries, nil
		}
		request.Limits.Wait -= time.Since(start)
	}
	return t.readEntries(ctx, request)
}
