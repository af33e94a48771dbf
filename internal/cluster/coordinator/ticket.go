package coordinator

import (
	"context"
	"errors"
	"runtime"
	"sync/atomic"
	"time"

	"kilntrace/internal/base/schedule"
	"kilntrace/internal/base/wait"
	"kilntrace/internal/engine/query"
)

const (
	// A query is large if it scans more than 1/largeScanDivisor of the limit, or selects more than largeSelectedCount.
	largeScanDivisor   = 8
	largeSelectedCount = 10_000
	// promptTime is how long an attempt runs among others before it takes a cheaper form. That leaves the latter as long
	// within the second that a user expects.
	promptTime = 400 * time.Millisecond
	// provisionalTimeout is after how long a query near the watermarks restarts under later ones, even if it competes with no other.
	provisionalTimeout = 2 * time.Second
	// reductionReserve is the part of queryTimeout that whole traces leave to the causes on busy cores.
	reductionReserve = 2 * time.Second
)

// errRestart ends an attempt whose ticket has changed. The next one finds its tiles in the cache.
var errRestart = errors.New("the query continues in another form")

// ticket is the admission of one query, over all its attempts. Under load a query changes in three ways, each of them once:
//
//   - If it lacks many records, it moves to mediumClass.
//   - If it derives tiles beyond the watermarks, which no other query or pass can use, it awaits the agents instead.
//   - It follows only the paths to its causes.
type ticket struct {
	*admission
	maxTileCount int64
	mayReduce    bool // the client takes the causes in place of a refusal

	// These are read while admitCost holds the mutex and waits.
	isCommitted, isLarge atomic.Bool   // see admission.startSlowQuery
	attemptTime          time.Duration // the total of the attempts that have ended

	mutex                   wait.RWMutex // guards the rest
	class                   costClass    // the least that the query needs
	isReduced, awaitsAgents bool
	hasHeld                 [costClassCount]bool // a permit

	// These are of the attempt in progress.
	restart            context.CancelCauseFunc
	hasPermit, isWhole bool // of class; see admission.wholeCount
	isModerate         bool // query.Cost.IsModerate
	size               int  // the selected messages of a large query
	startedAt          time.Time
	releaseCores       func()
}

// newTicket assumes that each of collectorCount collectors has this one's core count.
func (a *admission) newTicket(collectorCount int) *ticket {
	a.resetIfIdle()
	return &ticket{admission: a, maxTileCount: int64(collectorCount * runtime.GOMAXPROCS(0) * maxTilesPerCore)}
}

// queryForm is what a ticket requires of its next attempt.
type queryForm struct {
	priority                schedule.Priority
	isReduced, awaitsAgents bool
	demotesEarly            bool // see query.Limits
}

func (t *ticket) getForm() queryForm {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.awaitsAgents = t.awaitsAgents || t.isSaturated()
	isReducing, isMediumFull := t.getPressure()
	form := queryForm{schedule.SmallQuery, t.isReduced, t.awaitsAgents, isMediumFull && (!t.isReduced || t.hasSlowBacklog())}
	if t.class > smallClass || t.mayReduce && isReducing { // whole traces then take only the time that causes leave
		form.priority = schedule.LargeQuery
	}
	return form
}

// freshness is how an attempt depends on the watermarks.
type freshness int

const (
	settledAttempt     freshness = iota
	freshAttempt                 // it may read beyond the watermark of a running agent
	provisionalAttempt           // it has derived tiles there
)

// runAttempt returns the error of work, which calls admitCost and demoteQuery, or errRestart.
func (t *ticket) runAttempt(ctx context.Context, getFreshness func() freshness, work func(context.Context) error) (err error) {
	ctx, t.restart = context.WithCancelCause(ctx)
	start, watched := time.Now(), make(chan struct{})
	go func() {
		defer close(watched)
		for delay := promptTime; wait.Sleep(ctx, delay); delay = promptTime / 4 {
			deadline, hasDeadline := ctx.Deadline()
			t.reviewAttempt(getFreshness(), time.Since(start), hasDeadline && time.Until(deadline) < reductionReserve)
		}
	}()
	finishSlow := t.scheduleDecision(ctx)
	defer func() {
		if err != nil && context.Cause(ctx) != nil {
			err = context.Cause(ctx)
		}
		t.restart(nil)
		<-watched
		// An attempt that has reached a watermark has ended its work too. The queries of that time share it, so it is no cost of one answer.
		_, isPending := errors.AsType[*query.PendingError](err)
		err = t.finishAttempt(time.Since(start), err, finishSlow(err == nil || isPending))
	}()
	return work(ctx)
}

// scheduleDecision calls startSlowQuery once the attempts have taken decisionTime, and cancels ctx with its refusal. The
// caller calls finish at the end of the attempt.
func (t *ticket) scheduleDecision(ctx context.Context) (finish func(isAnswered bool) (isRefused bool)) {
	var isStarted bool
	var refusal error
	decided, cancel := make(chan struct{}), t.restart
	timer := time.AfterFunc(decisionTime-t.attemptTime, func() {
		defer close(decided)
		deadline, hasDeadline := ctx.Deadline()
		if !hasDeadline || t.isLarge.Load() {
			return
		}
		var isCommitted bool
		if isCommitted, refusal = t.startSlowQuery(deadline, t.isCommitted.Load()); refusal != nil {
			cancel(refusal)
		}
		isStarted = refusal == nil
		t.isCommitted.Store(isCommitted)
	})
	return func(isAnswered bool) bool {
		if !timer.Stop() {
			<-decided
		}
		t.finishQuery(isStarted, isAnswered)
		return refusal != nil && !isAnswered
	}
}

