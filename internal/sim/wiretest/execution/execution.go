// Package execution describes one run of random programs on the kernel's TCP and UDP: its plan, what the programs logged,
// and lossless captures. The logs are the truth of package wiretest, so nothing here comes from the engine.
package execution

import (
	"fmt"
	"net/netip"
	"time"
)

// Execution is a recorded Plan. Its times count from its start, on the one clock of all hosts.
type Execution struct {
	Plan     Plan
	Calls    []Call
	Messages []*Message // in the order of their first writes
	Packets  []Packet   // in the order in which they were sent
	// MaxLag is the longest time by which a sleep of the programs overran.
	MaxLag time.Duration
}

// Exchange identifies a request on one hop.
type Exchange struct {
	Hop, Request int // indexes into Plan.Hops and Plan.Requests
}

// Result is how a call ended for its caller.
type Result string

// The results.
const (
	Sent           Result = "sent" // an event
	Answered       Result = "answered"
	TimedOut       Result = "timed_out"
	Disconnected   Result = "disconnected" // the callee ended the connection
	ConnectRefused Result = "connect_refused"
	ConnectTimeout Result = "connect_timeout"
)

// Call is a caller's log entry for a call or an event.
type Call struct {
	Exchange
	Period
	Result    Result
	LocalPort uint16
	HasDialed bool // the call opened its connection
}

// Kind is the kind of a message, as the protocol description spells it.
type Kind string

// The kinds.
const (
	KindCall  Kind = "call"
	KindReply Kind = "reply"
	KindEvent Kind = "event"
)

// Message is what the two ends logged about a message.
type Message struct {
	Exchange
	Kind                Kind
	IsFailure           bool
	From, To            Host
	Source, Destination netip.AddrPort
	// Offset and Size locate the message in its TCP stream. Size includes bytes that were never written.
	Offset, Size int
	// Sequences holds the sequence number of each transmission of a datagram, and Payload bytes that only those contain.
	Sequences []uint32
	Payload   []byte
	WriteTime time.Duration
	ReadTime  time.Duration // 0 unless the receiver has read the whole message
}

// GetTypeName returns the name of a message type in the protocol description. to is the receiver.
func GetTypeName(kind Kind, to Host, isFailure bool) string {
	switch {
	case kind == KindReply && isFailure:
		return "Failed"
	case kind == KindReply:
		return "Ok"
	case kind == KindEvent && to == Relay:
		return "Publish"
	case kind == KindEvent:
		return "Notify"
	case to == Relay:
		return "Forward"
	}
	return "Execute"
}

// TypeName returns the name of m's type.
func (m *Message) TypeName() string { return GetTypeName(m.Kind, m.To, m.IsFailure) }

func (m *Message) String() string {
	return fmt.Sprintf("%s %d %s>%s", m.TypeName(), FirstKey+m.Request, m.From.Component(), m.To.Component())
}

// Packet is an Ethernet frame that a host has sent.
type Packet struct {
	From, To     Host
	Frame        []byte
	SendTime     time.Duration
	ReceiveTimes []time.Duration // none if the network lost it, and two if it duplicated it
}
