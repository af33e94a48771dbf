package rpc

import (
	"context"
	"fmt"
	"io"
	"time"

	"kilntrace/internal/base/wait"
)

// Durations in this file are counted in iterations of monitorPeer, so that a collector which is itself
// paused or short of processor time does not blame its peers.
const (
	monitorInterval = 25 * time.Millisecond
	// pingInterval is the silence after which a peer with pending calls must show that it is alive.
	pingInterval = 100 * time.Millisecond
	// The silence that makes a peer suspect lies between these limits, and rises with that of the other peers.
	minSuspectSilence = 300 * time.Millisecond
	maxSuspectSilence = time.Second
	// maxSilence closes a connection.
	maxSilence = 5 * time.Second
	// sessionIdleTimeout is how long a peer keeps the state of a session that has no pending call.
	sessionIdleTimeout = time.Second
)

// monitoredReader records every receipt of bytes, so that a large response does not count as silence.
type monitoredReader struct {
	stream     io.Reader
	connection *clientConnection
}

func (r monitoredReader) Read(buffer []byte) (int, error) {
	size, err := r.stream.Read(buffer)
	if size > 0 {
		r.connection.recordReceipt()
	}
	return size, err
}

func (c *clientConnection) recordReceipt() {
	c.hasReceived.Store(true)
	c.peer.suspectedAt.Store(nil)
}

// monitorPeer closes finished sessions and watches for silence, until ctx ends.
func (c *clientConnection) monitorPeer(ctx context.Context) {
	silences, id := &c.peer.endpoint.silences, c.peer.member.ID
	for silence := time.Duration(0); wait.SleepUntilTick(ctx, monitorInterval); {
		isResponseDue := c.closeFinishedSessions() > 0 || silence >= pingInterval
		if c.hasReceived.Swap(false) || !isResponseDue {
			silence = 0
			c.waitForSession(ctx)
			continue
		}
		if silence += monitorInterval; silence%pingInterval == 0 {
			c.writer.enqueueFrame(frame{kind: pingFrame}, false)
		}
		silences.recordLatency(id, silence)
		if silence >= minSuspectSilence && silence >= min(silences.getOutlierLimit(id), maxSuspectSilence) {
			c.peer.markSuspect()
		}
		if silence >= maxSilence {
			c.close(fmt.Errorf("no response for %s", maxSilence))
		}
	}
}

// waitForSession blocks while no session is open, so that an idle connection costs no processor time.
func (c *clientConnection) waitForSession(ctx context.Context) {
	c.peer.mutex.Lock()
	isIdle := len(c.sessions) == 0
	c.peer.mutex.Unlock()
	if isIdle {
		select {
		case <-c.sessionOpened:
		case <-ctx.Done():
		}
	}
}

// closeFinishedSessions closes the sessions that are cancelled or idle. It returns the number of calls
// that remain pending.
func (c *clientConnection) closeFinishedSessions() (pendingCount int) {
	c.peer.mutex.Lock()
	defer c.peer.mutex.Unlock()
	for session, state := range c.sessions {
		if state.pendingCount == 0 {
			state.idleTime += monitorInterval
		}
		if session.ctx.Err() == nil && state.idleTime < sessionIdleTimeout {
			pendingCount += state.pendingCount
			continue
		}
		delete(c.sessions, session)
		c.writer.enqueueFrame(frame{kind: closeFrame, argument: state.id}, true)
	}
	if pendingCount < len(c.calls) {
		for id, pending := range c.calls {
			if c.sessions[pending.session] == nil {
				delete(c.calls, id)
				c.failCall(pending, context.Cause(pending.session.ctx))
			}
		}
	}
	return pendingCount
}
