package profile

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"kilntrace/internal/base/input"
	"kilntrace/internal/model"
	"kilntrace/internal/model/wire"
)

// MaxSpanFileSize is the size limit of one OTLP or Jaeger file after decompression, in bytes.
const MaxSpanFileSize = 1 << 30

// maxTime bounds times so that their sums and differences cannot overflow.
const maxTime = 1 << 62

type spanKind uint8

const (
	internalSpan spanKind = iota
	clientSpan
	serverSpan
	producerSpan
	consumerSpan
)

func parseSpanKind(name string) spanKind {
	return spanKind(max(slices.Index([]string{"internal", "client", "server", "producer", "consumer"}, strings.ToLower(name)), 0))
}

// span is what OTLP and Jaeger have in common. Times are Unix nanoseconds on the clock of its process.
type span struct {
	traceID, id, parentID string
	name, path            string
	kind                  spanKind
	start, end            int64
	failed                bool
	process, attributes   map[string]string
	children              []*span
}

func (s *span) isSender() bool   { return s.kind == clientSpan || s.kind == producerSpan }
func (s *span) isReceiver() bool { return s.kind == serverSpan || s.kind == consumerSpan }

func (l *loader) readSpans(path string, reader io.Reader, parse func([]byte) ([]*span, error)) error {
	data, err := io.ReadAll(io.LimitReader(reader, MaxSpanFileSize+1))
	if err != nil {
		return err
	}
	if len(data) > MaxSpanFileSize {
		return fmt.Errorf("file exceeds the limit of %d bytes; split it into several", MaxSpanFileSize)
	}
	spans, err := parse(data)
	for _, s := range spans {
		if s.path = path; s.start <= 0 || s.end < s.start || s.end > maxTime {
			return fmt.Errorf("span %q has the invalid time range [%d, %d] ns", s.id, s.start, s.end)
		}
	}
	l.spans = append(l.spans, spans...)
	return err
}

// decodeDocuments calls visit for each of a sequence of JSON documents. An error names its line.
func decodeDocuments[Document any](data []byte, visit func(Document) error) error {
	for decoder := json.NewDecoder(bytes.NewReader(data)); ; {
		var document Document
		rest := bytes.TrimLeft(data[decoder.InputOffset():], " \t\r\n")
		err := decoder.Decode(&document)
		if err == io.EOF {
			return nil
		} else if err == nil {
			err = visit(document)
		}
		if err != nil {
			offset := len(data) - len(rest)
			if syntax, found := errors.AsType[*json.SyntaxError](json.NewDecoder(bytes.NewReader(rest)).Decode(new(json.RawMessage))); found {
				offset += int(syntax.Offset) - 1
			}
			return fmt.Errorf("line %d: %w", 1+bytes.Count(data[:offset], []byte("\n")), err)
		}
	}
}

// linkSpans drops repeated spans, fills children and returns the roots, all in an order that does not
// depend on the files.
func linkSpans(spans []*span) (roots []*span) {
	slices.SortStableFunc(spans, func(a, b *span) int {
		return cmp.Or(cmp.Compare(a.traceID, b.traceID), cmp.Compare(a.id, b.id), cmp.Compare(a.kind, b.kind))
	})
	spans = slices.CompactFunc(spans, func(a, b *span) bool { return a.traceID == b.traceID && a.id == b.id && a.kind == b.kind })
	byID, parents := make(map[[2]string]*span, len(spans)), make([]*span, len(spans))
	for index, s := range spans {
		// With Zipkin propagation, a server span has the id of its client span.
		parents[index], byID[[2]string{s.traceID, s.id}] = byID[[2]string{s.traceID, s.id}], s
	}
	for index, s := range spans {
		if parent := cmp.Or(parents[index], byID[[2]string{s.traceID, s.parentID}]); parent != nil {
			parent.children = append(parent.children, s)
		} else {
			roots = append(roots, s)
		}
	}
	return roots
}

