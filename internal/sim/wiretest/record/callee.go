package record

import (
	"context"
	"sync"

	"kilntrace/internal/sim/wiretest/execution"
)

// callee is the called side of a hop.
type callee struct {
	*recorder
	hop  int
	next *caller // nil on execution.Server
}

// startListening starts the program. stop closes its sockets, as the kernel does for a killed process.
func (c *callee) startListening(isRestart bool) (stop context.CancelFunc, err error) {
	ctx, stop := context.WithCancel(c.ctx)
	serve := func(accepted connection) { c.serveConnection(ctx, accepted) }
	if c.plan.Codec.IsStream() {
		return stop, c.listenForStreams(ctx, c.hop, serve)
	}
	return stop, c.listenForDatagrams(ctx, c.hop, isRestart, serve)
}

func (c *callee) runDowntimes(stop context.CancelFunc) {
	for _, downtime := range c.plan.Downtimes {
		c.sleep(downtime.Start - c.getTime())
		stop()
		c.sleep(downtime.End - downtime.Start)
		var err error
		stop, err = c.startListening(true)
		c.reportError(err)
	}
}

// serveConnection handles the requests of accepted concurrently, and closes it after the caller has and all are handled.
func (c *callee) serveConnection(ctx context.Context, accepted connection) {
	var handlers sync.WaitGroup
	isHandled := map[int]bool{}
	for request, err := accepted.readMessage(); err == nil; request, err = accepted.readMessage() {
		if isHandled[request.Request] { // the network can duplicate a datagram
			continue
		}
		isHandled[request.Request] = true
		c.logRead(request)
		c.updateLog(func() { c.handlerCount++ })
		handlers.Go(func() {
			c.handleRequest(ctx, accepted, request)
			c.updateLog(func() { c.handlerCount-- })
		})
	}
	handlers.Wait()
	accepted.applyClosure(execution.Close)
}

func (c *callee) handleRequest(ctx context.Context, accepted connection, request message) {
	planned := c.plan.Requests[request.Request]
	switch {
	case c.next == nil:
		c.sleep(planned.ServiceTime)
	case c.next.performRequest(request.Request):
		planned.Action, planned.Closure = execution.Succeed, execution.KeepOpen
	default:
		planned.Action, planned.Closure = execution.Fail, execution.KeepOpen
	}
	if planned.IsEvent || ctx.Err() != nil {
		return
	}
	if planned.Action != execution.Ignore {
		accepted.writeMessage(message{Exchange: request.Exchange, kind: execution.KindReply, callID: request.callID, shape: planned.Reply,
			isFailure: planned.Action == execution.Fail, isTruncated: planned.Action == execution.Truncate})
	}
	accepted.applyClosure(planned.Closure)
}
