package presolve

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/base/wait"
)

// NoPosition is the position of a backfill that is not deriving deltas.
const NoPosition timeline.Tile = 0

const (
	// maxLead is the number of tiles by which a sweep may be ahead of another collector's.
	maxLead = 2
	// positionLifetime is how long the position of another collector counts.
	positionLifetime = time.Second
	paceInterval     = 10 * time.Millisecond
)

// pace keeps the sweeps of all collectors at about the same tile, so that an owner serves their exchanges from the
// packets that it has parsed for itself. The positions travel with those exchanges. The zero value is ready for
// concurrent use.
type pace struct {
	position atomic.Int64 // a timeline.Tile

	mutex sync.Mutex
	peers map[string]peerPosition // by collector id
}

type peerPosition struct {
	tile       timeline.Tile
	receivedAt time.Time
}

func (p *pace) setPosition(tile timeline.Tile) { p.position.Store(int64(tile)) }

// GetPosition returns the tile whose deltas the backfill is deriving, or NoPosition.
func (p *Presolver) GetPosition() timeline.Tile { return timeline.Tile(p.pace.position.Load()) }

// RecordPeerPosition takes the result of GetPosition on another collector.
func (p *Presolver) RecordPeerPosition(collectorID string, tile timeline.Tile) {
	p.pace.recordPeer(collectorID, tile)
}

func (p *pace) recordPeer(collectorID string, tile timeline.Tile) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.peers == nil {
		p.peers = map[string]peerPosition{}
	}
	p.peers[collectorID] = peerPosition{tile, time.Now()}
}

// waitForPeers returns once no other sweep is behind this one, or after timeout. With the duration of the latest step
// as timeout, a slow collector at most halves the speed of the others.
func (p *pace) waitForPeers(ctx context.Context, timeout time.Duration) {
	deadline := time.Now().Add(timeout)
	for p.isAhead() && time.Now().Before(deadline) && wait.Sleep(ctx, paceInterval) {
	}
}

// isActive reports whether this collector or another is sweeping.
func (p *pace) isActive() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, peer := range p.peers {
		if time.Since(peer.receivedAt) <= positionLifetime {
			return true
		}
	}
	return timeline.Tile(p.position.Load()) != NoPosition
}

// isAhead reports whether another sweep is behind in the same block.
func (p *pace) isAhead() bool {
	own := timeline.Tile(p.position.Load())
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for id, peer := range p.peers {
		isInBlock := peer.tile.Range().Start/blockLength == own.Range().Start/blockLength
		if time.Since(peer.receivedAt) > positionLifetime {
			delete(p.peers, id)
		} else if isInBlock && peer.tile+maxLead <= own {
			return true
		}
	}
	return false
}
