// Package audit stores who has read or changed what.
//
// The log of a cluster is a set of append-only files with one api.AuditRecord a line, in ascending order of time. Only the process
// that created a file appends records to it, so any two copies are prefixes of one another, and the longer one is the later.
// Every collector copies what it lacks from the others, and deletes the files with the oldest ends above a size limit. Changes have their own
// files, and each recordKind may keep half of that limit, so that no reader can displace the record of a change.
package audit

import (
	"bytes"
	"cmp"
	"crypto/rand"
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
	"strings"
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

// recordKind separates the files of changes from the others.
type recordKind int

const (
	otherKind recordKind = iota // also of the files of earlier releases, which have all records
	changeKind
	recordKindCount
)

// changeMark starts the suffix of the name of a file of changeKind.
const changeMark = "EDIT"

func classifyRecord(record api.AuditRecord) recordKind {
	isRead := slices.Contains([]api.AuditAction{api.ActionQuery, api.ActionExport, api.ActionReadPackets, api.ActionReadAudit}, record.Action)
	if isRead || record.Outcome == api.OutcomeDenied {
		return otherKind
	}
	return changeKind
}

func classifyFile(name string) recordKind {
	if strings.Contains(name, "-"+changeMark) {
		return changeKind
	}
	return otherKind
}

// generateName returns the name of a new file whose first record has the time start.
func generateName(kind recordKind, start int64) string {
	suffix := rand.Text()
	if kind == changeKind {
		suffix = changeMark + suffix
	}
	return time.Unix(0, start).UTC().Format(nameTimeLayout) + "-" + suffix[:8] + ".jsonl"
}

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

	mutex       sync.Mutex
	byName      map[string]fileInfo
	activeNames [recordKindCount]string // of the files to which this process appends records; they are never deleted
	expiredEnds [recordKindCount]int64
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
	s.activeNames[classifyFile(name)] = name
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

// listExpirable returns, by recordKind, the files other than the active one in ascending order of End, and the size of all.
func (s *fileSet) listExpirable() (files [recordKindCount][]fileInfo, sizes [recordKindCount]int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, file := range slices.SortedFunc(maps.Values(s.byName), func(a, b fileInfo) int { return cmp.Compare(a.End, b.End) }) {
		kind := classifyFile(file.Name)
		if sizes[kind] += sumSizes([]fileInfo{file}); file.Name != s.activeNames[kind] {
			files[kind] = append(files[kind], file)
		}
	}
	return files, sizes
}

// getHorizon returns a time that follows every deleted record, or 0 if the log is too small to have lost any.
func (s *fileSet) getHorizon() (horizon int64) {
	files, sizes := s.listExpirable()
	margin := 2 * max(s.getMaxFileSize(), tailSize)
	for kind := range recordKindCount {
		if len(files[kind]) > 0 && sizes[otherKind]+sizes[changeKind] >= s.maxSize-margin && sizes[kind] >= s.maxSize/2-margin {
			horizon = max(horizon, files[kind][0].End)
		}
	}
	return horizon
}

// isExpired reports whether a file with the given name and End would be deleted again, since this process has deleted a later one.
func (s *fileSet) isExpired(name string, end int64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return end <= s.expiredEnds[classifyFile(name)]
}

// deleteExpired deletes files of the larger recordKind until the log is within its size limit, and returns them. It must not run during
// a replication.
func (s *fileSet) deleteExpired() (deleted []fileInfo, err error) {
	files, sizes := s.listExpirable()
	s.unusedSize.Store(max(0, s.maxSize-sizes[otherKind]-sizes[changeKind]))
	for sizes[otherKind]+sizes[changeKind] > s.maxSize {
		kind := otherKind
		if sizes[changeKind] > sizes[otherKind] {
			kind = changeKind
		}
		if len(files[kind]) == 0 {
			break
		}
		oldest := files[kind][0]
		if err := s.directory.Remove(oldest.Name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return deleted, err
		}
		s.mutex.Lock()
		delete(s.byName, oldest.Name)
		s.expiredEnds[kind] = max(s.expiredEnds[kind], oldest.End)
		s.mutex.Unlock()
		deleted, sizes[kind], files[kind] = append(deleted, oldest), sizes[kind]-sumSizes(files[kind][:1]), files[kind][1:]
	}
	return deleted, nil
}
