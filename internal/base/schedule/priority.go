package schedule

import "time"

// Priority is the class of a task. A lower value starts first.
type Priority uint8

// The priorities. The first two are urgent: they do not wait for the running tasks of the others.
const (
	PeerRead   Priority = iota // a short read on which a task of another collector is blocked
	SmallQuery                 // a user waits, and expects milliseconds
	LateDelta                  // work of priority Delta that has exceeded passSlack
	LargeQuery
	Delta         // observation of live captures
	HotDecisions  // solving of the live hosts whose tiles many queries read, or that a query cannot solve in time
	LateDecisions // work of priority Decisions that has exceeded passSlack
	Decisions     // solving and indexing of live captures
	Backlog       // backfill, repair and scrubbing; it gets the cores that no other class takes

	// PriorityCount is the number of priorities.
	PriorityCount
)

func (p Priority) String() string {
	return [...]string{
		"peer_read", "small_query", "late_delta", "large_query", "delta", "hot_decisions", "late_decisions", "decisions", "backlog",
	}[p]
}

// IsQuery reports whether a user waits for the tasks of p.
func (p Priority) IsQuery() bool { return p == SmallQuery || p == LargeQuery }

func (p Priority) hasSlack() bool { return p == Delta || p == Decisions }

// passSlack is how long after its due time a task of priority Delta or Decisions becomes late.
const passSlack = 750 * time.Millisecond

// getPriorityAfterWait returns the priority of a task of p that has been due since dueTime.
func (p Priority) getPriorityAfterWait(dueTime time.Time) Priority {
	switch {
	case p == Delta && time.Since(dueTime) > passSlack:
		return LateDelta
	case p == Decisions && time.Since(dueTime) > passSlack:
		return LateDecisions
	}
	return p
}
