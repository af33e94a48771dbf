package store

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"time"
)

// ListExpired returns, in ascending order, the partitions that were sealed before cutoff.
//
// The store never reads a clock: a partition counts as sealed at the now of the first call that
// finds it sealed. That can only lengthen its life, and lets the caller supply a time that other
// collectors have confirmed.
func (s *Store) ListExpired(now, cutoff time.Time) []PartitionID {
	s.writerMutex.Lock()
	defer s.writerMutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var expired []PartitionID
	for id, p := range s.partitions {
		switch {
		case s.writer != nil && s.writer.partition == p:
		case p.SealedAt == 0:
			p.SealedAt = now.UnixNano()
			s.manifestStale = true
		case p.SealedAt < cutoff.UnixNano():
			expired = append(expired, id)
		}
	}
	slices.Sort(expired)
	return expired
}

// GetSealTime returns the time from which the age of a partition counts. It is zero until ListExpired has set it.
func (s *Store) GetSealTime(id PartitionID) time.Time {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if p := s.partitions[id]; p != nil && p.SealedAt != 0 {
		return time.Unix(0, p.SealedAt)
	}
	return time.Time{}
}

// Compact replaces a sealed partition by one of the same age that holds only the given entries of it, which are in file
// order. It may use the reserved space, which holds a whole partition. If another program has taken that, it needs only
// space for one record. It fails for a partition with records that may yet become readable, since kept cannot list them.
func (s *Store) Compact(id PartitionID, kept []Entry) error {
	s.mutex.RLock()
	old := s.partitions[id]
	mayRecover := old != nil && old.retry.mayRecover()
	s.mutex.RUnlock()
	if mayRecover {
		return fmt.Errorf("compact %s: %w", id.dataName(), errUnreadable)
	} else if old == nil || len(kept) == 0 {
		return s.Delete(id)
	}
	err := s.replacePartition(old, func(w *writer) error { return s.moveRecords(w, old, kept) })
	if isOutOfSpace(err) && s.getPartition(id) == old {
		err = s.replacePartition(old, func(w *writer) error { return s.moveFromEnd(w, old, kept) })
	}
	if err != nil {
		return fmt.Errorf("compact %s: %w", id.dataName(), err)
	}
	return nil
}

// replacePartition lets fill write a new partition, and deletes old if it succeeds.
func (s *Store) replacePartition(old *partition, fill func(*writer) error) error {
	return s.fillPartition(func(w *writer) error {
		if err := fill(w); err != nil {
			return err
		}
		return s.Delete(old.ID)
	})
}

// fillPartition lets fill write a new partition, and seals that.
func (s *Store) fillPartition(fill func(*writer) error) error {
	s.writerMutex.Lock()
	w, err := s.createWriter()
	s.writerMutex.Unlock()
	if err != nil {
		return err
	}
	err = fill(w)
	return errors.Join(err, s.sealWriter(w))
}

// moveRecords makes sources, which are records of old, durable and visible in w.
func (s *Store) moveRecords(w *writer, old *partition, sources []Entry) error {
	var buffer []byte
	var copies []Entry
	err := s.ReadBatches(sources, func(records []Record) error {
		var entries []Entry
		buffer, entries = encodeRecords(buffer[:0], nil, records)
		written, err := w.writeRecords(buffer, entries)
		copies = append(copies, written...)
		return err
	})
	if err == nil && len(copies) < len(sources) { // the next attempt knows whether they may recover
		err = fmt.Errorf("%w: %d of %d records", ErrCorrupt, len(sources)-len(copies), len(sources))
	}
	if err == nil {
		err = w.syncFile()
	}
	if err != nil {
		return err
	}
	s.mutex.Lock()
	w.partition.SealedAt = old.SealedAt
	s.addEntries(w.partition, copies)
	s.mutex.Unlock()
	s.onPublished(w.partition.ID)
	return nil
}

// moveFromEnd is moveRecords in batches that fit the free space, last records first. It truncates old before each.
func (s *Store) moveFromEnd(w *writer, old *partition, sources []Entry) error {
	for len(sources) > 0 {
		if err := s.truncatePartition(old, sources[len(sources)-1].getEndOffset()); err != nil {
			return err
		}
		free, _, err := s.files.GetCapacity()
		if err != nil {
			return err
		}
		first := len(sources) - 1
		for size := sources[first].getRecordSize(); first > 0; first-- {
			if size += sources[first-1].getRecordSize(); size > min(free/2, maxBatchSize) {
				break
			}
		}
		if err := s.moveRecords(w, old, sources[first:]); err != nil {
			return err
		}
		sources = sources[:first]
	}
	return nil
}

// truncatePartition drops the records of p from the offset size on. It moves the index to memory, which frees its file.
func (s *Store) truncatePartition(p *partition, size int64) error {
	entries, err := s.searchOrRebuild(p, allKeys)
	if err != nil {
		return err
	}
	entries = slices.DeleteFunc(entries, func(entry Entry) bool { return entry.getEndOffset() > size })
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	s.mutex.Lock()
	if s.partitions[p.ID] != p || p.retry.mayRecover() {
		s.mutex.Unlock()
		return errUnreadable
	}
	s.storedBytes -= p.Size
	s.segmentCount -= int64(p.EntryCount)
	p.Size, p.EntryCount = 0, 0
	p.memory, p.isUnindexed, s.manifestStale = memoryIndex{}, true, true
	maps.DeleteFunc(p.CorruptOffsets, func(offset uint32, _ bool) bool { return int64(offset) >= size })
	s.addEntries(p, entries)
	s.mutex.Unlock()
	s.openFiles.forgetFile(fileKey{p.ID, true})
	if err := s.files.Remove(p.ID.indexName()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return s.files.Truncate(p.ID.dataName(), size)
}

// removeLostPartition forgets a partition whose data file another program has deleted. Its records count as corrupt,
// so that repair replaces them.
func (s *Store) removeLostPartition(id PartitionID) error {
	s.writerMutex.Lock()
	defer s.writerMutex.Unlock()
	return s.removeLostPartitionLocked(id)
}

// removeLostPartitionLocked requires s.writerMutex.
func (s *Store) removeLostPartitionLocked(id PartitionID) error {
	p := s.getPartition(id)
	if p == nil {
		return nil
	}
	if s.writer != nil && s.writer.partition == p {
		s.writer.file.Close() // its content is already lost
		s.writer = nil
	}
	s.mutex.RLock()
	lostCount := p.EntryCount - len(p.CorruptOffsets)
	s.mutex.RUnlock()
	s.options.Logger.Error("data file was deleted; its records are lost on this collector", "file", id.dataName(),
		"records", lostCount)
	defer s.corruptCount.Add(int64(lostCount))
	return s.Delete(id)
}

// Delete removes a sealed partition and its files.
func (s *Store) Delete(id PartitionID) error {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	s.mutex.Lock()
	if p := s.partitions[id]; p != nil {
		delete(s.partitions, id)
		for _, mask := range p.Masks {
			s.byGroup[mask.Group] = slices.DeleteFunc(s.byGroup[mask.Group], func(other *partition) bool {
				return other == p
			})
			if len(s.byGroup[mask.Group]) == 0 {
				delete(s.byGroup, mask.Group)
			}
		}
		s.storedBytes -= p.Size
		s.segmentCount -= int64(p.EntryCount)
		p.memory, s.manifestStale = nil, true
	}
	s.mutex.Unlock()
	for _, key := range []fileKey{{id, false}, {id, true}} {
		s.openFiles.forgetFile(key)
		if err := s.files.Remove(key.getName()); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
