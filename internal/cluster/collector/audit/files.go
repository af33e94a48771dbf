// Package audit stores who has read or changed what.
//
// The log of a cluster is a set of append-only files with one api.AuditRecord a line, in ascending order of time. Only the process
// that created a file appends records to it, so any two copies are prefixes of one another, and the longer one is the later.
// Every collector copies what it lacks from the others, and deletes the files with the oldest ends above a size limit.
package audit

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kilntrace/internal/base/fileutil"
	"kilntrace/internal/cluster/api"
)

const (
	// MaxSize is the size limit of the log on each collector, in bytes.
	MaxSize = 1 << 30
	// deviceShareDivisor gives the size limit on a small disk, from the size of that.
	deviceShareDivisor = 10
	// fileSizeDivisor gives the size at which a writer starts a new file, from the size limit of the log.
	fileSizeDivisor = 256
	// tailSize is how many bytes at the end of a file usually include its last record.
	tailSize = 4 << 10
	// nameTimeLayout formats the start of a file name, which is the time of its first record. A random suffix follows.
	nameTimeLayout = "20060102T150405.000000000Z"
)

var namePattern = regexp.MustCompile(`^\d{8}T\d{6}\.\d{9}Z-[A-Z2-7]{8}\.jsonl$`)

// fileInfo describes the durable prefix of a file, which consists of whole lines.
type fileInfo struct {
	Name string `json:"name"`
	Size int64  `json:"size"`
	End  int64  `json:"end"` // the time of its last record, in Unix nanoseconds
}

// getStart returns the time of the file's first record.
func (f fileInfo) getStart() int64 {
	start, _ := time.Parse(nameTimeLayout, f.Name[:len(nameTimeLayout)]) // the name matches namePattern
	return start.UnixNano()
}

// fileSet is the files on this collector's disk. It is safe for concurrent use, with one appender for each file.
type fileSet struct {
	directory fileutil.Directory
	maxSize   int64
	// unusedSize is maxSize less the size at the last deleteExpired.
	unusedSize atomic.Int64

	mutex      sync.Mutex
	byName     map[string]fileInfo
	activeName string // of the file to which this process appends records; it is never deleted
	expiredEnd int64
}

// openFileSet lowers maxSize to a share of a small disk, but not below the size of the existing files.
func openFileSet(path string, maxSize int64, logger *slog.Logger) (*fileSet, error) {
	directory, err := fileutil.CreateDirectory(path)
	if err != nil {
		return nil, err
	}
	names, err := directory.List()
	if err != nil {
		return nil, err
	}
	s := &fileSet{directory: directory, maxSize: maxSize, byName: map[string]fileInfo{}}
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return !namePattern.MatchString(name) }) {
		if s.byName[name], err = recoverFile(directory, name); err != nil {
			delete(s.byName, name)
			logger.Warn("cannot read a file of the audit log; it will be copied from another collector", "error", err)
		}
	}
	_, deviceSize, err := directory.GetCapacity()
	if err != nil {
		return nil, err
	}
	size := sumSizes(s.listFiles())
	s.maxSize = min(maxSize, max(size, deviceSize/deviceShareDivisor))
	s.unusedSize.Store(max(0, s.maxSize-size))
	return s, nil
}

// recoverFile returns the prefix of a file that ends with a valid record. A crash can leave an incomplete line after it.
func recoverFile(directory fileutil.Directory, name string) (fileInfo, error) {
	file, size, err := fileutil.OpenWithSize(directory, name)
	if err != nil {
		return fileInfo{}, err
	}
	defer file.Close()
	for _, offset := range []int64{max(0, size-tailSize), 0} {
		data := make([]byte, size-offset)
		if _, err := io.ReadFull(io.NewSectionReader(file, offset, size-offset), data); err != nil {
			return fileInfo{}, fmt.Errorf("read %s: %w", name, err)
		}
		if length, end := findLastRecord(data); length > 0 {
			return fileInfo{name, offset + int64(length), end}, nil
		}
	}
	return fileInfo{Name: name}, nil
}

// findLastRecord returns the length of the prefix of data that ends with its last valid record, and that record's time.
func findLastRecord(data []byte) (length int, recordTime int64) {
	for length = bytes.LastIndexByte(data, '\n') + 1; length > 0; {
		start := bytes.LastIndexByte(data[:length-1], '\n') + 1
		if record, isValid := parseRecord(data[start:length]); isValid {
			return length, int64(record.Time)
		}
		length = start
	}
	return 0, 0
}

