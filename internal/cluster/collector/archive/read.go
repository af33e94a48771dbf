package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/store"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/packets/segment"
)

const (
	queryCacheSize = 128 << 20
	// queryTimeout limits one request of a query.
	queryTimeout = 2 * time.Second
	// maxWindowSize is the size of the segments at which a read stops. It exceeds the size at which its caller refuses it.
	maxWindowSize = 129 << 20
)

// The details of timeline.Unavailable.
const (
	outageDetail   = "it is in the archive, which this collector cannot read; see its log"
	damageDetail   = "it is in the archive, but its object is absent or corrupt"
	noBucketDetail = "it is in the archive, but this collector was started without --archive"
)

// segmentSearch finds the segments of one epoch that cover some time within one period.
type segmentSearch struct {
	host      string
	epoch     uint64
	remaining []timeline.Range
	// takeSegment is called with each segment and the parts of remaining that it covers. If it returns false, no more blocks are read.
	takeSegment func(data []byte, parts []timeline.Range) bool
}

// findSegments reduces search.remaining. It returns an error if time remains, unless takeSegment has ended the search.
func (r *objectReader) findSegments(ctx context.Context, period catalog.Period, search *segmentSearch) error {
	continues := true
	err := r.visitPeriod(ctx, catalog.GetPeriod(search.remaining[0].Start).Start, period, itemVisitor{
		host: store.HashHost(search.host),
		isNeeded: func(span timeline.Range) bool {
			return continues && slices.ContainsFunc(search.remaining, span.Overlaps)
		},
		visitItem: func(kind byte, data []byte) {
			if kind != segmentItem {
				return
			}
			header, err := segment.ParseHeader(data)
			if err != nil || header.Host != search.host || header.Epoch != search.epoch || header.Uncovered ||
				!slices.ContainsFunc(search.remaining, header.Range.Overlaps) {
				return
			}
			remaining := timeline.SubtractRanges(search.remaining, []timeline.Range{header.Range})
			continues = search.takeSegment(data, timeline.SubtractRanges(search.remaining, remaining))
			search.remaining = remaining
		},
	})
	if len(search.remaining) == 0 || !continues {
		return nil
	}
	return cmp.Or(err, fmt.Errorf("no object has %v of host %q: %w", search.remaining[0], search.host, ErrDamaged))
}

// ReadWindow returns ranges of a host, which are archived in state. What it cannot read is timeline.Unavailable.
func (s *Service) ReadWindow(ctx context.Context, state *catalog.State, name string, ranges []timeline.Range) (window api.EncodedWindow) {
	addMissing := func(parts []timeline.Range, reason timeline.Reason, detail string) {
		for _, part := range parts {
			window.Missing = append(window.Missing, timeline.Missing{Host: name, Range: part, Reason: reason, Detail: detail})
		}
	}
	size := 0
	takeSegment := func(data []byte, parts []timeline.Range) bool {
		for _, part := range parts {
			window.Pieces = append(window.Pieces, api.Piece{Range: part, Segment: len(window.Segments)})
		}
		// A copy lets the block leave the memory with the cache.
		window.Segments, size = append(window.Segments, slices.Clone(data)), size+len(data)
		return size < maxWindowSize
	}
	host := state.Hosts[name]
	captured := timeline.SubtractRanges(ranges, host.Downtime)
	addMissing(timeline.SubtractRanges(ranges, captured), timeline.NotCaptured, "")
	if s.Bucket == nil {
		addMissing(captured, timeline.Unavailable, noBucketDetail)
		return window
	}
	for _, part := range catalog.SplitByPeriod(captured...) {
		for _, owner := range host.ClipSpans(part) {
			search := segmentSearch{name, owner.Epoch, []timeline.Range{owner.Range}, takeSegment}
			detail := outageDetail
			if size < maxWindowSize {
				err := s.reader.findSegments(ctx, state.GetArchive().Periods[catalog.GetPeriod(part.Start).Start], &search)
				if s.recordError(ctx, readOperation, err) && errors.Is(err, ErrDamaged) {
					detail = damageDetail
				}
			}
			addMissing(search.remaining, timeline.Unavailable, detail)
		}
	}
	return window
}

// FetchRecord reports whether the time of a derived record of host is evicted, and then returns the record, or nil.
func (s *Service) FetchRecord(ctx context.Context, host string, key store.Key) (record []byte, isEvicted bool) {
	state, start := s.cluster.GetState(), catalog.GetPeriod(key.Start).Start
	if s.Bucket == nil || state.Archive == nil {
		return nil, false
	}
	period, found := state.Archive.Periods[start]
	if !found || !hasEvicted(state, host, key.Range) {
		return nil, false
	}
	_ = s.reader.visitPeriod(ctx, start, period, itemVisitor{ // an unreadable record is recomputed, and that read reports the error
		host:     key.Host,
		isNeeded: func(span timeline.Range) bool { return record == nil && span.Overlaps(key.Range) },
		visitItem: func(kind byte, data []byte) {
			if kind == recordItem && len(data) >= store.KeySize && store.DecodeKey(data) == key {
				record = slices.Clone(data[store.KeySize:])
			}
		},
	})
	return record, true
}

// hasEvicted reports whether a host has evicted time in span, or for query.SiteName, whether any has.
func hasEvicted(state *catalog.State, name string, span timeline.Range) bool {
	if name != query.SiteName {
		return slices.ContainsFunc(state.Hosts[name].Evicted, span.Overlaps)
	}
	for _, host := range state.Hosts {
		if slices.ContainsFunc(host.Evicted, span.Overlaps) {
			return true
		}
	}
	return false
}
