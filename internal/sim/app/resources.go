package app

import (
	"slices"
	"time"

	"kilntrace/internal/sim/truth"
)

// Lock is a table of locks in one component, by KeyVariable.
type Lock struct {
	// If Count is 0, a key conflicts with itself. Otherwise keys k and k+Count conflict within each block
	// of 2*Count values, and activations with equal keys share their lock.
	Count uint64
	// Hold is the time after which a lock expires. With 0 only a step with Unlock releases it.
	Hold time.Duration
}

// lockHolder is the latest request that took a lock.
type lockHolder struct {
	request  *Message
	lockTime int64
}

func (a *activation) acquireLock(lock *Lock) bool {
	key, now := a.values[KeyVariable], a.node.runtime.Now()
	number := key
	if lock.Count > 0 {
		number = key/(2*lock.Count)*lock.Count + key%lock.Count
	}
	holder, held := a.instance.locks[number]
	held = held && (lock.Hold == 0 || now < holder.lockTime+int64(lock.Hold))
	if held && (lock.Count == 0 || holder.request.Values[KeyVariable] != key) {
		a.link = &Link{truth.LockLink, []*Message{holder.request}}
		return false
	}
	a.instance.locks[number] = lockHolder{a.trigger, now}
	return true
}

// A circuit breaker opens for breakerOpenTime after breakerFailureCount consecutive failures.
const (
	breakerFailureCount = 3
	breakerOpenTime     = int64(150 * time.Millisecond)
)

// breaker is the state of one circuit breaker of a component.
type breaker struct {
	failures  []*Message // since the last success or opening
	openers   []*Message
	closeTime int64
}

func (a *activation) isBreakerOpen(name string) bool {
	state := a.instance.breakers[name]
	if a.node.runtime.Now() >= state.closeTime {
		return false
	}
	a.link = &Link{truth.BreakerLink, state.openers}
	return true
}

// updateBreaker counts the end of a call. failed is nil for a success.
func (a *activation) updateBreaker(name string, failed *Message) {
	state, now := a.instance.breakers[name], a.node.runtime.Now()
	switch {
	case now < state.closeTime: // the call started before the breaker opened
	case failed == nil:
		state.failures = nil
	case len(state.failures)+1 < breakerFailureCount:
		state.failures = append(state.failures, failed)
	default:
		state = breaker{openers: append(state.failures, failed), closeTime: now + breakerOpenTime}
	}
	a.instance.breakers[name] = state
}

// minLinkedWait is the wait for a worker from which a call gets a Link.
const minLinkedWait = int64(5 * time.Millisecond)

// pool holds the activations of a Pooled handler in one component. With one worker it is a mutex.
type pool struct {
	holders []*activation
	queue   []*waiter
}

type waiter struct {
	*activation
	run         func()
	arrivalTime int64
	blockers    []blocker
}

// blocker is a request that held a worker for duration while another waited.
type blocker struct {
	request  *Message
	duration int64
}

// acquireWorker calls run once the activation holds a worker of its component's pool.
func (a *activation) acquireWorker(run func()) {
	workers, size := a.instance.pool, a.node.system.Components[a.instance.index].PoolSize
	workers.queue = append(workers.queue, &waiter{activation: a, run: run, arrivalTime: a.node.runtime.Now()})
	if size == 0 || len(workers.holders) < size {
		workers.admitWaiter()
	}
}

func (a *activation) releaseWorker() {
	workers := a.pool
	if workers == nil {
		return
	}
	a.pool = nil
	workers.holders = slices.DeleteFunc(workers.holders, func(holder *activation) bool { return holder == a })
	for _, waiting := range workers.queue {
		waiting.addBlocker(a)
	}
	if len(workers.queue) > 0 {
		workers.admitWaiter()
	}
}

func (w *waiter) addBlocker(holder *activation) {
	if duration := w.node.runtime.Now() - max(w.arrivalTime, holder.startTime); duration >= minLinkedWait {
		w.blockers = append(w.blockers, blocker{holder.trigger, duration})
	}
}

// admitWaiter starts the first waiter. Its trigger links to the requests that blocked it at least half as
// long as any did.
func (p *pool) admitWaiter() {
	admitted := p.queue[0]
	p.queue = slices.Delete(p.queue, 0, 1)
	for _, holder := range p.holders {
		admitted.addBlocker(holder)
	}
	link, longest := &Link{Kind: truth.WaitLink}, int64(0)
	for _, blocking := range admitted.blockers {
		longest = max(longest, blocking.duration)
	}
	for _, blocking := range admitted.blockers {
		if 2*blocking.duration >= longest {
			link.Messages = append(link.Messages, blocking.request)
			admitted.trigger.Link = link
		}
	}
	admitted.pool = p
	admitted.startTime = admitted.node.runtime.Now()
	p.holders = append(p.holders, admitted.activation)
	admitted.run()
}
