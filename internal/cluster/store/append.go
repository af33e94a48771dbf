package store

import (
	"errors"
	"fmt"
	"sync"
	"time"

	"kilntrace/internal/base/wait"
)

// maxGroupSize is the size at which a group takes no more appends, and is committed without waiting for the interval.
const maxGroupSize = 8 << 20

// ErrFull means that the device or Options.MaxBytes leaves no space for an append.
var ErrFull = errors.New("disk is full")

// group is the appends that share one write and one fsync. The first of them commits it.
type group struct {
	data    []byte
	entries []Entry // with offsets into data
	// evicted is what the group has displaced from the page cache.
	evicted []cachedRange

	// These fields may be read once done is closed.
	done      chan struct{}
	partition PartitionID
	err       error
}

// groupQueue collects appends into groups.
type groupQueue struct {
	mutex sync.Mutex // guards the fields below, and the open group
	open  *group     // nil if the next append starts a group
	// freeBytes is the free space at the last check, less the groups since then. It saves a system call for each
	// append.
	freeBytes    int64
	spareBuffers [][]byte // of committed groups

	commitMutex wait.RWMutex // held by the append that commits; guards committedAt
	committedAt time.Time
}

// Append stores records and returns their partition once they are durable. Concurrent calls share
// a write and an fsync. It does not check for duplicates; lookups return a duplicated segment once.
func (s *Store) Append(records []Record) (PartitionID, error) {
	size := int64(0)
	for _, record := range records {
		if record.Start < 0 || record.IsEmpty() || len(record.Data) > MaxRecordSize {
			return 0, fmt.Errorf("invalid record: range [%d, %d), %d bytes", record.Start, record.End, len(record.Data))
		}
		size += recordHeaderSize + int64(len(record.Data))
	}
	joined, isFirst := s.joinGroup(records, size)
	if joined == nil {
		return 0, ErrFull
	}
	if isFirst {
		s.commitGroup(joined)
	}
	<-joined.done
	return joined.partition, joined.err
}

// joinGroup adds records of the given encoded size to the open group. It returns nil if they do not fit on the disk.
func (s *Store) joinGroup(records []Record, size int64) (joined *group, isFirst bool) {
	q := &s.groups
	q.mutex.Lock()
	defer q.mutex.Unlock()
	isFirst = q.open == nil
	if isFirst {
		q.freeBytes = s.GetUsage().FreeBytes
	}
	if q.freeBytes < size {
		return nil, false
	}
	q.freeBytes -= size
	if isFirst {
		q.open = &group{done: make(chan struct{})}
		if last := len(q.spareBuffers) - 1; last >= 0 {
			q.open.data, q.spareBuffers = q.spareBuffers[last], q.spareBuffers[:last]
		}
	}
	joined = q.open
	joined.data, joined.entries = encodeRecords(joined.data, joined.entries, records)
	if len(joined.data) >= maxGroupSize {
		q.open = nil
	}
	return joined, isFirst
}

// encodeRecords appends records to data, and their entries, with offsets into data, to entries.
func encodeRecords(data []byte, entries []Entry, records []Record) ([]byte, []Entry) {
	for _, record := range records {
		entries = append(entries, Entry{
			Descriptor: record.Descriptor, Size: uint32(len(record.Data)), offset: uint32(len(data)),
		})
		data = appendRecord(data, record)
	}
	return data, entries
}

// commitGroup waits for the previous group and for Options.SyncInterval, and then makes g durable and visible.
func (s *Store) commitGroup(g *group) {
	q := &s.groups
	q.commitMutex.Lock()
	if q.isOpen(g) {
		time.Sleep(s.options.SyncInterval - time.Since(q.committedAt))
	}
	q.committedAt = time.Now()
	q.closeGroup(g)
	replaced := s.writeGroup(g)
	q.commitMutex.Unlock()
	q.reuseBuffer(g.data)
	close(g.done)
	s.evictRanges(g.evicted)
	if err := s.sealWriter(replaced); err != nil {
		s.options.Logger.Error("cannot seal partition; its index stays in memory", "partition", replaced.partition.ID,
			"error", err)
	}
}

func (q *groupQueue) isOpen(g *group) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.open == g
}

func (q *groupQueue) closeGroup(g *group) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.open == g {
		q.open = nil
	}
}

// reuseBuffer keeps a buffer for the group that fills and one for the group that commits. A sync.Pool would drop them
// in garbage collections, and growing a new one costs page faults.
func (q *groupQueue) reuseBuffer(data []byte) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.spareBuffers) < 2 && cap(data) <= 2*maxGroupSize {
		q.spareBuffers = append(q.spareBuffers, data[:0])
	}
}

// writeGroup sets the result of g. It returns the writer that it has replaced, if any, for the caller to seal.
func (s *Store) writeGroup(g *group) (replaced *writer) {
	s.writerMutex.Lock()
	defer s.writerMutex.Unlock()
	defer s.health.operations.endOperation(s.health.operations.beginOperation())
	if s.writer != nil && !s.writer.hasFreeSpace(s.options.PartitionSize) {
		replaced, s.writer = s.writer, nil
	}
	err := s.writeToActive(g)
	if errors.Is(err, errUnlinked) {
		err = s.removeLostPartitionLocked(s.writer.partition.ID)
		if err == nil {
			err = s.writeToActive(g)
		}
	}
	if err != nil && !s.closed {
		s.health.recordFailure(err)
	}
	if isOutOfSpace(err) {
		g.err = ErrFull
	} else if err != nil {
		g.err = fmt.Errorf("append %d records: %w", len(g.entries), err)
	}
	return replaced
}

// writeToActive writes, syncs and publishes g. The caller holds s.writerMutex.
func (s *Store) writeToActive(g *group) (err error) {
	if s.writer == nil {
		if s.writer, err = s.createWriter(); err != nil {
			return err
		}
	}
	entries, err := s.writer.writeRecords(g.data, g.entries)
	if err == nil {
		err = s.writer.syncFile()
	}
	if err != nil {
		return err
	}
	g.partition = s.writer.partition.ID
	written := cachedRange{g.partition, s.writer.size - int64(len(g.data)), s.writer.size}
	g.evicted = s.written.addRange(written, s.options.MaxCachedBytes)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.addEntries(s.writer.partition, entries)
	return nil
}
