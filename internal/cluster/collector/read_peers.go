package collector

import (
	"context"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/placement"
	"kilntrace/internal/cluster/rpc"
)

const (
	// readHedgeDelay is the least time that a read waits for one holder before it also asks the next.
	readHedgeDelay = 30 * time.Millisecond
	readTimeout    = 4 * time.Second
	// downPeerTimeout is how long a read waits for a collector that fails its heartbeats.
	downPeerTimeout = heartbeatTimeout / 2
	// unresponsiveDelay is the downtime after which reads no longer try a collector that times out.
	unresponsiveDelay = 3 * time.Second
)

// readState is the bookkeeping of the read path.
type readState struct {
	segments, confirmations, watermarks *rpc.Session
	hedger                              *rpc.Hedger
	limiter                             readLimiter
	arrivals                            arrivalSignals
}

func (n *Node) initializeReads() {
	registerService := func(name string, service rpc.Service, fallback rpc.Fallback) *rpc.Session {
		n.endpoint.RegisterService(name, service)
		session := n.endpoint.NewSession(context.Background(), name, nil)
		session.Fallback = fallback
		return session
	}
	n.reads.segments = registerService("read", rpc.NewService(n.servePeerRead), n.readOverHTTP)
	n.reads.confirmations = registerService("confirm", rpc.NewJSONService(n.confirmLocally), n.confirmOverHTTP)
	n.reads.watermarks = registerService("progress", rpc.NewJSONService(n.getLocalProgress), n.fetchProgressOverHTTP)
	n.reads.hedger, n.reads.limiter = n.endpoint.NewHedger(readHedgeDelay), newReadLimiter()
	n.OnStored(n.reads.arrivals.signalArrival)
	n.poller.initialize()
}

func (n *Node) isSelf(member api.Member) bool { return member.ID == n.Self().ID }

// rankHolders returns the roster, those most likely to hold the segments of host at the given time first,
// and those that seem to have failed last.
func (n *Node) rankHolders(state *catalog.State, host string, at int64) []api.Member {
	return placement.Defer(placement.Rank(state.Roster.Members, host, timeline.SlotAt(at)), func(member api.Member) bool {
		return n.peers.isDown(member) || n.endpoint.IsSuspect(member)
	})
}

// collectSegments reads from a likely holder and from this collector, then from all that are up. It tries
// those that seem down only before it would report a range as unavailable.
func (n *Node) collectSegments(ctx context.Context, state *catalog.State, builder *windowBuilder) error {
	if builder.isComplete() {
		return nil
	}
	ranked := n.rankHolders(state, builder.host, builder.getRequest().Span.Start)
	isLikelyHolder := slices.ContainsFunc(listLikelyHolders(ranked), n.isSelf)
	if isLikelyHolder {
		if err := n.readFromSelf(ctx, builder); err != nil || builder.isComplete() {
			return err
		}
	}
	up, down := n.splitPeers(ranked)
	defer n.prefetchConfirmation(ctx, state, builder, ranked)()
	if err := n.readFromHolder(ctx, listLikelyHolders(up), builder); err != nil || builder.isComplete() {
		return err
	}
	if !isLikelyHolder {
		if err := n.readFromSelf(ctx, builder); err != nil || builder.isComplete() {
			return err
		}
	}
	if n.concludeNotFlushed(ctx, builder) {
		return nil
	}
	if err := n.readFromAll(ctx, up, builder); err != nil || !builder.hasUnavailableRange() {
		return err
	}
	return n.readFromAll(ctx, down, builder)
}

// splitPeers returns the other members that are up, and those that seem down but are worth a request.
func (n *Node) splitPeers(members []api.Member) (up, down []api.Member) {
	for _, member := range members {
		switch peer := n.peers.getPeer(member.ID); {
		case n.isSelf(member):
		case !peer.isDown():
			up = append(up, member)
		case !peer.timedOut || peer.getDowntime() < unresponsiveDelay:
			down = append(down, member)
		}
	}
	return up, down
}

func (n *Node) readFromSelf(ctx context.Context, builder *windowBuilder) error {
	response, err := n.readLocalSegments(ctx, builder.getRequest())
	return builder.addResponse(n.Self(), response, err)
}

func listLikelyHolders(ranked []api.Member) []api.Member {
	return ranked[:min(len(ranked), placement.CopyCount)]
}

// readFromHolder takes the first successful response of holders, which it asks one after another.
func (n *Node) readFromHolder(ctx context.Context, holders []api.Member, builder *windowBuilder) error {
	request := builder.getRequest()
	encoded := rpc.EncodeJSON(request)
	limited, cancel := context.WithTimeout(ctx, readTimeout/4)
	defer cancel()
	// A holder reads a range at least 100 times faster than it was captured.
	readyAt := time.Now().Add(measureRange(request.Span) / 100)
	for call := range n.reads.hedger.Run(limited, holders, readyAt, func(index int, responses chan<- rpc.Response) {
		n.metrics.peerReads.Inc()
		n.reads.segments.StartCall(ctx, holders[index], encoded, index, responses)
	}) {
		response, readErr := decodeReadResponse(call)
		if err := builder.addResponse(holders[call.Index], response, readErr); err != nil || readErr == nil {
			return err
		}
	}
	return ctx.Err()
}

// readFromAll asks members at once for what builder lacks.
func (n *Node) readFromAll(ctx context.Context, members []api.Member, builder *windowBuilder) error {
	n.metrics.peerReads.Add(float64(len(members)))
	for call := range n.reads.segments.CallAll(ctx, members, rpc.EncodeJSON(builder.getRequest()), func(member api.Member, elapsed time.Duration) bool {
		return n.hasTimedOut(member, elapsed) || n.endpoint.IsSuspect(member) && !builder.hasUnavailableRange()
	}) {
		response, err := decodeReadResponse(call)
		if err := builder.addResponse(members[call.Index], response, err); err != nil || builder.isComplete() {
			return err
		}
	}
	return ctx.Err()
}

// hasTimedOut reports whether a read gives up on member, which has not responded for elapsed.
func (n *Node) hasTimedOut(member api.Member, elapsed time.Duration) bool {
	return elapsed >= readTimeout || elapsed >= downPeerTimeout && n.peers.isDown(member)
}
