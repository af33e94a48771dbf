// Package profile reads what a test environment recorded: every message with its parent. The sources are
// profile.jsonl, and spans in the formats of OTLP, Jaeger, Tempo and Zipkin.
package profile

import (
	"cmp"
	"fmt"
	"slices"

	"kilntrace/internal/base/input"
	"kilntrace/internal/model/wire"
)

// MaxMessages limits the messages of all profile files together.
const MaxMessages = 20_000_000

// Profile is a forest of messages. Its content does not depend on the order of lines or files.
type Profile struct {
	Messages []*Message  // trace by trace, each in pre-order
	Types    []wire.Type // those of the protocol, then by name those that only the profile has
	Warnings []string
}

// Endpoint is a component of the test environment.
type Endpoint struct{ Name, Class, Host string }

// Field is a domain field. Value is a wire.Value.Number.
type Field struct {
	Name  string
	Value uint64
}

// Message is a message or a timer. A received call, event or timer also stands for the activation that
// it starts.
type Message struct {
	Type        string
	From, To    *Endpoint // equal endpoints are one pointer
	SendTime    int64     // on the clock of From.Host
	ReceiveTime int64     // on the clock of To.Host; valid if Received
	Fields      []Field   // in the order of the type
	Parent      *Message
	Children    []*Message // what the activation sent, by SendTime
	Reply       *Message   // the first reply among Children
	Trace       int        // index of the message's trace
	Location    Location
	Release     string // of the receiver; may be empty
	Kind        wire.Kind
	Received    bool
	Failure     bool

	// AbandonTime, on the clock of From.Host, is when the sender of a call stopped waiting for a reply that
	// it had not received; 0 if the profile does not say.
	AbandonTime   int64
	AbandonReason AbandonReason
	// IsReplyAwaited: the sender of a call took in its reply, however long that took. Package learn sets it.
	IsReplyAwaited bool
	// IsSendTimeBound: SendTime is an upper bound, as for a reply that is derived from the end of a span.
	IsSendTimeBound bool
	// IsUntraced: what the activation sent is unknown, as for a client span whose server span was lost.
	IsUntraced bool
	// LacksReceiverSpan: the message comes from spans, and only its sender wrote one.
	LacksReceiverSpan bool
	// Shared is set on a call that was not sent: from SendTime on, the activation waited for that call of
	// another activation. No profile holds such calls; package share adds them.
	Shared *Message
	// UnsampledCount is the number of expirations of a timer since its previous Message, whose traces a sampler has dropped.
	UnsampledCount int64

	id, parentID string
	isSampled    bool // see span.isSampled
}

// AbandonReason is why a caller stopped waiting.
type AbandonReason uint8

// The reasons.
const (
	UnknownReason AbandonReason = iota
	TimedOut
	Aborted
)

// Location is the source of a message. Line is 0 for a span.
type Location struct {
	Path string
	Line int
}

func (l Location) String() string {
	if l.Line == 0 {
		return l.Path
	}
	return fmt.Sprintf("%s:%d", l.Path, l.Line)
}

// IsAnswered reports whether the sender of a call received a reply, in time or not.
func (m *Message) IsAnswered() bool { return m.Reply != nil && m.Reply.Received && m.AbandonTime == 0 }

// RoundTrip returns the time from a call to its reply on the caller's clock. It requires IsAnswered.
func (m *Message) RoundTrip() int64 { return m.Reply.ReceiveTime - m.GetSentCall().SendTime }

// GetSentCall returns m.Shared, or else m.
func (m *Message) GetSentCall() *Message { return cmp.Or(m.Shared, m) }

// FindEndTime returns when the sender of a call received its reply or abandoned it, or 0 if neither is known.
func (m *Message) FindEndTime() int64 {
	if m.IsAnswered() {
		return m.Reply.ReceiveTime
	}
	return m.AbandonTime
}

// FindLastEventTime returns the time of the last send or receipt of the activation that m starts.
func (m *Message) FindLastEventTime() int64 {
	last := m.ReceiveTime
	for _, child := range m.Children {
		last = max(last, child.SendTime, child.FindEndTime())
	}
	return last
}

