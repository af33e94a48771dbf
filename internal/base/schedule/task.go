package schedule

import (
	"container/heap"
	"context"
	"sync/atomic"
	"time"
)

// maxResumeDelay bounds the wait of a task that is no longer blocked. It may hold a lock for which the running
// tasks wait. It applies to as many tasks of a priority as there are cores, and again to each further such number: hundreds of passes
// that exceeded it together would take the processors from the queries.
const maxResumeDelay = 100 * time.Millisecond

// maxShortBlock is the wait up to which a task resumes at once, as after a read from the page cache. Another wait for a
// core would cost more than the read. No task starts while more tasks run than there are cores, so the excess stays small.
const maxShortBlock = 500 * time.Microsecond

// timeSlice is how long a task runs between two effective calls of YieldCore.
const timeSlice = 3 * time.Millisecond

// maxSmallTaskTime exceeds the time to solve any tile but those of the hottest hosts in a storm, of which a query needs several.
const maxSmallTaskTime = 50 * time.Millisecond

type taskKey struct{}

// task is one call of Scheduler.Run. The scheduler's mutex guards the fields from priority on, which only the task's own
// goroutine changes once it has started.
type task struct {
	scheduler  *Scheduler
	dueTime    time.Time
	isFinished atomic.Bool
	yieldedAt  time.Time // only YieldCore uses it

	priority              Priority
	hasStarted, isRunning bool
	hasYielded            bool          // it counts for getYielderCount
	changedAt             time.Time     // when it began to wait, to run or to block
	busyTime              time.Duration // up to changedAt
	// While the task waits, it is at queueIndex of queue, and granted is closed when it may run.
	queue      *taskQueue
	queueIndex int
	sequence   uint64
	granted    chan struct{}
}

func findTask(ctx context.Context) *task {
	if current, _ := ctx.Value(taskKey{}).(*task); current != nil && !current.isFinished.Load() {
		return current
	}
	return nil
}

