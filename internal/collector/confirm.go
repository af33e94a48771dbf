package collector

import (
	"context"
	"net/http"
	"slices"
	"sync"

	"kilntrace/internal/api"
	"kilntrace/internal/catalog"
	"kilntrace/internal/hedge"
	"kilntrace/internal/placement"
	"kilntrace/internal/store"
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

type confirmRequest struct {
	Host  string
	Epoch uint64
}

func (r confirmRequest) getKey() store.EpochKey {
	return store.EpochKey{Host: store.HashHost(r.Host), Epoch: r.Epoch}
}

// confirmResponse says that no claim after HostVersion uses a watermark below End from this collector.
type confirmResponse struct {
	End         int64
	HostVersion uint64
}

func (n *Node) confirmLocally(_ context.Context, request confirmRequest) (confirmResponse, error) {
	// The watermark is read first, so that a fence which is applied meanwhile reports at least as much.
	end := n.store.GetWatermark(request.getKey()).End
	host := n.catalog.GetState().Hosts[request.Host]
	if entry := n.confirmations.get(request.getKey()); host.Fenced && entry.fenceIndex == host.Version {
		end = min(end, entry.fencedEnd) // repair raises watermarks during a fence too
	}
	return confirmResponse{end, host.Version}, nil
}

func (n *Node) serveConfirm(w http.ResponseWriter, r *http.Request) error {
	return serveJSON(w, r, 4<<10, n.confirmLocally)
}

func (n *Node) fetchConfirmation(ctx context.Context, member api.Member, request confirmRequest) (response confirmResponse, err error) {
	if member.ID == n.Self().ID {
		return n.confirmLocally(ctx, request)
	}
	ctx, cancel := n.bindToPeer(ctx, member, readTimeout)
	defer cancel()
	err = n.PeerClient(member).CallJSON(ctx, http.MethodPost, confirmPath, request, &response)
	return response, err
}

// confirmWindow turns the parts of builder's window that cannot be confirmed into missing ranges.
// If that may be because state is stale, it returns the later version of the host, and otherwise 0.
func (n *Node) confirmWindow(ctx context.Context, state *catalog.State, builder *windowBuilder) (laterVersion uint64) {
	for i, owner := range builder.owners {
		request, last := confirmRequest{builder.host, owner.Epoch}, builder.lastPieces[i]
		if owner.Settled {
			continue
		}
		// The first round only asks. The second also gives the last segment to those that lack it.
		for round := 0; round < 2 && laterVersion == 0 && n.confirmations.get(request.getKey()).confirmedEnd < last.End; round++ {
			var data []byte
			if round > 0 {
				data = builder.window.Segments[last.Segment]
			}
			laterVersion = n.confirmPiece(ctx, state, request, last, data)
		}
		builder.withholdPieces(i, n.confirmations.get(request.getKey()).confirmedEnd)
	}
	return laterVersion
}

// confirmPiece raises the epoch's confirmed end, to that of piece if two collectors have reached it.
// data, unless nil, is the piece's segment. The result is that of confirmWindow.
func (n *Node) confirmPiece(ctx context.Context, state *catalog.State, request confirmRequest, piece api.Piece, data []byte) (laterVersion uint64) {
	members := placement.Defer(placement.Rank(state.Roster.Members, request.Host, placement.SlotAt(piece.Start)), n.peers.isDown)
	var ends []int64
	for result := range hedge.Run(ctx, members, placement.CopyCount, readHedgeDelay, func(member api.Member) (confirmResponse, error) {
		ctx := context.WithoutCancel(ctx) // each request has a timeout, and cancelling would close its connection
		response, err := n.fetchConfirmation(ctx, member, request)
		if err != nil || data == nil || response.End >= piece.End {
			return response, err
		}
		record := store.Record{Descriptor: store.Descriptor{ReceivedAt: uint32(n.getReceiptTime())}, Data: data}
		if err := n.sendRecords(ctx, member, []store.Record{record}); err != nil {
			return response, err
		}
		return n.fetchConfirmation(ctx, member, request)
	}) {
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
			if ends[index] >= piece.End {
				break
			}
		}
	}
	return 0
}
