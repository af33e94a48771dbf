package spool

import (
	"slices"
	"time"
)

// readRetryDelay is how long a segment stays aside after a read error, which may be transient. It exceeds RecentDuration.
const readRetryDelay = 10 * time.Second

// setAside keeps an entry that could not be read, so that the rest of the spool goes on without it. It requires the mutex.
func (s *Spool) setAside(unreadable entry) {
	s.retryTime = time.Since(s.openTime) + readRetryDelay
	s.pendingBytes -= int64(unreadable.size)
	unreadable.isUnreadable = false
	s.unreadable = append(s.unreadable, unreadable)
}

// RetryUnreadable makes the segments that could not be read pending again, once they are due.
func (s *Spool) RetryUnreadable() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if time.Since(s.openTime) < s.retryTime {
		return
	}
	for _, next := range s.unreadable {
		s.pending = slices.Insert(s.pending, s.findEntry(next.sequence), next)
		s.pendingBytes += int64(next.size)
	}
	s.unreadable = nil
}
