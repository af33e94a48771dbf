package read

import (
	"context"
	"iter"
	"slices"

	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/collector/replica"
	"kilntrace/internal/cluster/hedge"
	"kilntrace/internal/cluster/placement"
	"kilntrace/internal/cluster/store"
)

// This file confirms the ranges that a read has found; replica.Confirmations says why.

// confirmRequest asks for the replica.Confirmation of an epoch that the caller needs up to End.
type confirmRequest struct {
	Host  string
	Epoch uint64
	End   int64
}

func (r confirmRequest) getKey() store.EpochKey {
	return store.EpochKey{Host: store.HashHost(r.Host), Epoch: r.Epoch}
}

func (r *Reader) confirmLocally(_ context.Context, request confirmRequest) (replica.Confirmation, error) {
	return r.replica.ConfirmWatermark(request.Host, request.Epoch), nil
}

func (r *Reader) fetchConfirmation(ctx context.Context, member api.Member,
	request confirmRequest) (replica.Confirmation, error) {
	ctx, cancel := r.cluster.BindToPeer(ctx, member, readTimeout)
	defer cancel()
	return r.confirmations.Call(ctx, member, request)
}

// newEndConfirmation returns the request that confirms the last of owners, and whether that is still needed.
func (r *Reader) newEndConfirmation(host string, owners []catalog.Span) (request confirmRequest, isNeeded bool) {
	if len(owners) == 0 {
		return request, false
	}
	last := owners[len(owners)-1]
	request = confirmRequest{Host: host, Epoch: last.Epoch, End: last.End}
	return request, !last.Settled && !r.isConfirmed(request)
}

func (r *Reader) isConfirmed(request confirmRequest) bool {
	return r.replica.Confirmations.GetConfirmedEnd(request.getKey()) >= request.End
}

// prefetchConfirmation starts to confirm the end of builder's window, so that this takes the same round trip
// as the read of its segments. The returned function waits briefly for the result, if the read has found them.
func (r *Reader) prefetchConfirmation(ctx context.Context, state *catalog.State, builder *windowBuilder,
	ranked []api.Member) (finish func()) {
	request, isNeeded := r.newEndConfirmation(builder.host, builder.owners)
	if !isNeeded {
		return func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		r.confirmEnd(ctx, state, request, placement.ListHolders(ranked))
	}()
	return func() {
		defer cancel()
		if builder.isComplete() {
			wait.Sleep(ctx, hedgeDelay)
		}
	}
}

// confirmEnd tries to confirm request.End with the watermarks of holders.
func (r *Reader) confirmEnd(ctx context.Context, state *catalog.State, request confirmRequest, holders []api.Member) {
	queryMember := func(member api.Member) (replica.Confirmation, error) {
		return r.fetchConfirmation(ctx, member, request)
	}
	r.applyConfirmations(state, request, hedge.RunAll(ctx, holders, queryMember))
}

// confirmWindow turns the parts of builder's window that cannot be confirmed into missing ranges.
// If that may be because state is stale, it returns the later version of the host, and otherwise 0.
func (r *Reader) confirmWindow(ctx context.Context, state *catalog.State,
	builder *windowBuilder) (laterVersion uint64) {
	for i, owner := range builder.owners {
		if owner.Settled {
			continue
		}
		last := builder.lastPieces[i]
		request := confirmRequest{Host: builder.host, Epoch: owner.Epoch, End: last.End}
		// The first round only asks. The second also gives the last segment to those that lack it.
		for round := 0; round < 2 && laterVersion == 0 && !r.isConfirmed(request); round++ {
			var data []byte
			if round > 0 {
				data = builder.window.Segments[last.Segment]
			}
			laterVersion = r.confirmPiece(ctx, state, request, r.cluster.RankHolders(state, builder.host, last.Start),
				data)
		}
		builder.withholdPieces(i, r.replica.Confirmations.GetConfirmedEnd(request.getKey()))
	}
	return laterVersion
}

// confirmPiece asks as many of ranked as it takes to confirm the piece that ends at request.End. data, unless
// nil, is the piece's segment. The result is that of confirmWindow.
func (r *Reader) confirmPiece(ctx context.Context, state *catalog.State, request confirmRequest, ranked []api.Member,
	data []byte) (laterVersion uint64) {
	queryMember := func(member api.Member) (replica.Confirmation, error) {
		if data == nil { // a copy to another collector confirms the piece sooner than a suspect responds
			ctx, cancel := r.cluster.BindToResponsivePeer(ctx, member, readTimeout)
			defer cancel()
			return r.fetchConfirmation(ctx, member, request)
		}
		response, err := r.fetchConfirmation(ctx, member, request)
		if err != nil || response.End >= request.End {
			return response, err
		}
		record := store.Record{Data: data}
		record.ReceivedAt = uint32(r.cluster.GetReceiptTime())
		if err := r.replica.SendCopies(context.WithoutCancel(ctx), member, []store.Record{record}); err != nil {
			return response, err
		}
		return r.fetchConfirmation(ctx, member, request)
	}
	return r.applyConfirmations(state, request, hedge.Run(ctx, ranked, placement.CopyCount, hedgeDelay, queryMember))
}

// applyConfirmations raises the epoch's confirmed end by results, until it reaches request.End. The result
// is that of confirmWindow.
func (r *Reader) applyConfirmations(state *catalog.State, request confirmRequest,
	results iter.Seq[hedge.Result[api.Member, replica.Confirmation]]) (laterVersion uint64) {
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
			r.replica.Confirmations.RaiseConfirmedEnd(request.getKey(), ends[index])
		}
		if r.replica.Confirmations.RaiseConfirmedEnd(request.getKey(), result.Value.ConfirmedEnd); r.isConfirmed(request) {
			break
		}
	}
	return 0
}
