package schedule

import (
	"context"
	"time"
)

type dueTimeKey struct{}

// WithDueTime returns a context whose tasks count as waiting since dueTime. Within a priority, the task that has waited
// longest starts first. The tasks of an older query thus precede those of all newer ones, however many it needs in
// sequence.
func WithDueTime(ctx context.Context, dueTime time.Time) context.Context {
	return context.WithValue(ctx, dueTimeKey{}, dueTime)
}

// GetDueTime returns the time of WithDueTime, or else the present.
func GetDueTime(ctx context.Context) time.Time {
	if dueTime, found := ctx.Value(dueTimeKey{}).(time.Time); found {
		return dueTime
	}
	return time.Now()
}

// taskQueue is a heap.Interface of waiting tasks, ordered by due time and then by arrival.
type taskQueue []*task

func (q taskQueue) Len() int { return len(q) }

func (q taskQueue) Less(i, j int) bool {
	if q[i].dueTime.Equal(q[j].dueTime) {
		return q[i].sequence < q[j].sequence
	}
	return q[i].dueTime.Before(q[j].dueTime)
}

func (q taskQueue) Swap(i, j int) {
	q[i], q[j] = q[j], q[i]
	q[i].queueIndex, q[j].queueIndex = i, j
}

func (q *taskQueue) Push(value any) {
	added := value.(*task)
	added.queue, added.queueIndex = q, len(*q)
	*q = append(*q, added)
}

func (q *taskQueue) Pop() any {
	last := len(*q) - 1
	removed := (*q)[last]
	removed.queue, (*q)[last] = nil, nil
	*q = (*q)[:last]
	return removed
}