// FindField returns the value of the named field.
func (m *Message) FindField(name string) (value uint64, found bool) {
	for _, field := range m.Fields {
		if field.Name == name {
			return field.Value, true
		}
	}
	return 0, false
}

func compareMessages(a, b *Message) int {
	if a.SendTime != b.SendTime {
		return cmp.Compare(a.SendTime, b.SendTime)
	}
	return cmp.Or(cmp.Compare(len(a.id), len(b.id)), cmp.Compare(a.id, b.id), cmp.Compare(a.Location.Path, b.Location.Path))
}

// linkParents resolves parent ids. An id is unique within its file; a parent that the file lacks may be in
// one other file. It returns the messages whose parent is absent.
func linkParents(files [][]*Message) (orphans []*Message, err error) {
	indexes := make([]map[string]*Message, len(files))
	for file, messages := range files {
		indexes[file] = make(map[string]*Message, len(messages))
		for _, message := range messages {
			if first := indexes[file][message.id]; first != nil {
				return nil, input.Errorf("%v: id %q is already used at %v", message.Location, message.id, first.Location)
			}
			indexes[file][message.id] = message
		}
	}
	for file, messages := range files {
		for _, message := range messages {
			if message.parentID == "" {
				continue
			}
			parent, err := findParent(message, indexes[file], indexes)
			if err != nil {
				return nil, err
			}
			if parent == nil {
				orphans = append(orphans, message)
			} else if err := attachChild(parent, message); err != nil {
				return nil, err
			}
		}
	}
	return orphans, nil
}

func findParent(child *Message, ownIndex map[string]*Message, indexes []map[string]*Message) (*Message, error) {
	parent := ownIndex[child.parentID]
	if parent != nil {
		return parent, nil
	}
	for _, index := range indexes {
		if candidate := index[child.parentID]; candidate != nil {
			if parent != nil {
				return nil, input.Errorf("%v: parent %q is both %v and %v",
					child.Location, child.parentID, parent.Location, candidate.Location)
			}
			parent = candidate
		}
	}
	return parent, nil
}

func attachChild(parent, child *Message) error {
	switch {
	case parent.Kind == wire.KindReply:
		return input.Errorf("%v: parent %q is a reply; expected the call, event or timer that started the activation",
			child.Location, parent.id)
	case child.Kind == wire.KindReply && parent.Kind != wire.KindCall:
		return input.Errorf("%v: parent %q of a reply is not a call", child.Location, parent.id)
	case child.Kind == wire.KindTimer:
		return input.Errorf("%v: timer has parent %q; expected null", child.Location, parent.id)
	case child.From.Name != parent.To.Name:
		return input.Errorf("%v: sender %q is not %q, the receiver of parent %q",
			child.Location, child.From.Name, parent.To.Name, parent.id)
	}
	child.Parent, parent.Children = parent, append(parent.Children, child)
	if child.Kind == wire.KindReply && (parent.Reply == nil || compareMessages(child, parent.Reply) < 0) {
		parent.Reply = child
	}
	return nil
}

// listTraces lists linked messages in canonical order.
func (p *Profile) listTraces(messages []*Message) error {
	var roots []*Message
	for _, message := range messages {
		message.Trace = -1
		if message.Parent == nil {
			roots = append(roots, message)
		}
	}
	slices.SortFunc(roots, compareMessages)
	p.Messages = make([]*Message, 0, len(messages))
	for index, root := range roots {
		p.appendTrace(root, index)
	}
	for _, message := range messages {
		if message.Trace < 0 {
			return input.Errorf("%v: the ancestors of %q form a cycle", message.Location, message.id)
		}
	}
	return nil
}

func (p *Profile) appendTrace(root *Message, traceIndex int) {
	for stack := []*Message{root}; len(stack) > 0; {
		message := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		message.Trace = traceIndex
		p.Messages = append(p.Messages, message)
		slices.SortFunc(message.Children, compareMessages)
		for _, child := range slices.Backward(message.Children) {
			stack = append(stack, child)
		}
	}
}
