package read

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"kilntrace/internal/base/schedule"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/hedge"
	"kilntrace/internal/cluster/placement"
	"kilntrace/internal/cluster/rpc"
	"kilntrace/internal/cluster/store"
)

// This file lists the long uncovered segments within epochs, which the catalog does not show.

const (
	// minDowntimeLength is the length of the shortest listed segment, and of the shortest span for which any is listed.
	minDowntimeLength = time.Minute
	// downtimeTimeout limits the wait for one collector.
	downtimeTimeout = time.Second
	// candidateLifetime is how long the list of all collectors' long uncovered segments is reused.
	candidateLifetime = 2 * time.Second
)

// epochRange is time of one epoch.
type epochRange struct {
	Key  store.EpochKey
	Span timeline.Range
}

// downtimeCandidates is the long uncovered segments of the cluster. An outdated list only costs reads.
type downtimeCandidates struct {
	ranges       map[store.EpochKey][]timeline.Range
	listedAt     time.Time
	catalogIndex uint64
}

type downtimeLister struct {
	uncovered *rpc.Method[struct{}, []epochRange]
	captured  *rpc.Method[[]epochRange, []timeline.Range]
	latest    atomic.Pointer[downtimeCandidates]
	listings  singleflight.Group
}

// ListDowntime returns long ranges in span that an epoch of host owns, and that ReadWindow reports as not captured. It may
// omit any.
func (r *Reader) ListDowntime(ctx context.Context, state *catalog.State, host string, span timeline.Range) (downtime []timeline.Missing) {
	if api.MeasureRange(span) < minDowntimeLength {
		return nil
	}
	defer schedule.Block(ctx)()
	var candidates []epochRange
	var uncovered []timeline.Range
	for _, owner := range state.Hosts[host].ListReadable(span) {
		if api.MeasureRange(owner.Range) < minDowntimeLength {
			continue
		}
		key := store.EpochKey{Host: store.HashHost(host), Epoch: owner.Epoch}
		for _, stored := range r.listCandidates(ctx, state).ranges[key] {
			if part := stored.Intersect(owner.Range); !part.IsEmpty() {
				candidates, uncovered = append(candidates, epochRange{key, part}), append(uncovered, part)
			}
		}
	}
	if len(candidates) == 0 {
		return nil
	}
	// As in windowBuilder, a captured segment on any collector takes precedence.
	captured, silentCount := gatherLists(ctx, r, state, r.downtime.captured, candidates)
	if silentCount >= placement.AcknowledgeCount {
		return nil
	}
	for _, part := range timeline.SubtractRanges(timeline.MergeRanges(uncovered), captured) {
		downtime = append(downtime, timeline.Missing{Host: host, Range: part, Reason: timeline.NotCaptured})
	}
	return downtime
}

func (r *Reader) listCandidates(ctx context.Context, state *catalog.State) *downtimeCandidates {
	if latest := r.downtime.latest.Load(); latest != nil && latest.catalogIndex >= state.Index &&
		time.Since(latest.listedAt) < candidateLifetime {
		return latest
	}
	listed, _, _ := r.downtime.listings.Do("", func() (any, error) {
		segments, _ := gatherLists(context.WithoutCancel(ctx), r, state, r.downtime.uncovered, struct{}{})
		current := &downtimeCandidates{map[store.EpochKey][]timeline.Range{}, time.Now(), state.Index}
		for _, stored := range segments {
			current.ranges[stored.Key] = append(current.ranges[stored.Key], stored.Span)
		}
		for key, ranges := range current.ranges {
			current.ranges[key] = timeline.MergeRanges(ranges)
		}
		r.downtime.latest.Store(current)
		return current, nil
	})
	return listed.(*downtimeCandidates)
}

// gatherLists concatenates the responses of the roster's members, and counts those that give none. It awaits no suspect.
func gatherLists[Request, Element any](ctx context.Context, r *Reader, state *catalog.State,
	method *rpc.Method[Request, []Element], request Request) (elements []Element, silentCount int) {
	silentCount = len(state.Roster.Members)
	for result := range hedge.RunAll(ctx, state.Roster.Members, func(member api.Member) ([]Element, error) {
		ctx, cancel := r.cluster.BindToResponsivePeer(ctx, member, downtimeTimeout)
		defer cancel()
		return method.Call(ctx, member, request)
	}) {
		if result.Err == nil {
			elements = append(elements, result.Value...)
			silentCount--
		}
	}
	return elements, silentCount
}

func (r *Reader) listLocalUncovered(ctx context.Context, _ struct{}) (uncovered []epochRange, err error) {
	err = r.replica.ScanLong(timeline.Range{End: timeline.MaxTime}, int64(minDowntimeLength), func(entries []store.Entry) error {
		for _, entry := range entries {
			if entry.Flags&store.Uncovered != 0 {
				uncovered = append(uncovered, epochRange{store.EpochKey{Host: entry.Host, Epoch: entry.Epoch}, entry.Range})
			}
		}
		return ctx.Err()
	})
	return uncovered, err
}

// listLocalCaptured returns the parts of candidates of which this collector has a captured segment.
func (r *Reader) listLocalCaptured(ctx context.Context, candidates []epochRange) (captured []timeline.Range, _ error) {
	for _, candidate := range candidates {
		entries, err := r.replica.Lookup(candidate.Key.Host, candidate.Span)
		if err != nil {
			return nil, err
		} else if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		for _, entry := range entries {
			if entry.Epoch == candidate.Key.Epoch && entry.Flags&store.Uncovered == 0 {
				captured = append(captured, entry.Intersect(candidate.Span))
			}
		}
	}
	return timeline.MergeRanges(captured), nil
}
