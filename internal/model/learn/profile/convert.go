package profile

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"kilntrace/internal/base/input"
	"kilntrace/internal/model"
	"kilntrace/internal/model/wire"
)

// MaxSpanDepth limits the ancestors of a span.
const MaxSpanDepth = 10_000

// externalSender sends the roots whose own sender has no span.
var externalSender = Endpoint{"(external)", "(external)", "(external)"}

// spanConverter turns span trees into messages.
type spanConverter struct {
	*loader
	endpoints *endpointResolver
	types     *typeResolver
	messages  []*Message
	// exchanges holds the messages that have spans on both sides.
	exchanges []tracedMessage
	// senders holds the context of each sender span, and unreceived those that led to no receiver span.
	senders    map[*span]*senderContext
	unreceived []*senderContext
	batches    []batchContext
}

type tracedMessage struct {
	*Message
	exchange
}

// spanContext is the activation in which a span runs.
type spanContext struct {
	endpoint   *Endpoint      // nil above a root
	activation *Message       // nil if its trigger is unknown
	sender     *senderContext // the innermost enclosing sender span of the activation, or nil
	depth      int
}

type senderContext struct {
	spanContext
	span       *span
	isReceived bool // it or a sender span within it has a receiver span
}

// batchContext is a consumer span with linked senders.
type batchContext struct {
	span     *span
	endpoint *Endpoint
}

func (l *loader) convertSpans() (*spanConverter, error) {
	types := newTypeResolver(l)
	c := &spanConverter{loader: l, endpoints: newEndpointResolver(l, types), types: types, senders: map[*span]*senderContext{}}
	for _, s := range l.spans {
		if s.isIngress() {
			s.kind = serverSpan
		}
		types.normalizeGRPCSpan(s)
	}
	markExpiredSpans(l.spans)
	for _, root := range linkSpans(l.spans, &l.warnings) {
		if err := c.convertTree(root, spanContext{}); err != nil {
			return nil, err
		}
	}
	if err := c.convertBatches(); err != nil {
		return nil, err
	}
	countUnsampledTimers(c.messages, &l.warnings)
	return c, c.convertUnreceived()
}

func locateError(s *span, err error) error {
	if err == nil {
		return nil
	}
	return input.Errorf("%s: span %q: %w", s.path, s.id.span, err)
}

func (c *spanConverter) convertTree(s *span, outer spanContext) error {
	if outer.depth > MaxSpanDepth {
		return locateError(s, fmt.Errorf("it has more ancestors than the limit of %d", MaxSpanDepth))
	}
	inner, err := c.enterSpan(s, outer)
	if err != nil {
		return locateError(s, err)
	}
	inner.depth = outer.depth + 1
	if s.isSender() {
		s.copyGRPCOutcome()
		inner.sender = &senderContext{spanContext: inner, span: s}
		c.senders[s] = inner.sender
		c.unreceived = append(c.unreceived, inner.sender)
	}
	for _, child := range s.children {
		if err := c.convertTree(child, inner); err != nil {
			return err
		}
	}
	return nil
}

// enterSpan adds the message or timer with which s starts an activation, if any, and returns the context of s.
func (c *spanConverter) enterSpan(s *span, outer spanContext) (inner spanContext, err error) {
	inner.endpoint = c.endpoints.findEndpoint(s, outer.endpoint)
	isRoot := outer.endpoint == nil
	switch {
	case isRoot && !s.isReceiver() && (s.isOrphan() || c.endpoints.isExternal(inner.endpoint)):
		return inner, nil // the messages that it sends are roots
	case isRoot && !s.isReceiver():
		inner.activation = &Message{
			Kind: wire.KindTimer, Type: model.TimerPrefix + strings.TrimPrefix(s.name, model.TimerPrefix),
			From: inner.endpoint, To: inner.endpoint, SendTime: s.start, ReceiveTime: s.start, Received: true, isSampled: s.isSampled,
		}
		return inner, c.addMessage(inner.activation, exchange{receiver: s}, nil, nil)
	case inner.endpoint == outer.endpoint && (!s.isReceiver() || outer.sender == nil):
		return outer, nil
	}
	sides := exchange{receiver: s}
	if outer.sender != nil {
		sides.sender = outer.sender.span
		c.endpoints.recordReceiver(outer.endpoint, sides.sender, inner.endpoint)
		outer.sender.markReceived()
	}
	if len(s.linkedSenders) > 0 {
		c.batches = append(c.batches, batchContext{s, inner.endpoint})
	}
	inner.activation, err = c.addExchange(outer, sides, inner.endpoint)
	return inner, err
}

func (s *senderContext) markReceived() {
	for ; s != nil && !s.isReceived; s = s.sender {
		s.isReceived = true
	}
}

