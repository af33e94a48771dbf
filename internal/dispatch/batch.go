package dispatch

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"kilntrace/internal/api"
)

const (
	// batchDelay is how long a batch waits for more tasks after its first.
	batchDelay = 100 * time.Microsecond
	// maxBatchTasks and maxBatchSize, in bytes, limit one request.
	maxBatchTasks = 1024
	maxBatchSize  = 4 << 20
	// silenceTimeout is how long a collector may send nothing before its tasks move to the next one.
	silenceTimeout = 6 * heartbeatInterval
)

// taskResponse is the outcome of one task on one collector.
type taskResponse struct {
	data []byte
	err  error
}

// batch is the tasks of one request.
type batch struct {
	target api.Member
	frames [][]byte // the header, then each task's request
	// pending receives exactly one response for each task. An entry is nil once it has.
	pending []chan taskResponse
}

// enqueue adds a task to the open batch of target.
func (r *Router) enqueue(target api.Member, request []byte) <-chan taskResponse {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	current := r.open[target.ID]
	if current == nil || len(current.pending) == maxBatchTasks {
		current = &batch{target: target, frames: [][]byte{r.encodeHeader()}}
		r.open[target.ID] = current
		time.AfterFunc(batchDelay, func() { r.sendBatch(current) })
	}
	response := make(chan taskResponse, 1)
	current.frames, current.pending = append(current.frames, request), append(current.pending, response)
	return response
}

func (r *Router) sendBatch(b *batch) {
	r.mutex.Lock()
	if r.open[b.target.ID] == b {
		delete(r.open, b.target.ID)
	}
	r.mutex.Unlock()
	r.BatchCount.Add(1)
	err := r.streamResponses(b)
	if err != io.EOF && r.ctx.Err() == nil {
		r.FailureCount.Add(1)
		r.suspectUntil.Store(b.target.ID, time.Now().Add(suspectDuration))
	}
	for _, response := range b.pending {
		if response != nil {
			response <- taskResponse{err: fmt.Errorf("collector %s: %w", b.target.Address, err)}
		}
	}
}

// streamResponses sends b and delivers responses until an error, which is io.EOF at the end of the stream.
func (r *Router) streamResponses(b *batch) error {
	ctx, cancel := context.WithCancel(context.WithoutCancel(r.ctx))
	defer cancel()
	detach := context.AfterFunc(r.ctx, cancel)
	defer detach()
	silence := time.AfterFunc(silenceTimeout, cancel)
	defer silence.Stop()
	response, err := r.cluster.PeerClient(b.target).Send(ctx, http.MethodPost, r.path, api.EncodeFrames(b.frames))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	for body, pendingCount := bufio.NewReader(response.Body), len(b.pending); ; {
		silence.Reset(silenceTimeout)
		next, err := readRecord(body)
		if err != nil {
			return err
		}
		if next.kind == heartbeatRecord {
			continue
		}
		if next.index >= len(b.pending) || b.pending[next.index] == nil {
			return fmt.Errorf("response to task %d, which is not pending", next.index)
		}
		if pendingCount--; pendingCount == 0 {
			detach() // the last response may end r.ctx, which must not close a reusable connection
		}
		b.pending[next.index] <- next.toResponse()
		b.pending[next.index] = nil
	}
}
