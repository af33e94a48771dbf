package observe

import (
	"slices"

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

// prefetchAroundSkew prefetches, once for each repair, the exchanges in both directions with a peer whose clock seems to
// differ. A host reads all its peers in each tile, so theirs are included. The range consists of whole slots, so
// that adjacent repairs find it cached.
func (p *peerTap) prefetchAroundSkew() {
	prefetcher, canPrefetch := p.store.(Prefetcher)
	if !canPrefetch || p.isPrefetched || p.err != nil {
		return
	}
	peers := []deployment.HostIndex{p.peer}
	if neighbours := p.listConsultedNeighbours(); len(neighbours) <= maxPrefetchedPeerCount && slices.Contains(neighbours, p.peer) {
		peers = neighbours
	}
	first := timeline.TileAt(timeline.SlotAt(max((p.tile - prefetchRadius).Range().Start, 0)).Range().Start)
	end := timeline.TileAt(timeline.SlotAt(max((p.tile + prefetchRadius).Range().Start, 0)).Range().End)
	var requests []ExchangeRequest
	for tile := first; tile < end; tile++ {
		requests = append(requests, ExchangeRequest{Host: p.host, Peer: p.peer, Tile: tile},
			ExchangeRequest{Host: p.host, Peer: p.peer, Tile: tile, SelectsRuns: true})
		for _, peer := range peers {
			requests = append(requests, ExchangeRequest{Host: peer, Peer: p.host, Tile: tile}, p.newRunRequest(peer, tile))
		}
	}
	p.isPrefetched = true
	prefetcher.PrefetchExchanges(requests)
}