// convertBatches adds the events that a consumer span handled beside that of its parent. The work within the
// span belongs to the parent's.
func (c *spanConverter) convertBatches() error {
	for _, batch := range c.batches {
		for _, linked := range batch.span.linkedSenders {
			sender := c.senders[linked]
			if sender == nil {
				continue
			}
			sender.markReceived()
			if _, err := c.addExchange(sender.spanContext, exchange{sender: linked, receiver: batch.span}, batch.endpoint); err != nil {
				return locateError(batch.span, err)
			}
		}
	}
	return nil
}

// convertUnreceived adds the messages whose receiver is not instrumented or was never reached. Of nested
// sender spans, such as a request with its attempts and their DNS lookups, the innermost ones with a known
// receiver and type count.
func (c *spanConverter) convertUnreceived() error {
	var calls []unreceivedCall
	for _, sender := range slices.Backward(c.unreceived) { // descendants first
		if !sender.isReceived {
			calls = append(calls, c.resolveCall(sender))
		}
	}
	var selected []unreceivedCall
	for _, call := range removeLocalOperations(calls) {
		isNested := call.sender != nil
		switch {
		case call.isReceived:
		case call.receiver == nil && !isNested:
			c.warnings.addName("client or producer spans that are ignored because their receiver is unknown", call.span.name)
		case call.receiver == nil:
		case isNested && call.isOpaque && call.sender.span.isBatch() && c.resolveCall(call.sender).receiver == call.receiver:
		case !isNested || call.isOpaque && call.span.hasOperation() || c.types.isDescribed(exchange{sender: call.span}):
			call.markReceived()
			selected = append(selected, call)
		}
	}
	for _, call := range mergePipelines(selected) {
		if _, err := c.addExchange(call.spanContext, exchange{sender: call.span}, call.receiver); err != nil {
			return locateError(call.span, err)
		}
	}
	return nil
}

// unreceivedCall is a sender span without a receiver span.
type unreceivedCall struct {
	*senderContext
	receiver *Endpoint // nil if it is unknown
	isOpaque bool
}

func (c *spanConverter) resolveCall(sender *senderContext) unreceivedCall {
	receiver := c.endpoints.findPeer(sender.endpoint, sender.span)
	isOpaque := receiver != nil && c.types.findOpaqueType(exchange{sender: sender.span, receiverClass: receiver.Class}, wire.KindCall) != nil
	return unreceivedCall{sender, receiver, isOpaque}
}

// addExchange adds an event, or a call and its reply.
func (c *spanConverter) addExchange(context spanContext, sides exchange, to *Endpoint) (*Message, error) {
	sender, receiver := cmp.Or(sides.sender, sides.receiver), cmp.Or(sides.receiver, sides.sender)
	sides.receiverClass = to.Class
	messageType, fields := c.types.findType(sides)
	message := &Message{
		Kind: messageType.Kind, Type: messageType.Name, From: cmp.Or(context.endpoint, &externalSender), To: to,
		SendTime: sender.start + sender.senderShift, ReceiveTime: receiver.start, Received: true,
		IsUntraced: sides.receiver == nil && c.endpoints.traced[to.Class] != nil, LacksReceiverSpan: sides.receiver == nil,
	}
	isCall := message.Kind == wire.KindCall
	isAbandoned := isCall && sides.isAbandoned()
	if isAbandoned {
		message.AbandonTime = sender.end
		message.AbandonReason = sender.findAbandonReason()
		message.Received = sides.receiver != nil
	} else if isCall && sides.isAbortedByServer() {
		message.AbandonTime, message.AbandonReason = sender.end+sender.senderShift, Aborted
	}
	if sides.sender != nil && sides.receiver != nil {
		c.exchanges = append(c.exchanges, tracedMessage{message, sides})
	}
	if err := c.addMessage(message, sides, context.activation, fields); err != nil {
		return nil, err
	}
	if !isCall || message.AbandonTime != 0 && !(isAbandoned && sides.isReplySent()) {
		return message, nil
	}
	replyType, fields := c.types.findReplyType(sides, messageType.Name)
	reply := &Message{
		Kind: wire.KindReply, Type: replyType.Name, Failure: replyType.Failure, From: to, To: message.From,
		SendTime: receiver.end, ReceiveTime: sender.end + sender.senderShift, Received: !isAbandoned, IsSendTimeBound: true,
	}
	return message, c.addMessage(reply, sides, message, fields)
}

func (c *spanConverter) addMessage(message *Message, sides exchange, parent *Message, fields map[string]string) error {
	sender, receiver := cmp.Or(sides.sender, sides.receiver), cmp.Or(sides.receiver, sides.sender)
	message.id = fmt.Sprintf("%s/%s/%d/%s/%s/%d", receiver.id.trace, receiver.id.span, receiver.kind, sender.id.trace,
		sender.id.span, message.Kind)
	message.Location = Location{Path: receiver.path}
	if sides.receiver != nil && message.Kind != wire.KindReply {
		message.Release = sides.receiver.findRelease()
	}
	if parent != nil {
		message.parentID = parent.id
	}
	c.messages = append(c.messages, message)
	return c.registerMessage(message, fields)
}
