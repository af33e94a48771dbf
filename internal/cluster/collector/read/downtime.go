package read

import (
	"context"
	"net/http"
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

// This file lists the uncovered segments within epochs, which the catalog does not show.

const (
	// minDowntimeLength is the length of the shortest listed segment, and of the shortest span for which any is listed.
	minDowntimeLength = time.Minute
	// downtimeTimeout limits the wait for one collector.
	downtimeTimeout = time.Second
	// downtimeLifetime is how long a downtimeList is reused.
	downtimeLifetime = 2 * time.Second
)

// epochRange is time of one epoch.
type epochRange struct {
	Key  store.EpochKey
	Span timeline.Range
}

// downtimeList is the long uncovered time of all epochs. Callers ask about one host after another, so a list for each
// would cost them a round trip for each.
type downtimeList struct {
	ranges       map[store.EpochKey][]timeline.Range
	listedAt     time.Time
	catalogIndex uint64
}

type downtimeLister struct {
	uncovered   *rpc.Method[struct{}, []epochRange]
	overlapping *rpc.Method[[]epochRange, []epochRange]
	captured    *rpc.Method[[]epochRange, []epochRange]
	latest      atomic.Pointer[downtimeList]
	listings    singleflight.Group
}

// ListDowntime returns long ranges in span that an epoch of host owns, and that ReadWindow reports as not captured. It may
// omit any.
func (r *Reader) ListDowntime(ctx context.Context, state *catalog.State, host string, span timeline.Range) (downtime []timeline.Missing) {
	if api.MeasureRange(span) < minDowntimeLength {
		return nil
	}
	defer schedule.Block(ctx)()
	for _, evicted := range state.Hosts[host].ClipArchive(span).Evicted {
		for _, part := range state.Hosts[host].ClipArchive(evicted).Downtime {
			downtime = append(downtime, timeline.Missing{Host: host, Range: part, Reason: timeline.NotCaptured})
		}
	}
	for _, owner := range state.Hosts[host].ListReadable(span) {
		if api.MeasureRange(owner.Range) < minDowntimeLength {
			continue
		}
		for _, uncovered := range r.getDowntimeList(ctx, state).ranges[store.EpochKey{Host: store.HashHost(host), Epoch: owner.Epoch}] {
			archive := state.Hosts[host].ClipArchive(uncovered)
			captured := timeline.SubtractRanges(archive.Archived, archive.Downtime)
			for _, part := range timeline.SubtractRanges([]timeline.Range{uncovered.Intersect(owner.Range)}, captured) {
				downtime = append(downtime, timeline.Missing{Host: host, Range: part, Reason: timeline.NotCaptured})
			}
		}
	}
	return downtime
}

func (r *Reader) getDowntimeList(ctx context.Context, state *catalog.State) *downtimeList {
	if latest := r.downtime.latest.Load(); latest != nil && latest.catalogIndex >= state.Index &&
		time.Since(latest.listedAt) < downtimeLifetime {
		return latest
	}
	listed, _, _ := r.downtime.listings.Do("", func() (any, error) {
		ranges := r.gatherDowntime(context.WithoutCancel(ctx), state)
		current := &downtimeList{ranges, time.Now(), state.Index}
		r.downtime.latest.Store(current)
		return current, nil
	})
	return listed.(*downtimeList)
}

// gatherDowntime returns the ranges of a downtimeList. It returns none if the silent collectors may hold every copy of a segment.
func (r *Reader) gatherDowntime(ctx context.Context, state *catalog.State) map[store.EpochKey][]timeline.Range {
	segments, _ := gatherLists(ctx, r, state, r.downtime.uncovered, struct{}{})
	downtime, _ := r.subtractCaptured(ctx, state, segments)
	return downtime
}

// FindDowntime returns the time that ReadWindow reports as not captured because of an uncovered segment, or archived
// downtime, that overlaps one of spans. They belong to host, which has the given name.
func (r *Reader) FindDowntime(ctx context.Context, name string, host catalog.Host, spans []catalog.Span) ([]timeline.Range, error) {
	state := r.cluster.GetState()
	var request []epochRange
	for _, span := range spans {
		request = append(request, epochRange{store.EpochKey{Host: store.HashHost(name), Epoch: span.Epoch}, span.Range})
	}
	segments, _ := gatherLists(ctx, r, state, r.downtime.overlapping, request)
	for _, requested := range request { // an eviction deletes the uncovered segments
		for _, archived := range host.Downtime {
			if archived.Overlaps(requested.Span) {
				for _, owner := range host.ClipSpans(archived) {
					if owner.Epoch == requested.Key.Epoch {
						segments = append(segments, epochRange{requested.Key, owner.Range})
					}
				}
			}
		}
	}
	downtime, err := r.subtractCaptured(ctx, state, segments)
	var owned []timeline.Range
	for key, ranges := range downtime {
		for _, uncovered := range ranges {
			for _, owner := range host.ClipSpans(uncovered) {
				if owner.Epoch == key.Epoch {
					owned = append(owned, owner.Range)
				}
			}
		}
	}
	return timeline.SubtractRanges(owned, timeline.SubtractRanges(host.Archived, host.Downtime)), err // archived packets take precedence too
}

// subtractCaptured returns, by epoch, the time of the uncovered segments for which that epoch has no captured one.
func (r *Reader) subtractCaptured(ctx context.Context, state *catalog.State,
	segments []epochRange) (map[store.EpochKey][]timeline.Range, error) {
	if len(segments) == 0 {
		return nil, nil
	}
	downtime := mergeByEpoch(segments)
	var candidates []epochRange
	for key, ranges := range downtime {
		for _, span := range ranges {
			candidates = append(candidates, epochRange{key, span})
		}
	}
	// As in windowBuilder, a captured segment on any collector takes precedence.
	captured, silentCount := gatherLists(ctx, r, state, r.downtime.captured, candidates)
	if silentCount >= placement.AcknowledgeCount {
		return nil, api.Errorf(http.StatusServiceUnavailable,
			"%d unreachable collectors may hold packets of time that an agent has recorded as downtime", silentCount)
	}
	for key, ranges := range mergeByEpoch(captured) {
		downtime[key] = timeline.SubtractRanges(downtime[key], ranges)
	}
	return downtime, nil
}

func mergeByEpoch(parts []epochRange) map[store.EpochKey][]timeline.Range {
	merged := map[store.EpochKey][]timeline.Range{}
	for _, part := range parts {
		merged[part.Key] = append(merged[part.Key], part.Span)
	}
	for key, ranges := range merged {
		merged[key] = timeline.MergeRanges(ranges)
	}
	return merged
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

// listLocalCaptured returns the time of this collector's captured segments that overlap candidates.
func (r *Reader) listLocalCaptured(ctx context.Context, candidates []epochRange) ([]epochRange, error) {
	return r.listLocalRanges(ctx, candidates, false)
}

// listLocalOverlapping returns the time of this collector's uncovered segments that overlap candidates.
func (r *Reader) listLocalOverlapping(ctx context.Context, candidates []epochRange) ([]epochRange, error) {
	return r.listLocalRanges(ctx, candidates, true)
}

func (r *Reader) listLocalRanges(ctx context.Context, candidates []epochRange, isUncovered bool) (ranges []epochRange, _ error) {
	for _, candidate := range candidates {
		entries, err := r.replica.Lookup(candidate.Key.Host, candidate.Span)
		if err != nil {
			return nil, err
		} else if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		var spans []timeline.Range
		for _, entry := range entries {
			if entry.Epoch == candidate.Key.Epoch && (entry.Flags&store.Uncovered != 0) == isUncovered {
				spans = append(spans, entry.Range)
			}
		}
		for _, span := range timeline.MergeRanges(spans) {
			ranges = append(ranges, epochRange{candidate.Key, span})
		}
	}
	return ranges, nil
}
