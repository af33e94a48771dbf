package query_test

import (
	"context"

	"kilntrace/internal/engine/query"
)

// taskRunner is a query.Remote that runs the tasks of one kind, and leaves the others to the caller.
type taskRunner struct {
	kind        query.TaskKind
	workerCount int // besides the caller, which has every host without any
	runTasks    func(context.Context, []query.Task) [][]byte
}

func (r taskRunner) FindWorker(task query.Task) int { return int(task.Host) % (r.workerCount + 1) }

func (r taskRunner) RunTasks(ctx context.Context, tasks []query.Task) [][]byte {
	if tasks[0].Kind != r.kind {
		return make([][]byte, len(tasks))
	}
	return r.runTasks(ctx, tasks)
}
