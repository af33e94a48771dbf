package query

import (
	"cmp"
	"context"
	"slices"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/deployment"
)

// maxConcurrentScans limits the selection tasks of one query. It exceeds the core count, since they wait for disks.
const maxConcurrentScans = 32

// CoverageLister is a capture.Source that can list absent ranges without reading packets. The cost of a query then
// follows the captured time in its window, not the length of the window.
type CoverageLister interface {
	// ListUncovered returns some or all of the Window.Missing of span.
	ListUncovered(ctx context.Context, host string, span timeline.Range) ([]timeline.Missing, error)
}

// scan is the part of a selection that one task performs: some tiles of one slot.
type scan struct {
	host deployment.HostIndex
	span timeline.Range
}

func (s scan) countTiles() int64 {
	return int64(timeline.TileAt(s.span.End-1)-timeline.TileAt(s.span.Start)) + 1
}

// scanList is the work of a selection.
type scanList struct {
	scans     []scan // in time order, so that the tiles that are shared between hosts are still cached
	tileCount int64
	length    int64              // of all scans, in nanoseconds
	skipped   []timeline.Missing // the whole tiles without coverage that can hide a match
}

// listScans returns a Refusal if plan would scan more than maxTileCount tiles.
func (s *Session) listScans(ctx context.Context, plan *Plan, maxTileCount int64) (list scanList, err error) {
	uncovered := make([][]timeline.Missing, len(plan.hosts))
	if plan.window.End-plan.window.Start > timeline.SlotLength {
		err = s.runTasks(ctx, len(plan.hosts), maxConcurrentScans, func(ctx context.Context, index int) (err error) {
			uncovered[index], err = s.listUncoveredTiles(ctx, plan.hosts[index], plan.window)
			return s.ignoreUnneededBadFile(ctx, plan, scan{plan.hosts[index], plan.window}, err)
		})
		if err != nil {
			return list, err
		}
	}
	var covered []scan
	for index, host := range plan.hosts {
		var removed []timeline.Range
		for _, absent := range uncovered[index] {
			removed = append(removed, absent.Range)
		}
		for _, span := range timeline.SubtractRanges([]timeline.Range{plan.window}, removed) {
			covered = append(covered, scan{host, span})
			list.length += span.End - span.Start
			list.tileCount += scan{host, span}.countTiles()
		}
		if len(uncovered[index]) > 0 && plan.filter.needsCoverage(host) {
			list.skipped = append(list.skipped, uncovered[index]...)
		}
	}
	if list.tileCount > maxTileCount {
		const tilesPerSecond = 1e9 / timeline.TileLength
		return list, Refusef("the query scans %d host-seconds, above the limit of %d; narrow the window, filter by host, or use search",
			list.tileCount/tilesPerSecond, maxTileCount/tilesPerSecond)
	}
	list.scans = splitScans(covered)
	return list, nil
}

// ignoreUnneededBadFile returns err, the error of a scan that starts with failed, or nil if the host's own capture is invalid there
// and plan does not need its coverage. That capture then counts as absent.
func (s *Session) ignoreUnneededBadFile(ctx context.Context, plan *Plan, failed scan, err error) error {
	if input.IsError(err) && !plan.filter.mayInvolveHost(failed.host) {
		_, ownErr := s.engine.source.ReadWindow(ctx, s.engine.hostNames[failed.host], timeline.TileAt(failed.span.Start).Range())
		if input.IsError(ownErr) {
			return nil
		}
	}
	return err
}

// listUncoveredTiles returns the parts of window that lie in tiles of which host has no capture at all.
func (s *Session) listUncoveredTiles(ctx context.Context, host deployment.HostIndex,
	window timeline.Range) (uncovered []timeline.Missing, err error) {
	name := s.engine.hostNames[host]
	var absent []timeline.Missing
	if lister, canList := s.engine.source.(CoverageLister); canList {
		if absent, err = lister.ListUncovered(ctx, name, window.Widen(timeline.TileLength)); err != nil {
			return nil, err
		}
	}
	absent = slices.DeleteFunc(slices.Clone(absent), func(missing timeline.Missing) bool {
		return missing.Reason != timeline.NotCaptured && missing.Reason != timeline.Expired && missing.Reason != timeline.NotFlushed
	})
	for _, pending := range s.view.listPending(host) {
		span := timeline.Range{Start: max(pending.Start, pending.AwaitEnd), End: pending.End}
		absent = append(absent, pending.describePart(name, span.Intersect(window.Widen(timeline.TileLength))))
	}
	for _, missing := range absent {
		tiles := timeline.Range{
			Start: timeline.TileAt(missing.Start - 1).Range().End, End: timeline.TileAt(missing.End).Range().Start,
		}
		if part := tiles.Intersect(window); !missing.IsEmpty() && !part.IsEmpty() {
			missing.Range = part
			uncovered = append(uncovered, missing)
		}
	}
	return uncovered, nil
}

// splitScans cuts covered at the ends of slots, and sorts the parts by slot.
func splitScans(covered []scan) (scans []scan) {
	for _, whole := range covered {
		for slot := timeline.SlotAt(whole.span.Start); slot.Range().Start < whole.span.End; slot++ {
			scans = append(scans, scan{whole.host, slot.Range().Intersect(whole.span)})
		}
	}
	slices.SortStableFunc(scans, func(a, b scan) int {
		return cmp.Compare(timeline.SlotAt(a.span.Start), timeline.SlotAt(b.span.Start))
	})
	return scans
}
