package store

import (
	"errors"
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
	s.writerMutex.RLock()
	defer s.writerMutex.RUnlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var expired []PartitionID
	for id, p := range s.partitions {
		switch {
		case s.writer != nil && s.writer.partition == p:
		case p.SealedAt == 0:
			p.SealedAt, s.manifestStale = now.UnixNano(), true
		case p.SealedAt < cutoff.UnixNano():
			expired = append(expired, id)
		}
	}
	slices.Sort(expired)
	return expired
}

// Delete removes a sealed partition and its files.
func (s *Store) Delete(id PartitionID) error {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	s.mutex.Lock()
	if p := s.partitions[id]; p != nil {
		delete(s.partitions, id)
		for _, mask := range p.Masks {
			s.byGroup[mask.Group] = slices.DeleteFunc(s.byGroup[mask.Group], func(other *partition) bool { return other == p })
			if len(s.byGroup[mask.Group]) == 0 {
				delete(s.byGroup, mask.Group)
			}
		}
		s.storedBytes -= p.Size
		s.segmentCount -= int64(p.EntryCount)
		p.memory, s.manifestStale = nil, true
	}
	s.mutex.Unlock()
	for _, name := range []string{id.dataName(), id.indexName()} {
		if err := s.files.Remove(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
