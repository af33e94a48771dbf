package main

import (
	"context"
	"time"
)

const (
	batchSize     = 8
	flushInterval = 100 * time.Millisecond
	appendTimeout = 200 * time.Millisecond
	queueSize     = 1024
)

// journal collects Audit events, and writes them to the store when a batch is full or the timer fires.
type journal struct {
	*process
	queue        chan event
	store        *client
	pendingCount int
}

func newJournal(p *process) *journal {
	return &journal{process: p, queue: make(chan event, queueSize), store: p.newClient("journal", "store", storeAddress, appendTimeout)}
}

func (j *journal) writeBatches(ctx context.Context) {
	ticks := time.Tick(flushInterval)
	for {
		select {
		case <-ctx.Done():
			return
		case received := <-j.queue:
			j.pendingCount++
			j.handleEvent(received, func(a *activation) { j.flushBatch(a, batchSize) })
		case <-ticks:
			j.handleTimer("journal", "flush", func(a *activation) { j.flushBatch(a, 1) })
		}
	}
}

func (j *journal) flushBatch(a *activation, minCount int) {
	if j.pendingCount >= minCount {
		j.pendingCount = 0
		a.callRemote(j.store, appendBatch, nil)
	}
}
