package query

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/packets/capture"
)

const (
	// maxUploadReordering is how far below a watermark a concurrent upload of the same agent is awaited.
	maxUploadReordering = int64(2 * time.Second)
	// closingLength is how far a watermark can advance during a query.
	closingLength = int64(10 * time.Second)
)

// PendingRange is time that an agent has yet to deliver. It starts at the agent's watermark.
type PendingRange struct {
	Host deployment.HostIndex
	timeline.Range
	// AwaitEnd is the end of the part that is worth waiting for. A read of a tile that ends in it fails with a
	// *PendingError, and a read of a later one lacks the range.
	AwaitEnd int64
	// IsSilent says that the agent has stopped uploading.
	IsSilent bool
	// IsUnavailable says that collectors which do not respond may have received the range.
	IsUnavailable bool
}

// describePart returns the part of p in span, for the host with the given name.
func (p PendingRange) describePart(name string, span timeline.Range) timeline.Missing {
	if p.IsUnavailable {
		return timeline.Missing{Host: name, Range: p.Intersect(span), Reason: timeline.Unavailable, Detail: timeline.SilentCollectorsDetail}
	}
	return timeline.Missing{Host: name, Range: p.Intersect(span), Reason: timeline.NotFlushed}
}

// PendingError ends a computation that should start again once the watermark of Host has reached End.
type PendingError struct {
	Host deployment.HostIndex
	End  int64
}

func (e *PendingError) Error() string {
	return fmt.Sprintf("the capture of host %d has not arrived up to %d", e.Host, e.End)
}

// gap is a range that lacks coverage for a transient reason.
type gap struct {
	host deployment.HostIndex
	timeline.Range
	reason timeline.Reason
}

type hostTile struct {
	host deployment.HostIndex
	tile timeline.Tile
}

// view shows one query fixed coverage, although data arrives while it runs. The pending ranges are absent from the
// start. Any other transient gap, such as a range that no reachable collector holds, stays absent once it is read.
// It is safe for concurrent use.
type view struct {
	site    *deployment.Deployment
	source  capture.Source
	pending [][]PendingRange // by host; nil if there are none
	// firstPending is the earliest tile of each element of pending. It lets most checks end without reading that.
	firstPending []timeline.Tile

	holeCount atomic.Int64 // the length of windows
	mutex     sync.RWMutex
	holes     map[deployment.HostIndex][]gap // the gaps that reads have found outside pending
	windows   map[hostTile]capture.Window    // of the tiles with a hole
	holeOrder []hostTile                     // the keys of windows, in the order of their discovery
	covered   sync.Map                       // the set of the hostTile that hasGaps has found without a gap
}

func newView(site *deployment.Deployment, source capture.Source, pending []PendingRange) *view {
	v := &view{
		site: site, source: source, holes: map[deployment.HostIndex][]gap{}, windows: map[hostTile]capture.Window{},
	}
	if len(pending) > 0 {
		v.pending = make([][]PendingRange, len(site.Hosts))
		v.firstPending = slices.Repeat([]timeline.Tile{math.MaxInt64}, len(site.Hosts))
	}
	for index, next := range pending {
		v.firstPending[next.Host] = min(v.firstPending[next.Host], timeline.TileAt(next.Start))
		if v.pending[next.Host] == nil {
			v.pending[next.Host] = pending[index : index+1 : index+1]
		} else {
			v.pending[next.Host] = append(v.pending[next.Host], next)
		}
	}
	return v
}

func (v *view) listPending(host deployment.HostIndex) []PendingRange {
	if v.pending == nil {
		return nil
	}
	return v.pending[host]
}

func (v *view) overlapsPending(host deployment.HostIndex, span timeline.Range) bool {
	return slices.ContainsFunc(v.listPending(host), func(pending PendingRange) bool { return pending.Overlaps(span) })
}

