package export

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"kilntrace/internal/capture"
	"kilntrace/internal/input"
	"kilntrace/internal/timeline"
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

	mutex sync.Mutex
	tiles map[tileKey]func() (capture.Window, error)
}

func newRecorder(ctx context.Context, upstream capture.Source) *recorder {
	return &recorder{ctx: ctx, upstream: upstream, tiles: map[tileKey]func() (capture.Window, error){}}
}

// ReadWindow implements capture.Source.
func (r *recorder) ReadWindow(_ context.Context, host string, span timeline.Range) (capture.Window, error) {
	var combined hostCapture
	for tile := timeline.TileAt(span.Start); tile.Range().Start < span.End; tile++ {
		if err := r.appendTile(&combined, tileKey{host, tile}); err != nil {
			return capture.Window{}, err
		}
	}
	combined.normalize()
	return combined.clipWindow(host, span), nil
}

func (r *recorder) appendTile(target *hostCapture, key tileKey) error {
	r.mutex.Lock()
	readTile, found := r.tiles[key]
	if !found {
		readTile = sync.OnceValues(func() (capture.Window, error) { return r.fetchTile(key) })
		r.tiles[key] = readTile
	}
	r.mutex.Unlock()
	window, err := readTile()
	target.ranges = append(target.ranges, key.tile.Range())
	target.Packets = append(target.Packets, window.Packets...)
	target.Drops = append(target.Drops, window.Drops...)
	target.Missing = append(target.Missing, window.Missing...)
	return err
}

func (r *recorder) fetchTile(key tileKey) (capture.Window, error) {
	window, err := r.upstream.ReadWindow(r.ctx, key.host, key.tile.Range())
	size := tileOverhead
	for _, packet := range window.Packets {
		size += packetOverhead + len(packet.Data)
	}
	return window, cmp.Or(err, r.budget.consumeBytes(size))
}

// takeSnapshot returns every tile that was read.
func (r *recorder) takeSnapshot() (snapshot, error) {
	r.mutex.Lock()
	keys := slices.SortedFunc(maps.Keys(r.tiles), func(a, b tileKey) int { return cmp.Compare(a.tile, b.tile) })
	r.mutex.Unlock()
	result := snapshot{}
	for _, key := range keys {
		result[key.host] = cmp.Or(result[key.host], &hostCapture{})
		if err := r.appendTile(result[key.host], key); err != nil {
			return nil, err
		}
	}
	for _, captured := range result {
		captured.normalize()
	}
	return result, nil
}

// snapshot is a capture.Source in memory, by host.
type snapshot map[string]*hostCapture

// ReadWindow implements capture.Source.
func (s snapshot) ReadWindow(_ context.Context, host string, span timeline.Range) (capture.Window, error) {
	return cmp.Or(s[host], &hostCapture{}).clipWindow(host, span), nil
}

// hostCapture is what a source returned for some ranges of one host.
type hostCapture struct {
	capture.Window
	ranges []timeline.Range
}

// normalize removes the traces of tile boundaries.
func (h *hostCapture) normalize() {
	h.ranges = timeline.MergeRanges(h.ranges)
	h.Missing = timeline.NormalizeMissing(h.Missing)
	slices.SortFunc(h.Drops, func(a, b capture.Drop) int {
		return cmp.Or(cmp.Compare(a.Start, b.Start), cmp.Compare(a.End, b.End), cmp.Compare(a.Count, b.Count))
	})
	h.Drops = slices.Compact(h.Drops)
}

// clipWindow returns the part of h in span. Time outside h.ranges is unavailable.
func (h *hostCapture) clipWindow(host string, span timeline.Range) capture.Window {
	window := h.Clip(span)
	for _, absent := range timeline.SubtractRanges([]timeline.Range{span}, h.ranges) {
		window.Missing = append(window.Missing, timeline.Missing{Host: host, Range: absent, Reason: timeline.Unavailable})
	}
	window.Missing = timeline.NormalizeMissing(window.Missing)
	return window
}
