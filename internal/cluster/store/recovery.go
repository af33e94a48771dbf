package store

import (
	"bytes"
	"cmp"
	"encoding/gob"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"kilntrace/internal/base/fileutil"
)

const manifestName = "manifest"

// manifest caches what start-up would otherwise read from every index file.
type manifest struct {
	NextID     PartitionID
	Partitions []partition
	Watermarks map[EpochKey]Watermark
}

// Open opens the store in files. It seals the partitions that a crash left without an index.
func Open(files fileutil.FileSystem, options Options) (*Store, error) {
	options.PartitionSize = min(cmp.Or(options.PartitionSize, DefaultPartitionSize), 1<<30)
	if _, total, err := files.GetCapacity(); err == nil { // Compact copies up to one partition into the reserved space
		options.PartitionSize = min(options.PartitionSize, max(getReservedBytes(total), minPartitionSize))
	}
	options.MaxBytes = cmp.Or(options.MaxBytes, math.MaxInt64)
	options.MaxCachedBytes = cmp.Or(options.MaxCachedBytes, 1<<30)
	options.StallTimeout = cmp.Or(options.StallTimeout, 5*time.Second)
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	s := &Store{
		files: files, options: options,
		partitions: map[PartitionID]*partition{}, byGroup: map[uint64][]*partition{},
		watermarks: map[EpochKey]Watermark{}, onPublished: func(PartitionID) {},
	}
	ids, err := listDataFiles(files)
	if err != nil {
		return nil, err
	}
	s.loadManifest(ids)
	for index, id := range slices.Sorted(maps.Keys(ids)) {
		s.nextID = max(s.nextID, id+1)
		if s.partitions[id] == nil {
			if err := s.recoverPartition(id, index == len(ids)-1); err != nil {
				return nil, fmt.Errorf("recover %s: %w", id.dataName(), err)
			}
		}
	}
	return s, files.SyncDirectory()
}

// listDataFiles returns the ids of the data files, and deletes temporary files and orphaned indexes.
func listDataFiles(files fileutil.FileSystem) (map[PartitionID]bool, error) {
	names, err := files.List()
	if err != nil {
		return nil, err
	}
	slices.Sort(names) // a data file precedes its index
	ids := map[PartitionID]bool{}
	for _, name := range names {
		extension := filepath.Ext(name)
		id, parseErr := strconv.ParseUint(strings.TrimSuffix(name, extension), 10, 32)
		switch {
		case parseErr == nil && extension == ".data":
			ids[PartitionID(id)] = true
		case parseErr == nil && extension == ".index" && !ids[PartitionID(id)], extension == fileutil.TemporarySuffix:
			if err := files.Remove(name); err != nil {
				return nil, err
			}
		}
	}
	return ids, nil
}

// loadManifest adopts the cached summaries of the partitions in ids.
func (s *Store) loadManifest(ids map[PartitionID]bool) {
	data, err := fileutil.ReadFile(s.files, manifestName)
	if errors.Is(err, fs.ErrNotExist) {
		return
	}
	var content manifest
	if err != nil || len(data) < 4 || byteOrder.Uint32(data) != crc32.Checksum(data[4:], checksumTable) ||
		gob.NewDecoder(bytes.NewReader(data[4:])).Decode(&content) != nil {
		s.options.Logger.Warn("manifest is unreadable; reading every index file")
		return
	}
	s.nextID = content.NextID
	maps.Copy(s.watermarks, content.Watermarks)
	for _, p := range content.Partitions {
		if !ids[p.ID] {
			continue
		}
		s.partitions[p.ID] = &p
		s.storedBytes += p.Size
		s.segmentCount += int64(p.EntryCount)
		for _, mask := range p.Masks {
			s.byGroup[mask.Group] = append(s.byGroup[mask.Group], &p)
		}
	}
}

