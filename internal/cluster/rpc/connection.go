package rpc

import (
	"bufio"
	"context"
	"errors"
	"io"
	"sync/atomic"

	"kilntrace/internal/cluster/api"
)

var (
	errQueueFull          = errors.New("the queue of unsent calls is full")
	errOutdatedConnection = errors.New("the connection predates an outage")
)

// call is a request that awaits its response.
type call struct {
	session  *Session
	request  []byte
	response chan response // receives at most one

	// peer.mutex guards these fields.
	connection *clientConnection
	id         uint32
	isResent   bool
}

type response struct {
	data []byte
	err  error
}

// openSession is the state of a Session on one connection.
type openSession struct {
	id     uint32
	detach func() bool // stops waiting for the end of the Session
}

// clientConnection is the sending end of the calls to one peer. It accepts calls while it is still connecting.
type clientConnection struct {
	peer   *peer
	writer *frameWriter
	close  context.CancelCauseFunc
	isOpen atomic.Bool

	// peer.mutex guards these fields.
	calls    map[uint32]*call
	sessions map[*Session]openSession
	// Ids wrap around, long after their previous use has ended.
	lastCallID, lastSessionID uint32
}

func startConnection(p *peer) *clientConnection {
	ctx, cancel := context.WithCancelCause(p.endpoint.lifetime)
	c := &clientConnection{
		peer: p, writer: newFrameWriter(ctx), close: cancel, calls: map[uint32]*call{},
		sessions: map[*Session]openSession{},
	}
	go c.runConnection(ctx)
	return c
}

func (c *clientConnection) runConnection(ctx context.Context) {
	endpoint := c.peer.endpoint
	stream, err := endpoint.client.ForMember(c.peer.member).OpenStream(ctx, endpoint.path)
	if err == nil {
		c.isOpen.Store(true)
		context.AfterFunc(ctx, func() { stream.Close() })
		go func() { c.close(c.writer.writeFrames(ctx, stream, &endpoint.WriteCount)) }()
		err = c.readResponses(stream)
	}
	c.close(err)
	c.detachCalls(c.isOpen.Load(), context.Cause(ctx))
}

// detachCalls makes later calls use a new connection. If this one was open, the peer may have restarted since its last
// use, so each pending call is sent once more. The others fail with err.
func (c *clientConnection) detachCalls(wasOpen bool, err error) {
	c.peer.mutex.Lock()
	defer c.peer.mutex.Unlock()
	for _, session := range c.sessions {
		session.detach()
	}
	calls := c.calls
	c.calls, c.sessions = nil, nil
	c.peer.connection = nil
	for _, pending := range calls {
		if wasOpen && !pending.isResent {
			pending.isResent = true
			c.peer.getConnection().enqueueCall(pending)
		} else {
			pending.response <- response{err: err}
		}
	}
}

// enqueueCall requires peer.mutex.
func (c *clientConnection) enqueueCall(next *call) {
	next.connection = c
	c.lastCallID++
	next.id = c.lastCallID
	if c.writer.isFull() {
		next.response <- response{err: errQueueFull}
		return
	}
	c.calls[next.id] = next
	c.writer.enqueueFrame(frame{kind: callFrame, callID: next.id, argument: c.getSessionID(next.session), data: next.request})
}

// getSessionID opens session on this connection if necessary. It requires peer.mutex.
func (c *clientConnection) getSessionID(session *Session) uint32 {
	if open, found := c.sessions[session]; found {
		return open.id
	}
	c.lastSessionID++
	c.sessions[session] = openSession{c.lastSessionID, context.AfterFunc(session.ctx, func() {
		c.closeSession(session)
	})}
	c.writer.enqueueFrame(session.encodeOpenFrame(c.lastSessionID))
	return c.lastSessionID
}

func (c *clientConnection) closeSession(session *Session) {
	c.peer.mutex.Lock()
	defer c.peer.mutex.Unlock()
	if open, found := c.sessions[session]; found {
		delete(c.sessions, session)
		c.writer.enqueueFrame(frame{kind: closeFrame, argument: open.id})
	}
}

// readResponses delivers responses until the connection fails.
func (c *clientConnection) readResponses(stream io.Reader) error {
	for reader := bufio.NewReaderSize(stream, readBufferSize); ; {
		next, err := readFrame(reader, maxResponseSize)
		switch {
		case err != nil:
			return err
		case next.kind == resultFrame:
			c.finishCall(next.callID, response{data: next.data})
		case next.kind == errorFrame:
			c.finishCall(next.callID, response{err: &api.Error{Status: int(next.argument), Message: string(next.data)}})
		}
	}
}

func (c *clientConnection) finishCall(id uint32, result response) {
	c.peer.mutex.Lock()
	finished := c.calls[id]
	delete(c.calls, id)
	c.peer.mutex.Unlock()
	if finished != nil { // otherwise its caller has stopped waiting
		finished.response <- result
	}
}
