package schedule

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"kilntrace/internal/base/panics"
)

// CountIdleCores returns the cores that the task of ctx may use besides its own. Only a query gets any, since
// spreading a task costs processor time.
func CountIdleCores(ctx context.Context) int {
	current := findTask(ctx)
	if current == nil || !current.priority.IsQuery() {
		return 0
	}
	s := current.scheduler
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if current.priority == LargeQuery && s.isReserved() {
		return 0
	}
	return max(s.coreCount-s.runningCount, 0)
}

// ForEach calls work with each index below count, in the task of ctx and on the idle cores. It returns the first
// error, after which it starts no further call.
func ForEach(ctx context.Context, count int, work func(ctx context.Context, index int) error) error {
	next := &counter{count: count, work: work}
	helperCount := min(count-1, CountIdleCores(ctx))
	if helperCount <= 0 {
		return next.runRemaining(ctx)
	}
	parent := findTask(ctx)
	var helpers errgroup.Group
	for range helperCount {
		helper := &task{scheduler: parent.scheduler, priority: parent.priority, dueTime: parent.dueTime}
		helper.forceAcquireCore()
		helpers.Go(func() error {
			defer helper.finish()
			return next.runRemaining(context.WithValue(ctx, taskKey{}, helper))
		})
	}
	err := next.runRemaining(ctx)
	defer Block(ctx)()
	if helperErr := helpers.Wait(); err == nil {
		err = helperErr
	}
	return err
}

// RunAll calls work with each index below count, on at most maxConcurrency goroutines. work usually starts a task.
// Within a task, RunAll is ForEach. It returns the first error, after which it starts no further call.
func RunAll(ctx context.Context, count, maxConcurrency int, work func(ctx context.Context, index int) error) error {
	if findTask(ctx) != nil {
		return ForEach(ctx, count, work)
	}
	next := &counter{count: count, work: work}
	if count == 1 {
		return next.runRemaining(ctx)
	}
	workers, ctx := errgroup.WithContext(ctx)
	for range min(count, maxConcurrency) {
		workers.Go(func() error { return next.runRemaining(ctx) })
	}
	return workers.Wait()
}

// counter distributes the indexes below count over goroutines.
type counter struct {
	count int
	work  func(ctx context.Context, index int) error
	next  atomic.Int64
}

// runRemaining returns a panic of work as an error.
func (c *counter) runRemaining(ctx context.Context) (err error) {
	defer c.next.Store(int64(c.count))
	defer panics.Recover(&err)
	for index := int(c.next.Add(1)) - 1; index < c.count && err == nil; index = int(c.next.Add(1)) - 1 {
		err = c.work(ctx, index)
	}
	return err
}
