// Package rpc carries the small, frequent calls between collectors.
//
// A collector keeps one connection to each peer, opened as an HTTP upgrade so that it has the port, the TLS
// and the access control of the other routes. The calls of all queries share it, responses return in any
// order, and the frames that are ready travel in one write. Liveness is tracked per peer, so a dead peer is
// detected once and told apart from a busy one. Calls must be idempotent, since one may run several times.
package rpc

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/hedge"
)

// suspectDuration is how long a peer stays suspect after the last sign of a failure, unless it responds.
const suspectDuration = 2 * time.Second

// Endpoint makes and serves the calls of one collector. It is safe for concurrent use.
type Endpoint struct {
	// CallCount counts the calls sent, WriteCount the writes of calls and of responses, HedgeCount the
	// calls that were duplicated for a slow peer, and SuspicionCount the times that a peer became suspect.
	CallCount, WriteCount, HedgeCount, SuspicionCount atomic.Uint64
	// SelfID is the id of this collector. Set it before the first call.
	SelfID string

	client      *api.Client
	path        string
	services    map[string]Service
	lifetime    context.Context
	endLifetime context.CancelFunc
	silences    peakLatencies // how long each peer has left calls and pings without any response

	mutex sync.RWMutex
	peers map[api.Member]*peer
}

// NewEndpoint returns an Endpoint that connects with the credentials of client. Every collector
// must serve its own at path.
func NewEndpoint(client *api.Client, path string) *Endpoint {
	e := &Endpoint{client: client.NewStreamPool(), path: path, services: map[string]Service{}, peers: map[api.Member]*peer{}}
	e.lifetime, e.endLifetime = context.WithCancel(context.Background())
	return e
}

// Close closes every connection. Pending and later calls fail.
func (e *Endpoint) Close() { e.endLifetime() }

// IsSuspect reports whether member is silent, or has just refused a connection. Calls to it are still sent.
func (e *Endpoint) IsSuspect(member api.Member) bool { return e.findPeer(member).isSuspect() }

// NewHedgePolicy returns a policy for calls to peers that are not worth duplicating before minDelay.
func (e *Endpoint) NewHedgePolicy(minDelay time.Duration) *hedge.Policy[api.Member] {
	return hedge.NewPolicy(minDelay, e.IsSuspect, &e.HedgeCount)
}

func (e *Endpoint) findPeer(member api.Member) *peer {
	e.mutex.RLock()
	found := e.peers[member]
	e.mutex.RUnlock()
	if found != nil {
		return found
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.peers[member] == nil {
		e.peers[member] = &peer{endpoint: e, member: member}
	}
	return e.peers[member]
}

// peer is the state of another collector that outlasts a connection.
type peer struct {
	endpoint    *Endpoint
	member      api.Member
	suspectedAt atomic.Pointer[time.Time]

	mutex      sync.Mutex // guards connection, and its calls and sessions
	connection *clientConnection
}

func (p *peer) isSuspect() bool {
	suspectedAt := p.suspectedAt.Load()
	return suspectedAt != nil && time.Since(*suspectedAt) < suspectDuration
}

func (p *peer) markSuspect() {
	if !p.isSuspect() {
		p.endpoint.SuspicionCount.Add(1)
	}
	p.suspectedAt.Store(new(time.Now()))
}

// sendCall queues next, and opens a connection if there is none. It never blocks.
func (p *peer) sendCall(next call) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.connection == nil {
		p.connection = startConnection(p)
	}
	p.connection.enqueueCall(next)
}
