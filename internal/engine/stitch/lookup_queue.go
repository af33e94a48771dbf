package stitch

import (
	"context"
	"slices"
	"sync"

	"kilntrace/internal/base/panics"
	"kilntrace/internal/base/stack"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/deployment"
)

const (
	// maxWorkers limits the batches of one query that are in progress. It exceeds the core count, since they wait for
	// disks and other collectors.
	maxWorkers = 48
	// maxBatchLength keeps a batch within a few milliseconds.
	maxBatchLength = 256
)

// lookup is a probe for the opposite end of origin. origin is nil for a selected message.
type lookup struct {
	probe  Probe
	origin *end
}

// batchKey groups the lookups that read the same tiles, or those of one lane of a RemoteSource.
type batchKey struct {
	host deployment.HostIndex // deployment.UnknownHost for a lane
	lane int32
	tile timeline.Tile
}

func (k batchKey) isRemote() bool { return k.host == deployment.UnknownHost }

// lookupQueue runs lookups in batches, on a bounded number of goroutines. No two work on one batchKey, since the second
// would only wait for the tiles of the first.
type lookupQueue struct {
	ctx      context.Context
	cancel   context.CancelCauseFunc
	runBatch func(ctx context.Context, key batchKey, batch []lookup) error
	remote   RemoteSource // may be nil
	workers  sync.WaitGroup

	mutex   sync.Mutex
	changed sync.Cond
	// lookups has an entry for each key that is in ready or in progress.
	lookups                map[batchKey][]lookup
	ready                  []batchKey
	workerCount, busyCount int
	isClosed               bool // only the batches in progress can add lookups
}

func newLookupQueue(ctx context.Context,
	runBatch func(context.Context, batchKey, []lookup) error) *lookupQueue {
	q := &lookupQueue{runBatch: runBatch, lookups: map[batchKey][]lookup{}}
	q.ctx, q.cancel = context.WithCancelCause(ctx)
	q.changed.L = &q.mutex
	return q
}

func (q *lookupQueue) addLookups(added []lookup) {
	if len(added) == 0 {
		return
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, next := range added {
		key := q.getKey(&next.probe)
		queued, isKnown := q.lookups[key]
		q.lookups[key] = append(queued, next)
		if !isKnown {
			q.markReady(key)
		}
	}
}

func (q *lookupQueue) getKey(probe *Probe) batchKey {
	if q.remote != nil {
		if lane, isRemote := q.remote.FindLane(probe.Host); isRemote {
			return batchKey{host: deployment.UnknownHost, lane: int32(lane)}
		}
	}
	return batchKey{host: probe.Host, tile: timeline.TileAt(probe.Time)}
}

// markReady requires the mutex.
func (q *lookupQueue) markReady(key batchKey) {
	if key.isRemote() { // other processes would idle behind the local batches
		q.ready = slices.Insert(q.ready, 0, key)
	} else {
		q.ready = append(q.ready, key)
	}
	if q.workerCount < min(maxWorkers, q.busyCount+len(q.ready)) {
		q.workerCount++
		q.workers.Go(q.runWorker)
	} else {
		q.changed.Signal()
	}
}

func (q *lookupQueue) runWorker() {
	stack.Grow()
	for {
		key, batch := q.takeBatch()
		if batch == nil {
			return
		}
		if err := q.tryBatch(key, batch); err != nil {
			q.cancel(err)
		}
		q.finishBatch(key)
	}
}

func (q *lookupQueue) tryBatch(key batchKey, batch []lookup) (err error) {
	defer panics.Recover(&err)
	if err := context.Cause(q.ctx); err != nil {
		return err
	}
	return q.runBatch(q.ctx, key, batch)
}

// takeBatch waits for a batch. It returns nil once there can be no more.
func (q *lookupQueue) takeBatch() (key batchKey, batch []lookup) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.ready) == 0 {
		if q.isClosed && q.busyCount == 0 {
			q.changed.Broadcast()
			return key, nil
		}
		q.changed.Wait()
	}
	key, q.ready = q.ready[0], q.ready[1:]
	queued := q.lookups[key]
	length := min(len(queued), maxBatchLength)
	q.lookups[key] = queued[length:]
	q.busyCount++
	return key, queued[:length]
}

func (q *lookupQueue) finishBatch(key batchKey) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.busyCount--
	if len(q.lookups[key]) == 0 {
		delete(q.lookups, key)
	} else {
		q.markReady(key)
	}
}

// waitUntilEmpty returns once every lookup has run, or with the first error.
func (q *lookupQueue) waitUntilEmpty() error {
	defer q.cancel(nil)
	q.mutex.Lock()
	q.isClosed = true
	q.changed.Broadcast()
	q.mutex.Unlock()
	q.workers.Wait()
	return context.Cause(q.ctx)
}
