package store

import (
	"errors"
	"fmt"
	"io/fs"

	"kilntrace/internal/base/timeline"
)

// The limits of a batch of ReadBatches. It ends with the record that reaches one.
const (
	maxBatchRecordCount = 1024
	maxBatchSize        = 2 << 20
)

// Read returns the verified records of entries. It omits those that have been deleted or are
// corrupt; later lookups omit the corrupt ones too, so that repair replaces them.
func (s *Store) Read(entries []Entry) ([]Record, error) {
	records := make([]Record, 0, len(entries))
	for _, entry := range entries {
		record, err := s.readEntry(entry)
		switch {
		case err == nil && record.Descriptor == entry.Descriptor:
			records = append(records, record)
			continue
		case s.isDiskFailure(err):
		case err == nil, errors.Is(err, ErrCorrupt):
			s.markCorrupt(entry, errors.Is(err, errUnreadable))
			continue
		case errors.Is(err, fs.ErrNotExist) && s.getPartition(entry.Partition) == nil: // it has expired
			continue
		case errors.Is(err, fs.ErrNotExist):
			err = s.removeLostPartition(entry.Partition)
		}
		if err != nil {
			return nil, fmt.Errorf("read %s at offset %d: %w", entry.Partition.dataName(), entry.offset, err)
		}
	}
	return records, nil
}

// isDiskFailure reports whether err is a read error of a disk that fails as a whole, and so says nothing about a record.
func (s *Store) isDiskFailure(err error) bool {
	return errors.Is(err, errUnreadable) && s.GetDiskError() != nil
}

func (s *Store) readEntry(entry Entry) (Record, error) {
	defer s.health.operations.endOperation(s.health.operations.beginOperation())
	file, err := s.openFiles.acquireFile(s.files, fileKey{partition: entry.Partition})
	if err != nil {
		return Record{}, classifyReadError(err)
	}
	defer file.release()
	return readRecord(file, entry.offset, entry.Size)
}

// ReadSelected returns the records of the entries that selectEntries picks from the result of Lookup. It looks again
// if one has become unreadable, since compaction may have moved it or a duplicate may exist.
func (s *Store) ReadSelected(host HostKey, span timeline.Range,
	selectEntries func([]Entry) ([]Entry, error)) ([]Record, error) {
	for isRetry := false; ; isRetry = true {
		entries, err := s.Lookup(host, span)
		if err == nil {
			entries, err = selectEntries(entries)
		}
		if err != nil {
			return nil, err
		}
		records, err := s.Read(entries)
		if err != nil || len(records) == len(entries) || isRetry {
			return records, err
		}
	}
}

// ReadBatches calls visit with the intact records of entries, in batches that fit in one request to a peer.
func (s *Store) ReadBatches(entries []Entry, visit func([]Record) error) error {
	for len(entries) > 0 {
		count := 0
		for size := 0; count < min(len(entries), maxBatchRecordCount) && size < maxBatchSize; count++ {
			size += int(entries[count].Size)
		}
		records, err := s.Read(entries[:count])
		if err == nil && len(records) > 0 {
			err = visit(records)
		}
		if err != nil {
			return err
		}
		entries = entries[count:]
	}
	return nil
}

func (s *Store) markCorrupt(entry Entry, isReadError bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	p := s.partitions[entry.Partition]
	if p == nil || p.CorruptOffsets[entry.offset] || int64(entry.offset) >= p.Size { // a compaction has cut it off
		return
	}
	if isReadError {
		p.retry = retryState{hasReadError: true, isIncomplete: p.retry.isIncomplete}
	}
	if p.CorruptOffsets == nil {
		p.CorruptOffsets = map[uint32]bool{}
		s.options.Logger.Warn("partition has corrupt records", "file", p.ID.dataName(), "first_offset", entry.offset)
	}
	p.CorruptOffsets[entry.offset] = true
	s.manifestStale = true
	s.corruptCount.Add(1)
}
