package export

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/query"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/packet"
)

const (
	// MaxCaptureSize limits the captures of one export, in bytes of memory.
	MaxCaptureSize = 2 << 30

	packetOverhead = 48
	tileOverhead   = 256
)

// sizeBudget counts bytes against MaxCaptureSize.
type sizeBudget struct{ usedSize atomic.Int64 }

func (b *sizeBudget) consumeBytes(size int) error {
	if b.usedSize.Add(int64(size)) > MaxCaptureSize {
		return input.Errorf("the captures exceed the export limit of %d bytes; narrow the query", MaxCaptureSize)
	}
	return nil
}

type tileKey struct {
	host string
	tile timeline.Tile
}

// recorder is a capture.Source that reads each tile of its upstream once and keeps it. Whatever a cluster
// receives meanwhile, everything computed from a recorder therefore agrees with its snapshot.
type recorder struct {
	ctx      context.Context // of the whole export: a tile outlives the read that first requested it
	upstream capture.Source
	budget   sizeBudget

	mutex     sync.Mutex
	tiles     map[tileKey]func() (hostCapture, error)
	uncovered []timeline.Missing // the results of ListUncovered
	// unflushed holds, by host, the whole tiles that ListUncovered has returned as not flushed. They stay so.
	unflushed map[string][]timeline.Range
}

func newRecorder(ctx context.Context, upstream capture.Source) *recorder {
	return &recorder{ctx: ctx, upstream: upstream, tiles: map[tileKey]func() (hostCapture, error){}, unflushed: map[string][]timeline.Range{}}
}

// ReadWindow implements capture.Source.
func (r *recorder) ReadWindow(_ context.Context, host string, span timeline.Range) (capture.Window, error) {
	var combined hostCapture
	for tile := timeline.TileAt(span.Start); tile.Range().Start < span.End; tile++ {
		if err := r.appendTile(&combined, tileKey{host, tile}); err != nil {
			return capture.Window{}, err
		}
	}
	combined.mergeTiles()
	return combined.clipWindow(host, span), nil
}

// ListUncovered implements query.CoverageLister, so that a long window does not read every tile without a capture.
func (r *recorder) ListUncovered(ctx context.Context, host string, span timeline.Range) ([]timeline.Missing, error) {
	lister, isLister := r.upstream.(query.CoverageLister)
	if !isLister {
		return nil, nil
	}
	uncovered, err := lister.ListUncovered(ctx, host, span)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	uncovered = slices.DeleteFunc(slices.Clone(uncovered), func(missing timeline.Missing) bool {
		if isLongUnflushed(missing) {
			r.addUnflushed(host, missing.Range)
		}
		return missing.Reason == timeline.NotFlushed
	})
	uncovered = append(uncovered, r.listUnflushed(host, span)...)
	r.uncovered = append(r.uncovered, uncovered...)
	return uncovered, err
}

// isLongUnflushed reports whether missing is so much unflushed time that its tiles should not be read one by one.
func isLongUnflushed(missing timeline.Missing) bool {
	return missing.Reason == timeline.NotFlushed && missing.End-missing.Start >= int64(time.Minute)
}

// addUnflushed adds the whole tiles of span that have not been read to unflushed. It requires the mutex.
func (r *recorder) addUnflushed(host string, span timeline.Range) {
	var read []timeline.Range
	for key := range r.tiles {
		if key.host == host {
			read = append(read, key.tile.Range())
		}
	}
	tiles := timeline.Range{Start: timeline.TileAt(span.Start - 1).Range().End, End: timeline.TileAt(span.End).Range().Start}
	r.unflushed[host] = timeline.MergeRanges(append(r.unflushed[host], timeline.SubtractRanges([]timeline.Range{tiles}, read)...))
}

// listUnflushed requires the mutex.
func (r *recorder) listUnflushed(host string, span timeline.Range) (missing []timeline.Missing) {
	for _, unflushed := range r.unflushed[host] {
		if part := unflushed.Intersect(span); !part.IsEmpty() {
			missing = append(missing, timeline.Missing{Host: host, Range: part, Reason: timeline.NotFlushed})
		}
	}
	return missing
}

