// Package runcache keeps the finished runs of solved tiles on disk, so that a query can look an event up
// instead of decoding and solving its tile. The cache may lose any tile at any time, and starts empty.
package runcache

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/klauspost/compress/zstd"

	"kilntrace/internal/base/cache"
	"kilntrace/internal/base/fileutil"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/deployment"
)

const (
	// diskDivisor is the size of the disk divided by that of the default cache, and by that of the free space
	// which the cache leaves to segments.
	diskDivisor    = 20
	maxDefaultSize = 32 << 30
	// memorySize is the size in bytes of the decompressed tiles that stay in memory.
	memorySize = 96 << 20
)

// ErrDiskFull says that the cache has released its space, since the disk is nearly full.
var ErrDiskFull = errors.New("the disk is too full for the run cache")

// Key identifies a Tile.
type Key struct {
	ModelVersion string
	Host         deployment.HostIndex
	Tile         timeline.Tile
}

// Validity says for which queries a Tile holds.
type Validity struct {
	// IsComplete says that the tile depends on no absent coverage. Otherwise it is valid only in
	// CoverageGeneration.
	IsComplete         bool
	CoverageGeneration uint64
	// RetryAt is zero, or the time from which the events that awaited later coverage can be resolved.
	RetryAt time.Time
}

// Cache holds the most recently added tiles. It is safe for concurrent use.
type Cache struct {
	ring        ring
	tiles       *cache.Cache[*record, *Tile]
	encoder     *zstd.Encoder
	decoder     *zstd.Decoder
	isSuspended bool // used only by Maintain
}

// Create returns an empty Cache in the file at path, which grows to at most size bytes. A size of 0 selects
// a share of the disk.
func Create(path string, size int64) (*Cache, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	share, _, err := measureDisk(path)
	if err != nil {
		return nil, err
	}
	if size == 0 {
		size = share
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return nil, err
	}
	c := &Cache{ring: ring{file: file, capacity: size, records: map[Key]*record{}}, tiles: cache.New[*record, *Tile](memorySize)}
	// Neither constructor fails with constant options.
	c.encoder, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false), zstd.WithWindowSize(1<<17))
	c.decoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(0))
	return c, nil
}

// measureDisk returns the default cache size for the file system of path, and its free space, in bytes.
func measureDisk(path string) (share, available int64, err error) {
	available, total, err := fileutil.Directory(filepath.Dir(path)).GetCapacity()
	return min(total/diskDivisor, maxDefaultSize), available, err
}

// Close releases the cache's disk space.
func (c *Cache) Close() error { return errors.Join(c.ring.expireRecords(0), c.ring.file.Close()) }

// Maintain evicts the tiles that were added more than retention ago. If segments may soon need the cache's
// space, it empties the cache, and returns ErrDiskFull until all of it fits again. Calls must not overlap.
func (c *Cache) Maintain(retention time.Duration) error {
	required, available, err := measureDisk(c.ring.file.Name())
	if err != nil {
		return err
	}
	if c.isSuspended {
		required += c.ring.capacity
	}
	if c.isSuspended = available < required; c.isSuspended {
		return errors.Join(ErrDiskFull, c.ring.expireRecords(0))
	}
	return c.ring.expireRecords(retention)
}

// AddTile stores the tile of builder, which must not be used afterwards.
func (c *Cache) AddTile(key Key, validity Validity, builder *Builder) error {
	data := builder.encodeTile()
	builder.tile = nil
	defer buffers.Put(&data)
	return c.ring.writeRecord(key, validity, c.encoder.EncodeAll(data, make([]byte, 0, len(data)/3)))
}

func (c *Cache) findRecord(key Key, coverageGeneration uint64) *record {
	if found := c.ring.findRecord(key); found != nil && (found.validity.IsComplete || found.validity.CoverageGeneration == coverageGeneration) {
		return found
	}
	return nil
}

// HasTile reports whether FindTile would probably succeed. It does not read the disk.
func (c *Cache) HasTile(key Key, coverageGeneration uint64) bool {
	return c.findRecord(key, coverageGeneration) != nil
}

// FindValidity is HasTile, and also returns the validity of the tile.
func (c *Cache) FindValidity(key Key, coverageGeneration uint64) (validity Validity, found bool) {
	if stored := c.findRecord(key, coverageGeneration); stored != nil {
		return stored.validity, true
	}
	return validity, false
}

// FindTile returns the tile of key that is valid in coverageGeneration, or nil.
func (c *Cache) FindTile(ctx context.Context, key Key, coverageGeneration uint64) *Tile {
	stored := c.findRecord(key, coverageGeneration)
	if stored == nil {
		return nil
	}
	tile, _ := c.tiles.Load(ctx, stored, func(*Tile) bool { return true }, func() (*Tile, bool, error) { // an error is a miss
		data, err := c.ring.readRecord(stored)
		if err == nil {
			data, err = c.decoder.DecodeAll(data, nil)
		}
		if err != nil {
			return nil, false, err
		}
		return parseTile(key.Tile, data), true, nil
	})
	return tile
}

// Statistics describes a Cache.
type Statistics struct {
	TileCount int
	Size      int64 // in bytes
	// EvictedEnd is the end of the tile that was last evicted for lack of space, or 0.
	EvictedEnd int64
}

// Statistics returns the current state of c.
func (c *Cache) Statistics() Statistics {
	c.ring.mutex.RLock()
	defer c.ring.mutex.RUnlock()
	statistics := Statistics{TileCount: len(c.ring.records), EvictedEnd: c.ring.evictedEnd}
	if len(c.ring.queue) > 0 {
		statistics.Size = c.ring.end - c.ring.queue[0].position
	}
	return statistics
}
