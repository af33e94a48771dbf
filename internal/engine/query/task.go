package query

import (
	"context"
	"errors"
	"fmt"

	"kilntrace/internal/base/schedule"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/codec"
	"kilntrace/internal/engine/observe"
	"kilntrace/internal/model/deployment"
)

// Remote runs tasks on the collectors that can do them most cheaply. A Session validates each result against its own view of the
// coverage, and does the work itself if it gets none that it can use.
type Remote interface {
	// FindWorker returns the number of the collector that would run task. This one is 0.
	FindWorker(task Task) int
	// RunTasks returns, for each of tasks, the result of another collector's Session.ServeTask, or nil. They are of one kind. Unless
	// that is ExchangeTask, there is one, and the serving Session must have the pending ranges of the caller's.
	RunTasks(ctx context.Context, tasks []Task) [][]byte
}

// TaskKind is what a Task computes.
type TaskKind uint8

// The kinds of task.
const (
	ExchangeTask TaskKind = iota // the packets of one host with another
	TileTask                     // a record that holds a tile
	JobTask                      // scans or lookups of a large query
	TaskKindCount
)

// Task is pure work on the data of Host near Tile.
type Task struct {
	Kind TaskKind
	Host deployment.HostIndex
	Tile timeline.Tile

	Peer        deployment.HostIndex // of an ExchangeTask, like SelectsRuns
	SelectsRuns bool
	Column      Column // of a TileTask, like Priority
	Priority    schedule.Priority
	Job         []byte // of a JobTask
}

// TaskFormat returns a text that differs between builds which encode tasks or their results differently.
func TaskFormat() string {
	return "1" + codec.DescribeType[Task]() + codec.DescribeType[job]() + codec.DescribeType[jobOutput]()
}

// CodeTask is the coder of a Task.
func CodeTask(c *codec.Coder, task *Task) {
	codec.CodeInteger(c, &task.Kind)
	codec.CodeInteger(c, &task.Host)
	codec.CodeInteger(c, &task.Tile)
	codec.CodeInteger(c, &task.Peer)
	c.CodeBool(&task.SelectsRuns)
	codec.CodeInteger(c, &task.Column)
	codec.CodeInteger(c, &task.Priority)
	codec.CodeBytes(c, &task.Job)
}

// HasHost reports whether host is an index into the hosts of the model.
func (e *Engine) HasHost(host deployment.HostIndex) bool {
	return host >= 0 && int(host) < len(e.hostNames)
}

// ServeTask returns the result of task for another collector. s must not delegate, and serves tasks of one kind. For a JobTask
// it serves one query, until the ctx of the first ends.
func (s *Session) ServeTask(ctx context.Context, task Task) ([]byte, error) {
	if lastTile := timeline.TileAt(timeline.MaxTime); !s.engine.HasHost(task.Host) || !s.engine.HasHost(task.Peer) || task.Tile < -lastTile ||
		task.Tile > lastTile || task.Kind >= TaskKindCount || task.Column >= ColumnCount || task.Priority >= schedule.PriorityCount {
		return nil, fmt.Errorf("a task of kind %d for host %d and tile %d is out of bounds", task.Kind, task.Host, task.Tile)
	}
	switch task.Kind {
	case ExchangeTask:
		return s.encodeExchange(ctx, observe.ExchangeRequest{Host: task.Host, Peer: task.Peer, Tile: task.Tile, SelectsRuns: task.SelectsRuns})
	case TileTask:
		return s.serveTile(ctx, task)
	}
	return s.serveJob(ctx, task.Job)
}

// tileResult holds a record, or else the data that its computation awaits.
type tileResult struct {
	record []byte
	needed PendingError
}

func codeTileResult(c *codec.Coder, result *tileResult) {
	codec.CodeBytes(c, &result.record)
	codec.CodeInteger(c, &result.needed.Host)
	codec.CodeInteger(c, &result.needed.End)
}

func (s *Session) serveTile(ctx context.Context, task Task) (_ []byte, err error) {
	s.SetPriority(task.Priority)
	var result tileResult
	result.record, err = s.encodeTile(ctx, TileKey{task.Host, task.Tile, task.Column})
	if needed, isPending := errors.AsType[*PendingError](err); isPending {
		result.needed = *needed
	} else if err != nil {
		return nil, err
	}
	return codec.Encode(&result, codeTileResult), nil
}

// requestTile returns a record of key from the owner of its host, or nil. Its only error is a *PendingError.
func (s *Session) requestTile(ctx context.Context, key TileKey) ([]byte, error) {
	task := Task{Kind: TileTask, Host: key.Host, Tile: key.Tile, Column: key.Column, Priority: s.Priority()}
	result, err := codec.Decode(s.remote.RunTasks(ctx, []Task{task})[0], codeTileResult)
	if err != nil {
		return nil, nil
	} else if result.record == nil {
		return nil, &result.needed
	}
	return result.record, nil
}
