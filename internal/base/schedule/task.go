package schedule

import (
	"container/list"
	"context"
	"sync/atomic"
	"time"
)

// maxResumeDelay bounds the wait of a task that is no longer blocked. It may hold a lock for which the running
// tasks wait.
const maxResumeDelay = 100 * time.Millisecond

type taskKey struct{}

// task is one call of Scheduler.Run. The scheduler's mutex guards the fields from hasStarted on.
type task struct {
	scheduler  *Scheduler
	priority   Priority
	isFinished atomic.Bool

	hasStarted, isRunning bool
	changedAt             time.Time // when it began to wait or to run
	// While the task waits, element is its entry in queue, and granted is closed when it may run.
	queue   *list.List
	element *list.Element
	granted chan struct{}
}

func findTask(ctx context.Context) *task {
	if current, _ := ctx.Value(taskKey{}).(*task); current != nil && !current.isFinished.Load() {
		return current
	}
	return nil
}

func (t *task) start(ctx context.Context) error {
	s := t.scheduler
	s.mutex.Lock()
	granted := t.enqueue(&s.classes[t.priority].queue)
	s.grantCores()
	s.mutex.Unlock()
	select {
	case <-granted:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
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
	t.releaseCore()
}

func (t *task) enqueue(queue *list.List) (granted chan struct{}) {
	t.queue = queue
	t.element = queue.PushBack(t)
	t.granted = make(chan struct{})
	t.changedAt = time.Now()
	return t.granted
}

func (t *task) dequeue() {
	if t.queue != nil {
		t.queue.Remove(t.element)
		t.queue = nil
		close(t.granted)
	}
}

func (t *task) grantCore() {
	t.dequeue()
	t.isRunning, t.changedAt = true, time.Now()
	current := &t.scheduler.classes[t.priority]
	if !t.hasStarted {
		t.hasStarted = true
		current.startedCount++
	}
	current.startedAt = t.changedAt
	current.runningCount++
	t.scheduler.runningCount++
}

// seizeCore makes t run, even if it does not fit.
func (t *task) seizeCore() {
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
	current.busyTime += time.Since(t.changedAt)
	current.runningCount--
	t.scheduler.runningCount--
	t.scheduler.grantCores()
}

// Block lends the core of the task of ctx to other tasks until the caller calls resume. Outside a task it has no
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
	return current.resume
}

func (t *task) resume() {
	granted := t.requestCore()
	if granted == nil {
		return
	}
	select {
	case <-granted:
	case <-time.After(maxResumeDelay):
		t.seizeCore()
	}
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
	case s.canResume(t.priority):
		t.grantCore()
		return nil
	}
	return t.enqueue(&s.classes[t.priority].resuming)
}

// Detach returns ctx without its task, for the goroutines that a blocked task starts.
func Detach(ctx context.Context) context.Context {
	return context.WithValue(ctx, taskKey{}, (*task)(nil))
}
