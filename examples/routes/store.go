package main

import (
	"context"
	"sync"
	"time"
)

const (
	storeWorkerCount = 8
	readTime         = 3 * time.Millisecond
	slowReadTime     = 40 * time.Millisecond
	failingReadTime  = 12 * time.Millisecond
	commitTime       = 2 * time.Millisecond
)

// runStore runs a database in which a commit excludes the start of reads.
func runStore(ctx context.Context, p *process) error {
	var commitMutex sync.RWMutex
	store := p.newServer("store", storeAddress, storeWorkerCount)
	store.addHandler(readRow, func(r request) {
		commitMutex.RLock()
		median, reply := sampleRead(p)
		commitMutex.RUnlock()
		time.Sleep(p.sampleDelay(median))
		r.sendReply(reply)
	})
	store.addHandler(appendBatch, func(r request) {
		commitMutex.Lock()
		defer commitMutex.Unlock()
		time.Sleep(p.sampleDelay(commitTime))
		r.sendReply(success)
	})
	return store.serveRequests(ctx)
}

func sampleRead(p *process) (median time.Duration, reply result) {
	switch {
	case p.sampleEvent(0.012):
		return failingReadTime, result{replyType: "ServerError", reason: reasonDiskError}
	case p.sampleEvent(0.04):
		return slowReadTime, success
	default:
		return readTime, success
	}
}