func parseRecord(line []byte) (record api.AuditRecord, isValid bool) {
	isValid = json.Unmarshal(line, &record) == nil && record.Time != 0
	return record, isValid
}

// listFiles returns the files in ascending order of name, and so of start.
func (s *fileSet) listFiles() []fileInfo {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.SortedFunc(maps.Values(s.byName), func(a, b fileInfo) int { return cmp.Compare(a.Name, b.Name) })
}

func (s *fileSet) getSize(name string) int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.byName[name].Size
}

func (s *fileSet) setActive(name string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.activeName = name
}

// appendLines durably appends data, whose last record has the time end, to the file name. It creates an absent file.
func (s *fileSet) appendLines(name string, data []byte, end int64) error {
	offset, flags := s.getSize(name), os.O_WRONLY
	if offset == 0 {
		flags |= os.O_CREATE
	}
	file, err := os.OpenFile(filepath.Join(string(s.directory), name), flags, 0o600)
	if err != nil {
		return s.forgetIfDeleted(name, err)
	}
	_, err = file.WriteAt(data, offset)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil && offset == 0 {
		err = s.directory.SyncDirectory()
	}
	if err != nil {
		if offset == 0 {
			_ = s.directory.Remove(name) // a full disk must not collect an empty file for each attempt
		}
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.byName[name] = fileInfo{name, offset + int64(len(data)), end}
	return nil
}

// readLines returns the durable lines of the file name from offset on.
func (s *fileSet) readLines(name string, offset int64) ([]byte, error) {
	size := s.getSize(name)
	if offset < 0 || offset >= size {
		return nil, nil
	}
	file, err := s.directory.Open(name)
	if err != nil {
		return nil, s.forgetIfDeleted(name, err)
	}
	defer file.Close()
	data := make([]byte, size-offset)
	if _, err := io.ReadFull(io.NewSectionReader(file, offset, size-offset), data); err != nil {
		return nil, fmt.Errorf("read %s: %w", name, err)
	}
	return data, nil
}

// forgetIfDeleted returns err. If that says that the file name is absent, the next replication copies it again.
func (s *fileSet) forgetIfDeleted(name string, err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.byName, name)
	}
	return err
}

func (s *fileSet) getMaxFileSize() int64 { return s.maxSize / fileSizeDivisor }

// sumSizes counts at least a block for each file, which bounds their number.
func sumSizes(files []fileInfo) (size int64) {
	for _, file := range files {
		size += max(file.Size, tailSize)
	}
	return size
}

// listExpirable returns the files other than the active one, in ascending order of End, and the size of the log.
func (s *fileSet) listExpirable() (files []fileInfo, size int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	files = slices.SortedFunc(maps.Values(s.byName), func(a, b fileInfo) int { return cmp.Compare(a.End, b.End) })
	size = sumSizes(files)
	return slices.DeleteFunc(files, func(file fileInfo) bool { return file.Name == s.activeName }), size
}

// getHorizon returns a time that follows every deleted record, or 0 if the log is too small to have lost any.
func (s *fileSet) getHorizon() int64 {
	files, size := s.listExpirable()
	if len(files) == 0 || size < s.maxSize-2*s.getMaxFileSize() {
		return 0
	}
	return files[0].End
}

// getExpiredEnd returns the latest End of a file that this process has deleted. A copy of such a file would be deleted again.
func (s *fileSet) getExpiredEnd() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.expiredEnd
}

// deleteExpired deletes files until the log is within its size limit, and returns them. It must not run during a replication.
func (s *fileSet) deleteExpired() (deleted []fileInfo, err error) {
	files, size := s.listExpirable()
	s.unusedSize.Store(max(0, s.maxSize-size))
	for ; size > s.maxSize && len(files) > 0; files = files[1:] {
		if err := s.directory.Remove(files[0].Name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return deleted, err
		}
		s.mutex.Lock()
		delete(s.byName, files[0].Name)
		s.expiredEnd = max(s.expiredEnd, files[0].End)
		s.mutex.Unlock()
		deleted, size = append(deleted, files[0]), size-sumSizes(files[:1])
	}
	return deleted, nil
}
