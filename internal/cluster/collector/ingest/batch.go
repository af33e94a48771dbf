package ingest

import (
	"context"
	"fmt"
	"sync"
	"time"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/collector/replica"
)

const (
	// batchDelay is how long the first copy of a batch waits for those of other agents.
	batchDelay = 15 * time.Millisecond
	// maxBatchSize is the size of the segments, in bytes, at which a batch takes no more copies.
	maxBatchSize = 1 << 20
)

// copyTarget is the writes of this collector to one collector, which may be itself. It is safe for concurrent use.
type copyTarget struct {
	// budget bounds the outstanding writes.
	budget replica.Budget

	mutex sync.Mutex
	open  *copyBatch // nil if the next copy starts a batch
}

// copyBatch is the live uploads that share one call, and one append on its target.
type copyBatch struct {
	uploads []replica.Upload
	size    int64

	// These fields may be read once done is closed.
	done    chan struct{}
	results []replica.Result
	err     error
}

func (s *Service) getCopyTarget(member api.Member) *copyTarget {
	target, found := s.targets.Load(member)
	if !found {
		target, _ = s.targets.LoadOrStore(member, new(copyTarget))
	}
	return target.(*copyTarget)
}

// writeBatched stores upload on member, in a batch with the other uploads of batchDelay.
func (s *Service) writeBatched(ctx context.Context, member api.Member, upload replica.Upload) ([]api.Outcome, error) {
	target := s.getCopyTarget(member)
	batch, index := target.joinBatch(upload)
	if index == 0 {
		time.AfterFunc(batchDelay, func() {
			target.closeBatch(batch)
			s.sendBatch(member, batch)
		})
	}
	select {
	case <-batch.done:
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
	if batch.err != nil {
		return nil, batch.err
	}
	return batch.results[index].Outcomes, batch.results[index].Err
}

// joinBatch returns the open batch, and the index of upload in it.
func (t *copyTarget) joinBatch(upload replica.Upload) (batch *copyBatch, index int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.open == nil || t.open.size >= maxBatchSize {
		t.open = &copyBatch{done: make(chan struct{})}
	}
	t.open.uploads = append(t.open.uploads, upload)
	t.open.size += measureUpload(upload)
	return t.open, len(t.open.uploads) - 1
}

func (t *copyTarget) closeBatch(batch *copyBatch) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.open == batch {
		t.open = nil
	}
}

// sendBatch sets the results of a closed batch.
func (s *Service) sendBatch(member api.Member, batch *copyBatch) {
	defer close(batch.done)
	ctx, cancel := context.WithTimeout(context.Background(), replicateTimeout)
	defer cancel()
	request := &batchRequest{uploads: batch.uploads}
	defer request.releaseBuffer()
	batch.results, batch.err = s.batchReplication.Call(ctx, member, request)
	if batch.err == nil && len(batch.results) != len(batch.uploads) {
		batch.err = fmt.Errorf("%d results for %d uploads", len(batch.results), len(batch.uploads))
	}
}

// storeBatch stores this collector's copies of the uploads of a batch.
func (s *Service) storeBatch(ctx context.Context, request *batchRequest) ([]replica.Result, error) {
	return s.storeCopies(ctx, request.uploads)
}
