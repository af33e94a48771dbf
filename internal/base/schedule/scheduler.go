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

// Priority is the class of a task. A lower value starts first.
type Priority uint8

// The priorities. The first two are urgent: they do not wait for the running tasks of the others.
const (
	PeerRead   Priority = iota // a short read on which a task of another collector is blocked
	SmallQuery                 // a user waits, and expects milliseconds
	LateDelta                  // work of priority Delta that has used up passSlack
	LargeQuery
	Delta         // observation of live captures
	LateDecisions // work of priority Decisions that has used up passSlack
	Decisions     // solving and indexing of live captures
	Backlog       // backfill, repair and scrubbing; it gets at most half of the cores

	// PriorityCount is the number of priorities.
	PriorityCount
)

func (p Priority) String() string {
	return [...]string{
		"peer_read", "small_query", "late_delta", "large_query", "delta", "late_decisions", "decisions", "backlog",
	}[p]
}

// IsQuery reports whether a user waits for the tasks of p.
func (p Priority) IsQuery() bool { return p == SmallQuery || p == LargeQuery }

func (p Priority) hasSlack() bool { return p == Delta || p == Decisions || p == Backlog }

// passSlack is how long after its due time a task of priority Delta or Decisions becomes late.
const passSlack = 750 * time.Millisecond

// afterWait returns the priority of a task of p that has been due since dueTime.
func (p Priority) afterWait(dueTime time.Time) Priority {
	switch {
	case p == Delta && time.Since(dueTime) > passSlack:
		return LateDelta
	case p == Decisions && time.Since(dueTime) > passSlack:
		return LateDecisions
	}
	return p
}

// Queries precede late passes while they use less than queryPercent of the cores, apart from a burst of maxQueryCredit on
// each core. Beyond that, late passes precede them.
const (
	queryPercent   = 40
	maxQueryCredit = 250 * time.Millisecond
)

// minSharedCoreCount is the least core count of which small queries can spare one.
const minSharedCoreCount = 4

// maxStarvation is how long a class without a running task waits before it precedes all others, once.
const maxStarvation = 200 * time.Millisecond

// Scheduler admits tasks. It is safe for concurrent use.
type Scheduler struct {
	coreCount int

	mutex            sync.Mutex
	runningCount     int // of the tasks that have started and are not blocked
	waitingCount     int // of the tasks in all queues
	lastSequence     uint64
	reservationCount int
	queryCredit      time.Duration // of one core, as of creditedAt
	creditedAt       time.Time
	classes          [PriorityCount]class
}

type class struct {
	queue, resuming taskQueue // of the tasks that wait to start and to continue
	startedCount    int       // of the tasks that have started and not finished
	runningCount    int
	startedAt       time.Time // of the latest task
	busyTime        time.Duration
}

// New returns a Scheduler that keeps coreCount cores busy, and at least one.
func New(coreCount int) *Scheduler { return &Scheduler{coreCount: max(coreCount, 1)} }

// NewForServer returns a Scheduler for a process with coreCount cores that also serves the network. From four
// cores on it leaves one to the work outside the scheduler.
func NewForServer(coreCount int) *Scheduler {
	if coreCount >= 4 {
		coreCount--
	}
	return New(coreCount)
}

// AddSpareProcessors raises GOMAXPROCS by a quarter. Call it once, after everything has been sized by the core count.
//
// The runtime polls the network only every 10 ms while each of its processors is busy, as under tasks, uploads and a
// garbage collection together. A spare one waits for the network, and the kernel lets its thread preempt the others.
func AddSpareProcessors() {
	count := runtime.GOMAXPROCS(0)
	runtime.GOMAXPROCS(count + count/4)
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
	current := &task{scheduler: s, priority: priority, dueTime: getDueTime(ctx)}
	defer current.finish()
	if err := current.start(ctx); err != nil {
		return err
	}
	return work(context.WithValue(ctx, taskKey{}, current))
}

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
	case (priority == LateDelta || priority == LateDecisions) && lateCount < lateShare:
		return true
	case s.isOwedCore(priority):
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
// demand, so a flood of queries that starved them would make later queries dearer, and outlast its cause.
func (s *Scheduler) getLateShare() int {
	if s.queryCredit > 0 {
		return (s.coreCount + 2) / 4
	}
	return s.coreCount
}

// chargeQueries adds the credit of the time up to now, and subtracts busyTime. It requires the mutex.
func (s *Scheduler) chargeQueries(now time.Time, busyTime time.Duration) {
	cores := time.Duration(s.coreCount)
	earned := min(now.Sub(s.creditedAt), time.Minute) * cores * queryPercent / 100
	s.queryCredit = min(max(s.queryCredit+earned-busyTime, -maxQueryCredit*cores), maxQueryCredit*cores)
	s.creditedAt = now
}

// isOwedCore reports whether priority may exceed the core count, so that a flood of small queries stops neither the large
// ones nor the backfill.
func (s *Scheduler) isOwedCore(priority Priority) bool {
	return s.coreCount >= minSharedCoreCount && s.classes[priority].runningCount == 0 &&
		(priority == LargeQuery || priority == Backlog) && s.classes[SmallQuery].queue.Len() > 0
}

// canStart is canResume for a new task.
func (s *Scheduler) canStart(priority Priority) bool {
	if priority.hasSlack() && s.isReserved() && !s.isOwedCore(priority) {
		return s.runningCount < (s.coreCount+3)/4 && s.canResume(priority)
	}
	return s.canResume(priority)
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
		for current.queue.Len() > 0 && (s.canStart(priority) || current.isStarved()) {
			current.queue[0].grantCore()
		}
	}
}

// promoteLateTasks moves the tasks of priority that have used up their slack to the queue of its late priority.
func (s *Scheduler) promoteLateTasks(priority Priority) {
	for queue := &s.classes[priority].queue; queue.Len() > 0; {
		first := (*queue)[0]
		first.priority = priority.afterWait(first.dueTime)
		if first.priority == priority {
			return
		}
		heap.Push(&s.classes[first.priority].queue, heap.Pop(queue))
	}
}

func (c *class) isStarved() bool {
	return c.runningCount == 0 && time.Since(c.startedAt) >= maxStarvation &&
		time.Since(c.queue[0].changedAt) >= maxStarvation
}

// Statistics describes one priority.
type Statistics struct {
	WaitingCount int
	BusyTime     time.Duration // the total for which its tasks have held a core
}

// GetStatistics returns the current Statistics of priority.
func (s *Scheduler) GetStatistics(priority Priority) Statistics {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return Statistics{s.classes[priority].queue.Len(), s.classes[priority].busyTime}
}

// GetPassTime returns the total time for which the live passes have held cores, divided by the number of cores.
func (s *Scheduler) GetPassTime() (total time.Duration) {
	for _, priority := range []Priority{LateDelta, Delta, LateDecisions, Decisions} {
		total += s.GetStatistics(priority).BusyTime
	}
	return total / time.Duration(s.coreCount)
}

// GetTimeSinceQuery returns the time since a task of a query last took a core.
func (s *Scheduler) GetTimeSinceQuery() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return min(time.Since(s.classes[SmallQuery].startedAt), time.Since(s.classes[LargeQuery].startedAt))
}
