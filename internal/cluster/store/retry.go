package store

import (
	"errors"
	"fmt"
	"slices"
	"syscall"
)

// maxRetryCount is the number of retries with doubling intervals. At one CheckDisk a second they take about an hour.
const maxRetryCount = 12

// errUnreadable is the ErrCorrupt of bytes that the device has not returned. They may be intact.
var errUnreadable = fmt.Errorf("%w or unreadable", ErrCorrupt)

// retryState schedules the reads of what a partition has lost, since an I/O error may be transient.
type retryState struct {
	hasReadError bool // the latest read of some records failed with errUnreadable
	isIncomplete bool // the memory index lacks the records that a scan could not read
	retryCount   int
	nextCheck    int // the number of calls of CheckDisk until the next retry
}

// mayRecover reports whether records that lookups omit are still expected to become readable.
func (r retryState) mayRecover() bool { return r.hasReadError && r.retryCount < maxRetryCount }

// isDeviceError reports whether err concerns an existing file, and not the resources of this process.
func isDeviceError(err error) bool {
	var number syscall.Errno
	return errors.As(err, &number) && !slices.Contains([]syscall.Errno{
		syscall.ENOENT, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.EINTR, syscall.EAGAIN,
	}, number)
}

// classifyReadError returns errUnreadable for a device error, and any other err unchanged.
func classifyReadError(err error) error {
	if isDeviceError(err) {
		return fmt.Errorf("%w: %v", errUnreadable, err)
	}
	return err
}

func (s *Store) resetRetries() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, p := range s.partitions {
		p.retry.retryCount, p.retry.nextCheck = 0, 0
	}
}

// retryUnreadable makes lookups return the omitted records that are intact after all.
func (s *Store) retryUnreadable() {
	for _, p := range s.takeDueRetries() {
		isRestored, err := s.restoreRecords(p)
		if err != nil {
			s.options.Logger.Warn("cannot retry unreadable records", "file", p.ID.dataName(), "error", err)
		}
		if isRestored {
			s.options.Logger.Info("records are readable again", "file", p.ID.dataName())
			s.onPublished(p.ID)
		}
	}
}

func (s *Store) takeDueRetries() (due []*partition) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, p := range s.partitions {
		switch retry := &p.retry; {
		case len(p.CorruptOffsets) == 0 && !retry.isIncomplete:
			*retry = retryState{}
		case retry.nextCheck > 0:
			retry.nextCheck--
		default:
			retry.nextCheck = 1<<retry.retryCount - 1
			retry.retryCount = min(retry.retryCount+1, maxRetryCount)
			due = append(due, p)
		}
	}
	return due
}

// restoreRecords reports whether lookups now return more records of p.
func (s *Store) restoreRecords(p *partition) (isRestored bool, err error) {
	if isRescanned, isRestored, err := s.rescanIncomplete(p); isRescanned {
		return isRestored, err
	}
	entries, err := s.searchOrRebuild(p, allKeys)
	if err != nil {
		return false, err
	}
	s.mutex.RLock()
	entries = slices.DeleteFunc(entries, func(entry Entry) bool { return !p.CorruptOffsets[entry.offset] })
	s.mutex.RUnlock()
	hasReadError := false
	entries = slices.DeleteFunc(entries, func(entry Entry) bool {
		record, err := s.readEntry(entry)
		hasReadError = hasReadError || errors.Is(err, errUnreadable)
		return err != nil || record.Descriptor != entry.Descriptor
	})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, entry := range entries {
		delete(p.CorruptOffsets, entry.offset)
		s.manifestStale = true
	}
	p.retry.hasReadError = hasReadError || p.retry.isIncomplete
	return len(entries) > 0, nil
}

func (s *Store) rescanIncomplete(p *partition) (isRescanned, isRestored bool, err error) {
	s.maintenanceMutex.Lock()
	defer s.maintenanceMutex.Unlock()
	s.mutex.RLock()
	isIncomplete, visibleCount := p.retry.isIncomplete && s.partitions[p.ID] == p, p.EntryCount-len(p.CorruptOffsets)
	s.mutex.RUnlock()
	if !isIncomplete {
		return false, false, nil
	}
	err = s.rebuildIndex(p)
	return true, err == nil && s.CountEntries(p.ID) > visibleCount, err
}
