package coordinator

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"kilntrace/internal/engine/query"
)

// A queryGate admits by estimated cost. In a failure storm or under clock skew a small query costs a hundred times its
// estimate, so all that it admits can reach queryTimeout. Nothing predicts that cost, and concurrent queries share their
// tiles, so refusing some while others still finish only loses answers. See journal/bug-late-refusals.md.

const (
	// trialTime is how long any query may run, so that cheap ones are answered under every load.
	trialTime = 500 * time.Millisecond
	// congestionTime exceeds the duration of a moderate query on a healthy cluster, with maxFlushWait.
	congestionTime = queryTimeout / 3
	// minTimeoutCount is the number of consecutive timeouts that predicts the next.
	minTimeoutCount = 6
	// probeCount is the number of slow queries that run during a congestion, to detect its end.
	probeCount = 2
)

var errCongested = query.Refusef("the collector is overloaded: its latest slow queries did not finish within %s; repeat the query later", queryTimeout)

// congestionLimiter limits the slow queries, which are the moderate ones that have exceeded trialTime, while none of them
// finishes. It never interrupts one that it has admitted. The zero value is ready for concurrent use.
type congestionLimiter struct {
	mutex        sync.Mutex
	running      []*slowQuery // in the order of admission
	timeoutCount int          // of the slow queries since the latest that was answered
}

type slowQuery struct {
	startedAt time.Time
	hasEnded  bool
}

// watchQuery calls refuse after trialTime if isModerate returns true and the collector is congested. The caller calls finish
// with the query's error.
func (l *congestionLimiter) watchQuery(isModerate func() bool, refuse context.CancelCauseFunc) (finish func(error)) {
	current := &slowQuery{startedAt: time.Now()}
	timer := time.AfterFunc(trialTime, func() {
		if isModerate() && !l.admitQuery(current) {
			refuse(errCongested)
		}
	})
	return func(err error) {
		timer.Stop()
		l.finishQuery(current, err, isModerate())
	}
}

func (l *congestionLimiter) admitQuery(current *slowQuery) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// The timeouts of a stall or an overload that has ended have no effect, since no query is old then.
	if l.timeoutCount >= minTimeoutCount && len(l.running) >= probeCount && time.Since(l.running[0].startedAt) > congestionTime {
		return false
	}
	if !current.hasEnded {
		l.running = append(l.running, current)
	}
	return true
}

func (l *congestionLimiter) finishQuery(current *slowQuery, err error, isModerate bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	current.hasEnded = true
	index := slices.Index(l.running, current)
	if index < 0 {
		return
	}
	l.running = slices.Delete(l.running, index, index+1)
	if err == nil {
		l.timeoutCount = 0
	} else if isModerate && errors.Is(err, errQueryTimeout) {
		l.timeoutCount++
	}
}