// checkArrival returns a *PendingError if the first pending tile of span is worth waiting for.
func (v *view) checkArrival(host deployment.HostIndex, span timeline.Range) error {
	for _, pending := range v.listPending(host) {
		part := pending.Intersect(span)
		if end := min(part.End, timeline.TileAt(part.Start).Range().End); !part.IsEmpty() && end <= pending.AwaitEnd {
			return &PendingError{host, end}
		}
	}
	return nil
}

// isInFlight reports whether absent lies so near below an awaited watermark that its upload has merely been overtaken.
func (v *view) isInFlight(host deployment.HostIndex, absent timeline.Missing) bool {
	return absent.Reason == timeline.NotFlushed &&
		slices.ContainsFunc(v.listPending(host), func(pending PendingRange) bool {
			return pending.AwaitEnd > pending.Start && absent.End <= pending.Start &&
				absent.End > pending.Start-maxUploadReordering
		})
}

// readWindow returns what the tap of host captured in tile.
func (v *view) readWindow(ctx context.Context, host deployment.HostIndex, tile timeline.Tile) (capture.Window, error) {
	if err := v.checkArrival(host, tile.Range()); err != nil {
		return capture.Window{}, err
	}
	key := hostTile{host, tile}
	if window, found := v.findWindow(key); found {
		return window, nil
	}
	name := v.site.Hosts[host].Name
	span := tile.Range()
	var masked []timeline.Missing
	for _, pending := range v.listPending(host) {
		// A range that ends within the tile is followed by another agent's data, and is left to the source.
		if pending.Overlaps(span) && pending.End >= span.End {
			masked = append(masked, pending.describePart(name, span))
			span.End = max(span.Start, pending.Start)
		}
	}
	if span.IsEmpty() {
		return capture.Window{Missing: timeline.NormalizeMissing(masked)}, nil
	}
	window, err := v.source.ReadWindow(ctx, name, span)
	if err != nil {
		return capture.Window{}, err
	}
	found := window.Missing
	if slices.ContainsFunc(found, func(absent timeline.Missing) bool { return v.isInFlight(host, absent) }) {
		return capture.Window{}, &PendingError{host, span.End}
	}
	if len(masked) > 0 {
		window.Missing = timeline.NormalizeMissing(slices.Concat(found, masked))
	}
	if timeline.HasTransient(found) {
		return v.recordHoles(key, window, found), nil
	}
	return window, nil
}

func (v *view) findWindow(key hostTile) (window capture.Window, found bool) {
	if v.holeCount.Load() == 0 {
		return window, false
	}
	v.mutex.RLock()
	defer v.mutex.RUnlock()
	window, found = v.windows[key]
	return window, found
}

// recordHoles keeps window, whose source lacked missing. It returns the window of a concurrent read, if that was first.
func (v *view) recordHoles(key hostTile, window capture.Window, missing []timeline.Missing) capture.Window {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if earlier, found := v.windows[key]; found {
		return earlier
	}
	v.windows[key] = window
	v.holeOrder = append(v.holeOrder, key)
	for _, absent := range missing {
		if absent.IsTransient() {
			v.holes[key.host] = append(v.holes[key.host], gap{key.host, absent.Range, absent.Reason})
		}
	}
	v.holes[key.host] = mergeGaps(v.holes[key.host])
	v.holeCount.Add(1)
	return window
}

// hasLaterHole reports whether spans hold a hole that was found after the first holeCount.
func (v *view) hasLaterHole(spans []tileSpan, holeCount int) bool {
	if int(v.holeCount.Load()) == holeCount {
		return false
	}
	v.mutex.RLock()
	defer v.mutex.RUnlock()
	return slices.ContainsFunc(v.holeOrder[holeCount:], func(hole hostTile) bool {
		return slices.ContainsFunc(spans, func(span tileSpan) bool {
			return span.host == hole.host && span.first <= hole.tile && hole.tile <= span.last
		})
	})
}

