package search

import (
	"bytes"
	"cmp"
	"context"
	"encoding/gob"
	"fmt"
	"time"

	"kilntrace/internal/base/schedule"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/rpc"
	"kilntrace/internal/search/index"
)

// Cluster is the part of a collector that distributes a search. Package collector documents the methods.
type Cluster interface {
	SyncCatalog(ctx context.Context) error
	CatalogIndex() uint64
	WaitForCatalog(ctx context.Context, index uint64) error
	Self() api.Member
	LiveMembers() []api.Member
	BindToLiveMember(ctx context.Context, member api.Member, timeout time.Duration) (context.Context, context.CancelFunc)
	CheckIsolation() error
	RankOwners(host string, at int64) []api.Member
	ListPending(ctx context.Context, maxAge time.Duration) ([]api.PendingRange, error)
	Endpoint() *rpc.Endpoint
}

// getSelf returns this node. Capture files have one member without an id.
func (s *Service) getSelf() api.Member {
	if s.Cluster == nil {
		return api.Member{}
	}
	return s.Cluster.Self()
}

func (s *Service) listMembers() []api.Member {
	if s.Cluster == nil {
		return []api.Member{{}}
	}
	return s.Cluster.LiveMembers()
}

// rankOwners returns the live members in the order of their preference for a host at a time. The host "" stands for blocks.
func (s *Service) rankOwners(host string, at int64) []api.Member {
	if s.Cluster == nil {
		return []api.Member{{}}
	}
	return s.Cluster.RankOwners(host, at)
}

// indexContext is the model and the class under which some work runs, on whichever collector.
type indexContext struct {
	*Service
	store *index.Store
	class workClass
}

// getPriority returns the priority at which t computes entries. Only a bounded amount may precede the passes: they
// would skip tiles, which the next search would then have to solve.
func (t indexContext) getPriority() schedule.Priority {
	switch {
	case t.class == liveIndex: // it solves no slot, and an entry costs a fraction of the decisions that it reads
		return schedule.LateDecisions
	case t.class == background || t.class == historySearch && t.IsPresolving:
		return schedule.Backlog
	}
	return schedule.LargeQuery
}

// envelope carries a task and its request to another collector.
type envelope[Request any] struct {
	CatalogIndex uint64
	ModelVersion string
	EntryVariant uint64 // of the caller, which can read no other format
	Class        workClass
	Timeout      time.Duration
	Request      Request
}

// peerMethod is a method of task that other collectors may call.
type peerMethod[Request, Response any] struct {
	run    func(indexContext, context.Context, Request) (Response, error)
	remote *rpc.Method[envelope[Request], Response] // nil for capture files
}

type peerMethods struct {
	readEntries peerMethod[entriesRequest, encodedEntries]
	ensureBlock peerMethod[blockRequest, storedBlock]
	listBlocks  peerMethod[[]index.Block, []blockGroup]
	scanBlocks  peerMethod[scanRequest, scanResponse]
}

func (s *Service) registerPeerMethods() {
	s.peers = peerMethods{
		readEntries: newPeerMethod(s, "search-entries", indexContext.readEntries),
		ensureBlock: newPeerMethod(s, "search-build", indexContext.ensureBlock),
		listBlocks:  newPeerMethod(s, "search-list", indexContext.listBlocks),
		scanBlocks:  newPeerMethod(s, "search-scan", indexContext.scanBlocks),
	}
}

func newPeerMethod[Request, Response any](
	s *Service, name string, run func(indexContext, context.Context, Request) (Response, error),
) peerMethod[Request, Response] {
	if s.Cluster == nil {
		return peerMethod[Request, Response]{run: run}
	}
	serve := func(ctx context.Context, received envelope[Request]) (response Response, err error) {
		ctx, cancel := context.WithTimeout(ctx, received.Timeout)
		defer cancel()
		if err := s.Cluster.WaitForCatalog(ctx, received.CatalogIndex); err != nil {
			return response, err
		}
		store, err := s.findStore(received.ModelVersion, 0)
		if err != nil {
			return response, err
		}
		if variant := store.GetEntryVariant(); variant != received.EntryVariant {
			return response, fmt.Errorf("the caller's search index has format variant %x, expected %x", received.EntryVariant, variant)
		}
		response, err = run(indexContext{s, store, min(received.Class, workClassCount-1)}, ctx, received.Request)
		return response, cmp.Or(err, s.Cluster.CheckIsolation()) // the caller can read what this collector found unavailable
	}
	return peerMethod[Request, Response]{
		run,
		rpc.NewMethod(s.Cluster.Endpoint(), name, newGobCodec[envelope[Request]](), newGobCodec[Response](), serve),
	}
}

// callMember runs the method on member, which may be this node.
func (m peerMethod[Request, Response]) callMember(
	ctx context.Context, t indexContext, member api.Member, request Request,
) (Response, error) {
	if member.ID == t.getSelf().ID {
		return m.run(t, ctx, request)
	}
	timeout := rollupTimeout
	if deadline, found := ctx.Deadline(); found {
		timeout = time.Until(deadline)
	}
	ctx, cancel := t.Cluster.BindToLiveMember(ctx, member, timeout)
	defer cancel()
	return m.remote.Call(ctx, member, envelope[Request]{
		CatalogIndex: t.Cluster.CatalogIndex(), ModelVersion: t.store.Model.Version(), EntryVariant: t.store.GetEntryVariant(),
		Class: t.class, Timeout: timeout, Request: request,
	})
}

func newGobCodec[Value any]() rpc.Codec[Value] {
	return rpc.Codec[Value]{
		Encode: func(value Value) ([]byte, error) {
			var buffer bytes.Buffer
			err := gob.NewEncoder(&buffer).Encode(value)
			return buffer.Bytes(), err
		},
		Decode: func(data []byte) (value Value, err error) {
			err = gob.NewDecoder(bytes.NewReader(data)).Decode(&value)
			return value, err
		},
	}
}
