package store

import (
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"syscall"
	"time"

	"kilntrace/internal/base/fileutil"
)

// maxPartitionEntries bounds the memory index and the recovery time of a partition of small records.
const maxPartitionEntries = 1 << 17

// ErrFull means that the device or Options.MaxBytes leaves no room for an append.
var ErrFull = errors.New("disk is full")

// errRotate means that the writer takes no more records.
var errRotate = errors.New("partition needs rotation")

// errUnlinked means that another program has deleted the writer's file.
var errUnlinked = errors.New("data file was deleted")

// writer appends to the data file of a partition.
type writer struct {
	partition *partition
	files     fileutil.FileSystem
	file      fileutil.File

	mutex       sync.Mutex // guards the fields below and orders writes
	size        int64
	recordCount int
	failed      bool

	syncMutex  sync.Mutex // held during fsync, and guards the fields below
	syncedSize int64
	syncedAt   time.Time
	syncErr    error // permanent: the kernel may have dropped the dirty pages
}

var bufferPool = sync.Pool{New: func() any { return new([]byte) }}

// Append stores records and returns their partition once they are durable. Concurrent calls share
// an fsync. It does not check for duplicates; lookups return a duplicated segment once.
func (s *Store) Append(records []Record) (PartitionID, error) {
	buffer := bufferPool.Get().(*[]byte)
	defer bufferPool.Put(buffer)
	entries, err := encodeRecords(buffer, records)
	if err != nil {
		return 0, err
	}
	if s.GetUsage().FreeBytes < int64(len(*buffer)) {
		return 0, ErrFull
	}
	for {
		current, err := s.commit(*buffer, entries)
		if err == nil {
			return current.partition.ID, nil
		}
		if errors.Is(err, errRotate) {
			err = s.rotate(current)
		} else if errors.Is(err, errUnlinked) {
			err = s.removeLostPartition(current.partition.ID)
			entries, _ = encodeRecords(buffer, records) // the write has bound them to their offsets
		}
		if errors.Is(err, syscall.ENOSPC) {
			return 0, ErrFull
		} else if err != nil {
			return 0, fmt.Errorf("append segments: %w", err)
		}
	}
}

// encodeRecords replaces the content of buffer by records, and returns their entries with offsets into it.
func encodeRecords(buffer *[]byte, records []Record) ([]Entry, error) {
	*buffer = (*buffer)[:0]
	entries := make([]Entry, len(records))
	for i, record := range records {
		if record.Start < 0 || record.IsEmpty() || len(record.Data) > MaxRecordSize {
			return nil, fmt.Errorf("invalid record: range [%d, %d), %d bytes", record.Start, record.End, len(record.Data))
		}
		entries[i] = Entry{Descriptor: record.Descriptor, Size: uint32(len(record.Data)), offset: uint32(len(*buffer))}
		*buffer = appendRecord(*buffer, record)
	}
	return entries, nil
}

// commit writes, syncs and publishes a batch, and returns the writer that it tried.
func (s *Store) commit(data []byte, entries []Entry) (*writer, error) {
	s.writerMutex.RLock()
	defer s.writerMutex.RUnlock()
	w := s.writer
	if w == nil {
		return nil, errRotate
	}
	end, err := w.write(data, entries, s.options.PartitionSize)
	if err == nil {
		err = w.syncUntil(end, s.options.SyncInterval)
	}
	if err == nil {
		s.mutex.Lock()
		s.addEntries(w.partition, entries)
		s.mutex.Unlock()
	}
	return w, err
}

// write appends data, makes the offsets of its entries absolute, and returns the new file size.
func (w *writer) write(data []byte, entries []Entry, maxSize int64) (int64, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.failed || w.size >= maxSize || w.recordCount >= maxPartitionEntries {
		return 0, errRotate
	}
	err := w.writeAtEnd(data, entries)
	return w.size, err
}

