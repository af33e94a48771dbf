package rpc

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"kilntrace/internal/cluster/api"
)

var errQueueFull = errors.New("the queue of unsent calls is full")

// call is a request that awaits its response.
type call struct {
	session             *Session
	request             []byte
	index               int
	responses           chan<- Response
	isBatched, isResent bool
}

// openSession is the state of a Session on one connection.
type openSession struct {
	id           uint32
	pendingCount int
	idleTime     time.Duration
}

// clientConnection is the sending end of the calls to one peer. It accepts calls while it is still connecting.
type clientConnection struct {
	peer          *peer
	writer        *frameWriter
	close         context.CancelCauseFunc
	sessionOpened signal
	hasReceived   atomic.Bool // since the monitor's last check

	// peer.mutex guards these fields.
	calls    map[uint32]call
	sessions map[*Session]*openSession
	// Ids wrap around, long after their previous use has ended.
	lastCallID, lastSessionID uint32
}

func startConnection(p *peer) *clientConnection {
	ctx, cancel := context.WithCancelCause(p.endpoint.lifetime)
	c := &clientConnection{
		peer: p, writer: newFrameWriter(ctx), close: cancel, sessionOpened: newSignal(),
		calls: map[uint32]call{}, sessions: map[*Session]*openSession{},
	}
	go c.monitorPeer(ctx)
	go c.runConnection(ctx)
	return c
}

func (c *clientConnection) runConnection(ctx context.Context) {
	endpoint := c.peer.endpoint
	stream, err := endpoint.client.ForMember(c.peer.member).OpenStream(ctx, endpoint.path)
	wasOpen := err == nil
	if wasOpen {
		c.recordReceipt()
		context.AfterFunc(ctx, func() { stream.Close() })
		go func() { c.close(c.writer.writeFrames(ctx, stream, &endpoint.WriteCount)) }()
		err = c.readResponses(stream)
	} else {
		c.peer.markSuspect()
	}
	c.close(err)
	for _, pending := range c.detachCalls() {
		if wasOpen && !pending.isResent { // the peer may have restarted since the connection's last use
			pending.isResent = true
			c.peer.sendCall(pending)
		} else {
			c.failCall(pending, context.Cause(ctx))
		}
	}
}

// detachCalls makes later calls use a new connection, and returns the pending ones.
func (c *clientConnection) detachCalls() (calls map[uint32]call) {
	c.peer.mutex.Lock()
	defer c.peer.mutex.Unlock()
	calls, c.calls, c.sessions, c.peer.connection = c.calls, nil, nil, nil
	return calls
}

func (c *clientConnection) failCall(failed call, err error) {
	failed.responses <- Response{Index: failed.index, Err: fmt.Errorf("call %s on %s: %w", failed.session.service, c.peer.member.Address, err)}
}

// enqueueCall requires peer.mutex.
func (c *clientConnection) enqueueCall(next call) {
	if len(next.request) > maxRequestSize {
		c.failCall(next, fmt.Errorf("request of %d bytes exceeds the limit of %d", len(next.request), maxRequestSize))
		return
	} else if c.writer.isFull() {
		c.failCall(next, errQueueFull)
		return
	}
	session := c.sessions[next.session]
	if session == nil {
		c.lastSessionID++
		session = &openSession{id: c.lastSessionID}
		c.sessions[next.session] = session
		c.writer.enqueueFrame(next.session.encodeOpenFrame(session.id), true)
		c.sessionOpened.notify()
	}
	c.lastCallID++
	c.calls[c.lastCallID] = next
	session.pendingCount, session.idleTime = session.pendingCount+1, 0
	kind := callFrame
	if next.isBatched {
		kind = batchedCallFrame
	}
	c.writer.enqueueFrame(frame{kind, c.lastCallID, session.id, next.request}, next.isBatched)
}

// readResponses delivers responses until the connection fails.
func (c *clientConnection) readResponses(stream io.Reader) error {
	for reader := bufio.NewReaderSize(monitoredReader{stream, c}, readBufferSize); ; {
		next, err := readFrame(reader, maxResponseSize)
		switch {
		case err != nil:
			return err
		case next.kind == pingFrame:
			continue
		case next.kind != resultFrame && next.kind != errorFrame:
			return fmt.Errorf("unexpected frame of kind %d", next.kind)
		}
		switch finished, found := c.takeCall(next.callID); {
		case !found: // its session has ended
		case next.kind == errorFrame:
			c.failCall(finished, &api.Error{Status: int(next.argument), Message: string(next.data)})
		default:
			finished.responses <- Response{Index: finished.index, Data: next.data}
		}
	}
}

func (c *clientConnection) takeCall(id uint32) (taken call, found bool) {
	c.peer.mutex.Lock()
	defer c.peer.mutex.Unlock()
	if taken, found = c.calls[id]; found {
		delete(c.calls, id)
		c.sessions[taken.session].pendingCount--
	}
	return taken, found
}
