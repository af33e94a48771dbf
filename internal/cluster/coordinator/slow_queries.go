package coordinator

import "time"

// decisionTime is how long a query runs or waits before the admission decides whether it will be answered. It leaves the
// rest of a second for sending the refusal.
const decisionTime = 900 * time.Millisecond

// slowQueries predicts when one more query that has exceeded decisionTime would end, from the throughput of the earlier ones.
// Large queries have their own estimate, and are not counted. Its methods require the mutex of the admission.
type slowQueries struct {
	parallelism int // how many can run without delaying each other
	count       int
	// work is the time for which they have run since the last answer, summed over at most parallelism of them, as of changedAt.
	// cost is the moving average of that for one answer.
	work, cost time.Duration
	changedAt  time.Time
	answeredAt time.Time // of the latest query, slow or not
}

func (s *slowQueries) updateWork() {
	s.work, s.changedAt = s.work+time.Since(s.changedAt)*time.Duration(min(s.count, s.parallelism)), time.Now()
}

// estimateSlowDuration returns the time until one more slow query would end, or 0 if it would wait for none. It requires the mutex.
func (a *admission) estimateSlowDuration() time.Duration {
	s := &a.slowQueries
	if s.updateWork(); s.count < s.parallelism {
		return 0
	}
	cost := s.cost
	if a.classes[mediumClass].runningCount > 0 { // otherwise a burst of cheap queries may share the work
		cost = max(cost, s.work/time.Duration(s.parallelism))
	}
	return cost * time.Duration(s.count+1) / time.Duration(s.parallelism)
}

// startSlowQuery returns a query.Refusal if a query that has reached decisionTime would not end well before deadline. Otherwise
// it counts as slow until finishQuery, and isCommitted says that the estimate applies, so that no queue need refuse the query.
func (a *admission) startSlowQuery(deadline time.Time, wasCommitted bool) (isCommitted bool, err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	slow := &a.slowQueries
	expected, isBusy := a.estimateSlowDuration(), a.isBusy() || len(a.classes[mediumClass].waiting) > 0
	if !wasCommitted && isBusy && expected > time.Until(deadline)*3/4 {
		a.classes[mediumClass].floodedAt = time.Now() // later queries then waste less work before their refusal
		return false, a.refuseQuery(smallClass, "the query would end only after about %s; repeat it later", expected.Round(100*time.Millisecond))
	}
	if slow.count++; slow.count <= slow.parallelism && !wasCommitted {
		slow.work += min(decisionTime, time.Since(slow.answeredAt)) // before that, it may have waited for fast queries
	}
	return wasCommitted || isBusy, nil
}

// hasSlowBacklog reports whether one more slow query would wait for longer than a queue allows.
func (a *admission) hasSlowBacklog() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.estimateSlowDuration() > maxQueueTime
}

// finishQuery records the end of an attempt. isSlow says that startSlowQuery has accepted it.
func (a *admission) finishQuery(isSlow, isAnswered bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	slow := &a.slowQueries
	if isAnswered {
		slow.answeredAt = time.Now()
	}
	if !isSlow {
		return
	}
	if slow.updateWork(); isAnswered {
		slow.work, slow.cost = 0, average(slow.cost, slow.work)
	}
	slow.count--
}
