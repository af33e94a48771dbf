package collector

import (
	"context"
	"iter"
	"slices"
	"sync"
	"time"

	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/hedge"
	"kilntrace/internal/cluster/placement"
	"kilntrace/internal/cluster/rpc"
	"kilntrace/internal/cluster/store"
)

// A takeover tolerates one unreachable collector, so it can reassign a range whose only copy is
// there. A read therefore returns a range only if it is confirmed: the watermarks of two collectors
// have reached its end, so every later takeover sees one of them.

// confirmationState is the memory of confirmed and of fenced watermarks. Its zero value is empty.
type confirmationState struct {
	mutex   sync.Mutex
	byEpoch map[store.EpochKey]epochConfirmation
}

type epochConfirmation struct {
	confirmedEnd int64
	// fencedEnd is the local watermark that the takeover with the fence at fenceIndex was given first.
	fenceIndex uint64
	fencedEnd  int64
}

func (s *confirmationState) get(key store.EpochKey) epochConfirmation {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.byEpoch[key]
}

func (s *confirmationState) update(key store.EpochKey, change func(*epochConfirmation)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.byEpoch == nil {
		s.byEpoch = map[store.EpochKey]epochConfirmation{}
	}
	entry := s.byEpoch[key]
	change(&entry)
	s.byEpoch[key] = entry
}

func (s *confirmationState) raiseConfirmedEnd(key store.EpochKey, end int64) {
	s.update(key, func(entry *epochConfirmation) { entry.confirmedEnd = max(entry.confirmedEnd, end) })
}

func (s *confirmationState) recordFencedEnd(key store.EpochKey, fenceIndex uint64, end int64) {
	s.update(key, func(entry *epochConfirmation) {
		if fenceIndex > entry.fenceIndex {
			entry.fenceIndex, entry.fencedEnd = fenceIndex, end
		}
	})
}

// confirmRequest asks for the watermark of an epoch. The collector waits up to Timeout for it to reach End.
type confirmRequest struct {
	Host    string
	Epoch   uint64
	End     int64
	Timeout time.Duration `json:",omitempty"`
}

func (r confirmRequest) getKey() store.EpochKey {
	return store.EpochKey{Host: store.HashHost(r.Host), Epoch: r.Epoch}
}

// confirmResponse says that no claim after HostVersion uses a watermark below End from this collector.
type confirmResponse struct {
	End         int64
	HostVersion uint64
}

func (n *Node) confirmLocally(ctx context.Context, request confirmRequest) (confirmResponse, error) {
	if request.Timeout > 0 {
		n.waitForWatermark(ctx, request)
	}
	// The watermark is read first, so that a fence which is applied meanwhile reports at least as much.
	end := n.store.GetWatermark(request.getKey()).End
	host := n.catalog.GetState().Hosts[request.Host]
	if entry := n.confirmations.get(request.getKey()); host.Fenced && entry.fenceIndex == host.Version {
		end = min(end, entry.fencedEnd) // repair raises watermarks during a fence too
	}
	return confirmResponse{end, host.Version}, nil
}

func (n *Node) fetchConfirmation(ctx context.Context, member api.Member, request confirmRequest) (confirmResponse, error) {
	if n.isSelf(member) {
		return n.confirmLocally(ctx, request)
	}
	for call := range n.reads.confirmations.CallAll(ctx, []api.Member{member}, rpc.EncodeJSON(request), n.hasTimedOut) {
		return rpc.DecodeJSON[confirmResponse](call.Data, call.Err)
	}
	return confirmResponse{}, ctx.Err()
}

// newEndConfirmation returns the request that confirms the last of owners, and whether that is still needed.
func (n *Node) newEndConfirmation(host string, owners []catalog.Span) (request confirmRequest, isNeeded bool) {
	if len(owners) == 0 {
		return request, false
	}
	last := owners[len(owners)-1]
	request = confirmRequest{Host: host, Epoch: last.Epoch, End: last.End}
	return request, !last.Settled && !n.isConfirmed(request)
}

