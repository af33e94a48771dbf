// Package store keeps one collector's segments in append-only partition files.
//
// Records are appended to the active partition with group commit. A record becomes visible only
// after its fsync, so every entry that a lookup returns is durable. A full partition is sealed: its
// index moves from memory to a sorted file. Memory holds one small summary per sealed partition,
// and a manifest caches the summaries for start-up. Index files and the manifest are derived from
// the data files, and are rebuilt if they are absent or corrupt. docs/formats.md has the
// byte layouts.
//
// A Store is safe for concurrent use.
package store

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kilntrace/internal/base/fileutil"
)

// DefaultPartitionSize is the default of Options.PartitionSize.
const DefaultPartitionSize = 256 << 20

// Options configures a Store. The zero value of a field selects its default.
type Options struct {
	PartitionSize int64 // a partition is sealed at this size; default 256 MiB, at most 1 GiB and the reserved space
	MaxBytes      int64 // appends are refused above this total size; default unlimited
	// SyncInterval is the least time between the starts of two fsyncs; default none.
	SyncInterval time.Duration
	// MaxCachedBytes is how much of the latest appends stays in the page cache; default 1 GiB.
	MaxCachedBytes int64
	// StallTimeout is the time after which an unfinished read or write counts as a disk error; default 5 s.
	StallTimeout time.Duration
	// GetExternalReserve, if set, returns the bytes that appends leave free for other files, beyond the store's own reserve.
	GetExternalReserve func() int64
	// CreateDirectory, if set, is called by CheckDisk when the directory has been deleted.
	CreateDirectory func() error
	Logger          *slog.Logger
}

// PartitionID numbers the partitions in order of creation.
type PartitionID uint32

func (id PartitionID) dataName() string  { return fmt.Sprintf("%010d.data", id) }
func (id PartitionID) indexName() string { return fmt.Sprintf("%010d.index", id) }

// partition summarizes one data file. The manifest holds its exported fields.
type partition struct {
	ID             PartitionID
	Size           int64
	EntryCount     int
	Masks          []bucketMask
	SealedAt       int64           // Unix nanoseconds, no earlier than the last append; 0 until ListExpired sets it
	CorruptOffsets map[uint32]bool // records that lookups omit

	memory      memoryIndex // nil once the index file is written and another partition has been sealed
	isUnindexed bool        // its index file is not written yet
	retry       retryState
}

// EpochKey identifies an epoch of a host.
type EpochKey struct {
	Host  HostKey
	Epoch uint64
}

// Watermark describes the latest segments of an epoch that were ever stored here.
type Watermark struct {
	End       int64 // the latest end of any segment
	PacketEnd int64 // the latest end of a segment with packets
}

// Merge returns the later of each field.
func (w Watermark) Merge(other Watermark) Watermark {
	return Watermark{max(w.End, other.End), max(w.PacketEnd, other.PacketEnd)}
}

// Store is an open segment directory.
type Store struct {
	files   fileutil.FileSystem
	options Options

	groups groupQueue

	// writerMutex guards the fields below, and is held from the write of a group to its publication. It is acquired
	// before maintenanceMutex and mutex.
	writerMutex sync.Mutex
	writer      *writer // nil until the first append, and after Seal
	written     writtenRanges
	nextID      PartitionID
	closed      bool

	// maintenanceMutex serializes the writing of index files and the manifest, and deletion.
	maintenanceMutex sync.Mutex

	mutex         sync.RWMutex // guards the fields below, and every partition
	partitions    map[PartitionID]*partition
	byGroup       map[uint64][]*partition // by bucketMask.Group
	watermarks    map[EpochKey]Watermark
	storedBytes   int64
	segmentCount  int64
	manifestStale bool
	lastSealed    *partition // keeps its memory index, since live data is read within seconds

	corruptCount atomic.Int64
	openFiles    openFiles
	health       diskHealth
	checkCount   int // the calls of CheckDisk
	onPublished  func(PartitionID)
}

// OnPublished registers a function that is told of each partition whose records become visible without an Append: by a
// compaction, before the previous partition is deleted, or after a read error. Call it before the store is shared.
func (s *Store) OnPublished(observe func(PartitionID)) { s.onPublished = observe }

// addEntries accounts for durable entries of p. The caller holds s.mutex.
func (s *Store) addEntries(p *partition, entries []Entry) {
	for _, entry := range entries {
		bucket := findBucket(entry.Range)
		group := uint64(bucket / bucketsPerMask)
		index, found := p.findMask(group)
		if !found {
			p.Masks = slices.Insert(p.Masks, index, bucketMask{Group: group})
			s.byGroup[group] = append(s.byGroup[group], p)
		}
		p.Masks[index].Bits |= 1 << (bucket % bucketsPerMask)

		watermark, key := Watermark{End: entry.End}, EpochKey{entry.Host, entry.Epoch}
		if entry.Flags&HasPackets != 0 {
			watermark.PacketEnd = entry.End
		}
		s.watermarks[key] = s.watermarks[key].Merge(watermark)

		size := max(p.Size, entry.getEndOffset())
		s.storedBytes, p.Size = s.storedBytes+size-p.Size, size
	}
	p.EntryCount += len(entries)
	s.segmentCount += int64(len(entries))
	if p.memory != nil {
		p.memory.add(entries)
	}
}

func (p *partition) findMask(group uint64) (index int, found bool) {
	return slices.BinarySearchFunc(p.Masks, group, func(mask bucketMask, group uint64) int {
		return cmp.Compare(mask.Group, group)
	})
}

// GetWatermark returns the watermark of an epoch, which is zero if none of it was stored here.
func (s *Store) GetWatermark(key EpochKey) Watermark {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.watermarks[key]
}

// ListPartitions returns the ids of all partitions in ascending order.
func (s *Store) ListPartitions() []PartitionID {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return slices.Sorted(maps.Keys(s.partitions))
}

// Usage is the size of a Store.
type Usage struct {
	SegmentCount int64
	StoredBytes  int64
	FreeBytes    int64 // what may still be appended
	CorruptCount int64 // records found corrupt since Open
}

const (
	maxReservedBytes = 256 << 20
	minPartitionSize = 64 << 10
)

// getReservedBytes returns how much of a device stays free for compaction, indexes and the catalog.
func getReservedBytes(deviceSize int64) int64 { return min(maxReservedBytes, deviceSize/20) }

// GetUsage returns the current usage. If the device cannot be queried, no byte is free.
func (s *Store) GetUsage() Usage {
	s.mutex.RLock()
	usage := Usage{SegmentCount: s.segmentCount, StoredBytes: s.storedBytes, CorruptCount: s.corruptCount.Load()}
	s.mutex.RUnlock()
	if free, total, err := s.files.GetCapacity(); err == nil {
		if s.options.GetExternalReserve != nil {
			free -= s.options.GetExternalReserve()
		}
		usage.FreeBytes = max(0, min(free-getReservedBytes(total), s.options.MaxBytes-usage.StoredBytes))
	}
	return usage
}

// HasLostReserve reports whether less than a tenth of the device's reserved space is free. No store takes that space.
func (s *Store) HasLostReserve() bool {
	free, total, err := s.files.GetCapacity()
	return err == nil && free < getReservedBytes(total)/10
}

// Close waits for appends, seals the active partition and writes the manifest.
func (s *Store) Close() error {
	s.writerMutex.Lock()
	s.closed = true
	s.writerMutex.Unlock()
	return errors.Join(s.Seal(), s.Checkpoint())
}
