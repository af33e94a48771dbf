package runcache

import (
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
)

// maxRecordCount bounds the memory of a ring's index, which takes about 200 bytes for each record.
const maxRecordCount = 1 << 20

// record locates one compressed tile.
type record struct {
	key      Key
	validity Validity
	addedAt  time.Time
	position int64 // counts on when the ring wraps
	size     int64
	// checksum also reveals a record that is not yet written, or was overwritten during a read.
	checksum uint64
}

// ring is a file of bounded size in which each new record overwrites the oldest ones. Its index is only in
// memory, so it needs no fsync and no recovery. It is safe for concurrent use.
type ring struct {
	file     *os.File
	capacity int64

	mutex   sync.RWMutex
	records map[Key]*record
	queue   []*record // by position
	end     int64     // the position of the next record
	// evictedEnd is Statistics.EvictedEnd.
	evictedEnd int64
}

func (r *ring) findRecord(key Key) *record {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.records[key]
}

func (r *ring) writeRecord(key Key, validity Validity, data []byte) error {
	if int64(len(data)) > r.capacity {
		return fmt.Errorf("a tile of %d bytes exceeds the run cache of %d bytes", len(data), r.capacity)
	}
	added := &record{key: key, validity: validity, size: int64(len(data)), checksum: xxhash.Sum64(data)}
	r.allocateRecord(added)
	if _, err := r.file.WriteAt(data, added.position%r.capacity); err != nil {
		return err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.queue) > 0 && r.queue[0].position <= added.position {
		r.records[key] = added
	}
	return nil
}

// allocateRecord sets added.position, and evicts the records that lie there.
func (r *ring) allocateRecord(added *record) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if remaining := r.capacity - r.end%r.capacity; added.size > remaining {
		r.end += remaining
	}
	added.position, r.end = r.end, r.end+added.size
	added.addedAt = time.Now()
	for r.queue = append(r.queue, added); r.queue[0].position < r.end-r.capacity || len(r.queue) > maxRecordCount; {
		r.evictedEnd = r.evictOldest().key.Tile.Range().End
	}
}

// evictOldest needs the mutex.
func (r *ring) evictOldest() *record {
	oldest := r.queue[0]
	if r.queue[0], r.queue = nil, r.queue[1:]; r.records[oldest.key] == oldest {
		delete(r.records, oldest.key)
	}
	return oldest
}

// readRecord returns the data of stored. If that is unreadable or damaged, it removes the record.
func (r *ring) readRecord(stored *record) ([]byte, error) {
	data := make([]byte, stored.size)
	_, err := r.file.ReadAt(data, stored.position%r.capacity)
	if err == nil && xxhash.Sum64(data) != stored.checksum {
		err = fmt.Errorf("the record at position %d of %s fails its checksum", stored.position, r.file.Name())
	}
	if err != nil {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if r.records[stored.key] == stored {
			delete(r.records, stored.key)
		}
	}
	return data, err
}

// expireRecords evicts the records whose age is at least maxAge, and truncates the file if none remains.
func (r *ring) expireRecords(maxAge time.Duration) error {
	r.mutex.Lock()
	isEmptied := false
	for len(r.queue) > 0 && time.Since(r.queue[0].addedAt) >= maxAge {
		r.evictOldest()
		isEmptied = len(r.queue) == 0
	}
	r.mutex.Unlock()
	if isEmptied {
		return r.file.Truncate(0)
	}
	return nil
}
