package store

import (
	"errors"
	"io/fs"
	"slices"

	"kilntrace/internal/base/fileutil"
)

// maxPartitionEntries bounds the memory index and the recovery time of a partition of small records.
const maxPartitionEntries = 1 << 17

// errUnlinked means that another program has deleted the writer's file.
var errUnlinked = errors.New("data file was deleted")

// writer appends to the data file of a partition. One goroutine uses it at a time.
type writer struct {
	partition   *partition
	files       fileutil.FileSystem
	file        fileutil.File
	size        int64
	syncedSize  int64
	recordCount int
	hasFailed   bool // permanently: after a failed fsync the kernel may have dropped the dirty pages
}

func (w *writer) hasFreeSpace(maxSize int64) bool {
	return !w.hasFailed && w.size < maxSize && w.recordCount < maxPartitionEntries
}

// writeRecords appends the encoded records in data, and returns their entries with offsets into the file. It restores
// data before it returns.
func (w *writer) writeRecords(data []byte, entries []Entry) ([]Entry, error) {
	written := slices.Clone(entries)
	for i := range written {
		written[i].offset += uint32(w.size)
	}
	toggleBinding := func() {
		for i := range entries {
			bindOffset(data[entries[i].offset:], written[i].offset)
		}
	}
	toggleBinding()
	defer toggleBinding()
	if _, err := w.file.WriteAt(data, w.size); err != nil {
		w.hasFailed = true
		return nil, err
	}
	w.size += int64(len(data))
	w.recordCount += len(entries)
	return written, nil
}

// syncFile makes the written records durable, and checks that the file still has its name.
func (w *writer) syncFile() error {
	err := w.file.Sync()
	if err == nil {
		err = w.checkName()
	}
	if err != nil {
		w.hasFailed = true
		// A later scan must not find records that exist only in the page cache.
		return errors.Join(err, w.file.Truncate(w.syncedSize))
	}
	w.syncedSize = w.size
	return nil
}

func (w *writer) checkName() error {
	named, err := w.files.Open(w.partition.ID.dataName())
	if errors.Is(err, fs.ErrNotExist) {
		return errUnlinked
	} else if err != nil {
		return err
	}
	return named.Close()
}

// createWriter creates the next partition. The caller holds s.writerMutex.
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
	p := &partition{ID: s.nextID, memory: memoryIndex{}, isUnindexed: true}
	s.nextID++
	s.mutex.Lock()
	s.partitions[p.ID] = p
	s.mutex.Unlock()
	return &writer{partition: p, files: s.files, file: file}, nil
}

// Seal ends the active partition, if there is one, so that it can expire.
func (s *Store) Seal() error { return s.sealActive(func(PartitionID) bool { return true }) }

// SealPartition is Seal if id is the active partition. Afterwards no record is appended to id.
func (s *Store) SealPartition(id PartitionID) error {
	return s.sealActive(func(active PartitionID) bool { return active == id })
}

func (s *Store) sealActive(isSelected func(PartitionID) bool) error {
	var old *writer
	s.writerMutex.Lock()
	if s.writer != nil && isSelected(s.writer.partition.ID) {
		old, s.writer = s.writer, nil
	}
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
	if err := errors.Join(w.file.Close(), s.writeIndex(w.partition)); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if previous := s.lastSealed; previous != nil && !previous.isUnindexed {
		previous.memory = nil
	}
	s.lastSealed = w.partition
	return nil
}

// writeIndex writes the memory index of p to its file. The caller holds s.maintenanceMutex.
func (s *Store) writeIndex(p *partition) error {
	if err := fileutil.WriteFile(s.files, p.ID.indexName(), encodeIndex(p.memory.searchEntries(allKeys))); err != nil {
		return err
	}
	s.openFiles.forgetFile(fileKey{p.ID, true})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	p.isUnindexed, s.manifestStale = false, true
	return nil
}
