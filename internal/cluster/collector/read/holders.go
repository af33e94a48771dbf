package read

import (
	"context"
	"slices"
	"time"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/hedge"
	"kilntrace/internal/cluster/placement"
)

const (
	// hedgeDelay is the least time that a read waits for one holder before it also asks the next.
	hedgeDelay  = 30 * time.Millisecond
	readTimeout = 4 * time.Second
	// unresponsiveDelay is the downtime after which reads no longer try a collector that times out. If several are down, a
	// query may meet hundreds of holes, so reads stop at once.
	unresponsiveDelay = 3 * time.Second
)

// collectSegments reads from this collector and a likely holder, then from all that are responsive. It waits for
// suspects only before it would report a range as unavailable.
func (r *Reader) collectSegments(ctx context.Context, state *catalog.State, builder *windowBuilder) error {
	if builder.isComplete() {
		return nil
	}
	response, err := r.readLocalSegments(ctx, builder.getRequest())
	if err := builder.addResponse(r.cluster.Self(), response, err); err != nil || builder.isComplete() {
		return err
	}
	ranked := r.cluster.RankHolders(state, builder.host, builder.getRequest().Span.Start)
	peers := slices.DeleteFunc(slices.Clone(ranked), r.cluster.IsSelf)
	up := slices.DeleteFunc(slices.Clone(peers), r.cluster.IsDown)
	finishConfirmation := r.prefetchConfirmation(ctx, state, builder, ranked)
	defer finishConfirmation()
	if err := r.readFromHolder(ctx, placement.ListHolders(up), builder); err != nil || builder.isComplete() {
		return err
	}
	if r.concludeNotFlushed(ctx, builder) {
		return nil
	}
	if len(up) > 2*placement.CopyCount { // the first holder may be new, or may have moved its copy
		others := slices.DeleteFunc(slices.Clone(placement.ListHolders(up)), builder.hasResponded)
		if err := r.readFromAll(ctx, others, builder, r.bindToResponsiveDisk); err != nil || builder.isComplete() {
			return err
		}
	}
	err = r.readFromAll(ctx, up, builder, r.bindToResponsiveDisk)
	if err != nil || !builder.hasUnavailableRange() {
		return err
	}
	_, mayHaveHoles := r.getHoleVersion(state)
	return r.readFromAll(ctx, slices.DeleteFunc(peers, func(member api.Member) bool {
		peer := r.cluster.GetPeer(member.ID)
		return builder.hasResponded(member) || peer.HasTimedOut && (mayHaveHoles || peer.GetDowntime() >= unresponsiveDelay)
	}), builder, r.cluster.BindToPeer)
}

// readFromHolder takes the first successful response of holders, which it asks one after another. It waits for holders that are
// only slow, since asking every collector would add to their load.
func (r *Reader) readFromHolder(ctx context.Context, holders []api.Member, builder *windowBuilder) error {
	request := builder.getRequest()
	limited, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	// A holder reads a range at least 100 times faster than it was captured.
	readyAt := time.Now().Add(api.MeasureRange(request.Span) / 100)
	sendRequest := func(member api.Member) (segmentResponse, error) {
		r.peerReads.Inc()
		ctx, cancel := r.cluster.BindToPeer(limited, member, readTimeout)
		defer cancel()
		return r.segments.Call(ctx, member, request)
	}
	for result := range hedge.RunAdaptive(limited, r.hedgePolicy, holders, readyAt, sendRequest) {
		if err := builder.addResponse(result.Target, result.Value, result.Err); err != nil || result.Err == nil {
			return err
		}
	}
	return ctx.Err()
}

// bindFunc limits the context of a call to a member, like membership.Cluster.BindToPeer.
type bindFunc func(context.Context, api.Member, time.Duration) (context.Context, context.CancelFunc)

// bindToResponsiveDisk is a bindFunc that ends for a suspect, and for a collector that reports a disk error. Its heartbeats continue while its
// disk hangs, and a read of an uncovered segment asks every collector.
func (r *Reader) bindToResponsiveDisk(ctx context.Context, member api.Member, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancelForPeer := r.cluster.BindToResponsivePeer(ctx, member, timeout)
	ctx, cancelForDisk := r.cluster.BindToDisk(ctx, member, timeout)
	return ctx, func() {
		cancelForDisk()
		cancelForPeer()
	}
}

// readFromAll asks members at once for what builder lacks.
func (r *Reader) readFromAll(ctx context.Context, members []api.Member, builder *windowBuilder, bind bindFunc) error {
	r.peerReads.Add(float64(len(members)))
	request := builder.getRequest()
	for result := range hedge.RunAll(ctx, members, func(member api.Member) (segmentResponse, error) {
		ctx, cancel := bind(ctx, member, readTimeout)
		defer cancel()
		return r.segments.Call(ctx, member, request)
	}) {
		if err := builder.addResponse(result.Target, result.Value, result.Err); err != nil || builder.isComplete() {
			return err
		}
	}
	return ctx.Err()
}
