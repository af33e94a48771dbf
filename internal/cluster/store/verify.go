package store

import (
	"slices"

	"kilntrace/internal/base/fileutil"
)

// Verify checks the records of entries, which are of one partition, like Read. It allocates one buffer for all, and
// leaves none of them in the page cache unless keepsCache is set.
func (s *Store) Verify(entries []Entry, keepsCache bool) error {
	if len(entries) == 0 {
		return nil
	}
	generation := s.health.operations.beginOperation()
	file, err := s.openFiles.acquireFile(s.files, fileKey{partition: entries[0].Partition})
	s.health.operations.endOperation(generation)
	if err != nil {
		_, err = s.Read(entries) // handles a deleted or unreadable file
		return err
	}
	defer file.release()
	var buffer []byte
	var end int64
	for _, entry := range entries {
		size := recordHeaderSize + int(entry.Size)
		buffer = slices.Grow(buffer[:0], size)[:size]
		end = max(end, int64(entry.offset)+int64(size))
		generation := s.health.operations.beginOperation()
		record, err := readRecordInto(buffer, file, entry.offset)
		s.health.operations.endOperation(generation)
		if err == nil && record.Descriptor == entry.Descriptor {
			continue
		}
		if _, err := s.Read([]Entry{entry}); err != nil { // marks it corrupt if it fails again
			return err
		}
	}
	if !keepsCache {
		fileutil.EvictFromCache(file.File, 0, end)
	}
	return nil
}
