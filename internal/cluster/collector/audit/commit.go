package audit

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/hedge"
)

const (
	// commitTimeout is how long a request waits for its record.
	commitTimeout = 4 * time.Second
	// hedgeDelay is how long one disk may take before another collector writes the record too.
	hedgeDelay = 50 * time.Millisecond
	// maxWriterCount is the number of collectors that try to write one record at once.
	maxWriterCount = 3
)

var errCommitTimeout = fmt.Errorf("no disk has completed the write in %s", commitTimeout)

// Commit is a write in progress.
type Commit struct {
	done chan struct{}
	err  error // valid once done is closed
}

func newCommit() *Commit { return &Commit{done: make(chan struct{})} }

func (c *Commit) finish(err error) {
	c.err = err
	close(c.done)
}

// Wait returns nil once the write is durable.
func (c *Commit) Wait(ctx context.Context) error {
	select {
	case <-c.done:
		return c.err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// HasFailed reports whether the write has ended with an error.
func (c *Commit) HasFailed() bool {
	select {
	case <-c.done:
		return c.err != nil
	default:
		return false
	}
}

// AppendRecord sets the time and the collector of record, and starts to write it. If the local disk is slow or fails, other
// collectors write it too, and the first durable copy ends the commit.
func (l *Log) AppendRecord(record api.AuditRecord) *Commit {
	record.Collector = l.cluster.Self().Address
	commit := newCommit()
	go func() { commit.finish(l.writeAnywhere(record)) }()
	return commit
}

func (l *Log) writeAnywhere(record api.AuditRecord) (firstErr error) {
	ctx, cancel := context.WithTimeoutCause(context.Background(), commitTimeout, errCommitTimeout)
	defer cancel()
	peers := slices.DeleteFunc(l.listPeers(), l.cluster.IsDown)
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	for writers := range slices.Chunk(slices.Insert(peers, 0, l.cluster.Self()), maxWriterCount) {
		for result := range hedge.Run(ctx, writers, 1, hedgeDelay, func(member api.Member) (struct{}, error) {
			return l.writeRecord.Call(ctx, member, record)
		}) {
			if result.Err == nil {
				return nil
			}
			firstErr = cmp.Or(firstErr, result.Err)
		}
	}
	return cmp.Or(firstErr, errCommitTimeout)
}