func (v *view) hasClosedHole(ctx context.Context) bool {
	v.mutex.RLock()
	var first []gap
	for _, holes := range v.holes {
		first = append(first, holes[0])
	}
	v.mutex.RUnlock()
	return slices.ContainsFunc(first, func(hole gap) bool {
		window, err := v.source.ReadWindow(ctx, v.site.Hosts[hole.host].Name,
			timeline.Range{Start: hole.Start, End: hole.Start + 1})
		return err == nil && !timeline.HasTransient(window.Missing)
	})
}

// listGaps returns the gaps in spans of which v knows, in the form of mergeGaps.
func (v *view) listGaps(spans []tileSpan) (gaps []gap) {
	addGap := func(known gap, span tileSpan) {
		known.Range = known.Intersect(span.getRange())
		if !known.IsEmpty() {
			gaps = append(gaps, known)
		}
	}
	for _, span := range spans {
		if v.pending == nil || span.last < v.firstPending[span.host] {
			continue
		}
		for _, pending := range v.pending[span.host] {
			addGap(gap{span.host, pending.Range, pending.describePart("", pending.Range).Reason}, span)
		}
	}
	if v.holeCount.Load() > 0 {
		v.mutex.RLock()
		defer v.mutex.RUnlock()
		for _, span := range spans {
			for _, hole := range v.holes[span.host] {
				addGap(hole, span)
			}
		}
	}
	return mergeGaps(gaps)
}

// hasGaps reports whether exactly gaps are absent from spans, and none of them is worth waiting for. It reads the
// gaps of which v does not know yet.
func (v *view) hasGaps(ctx context.Context, spans []tileSpan, gaps []gap) bool {
	for _, expected := range gaps {
		if v.checkArrival(expected.host, expected.Range) != nil {
			return false
		}
	}
	if slices.Equal(v.listGaps(spans), gaps) {
		return true
	}
	for _, expected := range gaps {
		// Most outdated results lack the start of a range that was pending. Reading that would only confirm it.
		start := timeline.Range{Start: expected.Start, End: expected.Start + 1}
		if v.overlapsPending(expected.host, expected.Range) && !v.overlapsPending(expected.host, start) {
			return false
		}
		for tile := timeline.TileAt(expected.Start); tile.Range().Start < expected.End; tile++ {
			if !v.probeGap(ctx, hostTile{expected.host, tile}) {
				return false
			}
		}
	}
	return slices.Equal(v.listGaps(spans), gaps)
}

// probeGap reports whether key has a transient gap. It reads each tile at most once.
func (v *view) probeGap(ctx context.Context, key hostTile) bool {
	if _, isCovered := v.covered.Load(key); isCovered {
		return false
	}
	window, err := v.readWindow(ctx, key.host, key.tile)
	hasGap := timeline.HasTransient(window.Missing)
	if err == nil && !hasGap {
		v.covered.Store(key, nil)
	}
	return hasGap
}

func (v *view) isClosing(absent gap) bool { return v.isArriving(absent.host, absent.Start) }

// isArriving reports whether instant lies shortly after the watermark of a running agent of host.
func (v *view) isArriving(host deployment.HostIndex, instant int64) bool {
	return slices.ContainsFunc(v.listPending(host), func(pending PendingRange) bool {
		return !pending.IsSilent && pending.Contains(instant) && instant-pending.Start < closingLength
	})
}

// mergeGaps sorts gaps by host and time, and joins those that touch and have one reason. It reuses their memory.
func mergeGaps(gaps []gap) []gap {
	if len(gaps) < 2 {
		return gaps
	}
	slices.SortFunc(gaps, func(a, b gap) int {
		return cmp.Or(cmp.Compare(a.host, b.host), cmp.Compare(a.Start, b.Start), cmp.Compare(a.reason, b.reason))
	})
	merged := gaps[:1]
	for _, next := range gaps[1:] {
		last := &merged[len(merged)-1]
		if last.host == next.host && last.reason == next.reason && next.Start <= last.End {
			last.End = max(last.End, next.End)
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}
