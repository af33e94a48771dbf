package catalog

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kilntrace/internal/base/fileutil"
	"kilntrace/internal/base/input"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/cluster/api"

	"github.com/hashicorp/raft"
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
	Snapshot  *snapshot   `json:"snapshot,omitempty"`
	// Protocol is the least api.ProtocolVersion that may open the log; see makeProtocolRecord.
	Protocol int `json:"protocol,omitempty"`
}

// logStore is Raft's log and stable store: the library's in-memory store, with a checksummed file
// of its changes. Reading stops at the first invalid record. That turns a corrupt disk into an old
// disk, which the vote guard handles at every start.
//
// After a failed fsync the kernel may have dropped the dirty pages, so a later fsync of that file proves nothing. The
// store then keeps changes in memory only, and getFailure is not nil until rewriteFile has written them to a new file.
// Raft is not told, since it panics on such errors; instead the catalog sends and confirms nothing meanwhile.
type logStore struct {
	*raft.InmemStore
	nodeID     string
	directory  fileutil.FileSystem
	erasedSize int // of the data after the last valid record, at the start

	snapshotMutex sync.RWMutex // held exclusively while a snapshot replaces entries
	snapshot      atomic.Pointer[snapshot]

	failure       atomic.Pointer[error]     // why the file may lack a change that is in memory
	writeError    atomic.Pointer[error]     // why the last append of entries was refused
	writeDeadline atomic.Pointer[time.Time] // of the file operation in progress, or nil

	mutex         wait.RWMutex
	protocol      int  // of the latest record with one
	isTruncated   bool // the last change of the entries deleted the end of the log
	file          fileutil.File
	size          int64 // of the valid records
	allocated     int64
	compactedSize int64                // the size at the last compaction
	stableRecords map[string]logRecord // the latest by key
	committed     uint64               // an index that is known to be committed
}