func (t *task) start(ctx context.Context) error {
	granted := t.requestStart()
	if granted == nil {
		return nil
	}
	select {
	case <-granted:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// requestStart returns nil if t may run, and otherwise the channel to wait for.
func (t *task) requestStart() (granted chan struct{}) {
	s := t.scheduler
	s.mutex.Lock()
	defer s.mutex.Unlock()
	t.priority = t.priority.getPriorityAfterWait(t.dueTime)
	// Every release of a core has granted it, so no waiting task would fit in place of t.
	if s.canStart(t.priority) {
		t.grantCore()
		return nil
	}
	granted = t.enqueue(&s.classes[t.priority].queue)
	s.grantCores()
	return granted
}

func (t *task) finish() {
	s := t.scheduler
	s.mutex.Lock()
	defer s.mutex.Unlock()
	t.isFinished.Store(true)
	t.dequeue()
	if t.hasStarted {
		s.classes[t.priority].startedCount--
	}
	if t.hasYielded {
		*s.getYielderCount(t.priority)--
	}
	t.releaseCore()
	s.grantCores()
}

func (t *task) enqueue(queue *taskQueue) (granted chan struct{}) {
	t.scheduler.waitingCount++
	t.scheduler.lastSequence++
	t.sequence = t.scheduler.lastSequence
	t.changedAt = time.Now()
	t.scheduler.classes[t.priority].updateSaturation(t.changedAt)
	heap.Push(queue, t)
	t.granted = make(chan struct{})
	return t.granted
}

func (t *task) dequeue() {
	if t.queue != nil {
		t.scheduler.waitingCount--
		t.scheduler.classes[t.priority].updateSaturation(time.Now())
		heap.Remove(t.queue, t.queueIndex)
		close(t.granted)
	}
}

func (t *task) grantCore() {
	t.dequeue()
	t.isRunning = true
	t.changedAt = time.Now()
	current := &t.scheduler.classes[t.priority]
	if !t.hasStarted {
		t.hasStarted = true
		current.startedCount++
	}
	current.startedAt = t.changedAt
	current.runningCount++
	t.scheduler.runningCount++
}

// forceAcquireCore makes t run, even if it does not fit.
func (t *task) forceAcquireCore() {
	t.scheduler.mutex.Lock()
	defer t.scheduler.mutex.Unlock()
	if !t.isRunning && !t.isFinished.Load() {
		t.grantCore()
	}
}

func (t *task) releaseCore() {
	if !t.isRunning {
		return
	}
	t.isRunning = false
	current := &t.scheduler.classes[t.priority]
	now := time.Now()
	busyTime := now.Sub(t.changedAt)
	current.busyTime += busyTime
	t.busyTime += busyTime
	if !t.priority.IsQuery() {
		busyTime = 0
	}
	t.scheduler.chargeQueries(now, busyTime)
	t.changedAt = now
	current.runningCount--
	t.scheduler.runningCount--
}

// Block releases the core of the task of ctx until the caller calls resume. Outside a task it has no
// effect. A function that waits for the network, a disk or another task begins with
//
//	defer schedule.Block(ctx)()
func Block(ctx context.Context) (resume func()) {
	current := findTask(ctx)
	if current == nil {
		return func() {}
	}
	current.scheduler.mutex.Lock()
	defer current.scheduler.mutex.Unlock()
	current.releaseCore()
	current.scheduler.grantCores()
	return current.resume
}

// YieldCore lets the long task of ctx pause while small queries or late deltas need its core, for at most maxResumeDelay after
// each timeSlice. One of priority SmallQuery becomes a LargeQuery after maxSmallTaskTime. Only the goroutine of the task may call it.
func YieldCore(ctx context.Context) {
	if current := findTask(ctx); current != nil && time.Since(current.yieldedAt) >= timeSlice {
		current.waitForCore(current.offerCore())
		current.yieldedAt = time.Now()
	}
}

// offerCore returns nil if t may continue, and otherwise the channel to wait for.
func (t *task) offerCore() (granted chan struct{}) {
	s := t.scheduler
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isShort := t.priority == SmallQuery && t.busyTime+time.Since(t.changedAt) < maxSmallTaskTime
	if !t.isRunning || isShort || !s.isReserved() && !s.hasWaitingDelta() {
		return nil
	}
	// A paused task keeps its memory, and another may start in its place.
	if t.hasYielded = t.hasYielded || s.tryCountYielder(t.priority); !t.hasYielded {
		return nil
	}
	if t.releaseCore(); t.priority == SmallQuery {
		s.classes[SmallQuery].startedCount--
		s.classes[LargeQuery].startedCount++
		t.priority = LargeQuery
	}
	granted = t.enqueue(&s.classes[t.priority].resuming)
	s.grantCores()
	return granted
}

// getYielderCount returns the number of unfinished tasks that have yielded, of the queries or else of the rest. It requires the mutex.
func (s *Scheduler) getYielderCount(priority Priority) *int {
	if priority.IsQuery() {
		return &s.yieldedQueryCount
	}
	return &s.yieldedPassCount
}

// tryCountYielder adds a task to getYielderCount, unless that has one for each core.
func (s *Scheduler) tryCountYielder(priority Priority) bool {
	count := s.getYielderCount(priority)
	if *count == s.coreCount {
		return false
	}
	*count++
	return true
}

func (t *task) resume() { t.waitForCore(t.requestCore()) }

// waitForCore returns once granted is closed, at once if it is nil, and after getResumeTimeout in any case.
func (t *task) waitForCore(granted chan struct{}) {
	if granted == nil {
		return
	}
	select {
	case <-granted:
	case <-time.After(t.getResumeTimeout()):
		t.forceAcquireCore()
	}
}

func (t *task) getResumeTimeout() time.Duration {
	s := t.scheduler
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return maxResumeDelay * time.Duration(1+max(s.classes[t.priority].resuming.Len()-1, 0)/s.coreCount)
}

// requestCore ends one Block. It returns nil if the caller may continue, and otherwise the channel to wait for.
func (t *task) requestCore() (granted chan struct{}) {
	s := t.scheduler
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case t.isRunning || t.isFinished.Load():
		return nil
	case t.queue != nil:
		return t.granted
	case s.canResume(t.priority) || time.Since(t.changedAt) < maxShortBlock:
		t.grantCore()
		return nil
	}
	return t.enqueue(&s.classes[t.priority].resuming)
}

// GetPriority returns the priority of the task of ctx, or SmallQuery outside a task.
func GetPriority(ctx context.Context) Priority {
	if current := findTask(ctx); current != nil {
		return current.priority
	}
	return SmallQuery
}

// GetBusyTime returns for how long the running task of ctx has held a core, or 0 outside a task.
func GetBusyTime(ctx context.Context) time.Duration {
	current := findTask(ctx)
	if current == nil {
		return 0
	}
	current.scheduler.mutex.Lock()
	defer current.scheduler.mutex.Unlock()
	return current.busyTime + time.Since(current.changedAt)
}

// Detach returns ctx without its task, for the goroutines that a blocked task starts.
func Detach(ctx context.Context) context.Context {
	return context.WithValue(ctx, taskKey{}, (*task)(nil))
}
