// Package search finds failures over hours of captures, on a cluster or in capture files.
//
// It distributes the work of package index: the collector that stores a host's slot computes its entry,
// the collector ranked first for a block rolls the entries up, and any collector coordinates a search. A
// block that no collector holds is built on demand, or else named as missing; it never counts as empty.
package search

import (
	"context"
	"log/slog"
	"path/filepath"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/model"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/search/index"
)

const (
	maxCachedStores       = 8
	maxConcurrentSearches = 4
	maxConcurrentRollups  = 2
	slotLockCount         = 64
)

// Node is a collector, or a FileNode. Package collector documents the methods.
type Node interface {
	capture.Source
	FindModel(version string, at int64) (*model.Model, error)
	GetExtents(ctx context.Context) map[string]timeline.Range
	CoverageVersion(host string) uint64
	ListRepeatedRanges(span timeline.Range, isSelected func(host string) bool) []timeline.Missing
	SyncCatalog(ctx context.Context) error
	CatalogIndex() uint64
	WaitForCatalog(ctx context.Context, index uint64) error
	Self() api.Member
	LiveMembers() []api.Member
	RankOwners(host string, at int64) []api.Member
	PeerClient(member api.Member) *api.Client
	DerivedDirectory() string
	Logger() *slog.Logger
}

// Service is one node's part of the search. It is safe for concurrent use.
type Service struct {
	node     Node
	lifetime context.Context
	stop     context.CancelFunc
	searches *semaphore.Weighted
	// A search never waits for background work, so each has its own limits and locks.
	foreground, background *workClass
	queue                  blockQueue

	mutex  sync.Mutex
	stores map[*model.Model]*index.Store
}

// workClass bounds the indexing of one priority.
type workClass struct {
	decoders, rollups *semaphore.Weighted
	throttle          *throttle     // nil: unlimited
	entriesTimeout    time.Duration // for another collector's entries of one slot
	blockFlights      singleflight.Group
	slotLocks         [slotLockCount]sync.Mutex
}

// NewService returns a service that works until ctx ends. It builds blocks only when a search needs them,
// unless RunIndexer runs.
func NewService(ctx context.Context, node Node) *Service {
	ctx, stop := context.WithCancel(ctx)
	return &Service{
		node:     node,
		lifetime: ctx,
		stop:     stop,
		queue:    blockQueue{dueTimes: map[index.Block]time.Time{}},
		searches: semaphore.NewWeighted(maxConcurrentSearches),
		foreground: &workClass{
			decoders: semaphore.NewWeighted(int64(runtime.GOMAXPROCS(0)/2 + 1)), rollups: semaphore.NewWeighted(maxConcurrentRollups),
			entriesTimeout: 5 * time.Second,
		},
		background: newBackgroundClass(),
		stores:     map[*model.Model]*index.Store{},
	}
}

// Close stops the service, and waits for the blocks that it is building.
func (s *Service) Close() {
	s.stop()
	_ = s.foreground.rollups.Acquire(context.Background(), maxConcurrentRollups) // fails only if its context ends
	_ = s.background.rollups.Acquire(context.Background(), 1)
}

func (s *Service) getDirectory() string { return filepath.Join(s.node.DerivedDirectory(), "search") }

// findStore returns the store of the model that Node.FindModel returns.
func (s *Service) findStore(version string, at int64) (*index.Store, error) {
	m, err := s.node.FindModel(version, at)
	if err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.stores[m] == nil {
		if len(s.stores) >= maxCachedStores {
			clear(s.stores)
		}
		s.stores[m] = index.NewStore(s.getDirectory(), index.NewRules(m))
	}
	return s.stores[m], nil
}