func openLogStore(directory string) (*logStore, error) {
	file, err := os.OpenFile(filepath.Join(directory, logName), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	s := &logStore{
		InmemStore: raft.NewInmemStore(), directory: fileutil.Directory(directory), file: file,
		stableRecords: map[string]logRecord{},
	}
	data, err := io.ReadAll(file)
	if err == nil {
		s.allocated = int64(len(data))
		err = s.replayRecords(data)
		s.erasedSize = len(bytes.TrimRight(data[s.size:], "\x00"))
	}
	if err == nil { // erase what follows the valid records, so that it cannot reappear after new ones
		_, err = file.WriteAt(make([]byte, s.allocated-s.size), s.size)
	}
	if err := errors.Join(err, file.Sync(), s.directory.SyncDirectory()); err != nil {
		file.Close()
		return nil, fmt.Errorf("open %s: %w", file.Name(), err)
	}
	return s, nil
}

func (s *logStore) replayRecords(data []byte) error {
	for len(data) > logHeaderSize {
		end := logHeaderSize + int64(binary.LittleEndian.Uint32(data))
		var record logRecord
		if end > int64(len(data)) ||
			crc32.ChecksumIEEE(data[logHeaderSize:end]) != binary.LittleEndian.Uint32(data[4:]) ||
			json.Unmarshal(data[logHeaderSize:end], &record) != nil {
			break
		}
		if err := s.applyRecord(record); err != nil {
			return err
		}
		s.size, data = s.size+end, data[end:]
	}
	return nil
}

func (s *logStore) applyRecord(record logRecord) error {
	if record.Key != "" {
		s.stableRecords[record.Key] = record
	}
	switch {
	case record.Protocol > api.ProtocolVersion:
		return input.Errorf("it requires peer protocol %d, and this release has %d; there is no downgrade", record.Protocol,
			api.ProtocolVersion)
	case record.Protocol != 0:
		s.protocol = record.Protocol
	case record.Snapshot != nil:
		return errors.Join(s.InmemStore.StoreLogs(record.Entries), s.applySnapshot(record.Snapshot))
	case record.NodeID != "":
		s.nodeID = record.NodeID
	case record.Entries != nil:
		s.isTruncated = false
		return s.InmemStore.StoreLogs(record.Entries)
	case record.Delete != nil:
		last, _ := s.LastIndex() // the in-memory store returns no error
		s.isTruncated = s.isTruncated || record.Delete[1] >= last
		return s.InmemStore.DeleteRange(record.Delete[0], record.Delete[1])
	case record.Number != nil:
		return s.InmemStore.SetUint64([]byte(record.Key), *record.Number)
	case record.Key != "":
		return s.InmemStore.Set([]byte(record.Key), record.Bytes)
	}
	s.committed = max(s.committed, record.Committed)
	return nil
}

func encodeRecords(records ...logRecord) (data []byte, err error) {
	for _, record := range records {
		payload, err := json.Marshal(record)
		if err != nil {
			return nil, err
		}
		data = binary.LittleEndian.AppendUint32(data, uint32(len(payload)))
		data = append(binary.LittleEndian.AppendUint32(data, crc32.ChecksumIEEE(payload)), payload...)
	}
	return data, nil
}

// writeRecord appends record and applies it. It returns an error only for entries and commit marks that it has not
// written, which Raft and markCommitted repeat. Any other error becomes the store's failure.
func (s *logStore) writeRecord(record logRecord) error {
	data, err := encodeRecords(record)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.getFailure() != nil {
		return s.applyRecord(record)
	}
	defer s.watchWrite(len(data))()
	isCommitMark := record.Committed != 0
	err = s.appendData(data)
	switch {
	case err != nil && isCommitMark:
		return err
	// After an error that follows a truncation, Raft would keep its former last index and reject every append.
	case err != nil && record.Entries != nil && record.Protocol == 0 && !s.isTruncated:
		s.writeError.Store(&err)
		return err
	case err == nil && !isCommitMark:
		s.writeError.Store(nil)
		err = s.file.Sync()
	}
	s.recordFailure(err)
	return s.applyRecord(record)
}

// appendData writes data after the valid records. The caller holds s.mutex.
func (s *logStore) appendData(data []byte) error {
	if _, err := s.file.WriteAt(data, s.size); err != nil {
		return err
	}
	s.size += int64(len(data))
	if s.allocated-s.size < logPreallocation/2 {
		length, _ := s.file.WriteAt(make([]byte, logPreallocation), s.size) // on a full disk, use what remains
		s.allocated = s.size + int64(length)
	}
	return nil
}

func (s *logStore) recordFailure(err error) {
	if err != nil {
		s.failure.Store(new(fmt.Errorf("%s is not durable: %w", logName, err)))
	}
}

// getFailure returns nil if every change in memory, commit marks aside, is durable.
func (s *logStore) getFailure() error {
	if failure := s.failure.Load(); failure != nil {
		return *failure
	}
	return nil
}

// syncFile makes the commit marks durable.
func (s *logStore) syncFile() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.getFailure() == nil {
		defer s.watchWrite(0)()
		s.recordFailure(s.file.Sync())
	}
	return s.getFailure()
}

// beginCompaction reports whether the file has doubled since it last did so, or since rewriteFile.
func (s *logStore) beginCompaction() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isDue := s.size > 2*s.compactedSize+minCompactionGrowth
	if isDue {
		s.compactedSize = s.size
	}
	return isDue
}

