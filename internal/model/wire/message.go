// Package wire defines decoded messages and the per-host events that inference consumes.
package wire

import "kilntrace/internal/model/deployment"

// Kind classifies a message.
type Kind uint8

// The kinds. UnknownKind occurs only on a lost message.
const (
	UnknownKind Kind = iota
	KindCall
	KindReply
	KindEvent
	KindTimer
)

// TypeIndex identifies a message type: first the distinct message names of protocol.yaml in file order,
// then the types that only the model knows.
type TypeIndex int32

// UnknownType is the type of a lost message, or of one that protocol.yaml does not describe.
const UnknownType TypeIndex = -1

// Type describes a message type independently of its encoding.
type Type struct {
	Name    string  `json:"name"`
	Kind    Kind    `json:"kind"`
	Failure bool    `json:"failure,omitempty"`
	Fields  []Field `json:"fields,omitempty"`
	// IsWildcard marks a failure reply that stands for any other, since the capture does not show which it is.
	IsWildcard bool `json:"wildcard,omitempty"`
	// IsStreamed marks an event within a call. Spans do not show those, so its lack in the rules says nothing about the model.
	IsStreamed bool `json:"streamed,omitempty"`
}

// Field describes a domain field.
type Field struct {
	Name          string            `json:"name"`
	Signed        bool              `json:"signed,omitempty"`
	Text          bool              `json:"text,omitempty"`
	ValueNames    map[uint64]string `json:"value_names,omitempty"`
	FailureValues []uint64          `json:"failure_values,omitempty"` // values that make the message a failure
}

// Value is a field value. Two values are equal if their Numbers are.
type Value struct {
	// Number is the integer in two's complement. For text it is the integer that the text spells in
	// canonical decimal, or else a hash of the text.
	Number  uint64
	Text    string
	Present bool
}

// Transport is an IP protocol number.
type Transport uint8

// The supported transports.
const (
	TCP Transport = 6
	UDP Transport = 17
	// RedundantUDP stands for the UDP flows of every channel of a RaSTA connection. Its endpoints are the
	// first address of each host, with the RaSTA id as the port.
	RedundantUDP Transport = 253
)

// Flow is one direction of a 5-tuple.
type Flow struct {
	Source, Destination Endpoint
	Transport           Transport
}

// ID identifies a message at both taps. Sequence numbers wrap, so it is unique only near one time.
type ID struct {
	Flow     Flow
	Ordinal  uint32 // distinguishes messages that share a Sequence, such as those lost in one hole
	Sequence uint64 // wire.sequence of the answer format
}

// Message is an application message as one tap saw it.
type Message struct {
	ID       ID
	Time     int64   // raw capture time of its first packet; it determines the message's tile
	Fields   []Value // parallel to Type.Fields
	CallID   uint64
	Type     TypeIndex
	From, To deployment.ComponentIndex
	Peer     deployment.HostIndex // the host at the other end
	Size     uint32               // in bytes; 0 if unknown
	Kind     Kind
	Outbound bool
	Failure  bool
	// ConnectionError is set if the message stands for a failed connection, not for application bytes.
	ConnectionError ConnectionError
}
