// Package spool is the durable, bounded queue of an agent's unacknowledged segments.
//
// It is a directory of append-only files named START-SEQUENCE.spool, where START is the start of the
// epoch and SEQUENCE the number of the file's first segment, both as 16 hexadecimal digits. A record is
// the length of a segment (4 bytes, little-endian) followed by the segment, whose hash detects damage.
// Sequence numbers continue from one epoch to the next.
//
// Acknowledgements are kept in memory only. A file is removed when all its segments are acknowledged,
// except for the newest, which tells a restarted agent where its epoch continues. A restart resends
// the remaining files whole, and collectors ignore the duplicates.
package spool

import (
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"kilntrace/internal/base/fileutil"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/packets/segment"
)

const (
	fileNameFormat   = "%016x-%016x.spool"
	recordHeaderSize = 4
	maxFileCharge    = 1 << 20
	// minSegmentCharge is the least that a segment counts towards the size limit. It bounds the index's
	// memory at about 1% of the limit.
	minSegmentCharge = 4 << 10
)

// ErrFull is wrapped by the error of an Append or an Archive.AddSegment that would exceed the size limit.
var ErrFull = errors.New("spool is full")

// Options configures Open.
type Options struct {
	Host    string
	MaxSize int64
	Logger  *slog.Logger // may be nil
}

// Spool is safe for one goroutine that appends and any number that lease.
type Spool struct {
	options  Options
	files    fileutil.FileSystem
	openTime time.Time

	recovered      segment.Header // the last segment that Open found
	recoveredStart int64
	recoveredHosts []string      // of recovered, if that is a bundle
	writer         fileutil.File // of newest; nil if the next Append starts a file

	mutex        sync.Mutex
	newest       *spoolFile
	pending      []entry // by ascending sequence
	pendingBytes int64
	postponed    []entry       // not pending until retryTime
	retryTime    time.Duration // since openTime
	charge       int64         // the sum over all files
}

type spoolFile struct {
	name         string
	epoch        api.Epoch
	size, charge int64
	end          int64 // of its last segment
	pendingCount int
	isDamaged    atomic.Bool // a read failed, so nothing more is appended
}

// entry locates an unacknowledged segment.
type entry struct {
	file         *spoolFile
	sequence     uint64
	start, end   int64
	recentUntil  time.Duration // since Spool.openTime
	offset, size uint32
	isLeased     bool
	isFinished   bool
	isPostponed  bool
	isFinal      bool // it ends its epoch
}

func makeEpoch(header *segment.Header, start int64) api.Epoch {
	return api.Epoch{Host: header.Host, ID: header.Epoch, Start: start, End: api.OpenEnd}
}

func computeCharge(size int) int64 { return int64(max(recordHeaderSize+size, minSegmentCharge)) }

// GetRecovered returns the last segment that Open found, and the start of its epoch.
func (s *Spool) GetRecovered() (last segment.Header, epochStart int64, found bool) {
	return s.recovered, s.recoveredStart, s.recovered.Host != ""
}

// GetRecoveredHosts returns the hosts of the last bundle that Open found, or nil.
func (s *Spool) GetRecoveredHosts() []string { return s.recoveredHosts }

// IsMostlyFull reports whether the spool has reached three quarters of its size limit.
func (s *Spool) IsMostlyFull() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.charge >= s.options.MaxSize/4*3
}

// Append durably adds the next segments, of one epoch, all or none. After an error the caller may reuse their
// sequence numbers. The size limit does not apply while nothing is pending.
func (s *Spool) Append(epochStart int64, segments [][]byte) (err error) {
	headers, charge := make([]segment.Header, len(segments)), int64(0)
	for index, encoded := range segments {
		if headers[index], _, err = ParseRecord(encoded); err != nil {
			return err
		}
		charge += computeCharge(len(encoded))
	}
	s.mutex.Lock()
	file, isFull := s.newest, len(s.pending) > 0 && s.charge+charge > s.options.MaxSize
	s.mutex.Unlock()
	if isFull {
		return fmt.Errorf("%w: its limit is %d bytes", ErrFull, s.options.MaxSize)
	}
	if s.writer == nil || file.isDamaged.Load() || file.epoch.ID != headers[0].Epoch ||
		file.charge+charge > min(maxFileCharge, s.options.MaxSize/8) {
		s.Close() // every write is synced already
		file = &spoolFile{name: fmt.Sprintf(fileNameFormat, epochStart, headers[0].Sequence), epoch: makeEpoch(&headers[0], epochStart)}
	}
	if err := s.writeRecords(file, api.EncodeFrames(segments)); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index, encoded := range segments {
		s.addEntry(file, &headers[index], file.size+recordHeaderSize, len(encoded), time.Since(s.openTime)+RecentDuration)
	}
	previous := s.newest
	s.newest = file
	s.removeIfFinished(previous)
	return nil
}

func (s *Spool) writeRecords(file *spoolFile, records []byte) error {
	if s.writer == nil {
		writer, err := s.files.Create(file.name)
		if err != nil {
			return err
		}
		s.writer = writer
	}
	_, err := s.writer.WriteAt(records, file.size)
	if err == nil {
		err = s.writer.Sync()
	}
	if err == nil && file.size == 0 {
		err = s.files.SyncDirectory()
	}
	if err != nil {
		// If the truncation fails too, the next file supersedes these records by its sequence number.
		err = errors.Join(err, s.writer.Truncate(file.size), s.Close())
		if file.size == 0 { // the next attempt may use another name
			err = errors.Join(err, s.files.Remove(file.name))
		}
	}
	return err
}

func (s *Spool) addEntry(file *spoolFile, header *segment.Header, offset int64, size int, recentUntil time.Duration) {
	s.pending = append(s.pending, entry{
		file:        file,
		sequence:    header.Sequence,
		start:       header.Range.Start,
		end:         header.Range.End,
		recentUntil: recentUntil,
		offset:      uint32(offset),
		size:        uint32(size),
		isFinal:     header.Final,
	})
	s.pendingBytes += int64(size)
	s.charge += computeCharge(size)
	file.size = offset + int64(size)
	file.charge += computeCharge(size)
	file.end = header.Range.End
	file.pendingCount++
}

func (s *Spool) removeIfFinished(file *spoolFile) {
	if file == nil || file == s.newest || file.pendingCount > 0 {
		return
	}
	s.charge -= file.charge
	if err := s.files.Remove(file.name); err != nil {
		s.options.Logger.Warn("cannot remove an acknowledged spool file", "error", err)
	}
}

// Close closes the file that is open for appending.
func (s *Spool) Close() error {
	writer := s.writer
	s.writer = nil
	if writer == nil {
		return nil
	}
	return writer.Close()
}