// writeAtEnd is write without a size limit. The caller has exclusive use of w.
func (w *writer) writeAtEnd(data []byte, entries []Entry) error {
	for i := range entries {
		record := data[entries[i].offset:]
		entries[i].offset += uint32(w.size)
		bindOffset(record, entries[i].offset)
	}
	if _, err := w.file.WriteAt(data, w.size); err != nil {
		w.failed = true
		return err
	}
	w.size += int64(len(data))
	w.recordCount += len(entries)
	return nil
}

// syncUntil makes the first end bytes durable. One fsync serves every caller that was waiting.
func (w *writer) syncUntil(end int64, interval time.Duration) error {
	w.syncMutex.Lock()
	defer w.syncMutex.Unlock()
	if w.syncedSize >= end {
		return nil
	}
	if w.syncErr != nil {
		return w.syncErr
	}
	time.Sleep(interval - time.Since(w.syncedAt))
	w.syncedAt = time.Now()
	w.mutex.Lock()
	size := w.size
	w.mutex.Unlock()
	w.syncErr = w.syncFile()
	if w.syncErr != nil {
		w.mutex.Lock()
		w.failed = true
		w.mutex.Unlock()
		// A later scan must not find records that exist only in the page cache.
		return errors.Join(w.syncErr, w.file.Truncate(w.syncedSize))
	}
	w.syncedSize = size
	return nil
}

// syncFile makes the file durable, and checks that it still has its name.
func (w *writer) syncFile() error {
	if err := w.file.Sync(); err != nil {
		return err
	}
	named, err := w.files.Open(w.partition.ID.dataName())
	if errors.Is(err, fs.ErrNotExist) {
		return errUnlinked
	} else if err != nil {
		return err
	}
	return named.Close()
}

// rotate replaces the writer old, which may be nil, unless another call has done so.
func (s *Store) rotate(old *writer) error {
	s.writerMutex.Lock()
	if s.writer != old {
		s.writerMutex.Unlock()
		return nil
	}
	var err error
	s.writer, err = s.createWriter()
	s.writerMutex.Unlock()
	if sealErr := s.sealWriter(old); sealErr != nil {
		s.options.Logger.Error("cannot seal partition; its index stays in memory", "partition", old.partition.ID, "error", sealErr)
	}
	return err
}

// createWriter creates the next partition. The caller holds s.writerMutex exclusively.
func (s *Store) createWriter() (*writer, error) {
	if s.closed {
		return nil, fs.ErrClosed
	}
	file, err := s.files.Create(s.nextID.dataName())
	if err != nil {
		return nil, err
	}
	if err := s.files.SyncDirectory(); err != nil {
		file.Close()
		return nil, err
	}
	p := &partition{ID: s.nextID, memory: memoryIndex{}}
	s.nextID++
	s.mutex.Lock()
	s.partitions[p.ID] = p
	s.mutex.Unlock()
	return &writer{partition: p, files: s.files, file: file}, nil
}

// Seal ends the active partition, if there is one, so that it can expire.
func (s *Store) Seal() error {
	s.writerMutex.Lock()
	old := s.writer
	s.writer = nil
	s.writerMutex.Unlock()
	return s.sealWriter(old)
}

// sealWriter closes a writer that no append uses any more. w may be nil.
func (s *Store) sealWriter(w *writer) error {
	if w == nil {
		return nil
	}
	if w.syncedSize == 0 {
		return errors.Join(w.file.Close(), s.Delete(w.partition.ID))
	}
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	return errors.Join(w.file.Close(), s.writeIndex(w.partition))
}

// writeIndex moves the index of p from memory to its file. The caller holds s.maintenanceMutex.
func (s *Store) writeIndex(p *partition) error {
	if err := fileutil.WriteFile(s.files, p.ID.indexName(), encodeIndex(p.memory.search(allKeys))); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	p.memory, s.manifestStale = nil, true
	return nil
}
