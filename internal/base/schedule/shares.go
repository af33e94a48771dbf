package schedule

import "time"

// This file decides how many cores each priority may hold. journal/scheduling.md has the reasons.

// Queries precede late passes while they use less than queryPercent of the cores, apart from a burst of maxQueryCredit on
// each core. Beyond that, late passes precede them.
const (
	queryPercent   = 40
	maxQueryCredit = 250 * time.Millisecond
)

// minSharedCoreCount is the least core count of which small queries leave one to the backfill.
const minSharedCoreCount = 4

// ReserveCores keeps cores free for a small query until the caller calls release. Without it, other work would take
// them between two tasks of that query.
func (s *Scheduler) ReserveCores() (release func()) {
	s.addReservations(1)
	return func() { s.addReservations(-1) }
}

func (s *Scheduler) addReservations(count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.reservationCount += count
	s.grantCores()
}

// isReserved reports whether a small query is in progress. Its next tasks should find idle cores, since they cannot
// preempt. It requires the mutex.
func (s *Scheduler) isReserved() bool {
	return s.reservationCount > 0 || s.classes[SmallQuery].startedCount > 0
}

// hasWaitingDelta reports whether a task of priority LateDelta waits for a core. It requires the mutex.
func (s *Scheduler) hasWaitingDelta() bool {
	return s.classes[LateDelta].queue.Len()+s.classes[LateDelta].resuming.Len() > 0
}

// canResume reports whether a task of priority fits. It requires the mutex.
func (s *Scheduler) canResume(priority Priority) bool {
	ownCount := s.classes[priority].runningCount
	lateCount := s.classes[LateDelta].runningCount + s.classes[LateDecisions].runningCount
	lateShare := s.getLateShare()
	switch {
	case priority == PeerRead:
		return ownCount < s.coreCount
	case priority == SmallQuery:
		// Its tasks are so short that some are always being woken.
		return ownCount+min(lateCount, lateShare) <= s.coreCount+s.coreCount/4
	case priority == LateDecisions && s.hasWaitingDelta():
		return false
	case (priority == LateDelta || priority == LateDecisions) && lateCount < lateShare:
		return true
	case s.mayExceedCoreCount(priority):
		return true
	case priority == Backlog && ownCount >= (s.coreCount+1)/2:
		return false
	case priority == Backlog && !s.isReserved(): // beside passes that take their two thirds, it would never catch up
		return s.runningCount < s.coreCount-s.coreCount/6
	case priority.hasSlack() || s.isReserved(): // a query that arrives finds idle cores
		return s.runningCount < s.coreCount-s.coreCount/3
	}
	return s.runningCount < s.coreCount
}

// getLateShare returns the cores that no query takes from late passes. A tile costs them a fraction of what it costs on
// demand, so a flood of queries that starved them would raise the cost of later queries, also after the flood has ended.
func (s *Scheduler) getLateShare() int {
	if s.queryCredit > 0 {
		return (s.coreCount + 2) / 4
	}
	return s.coreCount
}

// HasQueryCredit reports whether queries are well within the share in which they precede late passes.
func (s *Scheduler) HasQueryCredit() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.chargeQueries(time.Now(), 0)
	return s.queryCredit > maxQueryCredit*time.Duration(s.coreCount)/2
}

// chargeQueries adds the credit of the time up to now, and subtracts busyTime. It requires the mutex.
func (s *Scheduler) chargeQueries(now time.Time, busyTime time.Duration) {
	cores := time.Duration(s.coreCount)
	addedCredit := min(now.Sub(s.creditedAt), time.Minute) * cores * queryPercent / 100
	s.queryCredit = min(max(s.queryCredit+addedCredit-busyTime, -maxQueryCredit*cores), maxQueryCredit*cores)
	s.creditedAt = now
}

// mayExceedCoreCount reports whether priority may exceed the core count, so that a flood of small queries stops neither the large
// ones nor the backfill.
func (s *Scheduler) mayExceedCoreCount(priority Priority) bool {
	return s.classes[priority].runningCount == 0 && s.classes[SmallQuery].queue.Len() > 0 &&
		(priority == LargeQuery || priority == Backlog && s.coreCount >= minSharedCoreCount)
}

// canStart is canResume for a new task.
func (s *Scheduler) canStart(priority Priority) bool {
	if priority.hasSlack() && s.isReserved() && !s.mayExceedCoreCount(priority) {
		return s.runningCount < (s.coreCount+3)/4 && s.canResume(priority)
	}
	return s.canResume(priority)
}
