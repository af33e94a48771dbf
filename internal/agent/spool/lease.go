package spool

import (
	"errors"
	"io"
	"io/fs"
	"slices"
	"sort"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/packets/segment"
)

// RecentDuration is how long after Append a segment counts as live data rather than backlog.
const RecentDuration = 2 * time.Second

// Backlog summarizes unacknowledged segments.
type Backlog struct {
	SegmentCount, ByteCount int64
	Start                   int64 // of the oldest; 0 if there is none
}

// Lease is the exclusive right to upload some consecutive pending segments, until Release.
type Lease struct {
	spool    *Spool
	entries  []entry
	readable []int // the index in entries of each result of ReadSegments
}

// GetBacklog summarizes all pending segments.
func (s *Spool) GetBacklog() Backlog { return (&Lease{spool: s}).GetOtherBacklog() }

// LeaseRecent leases the first of the segments appended in the last two seconds, or returns nil.
// The lease holds at most maxCount segments, and at most maxSize bytes unless it is a single one.
func (s *Spool) LeaseRecent(maxCount, maxSize int) *Lease {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.leaseEntries(s.pending[s.findFirstRecent():], maxCount, maxSize)
}

// LeaseNewest leases only the last of the recent segments, or returns nil.
func (s *Spool) LeaseNewest() *Lease {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.leaseEntries(s.pending[max(s.findFirstRecent(), len(s.pending)-1):], 1, 0)
}

// LeaseOldest is LeaseRecent for all other segments.
func (s *Spool) LeaseOldest(maxCount, maxSize int) *Lease {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.leaseEntries(s.pending[:s.findFirstRecent()], maxCount, maxSize)
}

func (s *Spool) findFirstRecent() int {
	now := time.Since(s.openTime)
	return sort.Search(len(s.pending), func(index int) bool { return s.pending[index].recentUntil > now })
}

func (s *Spool) leaseEntries(candidates []entry, maxCount, maxSize int) *Lease {
	first := slices.IndexFunc(candidates, func(candidate entry) bool { return !candidate.isLeased })
	// An epoch is uploaded whole before the next, whose claim would otherwise take over its remaining time.
	// Its final segment is the last, since the host would otherwise have no open epoch while its backlog is sent.
	isAvailable := func(index int) bool {
		candidate := &candidates[index]
		return !candidate.isLeased && candidate.file.epoch == s.pending[0].file.epoch &&
			(!candidate.isFinal || candidate.sequence == s.pending[0].sequence)
	}
	if first < 0 || !isAvailable(first) {
		return nil
	}
	lease, size := &Lease{spool: s}, 0
	for index := first; index < min(len(candidates), first+maxCount) && isAvailable(index); index++ {
		size += int(candidates[index].size)
		if size > maxSize && index > first {
			break
		}
		lease.entries = append(lease.entries, candidates[index])
		candidates[index].isLeased = true
	}
	return lease
}

// GetEpoch returns the epoch of the leased segments.
func (l *Lease) GetEpoch() api.Epoch { return l.entries[0].file.epoch }

// GetOtherBacklog summarizes the pending segments outside l.
func (l *Lease) GetOtherBacklog() Backlog {
	s := l.spool
	s.mutex.Lock()
	defer s.mutex.Unlock()
	backlog := Backlog{SegmentCount: int64(len(s.pending) - len(l.entries)), ByteCount: s.pendingBytes}
	oldest := 0
	for _, leased := range l.entries {
		backlog.ByteCount -= int64(leased.size)
		if s.pending[oldest].sequence == leased.sequence {
			oldest++
		}
	}
	if oldest < len(s.pending) {
		backlog.Start = s.pending[oldest].start
	}
	return backlog
}

// ListDelivered returns the first api.MaxDeliveredRanges ranges of the epoch of l that follow a pending segment and have none.
func (l *Lease) ListDelivered() (delivered []timeline.Range) {
	s := l.spool
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for rest := s.pending; len(rest) > 0 && rest[0].file.epoch == l.GetEpoch() && len(delivered) < api.MaxDeliveredRanges; {
		runLength := sort.Search(len(rest), func(index int) bool {
			return rest[index].sequence != rest[0].sequence+uint64(index) || rest[index].file.epoch != l.GetEpoch()
		})
		gap, following := timeline.Range{Start: rest[runLength-1].end, End: s.newest.end}, s.newest
		if rest = rest[runLength:]; len(rest) > 0 {
			gap.End, following = rest[0].start, rest[0].file
		}
		if following.epoch == l.GetEpoch() && !gap.IsEmpty() {
			delivered = append(delivered, gap)
		}
	}
	var postponed []timeline.Range
	for _, next := range s.postponed {
		postponed = append(postponed, timeline.Range{Start: next.start, End: next.end})
	}
	delivered = timeline.SubtractRanges(delivered, postponed)
	return delivered[:min(len(delivered), api.MaxDeliveredRanges)]
}

// ReadSegments returns the leased segments. It logs and discards those that were deleted or damaged on disk.
// It leaves out those with any other error, which it returns; they wait for RetryPostponed.
func (l *Lease) ReadSegments() (segments [][]byte, failure error) {
	for index := range l.entries {
		leased := &l.entries[index]
		encoded, err := l.spool.readSegment(leased)
		switch {
		case err == nil:
			segments = append(segments, encoded)
			l.readable = append(l.readable, index)
		case errors.Is(err, segment.ErrMalformed) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.EOF):
			l.spool.options.Logger.Error("a spooled segment is lost",
				"file", leased.file.name, "start", time.Unix(0, leased.start).UTC(), "error", err)
			leased.isFinished = true
			leased.file.isDamaged.Store(true)
		default:
			leased.isPostponed, failure = true, err
			leased.file.isDamaged.Store(true)
		}
	}
	return segments, failure
}

func (s *Spool) readSegment(location *entry) ([]byte, error) {
	file, err := s.files.Open(location.file.name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	encoded := make([]byte, location.size)
	if _, err = file.ReadAt(encoded, int64(location.offset)); err == nil {
		_, _, err = ParseRecord(encoded)
	}
	return encoded, err
}

// Acknowledge marks the segment at index of ReadSegments' result as needing no further upload.
func (l *Lease) Acknowledge(index int) { l.entries[l.readable[index]].isFinished = true }

// Postpone sets the segment at index of ReadSegments' result aside until RetryPostponed.
func (l *Lease) Postpone(index int) { l.entries[l.readable[index]].isPostponed = true }

// Release removes the acknowledged segments from the spool, and makes the others available again.
func (l *Lease) Release() {
	s := l.spool
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, leased := range l.entries {
		s.pending[s.findEntry(leased.sequence)] = leased
		switch {
		case leased.isPostponed:
			s.setAside(leased)
		case leased.isFinished:
			s.pendingBytes -= int64(leased.size)
			leased.file.pendingCount--
			s.removeIfFinished(leased.file)
		}
	}
	// RetryPostponed may have put other entries between the leased ones.
	first, end := s.findEntry(l.entries[0].sequence), s.findEntry(l.entries[len(l.entries)-1].sequence)+1
	remaining := slices.DeleteFunc(slices.Clone(s.pending[first:end]), func(e entry) bool { return e.isFinished || e.isPostponed })
	s.pending = slices.Replace(s.pending, first, end, remaining...)
}

// findEntry returns the index in pending of the first entry from sequence on.
func (s *Spool) findEntry(sequence uint64) int {
	return sort.Search(len(s.pending), func(index int) bool { return s.pending[index].sequence >= sequence })
}
