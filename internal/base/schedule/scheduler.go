// Package schedule orders the processor work of a process by priority.
//
// Goroutines have no priorities, and the runtime polls the network rarely while every core is busy. Bulk work
// therefore runs in tasks, of which about one per core is runnable. Heartbeats, uploads and timers stay outside
// the scheduler, and so never queue behind more than those. Tasks are not preempted, so each should take
// milliseconds: one tile, or one batch of segments.
package schedule

import (
	"container/list"
	"context"
	"sync"
	"time"
)

// Priority is the class of a task. A lower value starts first.
type Priority uint8

// The priorities. The first two are urgent: they do not wait for the running tasks of the others.
const (
	PeerRead   Priority = iota // a short read on which a task of another collector is blocked
	SmallQuery                 // a user waits, and expects milliseconds
	LateDelta                  // work of priority Delta that has used up its slack
	LargeQuery
	Delta         // observation of live captures
	LateDecisions // work of priority Decisions that has used up its slack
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

func (p Priority) isUrgent() bool { return p <= SmallQuery }

// maxStarvation is how long a class without a running task waits before it precedes all others, once.
const maxStarvation = 200 * time.Millisecond

// Scheduler admits tasks. It is safe for concurrent use.
type Scheduler struct {
	coreCount int

	mutex        sync.Mutex
	runningCount int // of the tasks that have started and are not blocked
	classes      [PriorityCount]class
}

type class struct {
	queue, resuming list.List // of the *task that wait to start and to continue, in order of arrival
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
	current := &task{scheduler: s, priority: priority}
	defer current.finish()
	if err := current.start(ctx); err != nil {
		return err
	}
	return work(context.WithValue(ctx, taskKey{}, current))
}

// canResume reports whether a task of priority fits. It requires the mutex.
func (s *Scheduler) canResume(priority Priority) bool {
	if priority.isUrgent() {
		return s.classes[priority].runningCount < s.coreCount
	}
	return s.runningCount < s.coreCount
}

// canStart is canResume for a new task.
func (s *Scheduler) canStart(priority Priority) bool {
	switch {
	case priority == Backlog && s.classes[priority].runningCount >= max(s.coreCount/2, 1):
		return false
	case priority < Delta || s.classes[SmallQuery].startedCount == 0:
	// A small query is in progress. Its next tasks should find idle cores, since they cannot preempt.
	case priority == LateDecisions:
		return s.runningCount < s.coreCount-s.coreCount/3
	default:
		return s.runningCount < (s.coreCount+3)/4
	}
	return s.canResume(priority)
}

// grantCores lets the waiting tasks that fit run. Those that were blocked come first, since any task may be waiting for
// their results. It requires the mutex.
func (s *Scheduler) grantCores() {
	for priority := range PriorityCount {
		for resuming := &s.classes[priority].resuming; resuming.Len() > 0 && s.canResume(priority); {
			resuming.Front().Value.(*task).grantCore()
		}
	}
	for priority := range PriorityCount {
		current := &s.classes[priority]
		for current.queue.Len() > 0 && (s.canStart(priority) || current.isStarved()) {
			current.queue.Front().Value.(*task).grantCore()
		}
	}
}

func (c *class) isStarved() bool {
	return c.runningCount == 0 && time.Since(c.startedAt) >= maxStarvation &&
		time.Since(c.queue.Front().Value.(*task).changedAt) >= maxStarvation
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
