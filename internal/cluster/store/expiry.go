package store

import (
	"errors"
	"fmt"
	"io/fs"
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

// Compact replaces a sealed partition by one of the same age that holds only the given entries of it. It may use the
// reserved space, which holds a whole partition, so that a full store can always shrink.
func (s *Store) Compact(id PartitionID, kept []Entry) error {
	old := s.getPartition(id)
	if old == nil || len(kept) == 0 {
		return s.Delete(id)
	}
	s.writerMutex.Lock()
	w, err := s.createWriter()
	s.writerMutex.Unlock()
	if err != nil {
		return err
	}
	entries, err := s.copyRecords(w, kept)
	if err != nil {
		return errors.Join(fmt.Errorf("compact %s: %w", id.dataName(), err), w.file.Close(), s.Delete(w.partition.ID))
	}
	s.mutex.Lock()
	w.partition.SealedAt = old.SealedAt
	s.addEntries(w.partition, entries)
	s.mutex.Unlock()
	return errors.Join(s.Delete(id), s.sealWriter(w))
}

// copyRecords makes the intact records of sources durable in w, and returns their new entries.
func (s *Store) copyRecords(w *writer, sources []Entry) (copies []Entry, err error) {
	var buffer []byte
	err = s.ReadBatches(sources, func(records []Record) error {
		var entries []Entry
		buffer, entries = encodeRecords(buffer[:0], nil, records)
		written, err := w.writeRecords(buffer, entries)
		copies = append(copies, written...)
		return err
	})
	if err != nil {
		return nil, err
	}
	return copies, w.syncFile()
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