func (n *Node) isConfirmed(request confirmRequest) bool {
	return n.confirmations.get(request.getKey()).confirmedEnd >= request.End
}

// prefetchConfirmation starts to confirm the end of builder's window, so that this takes the same round trip
// as the read of its segments. The returned function waits briefly for the result, if the read has found them.
func (n *Node) prefetchConfirmation(ctx context.Context, state *catalog.State, builder *windowBuilder, ranked []api.Member) (finish func()) {
	request, isNeeded := n.newEndConfirmation(builder.host, builder.owners)
	if !isNeeded {
		return func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		n.confirmEnd(ctx, state, request, listLikelyHolders(ranked))
	}()
	return func() {
		defer cancel()
		if builder.isComplete() {
			wait.Sleep(ctx, readHedgeDelay)
		}
	}
}

// confirmEnd tries to confirm request.End with the watermarks of holders.
func (n *Node) confirmEnd(ctx context.Context, state *catalog.State, request confirmRequest, holders []api.Member) {
	n.applyConfirmations(state, request, hedge.RunAll(ctx, holders, func(member api.Member) (confirmResponse, error) {
		return n.fetchConfirmation(ctx, member, request)
	}))
}

// confirmWindow turns the parts of builder's window that cannot be confirmed into missing ranges.
// If that may be because state is stale, it returns the later version of the host, and otherwise 0.
func (n *Node) confirmWindow(ctx context.Context, state *catalog.State, builder *windowBuilder) (laterVersion uint64) {
	for i, owner := range builder.owners {
		if owner.Settled {
			continue
		}
		last := builder.lastPieces[i]
		request := confirmRequest{Host: builder.host, Epoch: owner.Epoch, End: last.End}
		// The first round only asks. The second also gives the last segment to those that lack it.
		for round := 0; round < 2 && laterVersion == 0 && !n.isConfirmed(request); round++ {
			var data []byte
			if round > 0 {
				data = builder.window.Segments[last.Segment]
			}
			laterVersion = n.confirmPiece(ctx, state, request, n.rankHolders(state, builder.host, last.Start), data)
		}
		builder.withholdPieces(i, n.confirmations.get(request.getKey()).confirmedEnd)
	}
	return laterVersion
}

// confirmPiece asks as many of ranked as it takes to confirm the piece that ends at request.End. data, unless
// nil, is the piece's segment. The result is that of confirmWindow.
func (n *Node) confirmPiece(ctx context.Context, state *catalog.State, request confirmRequest, ranked []api.Member, data []byte) (laterVersion uint64) {
	return n.applyConfirmations(state, request, hedge.Run(ctx, ranked, placement.CopyCount, readHedgeDelay, func(member api.Member) (confirmResponse, error) {
		response, err := n.fetchConfirmation(ctx, member, request)
		if err != nil || data == nil || response.End >= request.End {
			return response, err
		}
		record := store.Record{Descriptor: store.Descriptor{ReceivedAt: uint32(n.getReceiptTime())}, Data: data}
		if err := n.sendRecords(context.WithoutCancel(ctx), member, []store.Record{record}); err != nil {
			return response, err
		}
		return n.fetchConfirmation(ctx, member, request)
	}))
}

// applyConfirmations raises the epoch's confirmed end by results, until it reaches request.End. The result
// is that of confirmWindow.
func (n *Node) applyConfirmations(state *catalog.State, request confirmRequest, results iter.Seq[hedge.Result[api.Member, confirmResponse]]) (laterVersion uint64) {
	var ends []int64
	for result := range results {
		if result.Err != nil {
			continue
		}
		if result.Value.HostVersion > state.Hosts[request.Host].Version {
			return result.Value.HostVersion
		}
		ends = append(ends, result.Value.End)
		slices.Sort(ends)
		if index := len(ends) - placement.AcknowledgeCount; index >= 0 {
			n.confirmations.raiseConfirmedEnd(request.getKey(), ends[index])
			if ends[index] >= request.End {
				break
			}
		}
	}
	return 0
}
