package stitch

import (
	"context"
	"iter"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer"
	"kilntrace/internal/engine/stitch/resource"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

const (
	// maxScanBatch limits the tiles that a scan reads at once. A scan starts with one, since most end there.
	maxScanBatch = 32
	// minUnindexedTiles is the number of tiles that a scan reads before any lock index.
	minUnindexedTiles = 4
	// maxUncapturedTiles is the length of the hole at which a scan takes the captures to begin.
	maxUncapturedTiles = 40
	// scanDeadlineMargin is how long before the query's deadline a scan stops, so that the answer is not refused.
	scanDeadlineMargin = 6 * time.Second
)

// NotSearched is the reason of a range that a search for another request could not reach before the query's deadline.
const NotSearched timeline.Reason = "not_searched"

// history implements resource.History. The Source of its Executor must implement infer.Observations.
type history struct {
	ctx      context.Context
	stitcher *Stitcher
	host     deployment.HostIndex
	// scanned is the range that the scans have covered, up to the end of the first, and holes lists what the host's tap lacks in it.
	scanned timeline.Range
	holes   []timeline.Missing
	// missing lists the absent coverage that makes the answer partial. Time outside the host's capture does not.
	missing []timeline.Missing
	// others holds the results of OpenHost.
	others        []*history
	hasPassedLoss bool
	// upcoming holds the events of the current tile that the scan has yet to pass, and lookupCount counts the calls of FindRun.
	upcoming    []wire.Event
	lookupCount int
}

// HasPassedLoss implements resource.History.
func (h *history) HasPassedLoss() bool { return h.hasPassedLoss }

// OpenHost implements resource.History.
func (h *history) OpenHost(host deployment.HostIndex) resource.History {
	other := &history{ctx: h.ctx, stitcher: h.stitcher, host: host}
	h.others = append(h.others, other)
	return other
}

// scannedTile is what a scan keeps of one tile.
type scannedTile struct {
	events     []wire.Event
	lostInputs []wire.LostInput // see Site.listLostLockInputs
	holes      []timeline.Missing
	missing    []timeline.Missing
}

func makesPartial(absent timeline.Missing) bool { return !absent.IsOutsideCapture() }

func (h *history) addMissing(missing []timeline.Missing) {
	for _, absent := range missing {
		if makesPartial(absent) {
			h.missing = append(h.missing, absent)
		}
	}
}

// scan is one call of history.ScanBackward.
type scan struct {
	*history
	start *int64
	end   int64
	// lossTime is the latest time before end at which a lost input of the tiles that were read can have arrived, or 0.
	lossTime int64
	accept   func(*wire.Event) bool
	slots    *slotFilter // nil unless the scan is for a lock
	// tile is the next one, and batch holds it and earlier ones that are already read.
	tile  timeline.Tile
	batch []scannedTile
	// uncapturedCount is the number of consecutive tiles after tile that have no capture.
	readCount, uncapturedCount int
}

// ScanBackward implements resource.History.
func (h *history) ScanBackward(start *int64, end int64, filter resource.Filter) iter.Seq2[*wire.Event, error] {
	return func(yield func(*wire.Event, error) bool) {
		timeLimit, cancel := shortenDeadline(h.ctx)
		defer cancel()
		if h.scanned.IsEmpty() {
			h.scanned = timeline.Range{Start: end, End: end}
		}
		s := &scan{history: h, start: start, end: end, tile: timeline.TileAt(end - 1)}
		isLoss := func(event *wire.Event) bool {
			return filter.TracksLoss && h.stitcher.site.resources.MayBeLostLockUse(event)
		}
		s.accept = func(event *wire.Event) bool { return isLoss(event) || filter.Accept(event) }
		if len(filter.Locks) > 0 && h.stitcher.site.resources.HasLocks(h.host) { // the indexes of other hosts list no locks
			s.slots = &slotFilter{history: h, locks: filter.Locks, endSlot: timeline.SlotAt(end - 1)}
		}
		for s.tile.Range().End > *start && s.uncapturedCount < maxUncapturedTiles {
			if len(s.batch) == 0 && s.readCount >= maxScanBatch && timeLimit.Err() != nil {
				h.addUnsearched(timeline.Range{Start: *start, End: s.tile.Range().End})
				return
			}
			events, err := s.readNextTile()
			if err != nil {
				yield(nil, err)
				return
			}
			for index := range slices.Backward(events) {
				event := &events[index]
				h.upcoming = events[:index]
				h.hasPassedLoss = h.hasPassedLoss || filter.TracksLoss && event.Time < s.lossTime
				if event.Time < *start || event.Time < end && filter.Accept(event) && !yield(event, nil) {
					return
				}
				h.hasPassedLoss = h.hasPassedLoss || event.Time < end && isLoss(event)
			}
		}
	}
}

// readNextTile returns the accepted events of the next tile, or skips its slot.
func (s *scan) readNextTile() ([]wire.Event, error) {
	if len(s.batch) == 0 {
		hasSkipped, err := s.skipSlot()
		if hasSkipped || err != nil {
			return nil, err
		}
		if err := s.readBatch(); err != nil {
			return nil, err
		}
	}
	current := s.batch[0]
	span := s.tile.Range()
	s.batch, s.tile = s.batch[1:], s.tile-1
	s.addMissing(current.missing)
	s.holes = append(s.holes, current.holes...)
	for _, input := range current.lostInputs {
		if input.Start < s.end-1 {
			s.lossTime = max(s.lossTime, span.Start, min(input.End, s.end)-1) // a lock index knows only its tile
		}
	}
	if slices.ContainsFunc(current.holes, func(hole timeline.Missing) bool { return hole.Range == span }) {
		s.uncapturedCount++
	} else {
		s.scanned.Start, s.uncapturedCount = min(s.scanned.Start, max(span.Start, *s.start)), 0
	}
	return current.events, nil
}

// skipSlot passes over the rest of the current slot, if its lock index permits that.
func (s *scan) skipSlot() (hasSkipped bool, err error) {
	if s.slots == nil || s.readCount < minUnindexedTiles {
		return false, nil
	}
	slot := timeline.SlotAt(s.tile.Range().Start)
	hasSkipped, err = s.slots.skipsSlot(slot, timeline.SlotAt(*s.start))
	if hasSkipped {
		s.tile = timeline.TileAt(slot.Range().Start) - 1
		s.uncapturedCount = 0
		s.scanned.Start = min(s.scanned.Start, max(slot.Range().Start, *s.start))
	}
	return hasSkipped, err
}

func (s *scan) readBatch() (err error) {
	first := timeline.TileAt(*s.start)
	if s.slots != nil && s.slots.hasIndex {
		first = max(first, timeline.TileAt(timeline.SlotAt(s.tile.Range().Start).Range().Start))
	}
	tileCount := min(s.readCount/2+1, maxScanBatch, int(s.tile-first)+1)
	s.readCount += tileCount
	s.batch, err = s.readTiles(s.tile, tileCount, s.accept)
	return err
}

func shortenDeadline(ctx context.Context) (context.Context, context.CancelFunc) {
	if deadline, found := ctx.Deadline(); found {
		return context.WithDeadline(ctx, deadline.Add(-scanDeadlineMargin))
	}
	return context.WithCancel(ctx)
}

func (h *history) addUnsearched(span timeline.Range) {
	h.missing = append(h.missing, timeline.Missing{
		Host: h.stitcher.site.deployment.Hosts[h.host].Name, Range: span, Reason: NotSearched,
		Detail: "the search for the request behind a failure did not reach it in time",
	})
}

// readTiles reads count tiles from last backward, concurrently.
func (h *history) readTiles(last timeline.Tile, count int, accept func(*wire.Event) bool) ([]scannedTile, error) {
	tiles := make([]scannedTile, count)
	var readers errgroup.Group
	for index := range tiles {
		readers.Go(func() error {
			return h.stitcher.executor.RunLookups(h.ctx, h.host, func(source Source) error {
				observation, err := source.(infer.Observations).ReadObservation(last-timeline.Tile(index), true)
				if err != nil {
					return err
				}
				tiles[index] = scannedTile{holes: observation.TapMissing, missing: observation.Missing, lostInputs: h.stitcher.site.listLostLockInputs(observation)}
				for position := range observation.Events {
					if event := &observation.Events[position]; accept(event) {
						tiles[index].events = append(tiles[index].events, *event)
					}
				}
				return nil
			})
		})
	}
	return tiles, readers.Wait()
}

func (h *history) findMatch(probe Probe) (Match, error) {
	probe.OmitsMismatches = true
	match, err := h.stitcher.source.FindRun(h.ctx, probe)
	h.addMatchMissing(match)
	return match, err
}

func (h *history) addMatchMissing(match Match) {
	h.addMissing(match.Missing)
	h.addMissing(match.SearchMissing)
}

// listHoles returns what the taps of the host and of h.others lack between start and the end of the scan.
func (h *history) listHoles(start int64) []timeline.Missing {
	var holes []timeline.Missing
	for _, other := range h.others {
		holes = append(holes, other.listHoles(start)...)
	}
	for _, hole := range h.holes {
		hole.Range = hole.Intersect(timeline.Range{Start: start, End: h.scanned.End})
		if !hole.IsEmpty() {
			holes = append(holes, hole)
		}
	}
	return timeline.NormalizeMissing(holes)
}
