package stitch

import (
	"context"
	"iter"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

const (
	// maxScanBatch limits the tiles that a scan reads at once. A scan starts with one, since most end there.
	maxScanBatch = 32
	// maxUncapturedTiles is the length of the hole at which a scan takes the captures to begin.
	maxUncapturedTiles = 40
	// scanDeadlineMargin is how long before the query's deadline a scan gives up, so that the answer is not refused.
	scanDeadlineMargin = 6 * time.Second
)

// NotSearched is the reason of a range that a search for another request could not reach before the query's deadline.
const NotSearched timeline.Reason = "not_searched"

// history implements resource.History. The Source of its Executor must implement infer.Observations.
type history struct {
	ctx      context.Context
	stitcher *Stitcher
	host     deployment.HostIndex
	// scanned is the range that the scan has covered, and holes lists what the host's tap lacks in it.
	scanned timeline.Range
	holes   []timeline.Missing
	// missing lists the absent coverage that makes the answer partial. A range that was never captured does not,
	// since no repetition of the query can change the result.
	missing []timeline.Missing
}

// scannedTile is what a scan keeps of one tile.
type scannedTile struct {
	events  []wire.Event
	holes   []timeline.Missing
	missing []timeline.Missing
}

func (h *history) addMissing(missing []timeline.Missing) {
	for _, absent := range missing {
		if absent.Reason != timeline.NotCaptured {
			h.missing = append(h.missing, absent)
		}
	}
}

// ScanBackward implements resource.History.
func (h *history) ScanBackward(start *int64, end int64, accept func(*wire.Event) bool) iter.Seq2[*wire.Event, error] {
	return func(yield func(*wire.Event, error) bool) {
		timeLimit, cancel := shortenDeadline(h.ctx)
		defer cancel()
		h.scanned = timeline.Range{Start: end, End: end}
		var batch []scannedTile
		uncapturedCount := 0
		for tile, readCount := timeline.TileAt(end-1), 0; tile.Range().End > *start && uncapturedCount < maxUncapturedTiles; tile-- {
			if len(batch) == 0 {
				if readCount >= maxScanBatch && timeLimit.Err() != nil {
					h.addUnsearched(timeline.Range{Start: *start, End: tile.Range().End})
					return
				}
				var err error
				count := min(readCount/2+1, maxScanBatch, int(tile-timeline.TileAt(*start))+1)
				if batch, err = h.readTiles(tile, count, accept); err != nil {
					yield(nil, err)
					return
				}
				readCount += count
			}
			current := batch[0]
			batch = batch[1:]
			h.addMissing(current.missing)
			h.holes = append(h.holes, current.holes...)
			if slices.ContainsFunc(current.holes, func(hole timeline.Missing) bool { return hole.Range == tile.Range() }) {
				uncapturedCount++
			} else {
				h.scanned.Start, uncapturedCount = max(tile.Range().Start, *start), 0
			}
			for index := range slices.Backward(current.events) {
				if event := &current.events[index]; event.Time < *start || event.Time < end && !yield(event, nil) {
					return
				}
			}
		}
	}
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
				tiles[index] = scannedTile{holes: observation.TapMissing, missing: observation.Missing}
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

// FindRun implements resource.History.
func (h *history) FindRun(event *wire.Event) (*infer.Run, error) {
	match, err := h.findMatch(NewProbe(h.host, event))
	return match.Run, err
}

func (h *history) findMatch(probe Probe) (Match, error) {
	match, err := h.stitcher.source.FindRun(h.ctx, probe)
	h.addMissing(slices.Concat(match.Missing, match.SearchMissing))
	return match, err
}

// listHoles returns what the host's tap lacks between start and the end of the scan.
func (h *history) listHoles(start int64) []timeline.Missing {
	var holes []timeline.Missing
	for _, hole := range h.holes {
		if hole.Range = hole.Intersect(timeline.Range{Start: start, End: h.scanned.End}); !hole.IsEmpty() {
			holes = append(holes, hole)
		}
	}
	return timeline.NormalizeMissing(holes)
}
