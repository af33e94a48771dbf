package observe

import (
	"iter"
	"math"
	"slices"

	"kilntrace/internal/base/stack"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/deployment"
)

// Under a clock skew of seconds, the searches for a shift, a clock and the other end of a message each visit the
// exchanges of many tiles, one after another. In a cluster each is a round trip, so they are requested together first.

// Prefetcher is a Store whose ReadExchanges has a latency.
type Prefetcher interface {
	// PrefetchExchanges caches those of requests that are available. It never waits for coverage, and no result
	// depends on it.
	PrefetchExchanges(requests []ExchangeRequest)
}

const (
	// prefetchRadius is the number of tiles on each side in which the copy of a packet can lie.
	prefetchRadius = maxSkewTiles + 2
	// maxPrefetchedPeerCount is the greatest number of peers of a host that are prefetched with a skewed one.
	maxPrefetchedPeerCount = 16
)

// prefetchStage has no content. Its Part is the peer, or deployment.UnknownHost for the neighbours.
const prefetchStage Stage = math.MaxUint8

// prefetchAroundSkew prefetches, once for each slot, the exchanges in both directions with a peer whose clock seems to
// differ. A host reads all its peers in each tile, so theirs are included.
func (p *peerTap) prefetchAroundSkew() {
	prefetcher, canPrefetch := p.store.(Prefetcher)
	if !canPrefetch || p.isPrefetched || p.err != nil {
		return
	}
	p.isPrefetched = true
	slotStart := getSlotStart(p.tile)
	first, end := slotStart-prefetchRadius, slotStart+timeline.Tile(timeline.CountTiles(timeline.SlotLength))+prefetchRadius
	prefetchOnce := func(part deployment.HostIndex, peers ...deployment.HostIndex) {
		// The only error is that of a cancellation, which the next read returns too.
		_, _ = p.store.Memoize(Key{Tile: slotStart, Host: p.host, Stage: prefetchStage, Part: int32(part)}, func(Store) (Result, error) {
			var requests []ExchangeRequest
			for tile := first; tile < end; tile++ {
				for _, peer := range peers {
					requests = append(requests, ExchangeRequest{Host: peer, Peer: p.host, Tile: tile}, p.newRunRequest(peer, tile))
				}
				if part == p.peer {
					requests = append(requests, ExchangeRequest{Host: p.host, Peer: part, Tile: tile},
						ExchangeRequest{Host: p.host, Peer: part, Tile: tile, SelectsRuns: true})
				}
			}
			prefetcher.PrefetchExchanges(requests)
			return &stageResult{}, nil
		})
	}
	if neighbours := p.listConsultedNeighbours(); len(neighbours) <= maxPrefetchedPeerCount && slices.Contains(neighbours, p.peer) {
		prefetchOnce(deployment.UnknownHost, neighbours...)
	}
	prefetchOnce(p.peer, p.peer)
}

// joinTaps calls joinTile for each of taps. Each may read further tiles of its peer, one after another. So they run as coroutines,
// which pause before a read until all have named theirs, and the round trips are those of the slowest instead of their sum.
func (r *repair) joinTaps(taps []*peerTap) {
	prefetcher, canPrefetch := r.store.(Prefetcher)
	var paused []func() ([]ExchangeRequest, bool)
	for _, tap := range taps {
		if !canPrefetch || len(taps) == 1 {
			tap.joinTile()
			continue
		}
		resume, stop := iter.Pull(func(yield func([]ExchangeRequest) bool) {
			stack.Grow()
			tap.pause = yield
			tap.joinTile()
			tap.pause = nil
		})
		defer stop()
		paused = append(paused, resume)
	}
	for len(paused) > 0 && r.err == nil {
		var requests []ExchangeRequest
		paused = slices.DeleteFunc(paused, func(resume func() ([]ExchangeRequest, bool)) bool {
			if r.err != nil {
				return true
			}
			next, isPaused := resume()
			requests = append(requests, next...)
			return !isPaused
		})
		if len(paused) > 1 {
			prefetcher.PrefetchExchanges(requests)
		}
	}
}

// announceReads lets joinTaps prefetch the peer's tiles from first to last.
func (p *peerTap) announceReads(first, last timeline.Tile) {
	var requests []ExchangeRequest
	for tile := first; tile <= last && p.pause != nil; tile++ {
		if p.exchanges[tile] == nil {
			requests = append(requests, ExchangeRequest{Host: p.peer, Peer: p.host, Tile: tile})
		}
	}
	if len(requests) > 0 {
		p.pause(requests)
	}
}
