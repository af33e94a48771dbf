// Package rpc carries the small, frequent calls between collectors.
//
// A collector keeps one connection to each peer, opened as an HTTP upgrade so that it has the port, the TLS
// and the access control of the other routes. The calls of all queries share it, responses return in any
// order, and the frames that are ready travel in one write. Calls
// must be idempotent, since one may run several times.
package rpc

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/health"
	"kilntrace/internal/cluster/hedge"
)

// Endpoint makes and serves the calls of one collector. It is safe for concurrent use.
type Endpoint struct {
	// CallCount counts the calls sent, WriteCount the writes of calls and of responses, and HedgeCount the
	// calls that were duplicated for a slow peer.
	CallCount, WriteCount, HedgeCount atomic.Uint64
	// SelfID is the id of this collector. Set it before the first call.
	SelfID string
	// IsSuspect is the collector's failure detector, for callers that choose among peers. Calls to a suspect are still
	// sent. Set it before the first call; by default no peer is suspect.
	IsSuspect func(api.Member) bool
	// Health is the collector's table of its peers. Set it before the first NewHedgePolicy; by default the Endpoint has its own.
	Health *health.Table[api.Member]

	client      *api.Client
	path        string
	services    map[string]Service
	lifetime    context.Context
	endLifetime context.CancelFunc

	mutex sync.RWMutex
	peers map[api.Member]*peer
}

// NewEndpoint returns an Endpoint that connects with the credentials of client. Every collector
// must serve its own at path.
func NewEndpoint(client *api.Client, path string) *Endpoint {
	e := &Endpoint{
		client: client.NewStreamPool(), path: path, services: map[string]Service{}, peers: map[api.Member]*peer{},
		Health: new(health.Table[api.Member]),
	}
	e.IsSuspect = func(api.Member) bool { return false }
	e.lifetime, e.endLifetime = context.WithCancel(context.Background())
	return e
}

// Close closes every connection. Pending and later calls fail.
func (e *Endpoint) Close() { e.endLifetime() }

// Reconnect replaces the connection to member, whose responses an outage may have left in TCP's backoff. Pending calls are sent again.
func (e *Endpoint) Reconnect(member api.Member) {
	p := e.findPeer(member)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.connection != nil && p.connection.isOpen.Load() {
		p.connection.close(errOutdatedConnection)
	}
}

// NewHedgePolicy returns a policy for calls of kind that are not duplicated before minDelay.
func (e *Endpoint) NewHedgePolicy(kind health.Kind, minDelay time.Duration) *hedge.Policy[api.Member] {
	return hedge.NewPolicy(e.Health, kind, minDelay, e.IsSuspect, &e.HedgeCount)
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
	endpoint *Endpoint
	member   api.Member

	mutex      sync.Mutex // guards connection, and its calls and sessions
	connection *clientConnection
}

// getConnection opens a connection if there is none. It requires the mutex.
func (p *peer) getConnection() *clientConnection {
	if p.connection == nil {
		p.connection = startConnection(p)
	}
	return p.connection
}

// sendCall queues next. It never blocks.
func (p *peer) sendCall(next *call) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.getConnection().enqueueCall(next)
}

// forgetCall discards the response of abandoned, if it is still to come.
func (p *peer) forgetCall(abandoned *call) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(abandoned.connection.calls, abandoned.id)
}
