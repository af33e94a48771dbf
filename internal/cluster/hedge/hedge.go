// Package hedge sends a request to ranked targets, and adds targets when one fails or is slow.
package hedge

import (
	"context"
	"iter"
	"time"
)

// Result is the response of one target.
type Result[Target, Value any] struct {
	Target Target
	Value  Value
	Err    error
}

// Run calls the first initialCount targets concurrently and yields results as they arrive. It calls
// the next target after each error, whenever delay passes without a new call, and when no call is
// outstanding. The sequence ends when every target has responded or ctx is done.
//
// Calls that are outstanding when the loop ends keep running; call decides what cancels them.
func Run[Target, Value any](ctx context.Context, targets []Target, initialCount int, delay time.Duration,
	call func(Target) (Value, error)) iter.Seq[Result[Target, Value]] {
	return func(yield func(Result[Target, Value]) bool) {
		results := make(chan Result[Target, Value], len(targets))
		timer := time.NewTimer(delay)
		defer timer.Stop()
		startedCount := 0
		startNext := func() {
			if startedCount == len(targets) {
				return
			}
			target := targets[startedCount]
			startedCount++
			timer.Reset(delay)
			go func() {
				value, err := call(target)
				results <- Result[Target, Value]{target, value, err}
			}()
		}
		for range initialCount {
			startNext()
		}
		for finishedCount := 0; finishedCount < len(targets); {
			select {
			case result := <-results:
				finishedCount++
				if !yield(result) {
					return
				}
				if result.Err != nil || finishedCount == startedCount {
					startNext()
				}
			case <-timer.C:
				startNext()
			case <-ctx.Done():
				return
			}
		}
	}
}

// RunAll is Run with every target called at once.
func RunAll[Target, Value any](ctx context.Context, targets []Target, call func(Target) (Value, error)) iter.Seq[Result[Target, Value]] {
	return Run(ctx, targets, len(targets), 0, call)
}
