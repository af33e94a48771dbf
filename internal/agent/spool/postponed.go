package spool

import (
	"slices"
	"time"
)

// retryDelay is how long a segment stays aside after an error of the disk, which may be transient. It exceeds RecentDuration.
const retryDelay = 10 * time.Second

// setAside keeps an entry that cannot be finished now, so that the rest of the spool is uploaded without it. It requires the mutex.
func (s *Spool) setAside(postponed entry) {
	s.retryTime = time.Since(s.openTime) + retryDelay
	s.pendingBytes -= int64(postponed.size)
	postponed.isPostponed = false
	s.postponed = append(s.postponed, postponed)
}

// RetryPostponed makes the postponed segments pending again, once they are due.
func (s *Spool) RetryPostponed() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if time.Since(s.openTime) < s.retryTime {
		return
	}
	for _, next := range s.postponed {
		s.pending = slices.Insert(s.pending, s.findEntry(next.sequence), next)
		s.pendingBytes += int64(next.size)
	}
	s.postponed = nil
}
