package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"kilntrace/internal/base/cache"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/store"
)

const (
	maxConcurrentReads = 64
	// suspensionFactor is the time without requests after a timeout or a failed listing, as a multiple of its duration. A query
	// then waits for one failure, and not for one at each step. Any other error may be that of a single object.
	suspensionFactor = 3
	// listingLifetime is how long an object that returns, as with a directory that is mounted again, can stay unnoticed.
	listingLifetime = 10 * time.Second
	// cacheOverhead is charged for each object of a listing, and for each item of a block.
	cacheOverhead = 128
)

var errSuspended = errors.New("a recent request to the archive has failed")

// objectReader reads verified blocks through a cache. It is safe for concurrent use.
type objectReader struct {
	bucket         Bucket
	timeout        time.Duration
	suspends       bool // see suspensionFactor
	contents       *cache.Cache[contentKey, *content]
	requests       *semaphore.Weighted
	suspendedUntil atomic.Int64 // in Unix nanoseconds
}

// contentKey names a part of an object by its offset, or a listing by its catalog.Period.Index.
type contentKey struct {
	path     string
	position uint64
}

// content is a listing, an index or a block.
type content struct {
	objects   map[store.HostKey][]object
	entries   []blockEntry
	items     [][]byte
	size      int
	fetchedAt time.Time
}

func (c *content) Size() int { return c.size }

func newObjectReader(bucket Bucket, cacheSize int64, timeout time.Duration) *objectReader {
	return &objectReader{bucket: bucket, timeout: timeout, contents: cache.New[contentKey, *content](cacheSize),
		requests: semaphore.NewWeighted(maxConcurrentReads)}
}

// loadContent returns the cached content of key, or else what one request of fetch fills in.
func (r *objectReader) loadContent(ctx context.Context, key contentKey, fetch func(context.Context, *content) error) (*content, error) {
	return r.contents.Load(ctx, key, cache.Loader[*content]{
		IsValid: func(cached *content) bool {
			return cached.objects == nil || time.Since(cached.fetchedAt) < listingLifetime
		},
		Compute: func() (*content, bool, error) {
			if err := r.requests.Acquire(ctx, 1); err != nil {
				return nil, false, err
			}
			defer r.requests.Release(1)
			if time.Now().UnixNano() < r.suspendedUntil.Load() {
				return nil, false, errSuspended
			}
			limited, cancel := context.WithTimeout(ctx, r.timeout)
			defer cancel()
			fetched := &content{size: cacheOverhead, fetchedAt: time.Now()}
			err := fetch(limited, fetched)
			if err == nil {
				return fetched, true, nil
			} else if isListing := fetched.objects != nil; r.suspends && ctx.Err() == nil && (isListing || limited.Err() != nil) {
				r.suspendedUntil.Store(time.Now().Add(suspensionFactor * time.Since(fetched.fetchedAt)).UnixNano())
			}
			return nil, false, fmt.Errorf("read %s: %w", key.path, err)
		},
	})
}

func (r *objectReader) listObjects(ctx context.Context, directory string, period catalog.Period) (*content, error) {
	return r.loadContent(ctx, contentKey{directory, period.Index}, func(ctx context.Context, listing *content) error {
		names, err := r.bucket.ListNames(ctx, directory)
		listing.objects = map[store.HostKey][]object{}
		for _, name := range names {
			if listed, isValid := parseObjectName(directory, name); isValid {
				listing.objects[listed.host] = append(listing.objects[listed.host], listed)
				listing.size += cacheOverhead + len(listed.key)
			}
		}
		return err
	})
}

func (r *objectReader) readChecked(ctx context.Context, key string, offset, size int64, checksum uint64) ([]byte, error) {
	data, err := r.bucket.ReadObject(ctx, key, offset, size)
	if err != nil {
		return nil, err
	}
	return data, checkChecksum(data, checksum)
}

func (r *objectReader) readIndex(ctx context.Context, source object) (*content, error) {
	return r.loadContent(ctx, contentKey{source.key, 0}, func(ctx context.Context, index *content) error {
		data, err := r.readChecked(ctx, source.key, 0, source.blockCount*indexEntrySize, source.indexChecksum)
		if err == nil {
			index.entries, err = decodeIndex(data)
			index.size += len(data)
		}
		return err
	})
}

func (r *objectReader) readBlock(ctx context.Context, source object, entry blockEntry) (*content, error) {
	offset := source.blockCount*indexEntrySize + int64(entry.Offset)
	return r.loadContent(ctx, contentKey{source.key, uint64(offset)}, func(ctx context.Context, block *content) error {
		data, err := r.readChecked(ctx, source.key, offset, int64(entry.Size), entry.Checksum)
		if err == nil {
			block.items, err = decodeBlock(data)
		}
		for _, data := range block.items {
			block.size += cacheOverhead + len(data)
		}
		return err
	})
}

// itemVisitor takes the items of the blocks of one host.
type itemVisitor struct {
	host store.HostKey
	// isNeeded reports whether an object or a block with the given range is still worth reading.
	isNeeded  func(timeline.Range) bool
	visitItem func(kind byte, data []byte)
}

// visitPeriod visits the needed blocks of the period at start. It skips what it cannot read, since another object may have the same
// segments. It returns ErrDamaged only if no request has failed otherwise.
func (r *objectReader) visitPeriod(ctx context.Context, start int64, period catalog.Period, visitor itemVisitor) error {
	var failure, damage error
	for _, clusterID := range period.ListWriters() {
		listing, err := r.listObjects(ctx, getPeriodDirectory(clusterID, start), period)
		if err != nil {
			failure = cmp.Or(failure, err)
			continue
		}
		for _, source := range listing.objects[visitor.host] {
			if err := r.visitObject(ctx, source, visitor); errors.Is(err, ErrDamaged) {
				damage = err
			} else {
				failure = cmp.Or(failure, err)
			}
		}
	}
	return cmp.Or(failure, damage)
}

func (r *objectReader) visitObject(ctx context.Context, source object, visitor itemVisitor) (damage error) {
	if !visitor.isNeeded(source.Range) {
		return nil
	}
	index, err := r.readIndex(ctx, source)
	if err != nil {
		return err
	}
	for _, entry := range index.entries {
		if !visitor.isNeeded(entry.Range) {
			continue
		}
		block, err := r.readBlock(ctx, source, entry)
		if errors.Is(err, ErrDamaged) {
			damage = err
			continue
		} else if err != nil {
			return err
		}
		for _, data := range block.items {
			if len(data) > 0 {
				visitor.visitItem(data[0], data[1:])
			}
		}
	}
	return damage
}
