package coordinator

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"kilntrace/internal/engine/query"
)

// A queryGate admits by estimated cost, and adapts only when queries end. In a failure storm or under clock skew a small
// query costs a hundred times its estimate, so those that it admits can all reach queryTimeout together. A congestionLimiter
// then suspends the attempts that exceed the measured throughput, so that the others finish.

const (
	// trialTime is how long any attempt may run, so that a cheap query never waits for slow ones.
	trialTime = 500 * time.Millisecond
	// congestionTime is the running time of one attempt from which the slow attempts are limited, and the period over
	// which the throughput is measured.
	congestionTime = queryTimeout / 3
	// minResumeTime is the least time to its deadline with which a suspended query continues.
	minResumeTime = queryTimeout / 3
	// answerPeriod is the duration that the admitted queries of an overloaded collector should have.
	answerPeriod = queryTimeout - minResumeTime
	// minSlowCount is the number of slow attempts that may run at any throughput.
	minSlowCount = 2
)

var (
	errSuspended = errors.New("the attempt waits for earlier slow ones")
	errCongested = query.Refusef("the collector is overloaded: the query would not finish within %s; repeat it later", queryTimeout)
)

// congestionLimiter limits the attempts that have exceeded trialTime, while one has exceeded congestionTime or any is
// suspended, to the number of answers within congestionTime. The zero value is ready for concurrent use.
type congestionLimiter struct {
	mutex              sync.Mutex
	running, suspended []*slowAttempt // running is in the order of admission, and suspended in that of the deadlines
	answerTimes        []time.Time    // within answerPeriod, sorted
	missedAt           time.Time      // see isOverloaded
	slowQueryCount     int            // of the queries that watchQuery has let exceed trialTime
}

type slowAttempt struct {
	startedAt, deadline time.Time
	suspend             context.CancelCauseFunc
	resumed             chan struct{} // receives a value when the attempt leaves suspended for running
	hasEnded            bool
}

// isOverloaded reports whether a suspended query has recently run out of time, or any query since then. It requires the mutex.
func (l *congestionLimiter) isOverloaded() bool {
	return time.Since(l.missedAt) < queryTimeout+congestionTime
}

// watchQuery calls refuse after trialTime if the collector is overloaded, and has as many slow queries as it can answer in
// time. Unlike runLimited, it counts those that wait for agents. The caller calls finish with the query's error.
func (l *congestionLimiter) watchQuery(refuse context.CancelCauseFunc) (finish func(error)) {
	var isCounted, hasEnded bool
	timer := time.AfterFunc(trialTime, func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		switch {
		case hasEnded:
		case l.isOverloaded() && l.slowQueryCount > l.countAnswers(answerPeriod):
			refuse(errCongested)
		default:
			isCounted = true
			l.slowQueryCount++
		}
	})
	return func(err error) {
		timer.Stop()
		l.mutex.Lock()
		defer l.mutex.Unlock()
		hasEnded = true
		if isCounted {
			l.slowQueryCount--
		}
		if errors.Is(err, errQueryTimeout) && l.isOverloaded() {
			l.missedAt = time.Now()
		}
	}
}

// runLimited returns the result of run, or errCongested. It calls run again after each suspension, which cancels its
// context with errSuspended. An attempt for which isCheapToRepeat returns false is never suspended.
func (l *congestionLimiter) runLimited(ctx context.Context, isCheapToRepeat func() bool, run func(context.Context) error) (err error) {
	deadline, _ := ctx.Deadline()
	runCtx, suspend := context.WithCancelCause(ctx)
	current := &slowAttempt{startedAt: time.Now(), deadline: deadline, suspend: suspend, resumed: make(chan struct{}, 1)}
	defer func() { l.finishAttempt(current, err == nil) }()
	defer time.AfterFunc(trialTime, func() {
		if isCheapToRepeat() {
			l.addAttempt(current)
		}
	}).Stop()
	for {
		timer := time.AfterFunc(congestionTime, l.checkCongestion)
		err = run(runCtx)
		timer.Stop()
		if !errors.Is(err, errSuspended) {
			return err
		}
		if runCtx, err = l.waitForResumption(ctx, current); err != nil {
			return err
		}
	}
}

func (l *congestionLimiter) addAttempt(current *slowAttempt) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !current.hasEnded {
		l.running = append(l.running, current)
		l.applyLimit()
	}
}

func (l *congestionLimiter) checkCongestion() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.applyLimit()
}

func (l *congestionLimiter) finishAttempt(current *slowAttempt, hasAnswer bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	current.hasEnded = true
	current.suspend(nil)
	isCurrent := func(other *slowAttempt) bool { return other == current }
	l.running, l.suspended = slices.DeleteFunc(l.running, isCurrent), slices.DeleteFunc(l.suspended, isCurrent)
	if hasAnswer {
		l.answerTimes = append(l.answerTimes, time.Now())
	}
	l.applyLimit()
}

// countAnswers returns the number of answers within the last period. It requires the mutex.
func (l *congestionLimiter) countAnswers(period time.Duration) int {
	for len(l.answerTimes) > 0 && time.Since(l.answerTimes[0]) > answerPeriod {
		l.answerTimes = l.answerTimes[1:]
	}
	first, _ := slices.BinarySearchFunc(l.answerTimes, time.Now().Add(-period), time.Time.Compare)
	return len(l.answerTimes) - first
}

// applyLimit suspends the attempts that have run for the shortest time, or resumes those with the most time left. It
// requires the mutex.
func (l *congestionLimiter) applyLimit() {
	limit := max(minSlowCount, l.countAnswers(congestionTime))
	if len(l.suspended) == 0 && (len(l.running) == 0 || time.Since(l.running[0].startedAt) < congestionTime) {
		return
	}
	if len(l.running) > limit {
		for _, excess := range l.running[limit:] {
			excess.suspend(errSuspended)
		}
		l.suspended = append(l.suspended, l.running[limit:]...)
		l.running = slices.Delete(l.running, limit, len(l.running))
		slices.SortFunc(l.suspended, func(a, b *slowAttempt) int { return a.deadline.Compare(b.deadline) })
	}
	for last := len(l.suspended) - 1; last >= 0 && len(l.running) < limit; last-- {
		next := l.suspended[last]
		next.startedAt = time.Now()
		l.running, l.suspended = append(l.running, next), slices.Delete(l.suspended, last, last+1)
		select {
		case next.resumed <- struct{}{}:
		default: // it has yet to receive an earlier value
		}
	}
}

// waitForResumption returns the context of the next run of current. It returns errCongested once too little time is left.
func (l *congestionLimiter) waitForResumption(ctx context.Context, current *slowAttempt) (context.Context, error) {
	waitCtx, cancel := context.WithDeadlineCause(ctx, current.deadline.Add(-minResumeTime), errCongested)
	defer cancel()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for slices.Contains(l.suspended, current) {
		l.mutex.Unlock()
		select {
		case <-current.resumed:
		case <-waitCtx.Done():
		}
		l.mutex.Lock()
		if err := context.Cause(waitCtx); err != nil {
			if err == errCongested {
				l.missedAt = time.Now()
			}
			return nil, err
		}
	}
	ctx, current.suspend = context.WithCancelCause(ctx)
	return ctx, nil
}
