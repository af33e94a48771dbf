package main

import (
	"context"

	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/trace"
)

// The values of the field reason. Every failure reply has one.
const (
	reasonRouteLocked = iota + 1
	reasonUnknownTrain
	reasonPointObstructed
	reasonSectionOccupied
	reasonDiskError
	reasonBreakerOpen
	reasonTimeout
	reasonConnection
)

// result is a reply, or the end of a call without one.
type result struct {
	replyType string // empty without a reply
	reason    int    // 0 for a success

	// Ground truth.
	messageID string // of the reply, or of the call if there is none
	cause     string
	link      *link
}

func (r result) isFailure() bool { return r.reason != 0 }

// propagateAs returns a failure reply that r causes.
func (r result) propagateAs(replyType string) result {
	return result{replyType: replyType, reason: r.reason, cause: r.messageID}
}

// activation is one run of a component's handler.
type activation struct {
	*process
	ctx       context.Context // holds the span of the handler
	component string
	triggerID string // empty in the desk, whose messages are roots
	fields    fields // of the trigger
}

func (a *activation) newRecord(kind, messageType, to string, values fields) record {
	return record{
		ID: a.log.allocateID(), Parent: a.triggerID, Kind: kind, Type: messageType,
		From: a.component, To: to, Fields: values, SendTime: getTime(),
	}
}

// newReplyRecord leaves To empty, since the callee of an HTTP call does not know its caller.
func (a *activation) newReplyRecord(reply result) record {
	created := a.newRecord("reply", reply.replyType, "", nil)
	created.ID = formatReplyID(a.triggerID)
	created.Cause = reply.cause
	created.Link = reply.link
	if reply.isFailure() {
		created.Failure, created.Fields = true, fields{"reason": reply.reason}
		span := trace.SpanFromContext(a.ctx)
		span.SetStatus(codes.Error, reply.replyType)
		span.SetAttributes(convertFields(created.Fields)...)
	}
	return created
}

// startSpan starts a span of component for message.
func (p *process) startSpan(ctx context.Context, component string, kind trace.SpanKind, message record) (context.Context, trace.Span) {
	return p.tracer.Start(ctx, message.Type, trace.WithSpanKind(kind), withComponent(component),
		trace.WithAttributes(convertFields(message.Fields)...))
}

// receiveMessage starts the activation of a message within the process. The caller ends the span.
func (p *process) receiveMessage(ctx context.Context, kind trace.SpanKind, message record) (*activation, trace.Span) {
	message.ReceiveTime = getTime()
	p.log.addRecord(message)
	ctx, span := p.startSpan(ctx, message.To, kind, message)
	return &activation{process: p, ctx: ctx, component: message.To, triggerID: message.ID, fields: message.Fields}, span
}

// callLocal calls a component of the same process, on the caller's goroutine.
func (a *activation) callLocal(to, messageType string, values fields, handle func(*activation) result) result {
	call := a.newRecord("call", messageType, to, values)
	ctx, clientSpan := a.startSpan(a.ctx, a.component, trace.SpanKindClient, call)
	defer clientSpan.End()
	callee, serverSpan := a.receiveMessage(ctx, trace.SpanKindServer, call)
	callee.applyFaults()
	reply := handle(callee)
	replyRecord := callee.newReplyRecord(reply)
	serverSpan.SetAttributes(attribute.String("kilntrace.reply", reply.replyType))
	serverSpan.End()
	replyRecord.ReceiveTime = getTime()
	reply.messageID = replyRecord.ID
	a.log.addRecord(replyRecord)
	return reply
}

// event is a one-way message in the queue of a component of the same process.
type event struct {
	ctx context.Context
	record
}

func (a *activation) sendLocal(queue chan<- event, to, messageType string, values fields) {
	sent := a.newRecord("event", messageType, to, values)
	ctx, span := a.startSpan(a.ctx, a.component, trace.SpanKindProducer, sent)
	defer span.End()
	queue <- event{ctx, sent}
}

func (p *process) handleEvent(received event, handle func(*activation)) {
	receiver, span := p.receiveMessage(received.ctx, trace.SpanKindConsumer, received.record)
	defer span.End()
	handle(receiver)
}

func (p *process) handleTimer(component, name string, handle func(*activation)) {
	now := getTime()
	id := p.log.allocateID()
	p.log.addRecord(record{ID: id, Kind: "timer", Type: "timer:" + name, From: component, To: component, SendTime: now, ReceiveTime: now})
	ctx, span := p.tracer.Start(context.Background(), name, withComponent(component))
	defer span.End()
	handle(&activation{process: p, ctx: ctx, component: component, triggerID: id, fields: nil})
}
