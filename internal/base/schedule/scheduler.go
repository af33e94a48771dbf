// Package schedule orders the processor work of a process by priority.
//
// Goroutines have no priorities, and the runtime polls the network rarely while every core is busy. Bulk work
// therefore runs in tasks, of which about one per core is runnable. Heartbeats, uploads and timers stay outside
// the scheduler, and so never queue behind more than those. Tasks are not preempted, so each should take
// milliseconds: one tile, or one batch of segments.
package schedule

import (
	"container/heap"
	"context"
	"runtime"
	"sync"
	"time"
)

// maxStarvation is how long a class without a running task waits before it precedes all others, once.
const maxStarvation = 200 * time.Millisecond

// Scheduler admits tasks. It is safe for concurrent use.
type Scheduler struct {
	coreCount int
	// lacksSpareProcessor says that the network is served only by the processors on which the tasks run.
	lacksSpareProcessor bool

	mutex                               sync.Mutex
	runningCount                        int // of the tasks that have started and are not blocked
	waitingCount                        int // of the tasks in all queues
	lastSequence                        uint64
	reservationCount                    int
	yieldedQueryCount, yieldedPassCount int           // see getYielderCount
	queryCredit                         time.Duration // of one core, as of creditedAt
	creditedAt                          time.Time
	classes                             [PriorityCount]class
}

type class struct {
	queue, resuming taskQueue // of the tasks that wait to start and to continue
	startedCount    int       // of the tasks that have started and not finished
	runningCount    int
	startedAt       time.Time // of the latest task
	busyTime        time.Duration
	// waitingSince is when queue was last empty, and saturatedAt the latest time at which that was minSaturatedTime ago.
	waitingSince, saturatedAt time.Time
}

// New returns a Scheduler that keeps coreCount cores busy, and at least one.
func New(coreCount int) *Scheduler { return &Scheduler{coreCount: max(coreCount, 1)} }

// NewForServer returns a Scheduler for a process with coreCount cores that also serves the network. From four
// cores on it leaves one to the work outside the scheduler.
func NewForServer(coreCount int) *Scheduler {
	if coreCount >= 4 {
		return New(coreCount - 1)
	}
	s := New(coreCount)
	s.lacksSpareProcessor = runtime.GOMAXPROCS(0) < runtime.NumCPU() // see AddSpareProcessors
	return s
}

// AddSpareProcessors raises GOMAXPROCS by a quarter, and at least one, unless the environment or a CPU quota has limited it. Call it
// once, after everything has been sized by the core count.
//
// The runtime polls the network only every 10 ms while each of its processors is busy, as under tasks, uploads and a
// garbage collection together. A spare one waits for the network, and the kernel lets its thread preempt the others.
func AddSpareProcessors() {
	count := runtime.GOMAXPROCS(0)
	if count == runtime.NumCPU() {
		runtime.GOMAXPROCS(count + max(count/4, 1))
	}
}

// Yield lets the goroutines outside the scheduler run, if they have no processor of their own. Otherwise each step of a call
// to another collector would wait 10 ms for the runtime to preempt a task. A task calls it about every 0.2 ms.
func (s *Scheduler) Yield() {
	if s.lacksSpareProcessor {
		runtime.Gosched()
	}
}

// CoreCount returns the number of cores that s keeps busy.
func (s *Scheduler) CoreCount() int { return s.coreCount }

// Run calls work in this goroutine once a core is available for priority, or returns the cause of ctx. work must
// call Block around every wait. If ctx belongs to a task already, Run calls work at once, as a part of that task.
// The caller bounds its concurrent calls, since a blocked task keeps its memory.
func (s *Scheduler) Run(ctx context.Context, priority Priority, work func(ctx context.Context) error) error {
	if err := context.Cause(ctx); err != nil {
		return err
	}
	if findTask(ctx) != nil {
		return work(ctx)
	}
	current := &task{scheduler: s, priority: priority, dueTime: GetDueTime(ctx)}
	defer current.finish()
	if err := current.start(ctx); err != nil {
		return err
	}
	return work(context.WithValue(ctx, taskKey{}, current))
}

// grantCores lets the waiting tasks that fit run. Those that were blocked come first, since any task may be waiting for
// their results. It requires the mutex.
func (s *Scheduler) grantCores() {
	if s.waitingCount == 0 {
		return
	}
	s.promoteLateTasks(Delta)
	s.promoteLateTasks(Decisions)
	for priority := range PriorityCount {
		for resuming := &s.classes[priority].resuming; resuming.Len() > 0 && s.canResume(priority); {
			(*resuming)[0].grantCore()
		}
	}
	for priority := range PriorityCount {
		current := &s.classes[priority]
		for current.queue.Len() > 0 && (s.canStart(priority) || priority != Delta && priority != Decisions && current.isStarved()) { // those become late instead
			current.queue[0].grantCore()
		}
	}
}

// promoteLateTasks moves the tasks of priority that have exceeded their slack to the queue of its late priority.
func (s *Scheduler) promoteLateTasks(priority Priority) {
	for queue := &s.classes[priority].queue; queue.Len() > 0; {
		first := (*queue)[0]
		first.priority = priority.getPriorityAfterWait(first.dueTime)
		if first.priority == priority {
			return
		}
		s.classes[first.priority].updateSaturation(time.Now())
		heap.Push(&s.classes[first.priority].queue, heap.Pop(queue))
	}
}

func (c *class) isStarved() bool {
	return c.runningCount == 0 && time.Since(c.startedAt) >= maxStarvation &&
		time.Since(c.queue[0].changedAt) >= maxStarvation
}

// A priority is saturated for saturationLifetime after its queue has not been empty for minSaturatedTime.
const (
	minSaturatedTime   = 150 * time.Millisecond
	saturationLifetime = time.Second
)

// IsSaturated reports whether the tasks of priority, or of a more urgent one, persistently wait for cores.
func (s *Scheduler) IsSaturated(priority Priority) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	for index := range priority + 1 {
		if s.classes[index].updateSaturation(now); now.Sub(s.classes[index].saturatedAt) < saturationLifetime {
			return true
		}
	}
	return false
}

// updateSaturation must precede each change of c.queue.
func (c *class) updateSaturation(now time.Time) {
	if c.queue.Len() == 0 {
		c.waitingSince = now
	} else if now.Sub(c.waitingSince) >= minSaturatedTime {
		c.saturatedAt = now
	}
}

// Statistics describes one priority.
type Statistics struct {
	WaitingCount int
	StartedAt    time.Time     // when a task last took a core
	BusyTime     time.Duration // the total for which its tasks have held a core
}

// GetStatistics returns the current Statistics of priority.
func (s *Scheduler) GetStatistics(priority Priority) Statistics {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return Statistics{s.classes[priority].queue.Len(), s.classes[priority].startedAt, s.classes[priority].busyTime}
}

// GetTimeSinceQuery returns the time since a task of a query last took a core.
func (s *Scheduler) GetTimeSinceQuery() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return min(time.Since(s.classes[SmallQuery].startedAt), time.Since(s.classes[LargeQuery].startedAt))
}
