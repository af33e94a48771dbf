// Package hedge sends a request to ranked targets, and adds targets when one fails or is slow.
package hedge

import (
	"context"
	"iter"
	"time"

	"kilntrace/internal/base/panics"
)

// Result is the response of one target.
type Result[Target, Value any] struct {
	Target Target
	Value  Value
	Err    error
}

// policy decides when a slow call is duplicated. elapsed counts from the start of the latest call.
type policy[Target any] interface {
	// getCheckDelay returns the time until the next call of shouldHedge.
	getCheckDelay(elapsed time.Duration) time.Duration
	shouldHedge(latest Target, elapsed time.Duration) bool
	// recordLatency is told how long the latest call has taken, at each check and when it returns.
	recordLatency(latest Target, elapsed time.Duration)
}

// Run calls the first initialCount targets concurrently and yields results as they arrive. It calls
// the next target after each error, whenever delay passes without a new call, and when no call is
// outstanding. The sequence ends when every target has responded or ctx is done.
//
// Calls that are outstanding when the loop ends keep running; call decides what cancels them.
func Run[Target, Value any](ctx context.Context, targets []Target, initialCount int, delay time.Duration,
	call func(Target) (Value, error)) iter.Seq[Result[Target, Value]] {
	return runWithPolicy(ctx, targets, initialCount, fixedDelay[Target](delay), call)
}

// RunAll is Run with every target called at once.
func RunAll[Target, Value any](ctx context.Context, targets []Target,
	call func(Target) (Value, error)) iter.Seq[Result[Target, Value]] {
	return Run(ctx, targets, len(targets), 0, call)
}

// RunWatched is Run with one initial call, for calls of any duration. In place of a delay, it adds a target once
// isSuspect reports the latest.
func RunWatched[Target, Value any](ctx context.Context, targets []Target, isSuspect func(Target) bool,
	call func(Target) (Value, error)) iter.Seq[Result[Target, Value]] {
	return runWithPolicy(ctx, targets, 1, suspicion[Target](isSuspect), call)
}

func runWithPolicy[Target, Value any](ctx context.Context, targets []Target, initialCount int, policy policy[Target],
	call func(Target) (Value, error)) iter.Seq[Result[Target, Value]] {
	return func(yield func(Result[Target, Value]) bool) {
		r := &run[Target, Value]{
			targets: targets, policy: policy, call: call,
			results: make(chan indexedResult[Target, Value], len(targets)),
		}
		r.timer = time.NewTimer(time.Hour)
		defer r.timer.Stop()
		for range initialCount {
			r.startNext()
		}
		for finishedCount := 0; finishedCount < len(targets); {
			select {
			case result := <-r.results:
				finishedCount++
				if result.index == r.startedCount-1 {
					policy.recordLatency(result.Target, time.Since(r.startedAt))
				}
				if !yield(result.Result) {
					return
				}
				if result.Err != nil || finishedCount == r.startedCount {
					r.startNext()
				}
			case <-r.timer.C:
				r.checkLatest()
			case <-ctx.Done():
				return
			}
		}
	}
}

// run is the state of one runWithPolicy.
type run[Target, Value any] struct {
	targets      []Target
	policy       policy[Target]
	call         func(Target) (Value, error)
	results      chan indexedResult[Target, Value]
	timer        *time.Timer
	startedCount int
	startedAt    time.Time // of the latest call
}

type indexedResult[Target, Value any] struct {
	Result[Target, Value]
	index int
}

func (r *run[Target, Value]) startNext() {
	index := r.startedCount
	if index == len(r.targets) {
		return
	}
	r.startedCount++
	r.startedAt = time.Now()
	go func() {
		var value Value
		err := panics.Guard(func() (err error) {
			value, err = r.call(r.targets[index])
			return err
		})()
		r.results <- indexedResult[Target, Value]{Result[Target, Value]{r.targets[index], value, err}, index}
	}()
	r.scheduleCheck(0)
}

func (r *run[Target, Value]) scheduleCheck(elapsed time.Duration) {
	if r.startedCount == len(r.targets) {
		r.timer.Stop()
		return
	}
	r.timer.Reset(r.policy.getCheckDelay(elapsed))
}

func (r *run[Target, Value]) checkLatest() {
	latest, elapsed := r.targets[r.startedCount-1], time.Since(r.startedAt)
	r.policy.recordLatency(latest, elapsed)
	if r.policy.shouldHedge(latest, elapsed) {
		r.startNext()
		return
	}
	r.scheduleCheck(elapsed)
}