// recoverPartition summarizes a partition that the manifest lacks. It counts as sealed at its latest receipt, unless it
// was the active one: that may hold only receipts from before the collector had compared its clock with others.
func (s *Store) recoverPartition(id PartitionID, isNewest bool) error {
	p := &partition{ID: id}
	s.partitions[id], s.manifestStale = p, true
	data, err := fileutil.ReadFile(s.files, id.indexName())
	if err == nil && len(data) > 0 && len(data)%indexEntrySize == 0 {
		if entries, err := readIndexEntries(bytes.NewReader(data), 0, len(data)/indexEntrySize); err == nil {
			s.addEntries(p, entries)
			p.SealedAt = findLatestReceipt(entries)
			return nil
		}
	}
	if err := s.rebuildIndex(p); err != nil || isNewest || p.retry.isIncomplete {
		return err
	}
	entries, err := s.ListEntries(id)
	p.SealedAt = findLatestReceipt(entries)
	return err
}

// findLatestReceipt returns Unix nanoseconds, or 0 if no entry has a time of receipt.
func findLatestReceipt(entries []Entry) (latest int64) {
	for _, entry := range entries {
		latest = max(latest, int64(entry.ReceivedAt)*int64(time.Second))
	}
	return latest
}

// scanDataFile is scanRecords for the data file of a partition. A deleted file has no entries.
func (s *Store) scanDataFile(id PartitionID) ([]Entry, error) {
	file, size, err := fileutil.OpenWithSize(s.files, id.dataName())
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, classifyReadError(err)
	}
	defer file.Close()
	if err := file.Sync(); err != nil { // after a crash of the process, records may be only in the page cache
		return nil, classifyReadError(err)
	}
	return scanRecords(file, size)
}

// rebuildIndex replaces the index of p by scanning its data file. After a read error the index stays in memory, and
// CheckDisk scans the file again. The caller holds s.maintenanceMutex.
func (s *Store) rebuildIndex(p *partition) error {
	entries, err := s.scanDataFile(p.ID)
	isIncomplete := errors.Is(err, errUnreadable)
	if err != nil && !isIncomplete {
		return err
	}
	s.mutex.Lock()
	s.corruptCount.Add(int64(max(0, p.EntryCount-len(p.CorruptOffsets)-len(entries))))
	s.segmentCount -= int64(p.EntryCount)
	p.EntryCount, p.CorruptOffsets = 0, nil
	p.memory, p.isUnindexed = memoryIndex{}, true
	p.retry.isIncomplete, p.retry.hasReadError = isIncomplete, isIncomplete
	s.addEntries(p, entries)
	s.mutex.Unlock()
	if isIncomplete {
		s.options.Logger.Warn("data file is partly unreadable", "file", p.ID.dataName(), "error", err)
		return nil
	}
	if err := s.writeIndex(p); err != nil { // a full disk must not prevent reads
		s.options.Logger.Error("cannot write index; it stays in memory", "partition", p.ID, "error", err)
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	p.memory = nil
	return nil
}

// Checkpoint writes the manifest if a sealed partition has changed since the last call.
func (s *Store) Checkpoint() error {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	content, stale := s.takeManifest()
	if !stale {
		return nil
	}
	buffer := bytes.NewBuffer(make([]byte, 4))
	err := gob.NewEncoder(buffer).Encode(content)
	if data := buffer.Bytes(); err == nil {
		byteOrder.PutUint32(data, crc32.Checksum(data[4:], checksumTable))
		err = fileutil.WriteFile(s.files, manifestName, data)
	}
	if err != nil {
		s.mutex.Lock()
		s.manifestStale = true
		s.mutex.Unlock()
	}
	return err
}

// takeManifest returns a copy of the summaries if the manifest is stale, and clears that flag. The caller holds
// s.maintenanceMutex, without which the masks of an indexed partition do not change.
func (s *Store) takeManifest() (content manifest, stale bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.manifestStale {
		return content, false
	}
	s.manifestStale = false
	content.Watermarks = maps.Clone(s.watermarks)
	content.Partitions = make([]partition, 0, len(s.partitions))
	for _, p := range s.partitions {
		content.NextID = max(content.NextID, p.ID+1)
		if !p.isUnindexed {
			summary := *p
			summary.CorruptOffsets = maps.Clone(p.CorruptOffsets)
			content.Partitions = append(content.Partitions, summary)
		}
	}
	return content, true
}
