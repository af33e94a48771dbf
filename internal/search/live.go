package search

import (
	"context"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/search/index"
)

const (
	// entryDelay is the time after the end of a slot within which the passes of a healthy cluster supply its entries.
	entryDelay = 2500 * time.Millisecond
	// flushDelay is the time after a slot from which it can be searched: its lookahead then has entries too.
	flushDelay = time.Duration(index.Lookahead) + entryDelay
	// maxPassLag is the age of a slot from which no pass supplies its entry any more.
	maxPassLag = 10 * time.Second
	// A live block ends at most maxLiveAge before the clock, and at most maxClockLead after it.
	maxLiveAge   = 30 * time.Second
	maxClockLead = time.Minute
)

// GetLiveEnd returns the end of the latest slot that a cluster has indexed, with its lookahead, when the clock shows now.
func GetLiveEnd(now time.Time) time.Time {
	return time.Unix(0, timeline.SlotAt(now.Add(-flushDelay).UnixNano()).Range().Start)
}

// GetReferenceTime returns the time from which relative windows count back: the end of capture files, or
// GetLiveEnd on a cluster.
func (s *Service) GetReferenceTime(ctx context.Context) time.Time {
	if s.Cluster == nil {
		return time.Unix(0, s.getDefaultWindow(ctx, s.node.GetExtents(ctx), time.Now()).End)
	}
	return GetLiveEnd(time.Now())
}

func measureAge(instant int64) time.Duration { return time.Since(time.Unix(0, instant)) }

// isRecent reports whether instant lies at most maxAge before the clock, and at most maxClockLead after it.
func isRecent(instant int64, maxAge time.Duration) bool {
	age := measureAge(instant)
	return -maxClockLead < age && age < maxAge
}

func isLiveBlock(block index.Block) bool { return isRecent(block.Range().End, maxLiveAge) }
