package rpc

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"

	"kilntrace/internal/base/panics"
	"kilntrace/internal/cluster/api"
)

// MaxCallsInProgress limits the calls of one service on one connection, so that a flood of one kind leaves the other
// services available. Further calls fail rather than wait, since the calls in progress may depend on them.
const MaxCallsInProgress = 4096

// maxIdleWorkerCount bounds the goroutines of one connection that wait for a call.
const maxIdleWorkerCount = 8

var errOverloaded = api.Errorf(http.StatusServiceUnavailable, "overloaded: more than %d calls are in progress",
	MaxCallsInProgress)

// ServeHTTP takes over the connection of a request for the Endpoint's path, and serves its calls until it closes.
func (e *Endpoint) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	stream, err := api.AcceptStream(w, r)
	if err != nil {
		api.WriteError(w, err)
		return
	}
	ctx, cancel := context.WithCancel(e.lifetime)
	defer cancel()
	context.AfterFunc(ctx, func() { stream.Close() })
	connection := &serverConnection{
		services: e.services, writer: newFrameWriter(ctx), sessions: map[uint32]*serverSession{},
		callCounts: map[string]*atomic.Int32{}, handoffs: make(chan serverCall),
	}
	defer close(connection.handoffs)
	go func() {
		defer cancel()
		_ = connection.writer.writeFrames(ctx, stream, &e.WriteCount) // the client reports a broken connection
	}()
	for reader := bufio.NewReaderSize(stream, readBufferSize); ; {
		if next, err := readFrame(reader, maxRequestSize); err != nil || connection.handleFrame(ctx, next) != nil {
			return
		}
	}
}

// serverConnection is the receiving end of a peer's calls.
type serverConnection struct {
	services map[string]Service
	writer   *frameWriter
	// handoffs passes a call to an idle serveCalls, of which there are idleCount. It is closed with the connection.
	handoffs  chan serverCall
	idleCount atomic.Int32
	// Only the goroutine that reads frames uses these maps.
	sessions   map[uint32]*serverSession
	callCounts map[string]*atomic.Int32 // in progress, by service
}

type serverCall struct {
	session *serverSession
	frame
}

type serverSession struct {
	ctx        context.Context
	cancel     context.CancelFunc
	callCount  *atomic.Int32 // of its service
	getHandler func() (Handler, error)
}

// handleFrame blocks only to refuse a call while the peer reads no responses. It returns an error if next violates the
// protocol.
func (c *serverConnection) handleFrame(ctx context.Context, next frame) error {
	switch session := c.sessions[next.argument]; {
	case next.kind > errorFrame:
	case next.kind == openFrame && session == nil:
		c.sessions[next.argument] = c.openSession(ctx, next.data)
	case next.kind == closeFrame && session != nil:
		session.cancel()
		delete(c.sessions, next.argument)
	case next.kind == callFrame && session != nil:
		c.startCall(session, next)
	default:
		return fmt.Errorf("unexpected frame of kind %d for session %d", next.kind, next.argument)
	}
	return nil
}

func (c *serverConnection) openSession(ctx context.Context, data []byte) *serverSession {
	encodedName, header, _ := bytes.Cut(data, []byte{0})
	name := string(encodedName)
	if c.callCounts[name] == nil {
		c.callCounts[name] = new(atomic.Int32)
	}
	ctx, cancel := context.WithCancel(ctx)
	return &serverSession{ctx: ctx, cancel: cancel, callCount: c.callCounts[name], getHandler: sync.OnceValues(func() (Handler, error) {
		if service := c.services[name]; service != nil {
			return service(ctx, header)
		}
		return nil, api.Errorf(http.StatusNotFound, "unknown service %q; the collectors may run different releases",
			name)
	})}
}

func (c *serverConnection) startCall(session *serverSession, call frame) {
	if session.callCount.Load() >= MaxCallsInProgress {
		c.sendResponse(session, call, nil, errOverloaded)
		return
	}
	session.callCount.Add(1)
	select {
	case c.handoffs <- serverCall{session, call}:
	default:
		go c.serveCalls(serverCall{session, call})
	}
}

// serveCalls serves next, and then the calls that arrive while it is idle. A new goroutine would copy its stack several times.
func (c *serverConnection) serveCalls(next serverCall) {
	for isOpen := true; isOpen; {
		result, err := next.session.runCall(next.data)
		c.sendResponse(next.session, next.frame, result, err)
		next.session.callCount.Add(-1)
		if isOpen = c.idleCount.Add(1) <= maxIdleWorkerCount; isOpen {
			next, isOpen = <-c.handoffs
		}
		c.idleCount.Add(-1)
	}
}

func (c *serverConnection) sendResponse(session *serverSession, call frame, result []byte, err error) {
	response := frame{kind: resultFrame, callID: call.callID, data: result}
	if err != nil {
		response = frame{kind: errorFrame, callID: call.callID, argument: uint32(api.ChooseStatusCode(err)), data: []byte(err.Error())}
	}
	c.writer.waitUntilNotFull()
	if session.ctx.Err() == nil {
		c.writer.enqueueFrame(response)
	}
}

func (s *serverSession) runCall(request []byte) (result []byte, err error) {
	defer panics.Recover(&err)
	if err := s.ctx.Err(); err != nil {
		return nil, err
	}
	handle, err := s.getHandler()
	if err != nil {
		return nil, err
	}
	if result, err = handle(request); len(result) > maxResponseSize {
		return nil, fmt.Errorf("result of %d bytes exceeds the limit of %d", len(result), maxResponseSize)
	}
	return result, err
}