// reviewAttempt restarts an attempt that has run for duration in a cheaper form, if it competes with others or is very slow.
func (t *ticket) reviewAttempt(state freshness, duration time.Duration, isNearTimeout bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch {
	case !t.hasPermit || !t.isModerate:
	case !t.awaitsAgents && (state == provisionalAttempt && t.isCrowded() || state != settledAttempt && duration >= provisionalTimeout):
		t.awaitsAgents = true
		t.restart(errRestart)
	case t.isWhole && t.isCrowded() && (t.needsReduction() || isNearTimeout && t.isBusy()):
		t.reduceQuery()
	}
}

// reduceQuery requires the mutex.
func (t *ticket) reduceQuery() {
	t.isReduced = true
	t.restart(errRestart)
}

// finishAttempt returns err, or errRestart if the causes can replace a query that startSlowQuery has refused.
func (t *ticket) finishAttempt(duration time.Duration, err error, isRefused bool) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.attemptTime += duration
	if isRefused && t.isWhole {
		t.isReduced, err = true, errRestart
		t.isCommitted.Store(true)
	}
	if t.isWhole {
		t.isWhole = false
		t.finishWhole(duration, t.isReduced)
	}
	if t.hasPermit && t.class == smallClass {
		t.smallLatency.addSample(duration)
	}
	if err != nil && !errors.Is(err, errQueryTimeout) {
		t.size = 0
	}
	t.releaseClass()
	if t.isReduced && t.mayReduce {
		t.mayReduce, t.class = false, smallClass
	}
	return err
}

func (t *ticket) classifyCost(cost query.Cost) costClass {
	switch {
	case cost.IsSmall():
		return smallClass
	case cost.TileCount > t.maxTileCount/largeScanDivisor || cost.SelectedCount > largeSelectedCount:
		return largeClass
	}
	return mediumClass
}

// admitCost is the Admit of query.Limits. A query that is larger than estimated moves to the queue of its class.
func (t *ticket) admitCost(ctx context.Context, cost query.Cost) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isModerate = cost.IsModerate()
	if t.isWhole && !cost.IsSmall() { // its selection would make its causes nearly as costly
		t.isWhole = false
		t.finishWhole(promptTime, false)
	}
	if !t.hasPermit && t.mayReduce && cost.IsSmall() {
		if t.isWhole = t.tryStartWhole(); !t.isWhole {
			t.reduceQuery()
			return errRestart
		}
	}
	if class := max(t.classifyCost(cost), t.class); !t.hasPermit || class > t.class {
		t.releaseClass()
		t.isLarge.Store(class == largeClass)
		if err := t.acquirePermit(ctx, class, t.hasHeld[class], &t.isCommitted); err != nil && t.isWhole && ctx.Err() == nil && class > smallClass {
			t.reduceQuery()
			return errRestart
		} else if err != nil {
			return err
		}
		t.enterClass(class)
	}
	if t.class < largeClass || !cost.IsSelected || cost.SelectedCount <= largeSelectedCount {
		return nil
	}
	deadline, hasDeadline := ctx.Deadline()
	if expected := t.estimateDuration(largeClass, cost.SelectedCount); hasDeadline && expected > time.Until(deadline) {
		return query.Refusef("the %d selected messages would take this collector about %s more, "+
			"beyond the limit of %s; narrow the window, add a filter or repeat the query later",
			cost.SelectedCount, expected.Round(100*time.Millisecond), queryTimeout)
	}
	t.size, t.startedAt = cost.SelectedCount, time.Now()
	return nil
}

// demoteQuery is the OnDemotion of query.Limits. If mediumClass is full, the query stops working and takes a cheaper form,
// or waits there.
func (t *ticket) demoteQuery() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.hasPermit || t.class != smallClass {
		return
	}
	t.smallLatency.addSample(time.Since(t.startedAt))
	t.releaseClass()
	switch t.class = mediumClass; {
	case t.tryAcquire(mediumClass):
		t.enterClass(mediumClass)
	case t.isWhole && t.needsReduction():
		t.reduceQuery()
	default:
		t.restart(errRestart)
	}
}

// enterClass takes over a permit of class. It requires the mutex.
func (t *ticket) enterClass(class costClass) {
	t.class, t.hasPermit, t.hasHeld[class], t.startedAt = class, true, true, time.Now()
	if class == smallClass {
		t.releaseCores = t.scheduler.ReserveCores()
	}
}

// releaseClass requires the mutex.
func (t *ticket) releaseClass() {
	if !t.hasPermit {
		return
	}
	if t.class == smallClass {
		t.releaseCores()
	}
	t.hasPermit = false
	t.releasePermit(t.class, t.size, time.Since(t.startedAt))
	t.size = 0
}
