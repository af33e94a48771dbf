package live

import (
	"container/heap"
	"context"
	"fmt"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// minSleep is the delay below which the loop polls, because a wakeup would take longer.
	minSleep = 25 * time.Microsecond
	// maxSleep bounds the time until the loop notices the end of its context.
	maxSleep = 50 * time.Millisecond
)

type task struct {
	deadline int64
	run      func()
}

type taskHeap []task

func (h taskHeap) Len() int           { return len(h) }
func (h taskHeap) Less(i, j int) bool { return h[i].deadline < h[j].deadline }
func (h taskHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *taskHeap) Push(added any)    { *h = append(*h, added.(task)) }

func (h *taskHeap) Pop() any {
	last := len(*h) - 1
	(*h)[last], *h = task{}, (*h)[:last]
	return nil
}

// eventLoop runs tasks and socket handlers on one thread. It calls the kernel directly, since the Go
// runtime rounds the sleep of an idle process up to a millisecond, five times the median causal gap.
type eventLoop struct {
	poller   int
	handlers map[int32]func(events uint32) // by socket
	tasks    taskHeap
	err      error // ends the loop
}

func newEventLoop() (*eventLoop, error) {
	poller, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	return &eventLoop{poller: poller, handlers: map[int32]func(uint32){}}, err
}

// Now implements app.Runtime.
func (l *eventLoop) Now() int64 { return time.Now().UnixNano() }

// Schedule implements app.Runtime.
func (l *eventLoop) Schedule(deadline int64, run func()) { heap.Push(&l.tasks, task{deadline, run}) }

// addSocket takes ownership of socket, and calls handler when it is readable.
func (l *eventLoop) addSocket(socket int, handler func(events uint32)) {
	l.handlers[int32(socket)] = handler
	l.setEvents(unix.EPOLL_CTL_ADD, socket, unix.EPOLLIN)
}

func (l *eventLoop) setEvents(operation, socket int, events uint32) {
	l.checkError("epoll_ctl", unix.EpollCtl(l.poller, operation, socket, &unix.EpollEvent{Events: events, Fd: int32(socket)}))
}

func (l *eventLoop) closeSocket(socket int) {
	delete(l.handlers, int32(socket))
	unix.Close(socket)
}

func (l *eventLoop) closeAll() {
	for socket := range l.handlers {
		l.closeSocket(int(socket))
	}
	unix.Close(l.poller)
}

// checkError ends the loop if err is not nil.
func (l *eventLoop) checkError(operation string, err error) {
	if err != nil && l.err == nil {
		l.err = fmt.Errorf("%s: %w", operation, err)
	}
}

// runUntilDone must run on a locked thread.
func (l *eventLoop) runUntilDone(ctx context.Context) error {
	l.checkError("set the timer slack", unix.Prctl(unix.PR_SET_TIMERSLACK, 1, 0, 0, 0))
	events := make([]unix.EpollEvent, 64)
	for l.err == nil && ctx.Err() == nil {
		if !l.waitForEvents(l.runDueTasks()) {
			continue
		}
		count, err := unix.EpollWait(l.poller, events, 0)
		if err != unix.EINTR {
			l.checkError("poll", err)
		}
		for _, event := range events[:max(count, 0)] {
			if handler := l.handlers[event.Fd]; handler != nil {
				handler(event.Events)
			}
		}
	}
	return l.err
}

// waitForEvents reports whether a socket became ready before the timeout or a signal. The Go scheduler is
// not told of the sleep, or its monitor thread would poll every 20 µs, at a tenth of a core. It can still
// preempt the loop, with a signal.
func (l *eventLoop) waitForEvents(timeout time.Duration) bool {
	poller, timespec := unix.PollFd{Fd: int32(l.poller), Events: unix.POLLIN}, unix.NsecToTimespec(int64(timeout))
	count, _, _ := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&poller)), 1, uintptr(unsafe.Pointer(&timespec)), 0, 0, 0)
	return count == 1
}

// runDueTasks returns the time for which the loop may then sleep.
func (l *eventLoop) runDueTasks() time.Duration {
	for now := l.Now(); len(l.tasks) > 0 && l.tasks[0].deadline <= now; {
		due := l.tasks[0]
		heap.Pop(&l.tasks)
		due.run()
	}
	if len(l.tasks) == 0 {
		return maxSleep
	}
	if delay := time.Duration(l.tasks[0].deadline - l.Now()); delay >= minSleep {
		return min(delay, maxSleep)
	}
	return 0
}
