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
	var requests []ExchangeRequest
	addOnce := func(part deployment.HostIndex, addRequests func()) {
		// The only error is that of a cancellation, which the next read returns too.
		_, _ = p.store.Memoize(Key{Tile: slotStart, Host: p.host, Stage: prefetchStage, Part: int32(part)}, func(Store) (Result, error) {
			addRequests()
			return &stageResult{}, nil
		})
	}
	addPeer := func(peer deployment.HostIndex) {
		for tile := first; tile < end; tile++ {
			requests = append(requests, ExchangeRequest{Host: peer, Peer: p.host, Tile: tile}, p.newRunRequest(peer, tile))
		}
	}
	addOnce(p.peer, func() {
		addPeer(p.peer)
		for tile := first; tile < end; tile++ {
			requests = append(requests, ExchangeRequest{Host: p.host, Peer: p.peer, Tile: tile},
				ExchangeRequest{Host: p.host, Peer: p.peer, Tile: tile, SelectsRuns: true})
		}
		for tile := getExpectedClockTile(p.tile) - prefetchRadius; tile < first; tile++ {
			requests = append(requests, ExchangeRequest{Host: p.peer, Peer: p.host, Tile: tile})
		}
		if neighbours := p.listConsultedNeighbours(); len(neighbours) <= maxPrefetchedPeerCount && slices.Contains(neighbours, p.peer) {
			addOnce(deployment.UnknownHost, func() {
				for _, peer := range neighbours {
					if peer != p.peer {
						addPeer(peer)
					}
				}
			})
		}
		prefetcher.PrefetchExchanges(requests)
	})
}

// joinTaps calls joinTile for each of taps. Each may read further tiles of its peer, one after another. So each pauses before a read
// until all have named theirs, and the round trips are those of the slowest instead of their sum.
func (r *repair) joinTaps(taps []*peerTap) {
	joiner := &tapJoiner{repair: r, unstarted: taps}
	if joiner.prefetcher, _ = r.store.(Prefetcher); joiner.prefetcher == nil || len(taps) <= 1 {
		joiner.joinUnstarted(nil)
		return
	}
	defer joiner.stopCoroutines()
	for joiner.joinUnstarted(joiner.runRound); len(joiner.paused) > 0 && r.err == nil; {
		joiner.runRound(nil)
	}
}

// tapJoiner is the state of joinTaps. It starts a coroutine only if a tap has paused, since each needs a large stack.
type tapJoiner struct {
	*repair
	prefetcher Prefetcher
	unstarted  []*peerTap
	paused     []func() ([]ExchangeRequest, bool) // each resumes a coroutine
	stops      []func()
}

// joinUnstarted joins one tap after another, with pause as their peerTap.pause.
func (j *tapJoiner) joinUnstarted(pause func([]ExchangeRequest) bool) {
	for len(j.unstarted) > 0 {
		tap := j.unstarted[0]
		j.unstarted, tap.pause = j.unstarted[1:], pause
		tap.joinTile()
		tap.pause = nil
	}
}

// runRound runs each tap outside the calling goroutine until it pauses or ends. It then prefetches their reads with requests, which are
// those of the caller's tap.
func (j *tapJoiner) runRound(requests []ExchangeRequest) (canContinue bool) {
	callerCount := convertBool(len(requests) > 0)
	resumeCoroutine := func(resume func() ([]ExchangeRequest, bool)) (hasEnded bool) {
		if j.err != nil {
			return true
		}
		next, isPaused := resume()
		requests = append(requests, next...)
		return !isPaused
	}
	j.paused = slices.DeleteFunc(j.paused, resumeCoroutine)
	for len(j.unstarted) > 0 && j.err == nil {
		resume, stop := iter.Pull(func(yield func([]ExchangeRequest) bool) {
			stack.Grow()
			j.joinUnstarted(yield)
		})
		if j.stops = append(j.stops, stop); !resumeCoroutine(resume) {
			j.paused = append(j.paused, resume)
		}
	}
	if callerCount+len(j.paused) > 1 {
		j.prefetcher.PrefetchExchanges(requests)
	}
	return j.err == nil
}

func (j *tapJoiner) stopCoroutines() {
	j.unstarted = nil
	for _, stop := range j.stops {
		stop()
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