func (r *recorder) appendTile(target *hostCapture, key tileKey) error {
	r.mutex.Lock()
	readTile, found := r.tiles[key]
	if !found {
		unflushed := r.listUnflushed(key.host, key.tile.Range())
		readTile = sync.OnceValues(func() (hostCapture, error) {
			if unflushed != nil {
				return hostCapture{Missing: unflushed}, nil
			}
			return r.fetchTile(key)
		})
		r.tiles[key] = readTile
	}
	r.mutex.Unlock()
	tile, err := readTile()
	target.ranges = append(target.ranges, key.tile.Range())
	target.frames = append(target.frames, tile.frames...)
	target.Drops = append(target.Drops, tile.Drops...)
	target.Missing = append(target.Missing, tile.Missing...)
	return err
}

func (r *recorder) fetchTile(key tileKey) (hostCapture, error) {
	window, windowErr := r.upstream.ReadWindow(r.ctx, key.host, key.tile.Range())
	frames, framesErr := window.ReadFrames()
	size := tileOverhead
	for _, frame := range frames {
		size += packetOverhead + len(frame.Data)
	}
	return hostCapture{frames: frames, Drops: window.Drops, Missing: window.Missing},
		cmp.Or(windowErr, framesErr, r.budget.consumeBytes(size))
}

// takeSnapshot returns every tile that was read.
func (r *recorder) takeSnapshot() (snapshot, error) {
	r.mutex.Lock()
	keys := slices.SortedFunc(maps.Keys(r.tiles), func(a, b tileKey) int { return cmp.Compare(a.tile, b.tile) })
	result := snapshot{}
	for _, missing := range r.uncovered {
		captured := cmp.Or(result[missing.Host], &hostCapture{})
		captured.ranges = append(captured.ranges, missing.Range)
		captured.Missing = append(captured.Missing, missing)
		result[missing.Host] = captured
	}
	r.mutex.Unlock()
	for _, key := range keys {
		result[key.host] = cmp.Or(result[key.host], &hostCapture{})
		if err := r.appendTile(result[key.host], key); err != nil {
			return nil, err
		}
	}
	for _, captured := range result {
		captured.mergeTiles()
	}
	return result, nil
}

// snapshot is a capture.Source in memory, by host.
type snapshot map[string]*hostCapture

// ReadWindow implements capture.Source.
func (s snapshot) ReadWindow(_ context.Context, host string, span timeline.Range) (capture.Window, error) {
	return cmp.Or(s[host], &hostCapture{}).clipWindow(host, span), nil
}

// ListUncovered implements query.CoverageLister.
func (s snapshot) ListUncovered(_ context.Context, host string, span timeline.Range) ([]timeline.Missing, error) {
	missing := capture.Window{Missing: cmp.Or(s[host], &hostCapture{}).Missing}.Clip(span).Missing
	return slices.DeleteFunc(missing, func(absent timeline.Missing) bool {
		return absent.Reason != timeline.NotCaptured && absent.Reason != timeline.Expired && !isLongUnflushed(absent)
	}), nil
}

// hostCapture is what a source returned for some ranges of one host.
type hostCapture struct {
	frames  packet.Frames
	Drops   []capture.Drop
	Missing []timeline.Missing
	ranges  []timeline.Range
	omitted []omittedFrames // sorted
}

// mergeTiles removes the splits at tile boundaries.
func (h *hostCapture) mergeTiles() {
	h.ranges = timeline.MergeRanges(h.ranges)
	h.Missing = timeline.NormalizeMissing(h.Missing)
	slices.SortFunc(h.Drops, func(a, b capture.Drop) int {
		return cmp.Or(cmp.Compare(a.Start, b.Start), cmp.Compare(a.End, b.End), cmp.Compare(a.Count, b.Count))
	})
	h.Drops = slices.Compact(h.Drops)
}

// clipWindow returns the part of h in span. Time outside h.ranges is unavailable.
func (h *hostCapture) clipWindow(host string, span timeline.Range) capture.Window {
	window := capture.Window{Frames: h.listFrames(span), Drops: h.Drops, Missing: h.Missing}.Clip(span)
	for _, absent := range timeline.SubtractRanges([]timeline.Range{span}, h.ranges) {
		window.Missing = append(window.Missing, timeline.Missing{Host: host, Range: absent, Reason: timeline.Unavailable})
	}
	window.Missing = timeline.NormalizeMissing(window.Missing)
	return window
}
