package catalog

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"sync"

	"github.com/hashicorp/raft"

	"kilntrace/internal/store"
)

const (
	logName          = "catalog.log"
	logHeaderSize    = 8         // payload length, CRC-32 (IEEE) of the payload
	logPreallocation = 256 << 10 // zeros kept after the last record, so that elections work on a full disk
)

// logRecord is one change of the Raft storage.
type logRecord struct {
	NodeID    string      `json:"node_id,omitempty"`
	Entries   []*raft.Log `json:"entries,omitempty"`
	Delete    *[2]uint64  `json:"delete,omitempty"` // an inclusive range of entries
	Key       string      `json:"key,omitempty"`
	Bytes     []byte      `json:"bytes,omitempty"`
	Number    *uint64     `json:"number,omitempty"`
	Committed uint64      `json:"committed,omitempty"`
}

// logStore is Raft's log and stable store: the library's in-memory store, with a checksummed file
// of its changes. Reading stops at the first invalid record. That turns a corrupt disk into an old
// disk, which a starting voter has to allow for anyway.
type logStore struct {
	*raft.InmemStore
	nodeID string

	mutex     sync.Mutex
	file      *os.File
	size      int64 // of the valid records
	allocated int64
	committed uint64 // an index that is known to be committed
}

func openLogStore(directory string) (*logStore, error) {
	file, err := os.OpenFile(filepath.Join(directory, logName), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	s := &logStore{InmemStore: raft.NewInmemStore(), file: file}
	data, err := io.ReadAll(file)
	if err == nil {
		s.allocated = int64(len(data))
		err = s.replay(data)
	}
	if err == nil { // erase what follows the valid records, so that it cannot reappear after new ones
		_, err = file.WriteAt(make([]byte, s.allocated-s.size), s.size)
	}
	if err := errors.Join(err, file.Sync(), store.Directory(directory).SyncDirectory()); err != nil {
		file.Close()
		return nil, fmt.Errorf("open %s: %w", file.Name(), err)
	}
	return s, nil
}

func (s *logStore) replay(data []byte) error {
	for len(data) > logHeaderSize {
		end := logHeaderSize + int64(binary.LittleEndian.Uint32(data))
		var record logRecord
		if end > int64(len(data)) || crc32.ChecksumIEEE(data[logHeaderSize:end]) != binary.LittleEndian.Uint32(data[4:]) ||
			json.Unmarshal(data[logHeaderSize:end], &record) != nil {
			break
		}
		if err := s.apply(record); err != nil {
			return err
		}
		s.size, data = s.size+end, data[end:]
	}
	return nil
}

func (s *logStore) apply(record logRecord) error {
	switch {
	case record.NodeID != "":
		s.nodeID = record.NodeID
	case record.Entries != nil:
		return s.InmemStore.StoreLogs(record.Entries)
	case record.Delete != nil:
		return s.InmemStore.DeleteRange(record.Delete[0], record.Delete[1])
	case record.Number != nil:
		return s.InmemStore.SetUint64([]byte(record.Key), *record.Number)
	case record.Key != "":
		return s.InmemStore.Set([]byte(record.Key), record.Bytes)
	}
	s.committed = max(s.committed, record.Committed)
	return nil
}

// write appends record and applies it. Only a commit mark skips the fsync.
func (s *logStore) write(record logRecord) error {
	payload, err := json.Marshal(record)
	if err != nil {
		return err
	}
	data := binary.LittleEndian.AppendUint32(nil, uint32(len(payload)))
	data = append(binary.LittleEndian.AppendUint32(data, crc32.ChecksumIEEE(payload)), payload...)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	end := s.size + int64(len(data))
	if _, err := s.file.WriteAt(data, s.size); err != nil {
		return err
	}
	if s.allocated-end < logPreallocation/2 {
		length, _ := s.file.WriteAt(make([]byte, logPreallocation), end) // on a full disk, use what remains
		s.allocated = end + int64(length)
	}
	if record.Committed == 0 {
		if err := s.file.Sync(); err != nil {
			return err
		}
	}
	s.size = end
	return s.apply(record)
}

// markCommitted records that index is committed. After a restart without a majority, the replica
// then still knows the roster and the registered epochs, so that ingest continues.
func (s *logStore) markCommitted(index uint64) error {
	s.mutex.Lock()
	isMarked := index <= s.committed
	s.mutex.Unlock()
	if isMarked {
		return nil
	}
	return s.write(logRecord{Committed: index})
}

func (s *logStore) StoreLog(entry *raft.Log) error { return s.StoreLogs([]*raft.Log{entry}) }

func (s *logStore) StoreLogs(entries []*raft.Log) error { return s.write(logRecord{Entries: entries}) }

func (s *logStore) DeleteRange(first, last uint64) error {
	return s.write(logRecord{Delete: &[2]uint64{first, last}})
}

func (s *logStore) Set(key, value []byte) error {
	return s.write(logRecord{Key: string(key), Bytes: value})
}

func (s *logStore) SetUint64(key []byte, value uint64) error {
	return s.write(logRecord{Key: string(key), Number: &value})
}

// currentTermKey is the key under which hashicorp/raft stores its term.
var currentTermKey = []byte("CurrentTerm")

func (s *logStore) getTerm() uint64 {
	term, _ := s.GetUint64(currentTermKey) // the in-memory store returns no error
	return term
}

// logPosition identifies a log entry. Raft prefers the log whose last position is greater.
type logPosition struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

func (p logPosition) isBefore(other logPosition) bool {
	return p.Term < other.Term || p.Term == other.Term && p.Index < other.Index
}

// getPosition returns the position of the last entry at or before index.
func (s *logStore) getPosition(index uint64) logPosition {
	var entry raft.Log
	for index > 0 && s.GetLog(index, &entry) != nil {
		index--
	}
	return logPosition{entry.Term, entry.Index}
}

func (s *logStore) getLastPosition() logPosition {
	index, _ := s.LastIndex() // the in-memory store returns no error
	return s.getPosition(index)
}

// findServers returns the servers of the latest configuration in the log.
func (s *logStore) findServers() []raft.Server {
	var entry raft.Log
	for index := s.getLastPosition().Index; index > 0; index-- {
		if s.GetLog(index, &entry) == nil && entry.Type == raft.LogConfiguration {
			return raft.DecodeConfiguration(entry.Data).Servers
		}
	}
	return nil
}
