package schedule

import "time"

// This file decides how many cores each priority may hold. journal/scheduling.md has the reasons.

// Queries precede late deltas and hot decisions while they use less than queryPercent of the cores, apart from a burst of
// maxQueryCredit on each core. Beyond that, those precede them. The other decisions never do, since a query can solve their tiles.
const (
	queryPercent   = 40
	maxQueryCredit = 250 * time.Millisecond
)

// minSharedCoreCount is the least core count of which small queries leave one each to the late decisions and the backfill.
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
	lateCount := s.classes[LateDelta].runningCount + s.classes[HotDecisions].runningCount
	lateShare := s.getLateShare()
	switch {
	case priority == PeerRead:
		return ownCount < s.coreCount
	case priority == SmallQuery:
		// Its tasks are so short that some are always being woken.
		return ownCount+min(lateCount, lateShare) <= s.coreCount+s.coreCount/4
	case priority == HotDecisions && s.hasWaitingDelta(), (priority == LateDecisions || priority == Backlog) && s.lacksEssentialCores():
		return false
	case (priority == LateDelta || priority == HotDecisions) && lateCount < lateShare:
		return true
	case s.mayExceedCoreCount(priority):
		return true
	case s.isReserved(): // the next task of the query finds idle cores
		return s.runningCount < s.getSlackLimit()
	case priority.hasSlack() && s.countRunning(priority) >= s.getSlackLimit():
		return false
	}
	return s.runningCount < s.coreCount
}

// getSlackLimit returns the core count without the third that stays idle for queries.
func (s *Scheduler) getSlackLimit() int { return s.coreCount - s.coreCount/3 }

// countRunning returns the number of running tasks of priority and of the more urgent ones. A limit that also counted the less
// urgent tasks would let those keep every core that they get. It requires the mutex.
func (s *Scheduler) countRunning(priority Priority) (count int) {
	for index := range priority + 1 {
		count += s.classes[index].runningCount
	}
	return count
}

// getLateShare returns the cores that no query takes from late deltas and hot decisions. A tile costs them a fraction of what it costs on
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
// ones, the late decisions nor the backfill.
func (s *Scheduler) mayExceedCoreCount(priority Priority) bool {
	if s.classes[priority].runningCount > 0 || s.classes[SmallQuery].queue.Len() == 0 {
		return false
	}
	return priority == LargeQuery || (priority == LateDecisions || priority == Backlog) && s.coreCount >= minSharedCoreCount && !s.lacksEssentialCores()
}

// lacksEssentialCores reports whether late deltas or hot decisions wait for a core. It requires the mutex.
func (s *Scheduler) lacksEssentialCores() bool {
	return s.hasWaitingDelta() || s.classes[HotDecisions].queue.Len()+s.classes[HotDecisions].resuming.Len() > 0
}

// canStart is canResume for a new task.
func (s *Scheduler) canStart(priority Priority) bool {
	if priority.hasSlack() && s.isReserved() {
		return s.countRunning(priority) < (s.coreCount+3)/4 && s.canResume(priority)
	}
	return s.canResume(priority)
}