// spanConverter turns span trees into messages.
type spanConverter struct {
	*loader
	names    *spanNames
	messages []*Message
}

// pendingSpan is a span with the context in which it runs.
type pendingSpan struct {
	*span
	parent     *span
	activation *Message // nil for a root
}

func (l *loader) convertSpans() (messages []*Message, warnings []string, err error) {
	c := spanConverter{loader: l, names: newSpanNames(l)}
	var stack []pendingSpan
	for _, root := range linkSpans(l.spans) {
		stack = append(stack, pendingSpan{span: root})
	}
	for len(stack) > 0 {
		current := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		activation, err := c.convertSpan(current)
		if err != nil {
			return nil, nil, input.Errorf("%s: span %q: %w", current.path, current.id, err)
		}
		for _, child := range current.children {
			stack = append(stack, pendingSpan{child, current.span, activation})
		}
	}
	return c.messages, c.names.listWarnings(), nil
}

// externalSender sends the roots whose own sender has no span.
var externalSender = Endpoint{"(external)", "(external)", "(external)"}

// convertSpan adds the messages of one span, and returns the activation in which its children run.
func (c *spanConverter) convertSpan(s pendingSpan) (activation *Message, err error) {
	endpoint := c.names.findEndpoint(s.process)
	isNewProcess := s.activation != nil && *s.activation.To != *endpoint
	switch {
	case s.activation == nil && s.isReceiver():
		return c.addExchange(nil, s.span, s.span, endpoint)
	case s.activation == nil:
		s.activation = &Message{
			Kind: wire.KindTimer, Type: model.TimerPrefix + strings.TrimPrefix(s.name, model.TimerPrefix),
			From: endpoint, To: endpoint, SendTime: s.start, ReceiveTime: s.start,
		}
		err = c.addMessage(s.activation, s.span, nil, nil)
	case s.parent.isSender() && (isNewProcess || s.isReceiver()):
		return c.addExchange(s.activation, s.parent, s.span, endpoint)
	case isNewProcess:
		return c.addExchange(s.activation, s.span, s.span, endpoint)
	}
	if err == nil && s.isSender() && len(s.children) == 0 { // the receiver is not instrumented, or was never reached
		if receiver := c.names.findPeer(s.span); receiver != nil {
			_, err = c.addExchange(s.activation, s.span, s.span, receiver)
		}
	}
	return s.activation, err
}

// addExchange adds an event, or a call and its reply. sender and receiver are one span if only one side
// is instrumented.
func (c *spanConverter) addExchange(activation *Message, sender, receiver *span, to *Endpoint) (*Message, error) {
	from, sides := &externalSender, exchange{receiver, sender}
	if activation != nil {
		from = activation.To
	}
	messageType, fields := c.names.findType(sides)
	message := &Message{Kind: messageType.Kind, Type: messageType.Name, From: from, To: to, SendTime: sender.start, ReceiveTime: receiver.start}
	if err := c.addMessage(message, receiver, activation, fields); err != nil || message.Kind != wire.KindCall {
		return message, err
	}
	replyType := c.names.findReplyType(sides, messageType.Name)
	reply := &Message{Kind: wire.KindReply, Type: replyType.Name, Failure: replyType.Failure, From: to, To: from, SendTime: receiver.end, ReceiveTime: sender.end}
	if overrun := (receiver.end - receiver.start) - (sender.end - sender.start); sender.failed && overrun > 0 {
		reply.ReceiveTime += overrun // the caller timed out, and the reply is late
	}
	return message, c.addMessage(reply, receiver, message, sides.findFields(replyType))
}

func (c *spanConverter) addMessage(message *Message, source *span, parent *Message, fields map[string]string) error {
	message.id = fmt.Sprintf("%s/%s/%d/%d", source.traceID, source.id, source.kind, message.Kind)
	message.Location, message.Received = Location{Path: source.path}, true
	if parent != nil {
		message.parentID = parent.id
	}
	c.messages = append(c.messages, message)
	return c.registerMessage(message, fields)
}