// rewriteFile atomically replaces the file by one that holds only the current content.
func (s *logStore) rewriteFile() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	records := slices.AppendSeq([]logRecord{{NodeID: s.nodeID}}, maps.Values(s.stableRecords))
	if s.protocol != 0 {
		records = slices.Insert(records, 0, makeProtocolRecord(s.protocol))
	}
	// One record holds the snapshot and the entries, since neither is valid without the other.
	content := logRecord{Snapshot: s.snapshot.Load()}
	first, _ := s.FirstIndex() // the in-memory store returns no error
	for index, entry := first, new(raft.Log); s.GetLog(index, entry) == nil; index, entry = index+1, new(raft.Log) {
		content.Entries = append(content.Entries, entry)
	}
	data, err := encodeRecords(append(records, content, logRecord{Committed: s.committed})...)
	if err != nil {
		return err
	}
	defer s.watchWrite(len(data))()
	const temporaryName = logName + fileutil.TemporarySuffix
	file, err := s.directory.Create(temporaryName)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(append(data, make([]byte, logPreallocation)...), 0)
	if err = errors.Join(err, file.Sync()); err == nil {
		err = s.directory.Rename(temporaryName, logName)
	}
	if err != nil {
		return errors.Join(err, file.Close(), s.directory.Remove(temporaryName))
	}
	s.file.Close()
	s.file = file
	s.size = int64(len(data))
	s.compactedSize, s.allocated = s.size, s.size+logPreallocation
	if err := s.directory.SyncDirectory(); err != nil {
		s.recordFailure(err)
		return err
	}
	s.failure.Store(nil)
	s.writeError.Store(nil)
	return nil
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
	return s.writeRecord(logRecord{Committed: index})
}

// makeProtocolRecord returns the record that keeps earlier releases from opening the log, since they would skip commands.
// Those of protocols 1 and 2 ignore unknown fields and erase what they cannot parse. Only a null entry makes them exit,
// with a panic, before they write.
func makeProtocolRecord(protocol int) logRecord {
	return logRecord{Protocol: protocol, Entries: []*raft.Log{nil}}
}

// requireProtocol makes the log refuse the releases that precede the catalog's protocol.
func (s *logStore) requireProtocol(protocol int) {
	s.mutex.Lock()
	isRequired := protocol <= s.protocol
	s.mutex.Unlock()
	if !isRequired && protocol == api.ProtocolVersion {
		_ = s.writeRecord(makeProtocolRecord(protocol)) // an error becomes the store's failure
	}
}

func (s *logStore) StoreLog(entry *raft.Log) error { return s.StoreLogs([]*raft.Log{entry}) }

func (s *logStore) StoreLogs(entries []*raft.Log) error {
	return s.writeRecord(logRecord{Entries: entries})
}

func (s *logStore) DeleteRange(first, last uint64) error {
	return s.writeRecord(logRecord{Delete: &[2]uint64{first, last}})
}

func (s *logStore) Set(key, value []byte) error {
	return s.writeRecord(logRecord{Key: string(key), Bytes: value})
}

func (s *logStore) SetUint64(key []byte, value uint64) error {
	return s.writeRecord(logRecord{Key: string(key), Number: &value})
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

// getPosition returns the position of the last entry at or before index, or that of a later snapshot.
func (s *logStore) getPosition(index uint64) logPosition {
	s.snapshotMutex.RLock()
	defer s.snapshotMutex.RUnlock()
	var entry raft.Log
	for ; index > s.getSnapshotIndex(); index-- {
		if s.GetLog(index, &entry) == nil {
			return logPosition{entry.Term, entry.Index}
		}
	}
	if stored := s.snapshot.Load(); stored != nil {
		return logPosition{stored.Meta.Term, stored.Meta.Index}
	}
	return logPosition{}
}

func (s *logStore) getLastPosition() logPosition {
	index, _ := s.LastIndex() // the in-memory store returns no error
	return s.getPosition(index)
}

// findServers returns the servers of the latest configuration in the log.
func (s *logStore) findServers() []raft.Server {
	servers, _ := s.findConfiguration()
	return servers
}

// findConfiguration is findServers with the position of their entry. That of a compacted entry has the snapshot's term.
func (s *logStore) findConfiguration() ([]raft.Server, logPosition) {
	var entry raft.Log
	for index := s.getLastPosition().Index; index > s.getSnapshotIndex(); index-- {
		if s.GetLog(index, &entry) == nil && entry.Type == raft.LogConfiguration {
			return raft.DecodeConfiguration(entry.Data).Servers, logPosition{entry.Term, index}
		}
	}
	if stored := s.snapshot.Load(); stored != nil {
		return stored.Meta.Configuration.Servers, logPosition{stored.Meta.Term, stored.Meta.ConfigurationIndex}
	}
	return nil, logPosition{}
}
