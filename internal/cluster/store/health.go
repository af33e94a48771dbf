package store

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"kilntrace/internal/base/fileutil"
)

const (
	// probeName is the file that CheckDisk writes and reads.
	probeName = "probe"
	// recoveryProbeCount is the number of consecutive successful probes that end an I/O error.
	recoveryProbeCount = 3
	// checksPerListing is the number of calls of CheckDisk between two searches for deleted data files.
	checksPerListing = 10
)

// diskHealth is what recent writes and probes have shown. Its zero value is a healthy disk.
type diskHealth struct {
	operations operationTracker

	mutex               sync.Mutex
	err                 error
	remainingProbeCount int // until err is cleared
}

func (h *diskHealth) recordFailure(err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.err, h.remainingProbeCount = err, recoveryProbeCount
	if isOutOfSpace(err) {
		h.err, h.remainingProbeCount = ErrFull, 1
	}
}

// recordSuccess reports whether a successful probe has ended an error.
func (h *diskHealth) recordSuccess() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.err == nil {
		return false
	}
	if h.remainingProbeCount--; h.remainingProbeCount == 0 {
		h.err = nil
	}
	return h.err == nil
}

func (h *diskHealth) getError() error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.err
}

// isOutOfSpace reports whether err means that the device has no blocks, inodes or quota left.
func isOutOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// operationTracker measures how long a disk operation has been in progress, at two atomic additions for each. An
// operation belongs to one of two generations, and the next generation starts only once the previous one has ended.
type operationTracker struct {
	current atomic.Uint32
	counts  [2]atomic.Int64

	mutex      sync.Mutex
	switchedAt time.Time
}

func (t *operationTracker) beginOperation() (generation uint32) {
	generation = t.current.Load()
	t.counts[generation].Add(1)
	return generation
}

func (t *operationTracker) endOperation(generation uint32) { t.counts[generation].Add(-1) }

// measureStall returns a lower bound of the age of the oldest operation. It is as exact as its calls are frequent.
func (t *operationTracker) measureStall() time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if previous := 1 - t.current.Load(); t.counts[previous].Load() == 0 {
		t.current.Store(previous)
		t.switchedAt = time.Now()
		return 0
	}
	return time.Since(t.switchedAt)
}

// IsOutOfSpace reports whether the device has refused the latest write for lack of blocks, inodes or quota.
func (s *Store) IsOutOfSpace() bool { return s.health.getError() == ErrFull }

// GetDiskError returns why the disk cannot be relied on, or nil: a write or probe has failed for another reason than
// space, or an operation has taken over Options.StallTimeout. It performs no I/O.
func (s *Store) GetDiskError() error {
	if s.health.operations.measureStall() > s.options.StallTimeout {
		return fmt.Errorf("a read or write has not completed in %s", s.options.StallTimeout)
	}
	if err := s.health.getError(); err != ErrFull {
		return err
	}
	return nil
}

// CheckDisk probes the disk, so that GetDiskError notices a failure and its end without any traffic. It also notices
// deleted data files, and reads unreadable records again. One goroutine calls it periodically.
func (s *Store) CheckDisk() {
	err := s.probeDisk()
	if errors.Is(err, fs.ErrNotExist) && s.options.CreateDirectory != nil {
		if err = s.options.CreateDirectory(); err == nil {
			s.checkCount = 0
			err = s.probeDisk()
		}
	}
	if err == nil && s.checkCount%checksPerListing == 0 {
		err = s.removeLostPartitions()
	}
	s.checkCount++
	if err != nil {
		if s.health.getError() == nil {
			s.options.Logger.Error("disk probe failed", "error", err)
		}
		s.health.recordFailure(err)
	} else if s.health.recordSuccess() {
		s.options.Logger.Info("disk accepts writes again")
		s.resetRetries()
	}
	if s.GetDiskError() == nil {
		s.retryUnreadable()
	}
}

func (s *Store) probeDisk() error {
	defer s.health.operations.endOperation(s.health.operations.beginOperation())
	if _, _, err := s.files.GetCapacity(); err != nil {
		return fmt.Errorf("query free space: %w", err)
	}
	write := overwriteFile
	if s.health.getError() != nil { // like a new partition, this needs a free inode and a writable directory
		write = fileutil.WriteFile
	}
	if err := write(s.files, probeName, []byte(recordMagic)); err != nil {
		return err
	}
	_, err := fileutil.ReadFile(s.files, probeName)
	return err
}

func overwriteFile(files fileutil.FileSystem, name string, data []byte) error {
	file, err := files.Create(name)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(data, 0); err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// removeLostPartitions forgets the partitions whose data files another program has deleted.
func (s *Store) removeLostPartitions() error {
	ids := s.ListPartitions() // first, since a file is created before its partition
	names, err := s.files.List()
	if err != nil {
		return err
	}
	slices.Sort(names)
	for _, id := range ids {
		if _, found := slices.BinarySearch(names, id.dataName()); !found {
			err = errors.Join(err, s.removeLostPartition(id))
		}
	}
	return err
}
