package record

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"syscall"

	"kilntrace/internal/sim/wiretest/execution"
)

// caller is the calling side of a hop, with its pool of connections.
type caller struct {
	*recorder
	execution.Hop
	hop int

	poolMutex sync.Mutex // also guards the fields of each pooledConnection
	pool      []*pooledConnection
	lastPort  uint16
}

type pooledConnection struct {
	connection
	localPort uint16
	outbox    chan message
	openCalls map[int]chan message // by request; closed when the callee ends the connection
	userCount int
	callCount uint32
	// closure, once set, keeps further calls away, and applies when userCount reaches 0.
	closure execution.Closure
}

// startCaller returns the caller of hop. On TCP it connects on demand, and otherwise at once.
func (r *recorder) startCaller(hop int) (c *caller, err error) {
	c = &caller{recorder: r, Hop: r.plan.Hops[hop], hop: hop, lastPort: uint16(40000 + 1000*hop)}
	c.poolMutex.Lock()
	defer c.poolMutex.Unlock()
	if !r.plan.Codec.IsStream() {
		_, err = c.addConnection(r.ctx)
	}
	return c, err
}

// performRequest sends a call or an event, logs its result, and reports whether a successful reply came in time.
func (c *caller) performRequest(index int) (isSuccess bool) {
	entry := execution.Call{Exchange: execution.Exchange{Hop: c.hop, Request: index}}
	entry.Start = c.getTime()
	ctx, cancel := context.WithTimeout(c.ctx, c.Timeout)
	defer cancel()
	switch pooled, err := c.acquireConnection(ctx, &entry); {
	case err == nil:
		entry.Result, isSuccess = c.exchangeMessages(ctx, pooled, entry.Exchange)
		c.releaseConnection(pooled, entry.Result)
	case errors.Is(err, syscall.ECONNREFUSED):
		entry.Result = execution.ConnectRefused
	case errors.Is(err, syscall.ECONNRESET):
		entry.Result = execution.Disconnected
	case os.IsTimeout(err):
		entry.Result = execution.ConnectTimeout
	default:
		c.reportError(err)
	}
	entry.End = c.getTime()
	c.updateLog(func() { c.log.Calls = append(c.log.Calls, entry) })
	return isSuccess
}

func (c *caller) exchangeMessages(ctx context.Context, pooled *pooledConnection, exchange execution.Exchange) (_ execution.Result, isSuccess bool) {
	request := c.plan.Requests[exchange.Request]
	outgoing := message{Exchange: exchange, kind: execution.KindCall, shape: request.Call, written: make(chan struct{})}
	if request.IsEvent {
		outgoing.kind = execution.KindEvent
		pooled.outbox <- outgoing
		select {
		case <-outgoing.written:
		case <-ctx.Done():
		}
		return execution.Sent, false
	}
	c.poolMutex.Lock()
	pooled.callCount++
	outgoing.callID = pooled.callCount
	replies := pooled.openCalls[exchange.Request]
	pooled.outbox <- outgoing
	c.poolMutex.Unlock()
	select {
	case reply, isOpen := <-replies:
		if !isOpen {
			return execution.Disconnected, false
		}
		return execution.Answered, !reply.isFailure
	case <-ctx.Done():
		return execution.TimedOut, false
	}
}

// acquireConnection returns a connection on which the call of entry is open, and sets the port of entry.
func (c *caller) acquireConnection(ctx context.Context, entry *execution.Call) (*pooledConnection, error) {
	c.poolMutex.Lock()
	defer c.poolMutex.Unlock()
	pooled := c.selectConnection()
	if pooled == nil {
		entry.LocalPort, entry.HasDialed = c.lastPort+1, true
		var err error
		if pooled, err = c.addConnection(ctx); err != nil {
			return nil, err
		}
	}
	entry.LocalPort = pooled.localPort
	pooled.userCount++
	pooled.openCalls[entry.Request] = make(chan message, 1)
	return pooled, nil
}

// addConnection connects from the port after c.lastPort. It needs c.poolMutex.
func (c *caller) addConnection(ctx context.Context) (_ *pooledConnection, err error) {
	c.lastPort++
	pooled := &pooledConnection{localPort: c.lastPort, outbox: make(chan message, len(c.plan.Requests)), openCalls: map[int]chan message{}}
	if pooled.connection, err = c.dial(ctx, pooled.localPort); err != nil {
		return nil, err
	}
	if len(c.pool) < c.PoolSize {
		c.pool = append(c.pool, pooled)
	} else {
		pooled.closure = execution.Close
	}
	go c.writeRequests(pooled)
	go c.readReplies(pooled)
	return pooled, nil
}

// dial needs c.poolMutex, which it releases during a TCP handshake.
func (c *caller) dial(ctx context.Context, localPort uint16) (connection, error) {
	if !c.plan.Codec.IsStream() {
		return c.dialDatagrams(c.hop, localPort)
	}
	c.poolMutex.Unlock()
	defer c.poolMutex.Lock()
	return c.dialStream(ctx, c.hop, localPort)
}

// selectConnection returns nil if the next call needs a new connection.
func (c *caller) selectConnection() *pooledConnection {
	c.pool = slices.DeleteFunc(c.pool, func(pooled *pooledConnection) bool { return pooled.closure != execution.KeepOpen })
	if len(c.pool) == 0 {
		return nil
	}
	pooled := slices.MinFunc(c.pool, func(a, b *pooledConnection) int { return a.userCount - b.userCount })
	if pooled.userCount > 0 && (!c.IsPipelined || len(c.pool) < c.PoolSize) {
		return nil
	}
	return pooled
}

func (c *caller) releaseConnection(pooled *pooledConnection, result execution.Result) {
	c.poolMutex.Lock()
	defer c.poolMutex.Unlock()
	if result == execution.TimedOut && c.OnTimeout != execution.KeepOpen {
		pooled.closure = c.OnTimeout
	}
	if pooled.userCount--; pooled.userCount == 0 {
		pooled.applyClosure(pooled.closure)
	}
}

func (c *caller) closePool() {
	c.poolMutex.Lock()
	defer c.poolMutex.Unlock()
	for _, pooled := range c.pool {
		pooled.applyClosure(execution.Close)
	}
}

func (c *caller) writeRequests(pooled *pooledConnection) {
	for {
		select {
		case outgoing := <-pooled.outbox:
			outgoing.isLast = c.HalfCloses
			pooled.writeMessage(outgoing)
			close(outgoing.written)
		case <-c.ctx.Done():
			pooled.applyClosure(execution.Reset)
			return
		}
	}
}

func (c *caller) readReplies(pooled *pooledConnection) {
	for reply, err := pooled.readMessage(); err == nil; reply, err = pooled.readMessage() {
		c.logRead(reply)
		c.poolMutex.Lock()
		if replies := pooled.openCalls[reply.Request]; len(replies) == 0 { // the network can duplicate a datagram
			replies <- reply
		}
		c.poolMutex.Unlock()
	}
	c.poolMutex.Lock()
	defer c.poolMutex.Unlock()
	for _, replies := range pooled.openCalls {
		close(replies)
	}
	pooled.closure = execution.Close
	pooled.applyClosure(execution.Close)
}
