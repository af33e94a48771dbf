// Package app describes a simulated application and interprets its handlers.
//
// A System is plain data that survives JSON. A Node runs the components of one host on a Runtime, so
// the discrete-event simulation and the live processes share all behaviour.
package app

import (
	"net/netip"
	"time"
)

// System is an application, its deployment and its load. Compile it before use and after any change.
type System struct {
	Name       string
	Protocols  []*Protocol
	Types      []*MessageType
	Handlers   []*Handler
	Hosts      []Host
	Components []Component
	Sources    []Source
	// Provocation causes exactly one refusal. It is nil if the application has no locks.
	Provocation *Provocation
	// Slowdown multiplies every gap and service time. 0 means 1.
	Slowdown float64
	// FaultFactor, if not 0, multiplies the probability of faults and stalls in activations whose
	// KeyVariable equals FaultKey.
	FaultFactor float64
	FaultKey    uint64
	// The process of each captured host is paused for PauseLength, PauseRate times a second.
	PauseRate   float64
	PauseLength time.Duration
	Failovers   []Failover
	Faults      []Fault `json:",omitempty"`

	handlers map[handlerKey]*Handler
}

// Host is one machine.
type Host struct {
	Name     string
	Address  netip.Addr // IPv4
	Captured bool
	Tap      string // the name of the tap that it shares with its neighbours in System.Hosts, or ""
}

// Component is one instance of a class. Its id on the wire is its index plus one.
type Component struct {
	Name  string
	Class string
	Host  int   // index into System.Hosts
	Peers []int // indexes into System.Components
	// WorkerCount is the number of steps that it processes at once; others queue. 0 is unlimited.
	WorkerCount int
	// PoolSize is the number of open activations of its Pooled handler; others queue. 0 is unlimited.
	PoolSize int `json:",omitempty"`
	// StandbyOf is set on a standby instance, to the index of its primary.
	StandbyOf *int `json:",omitempty"`

	slot     int // index among the components of its host
	failover *Failover
	standby  int // on a primary with a failover: the index of its standby instance
}

// Request starts a client handler, whose messages are roots.
type Request struct {
	Component int    // a component on a host that is not captured
	Trigger   string // starts with RequestPrefix
	Key       uint64 // if not 0, the value of KeyVariable
}

// Source starts a request at the times of a Poisson process.
type Source struct {
	Request
	Rate float64 // per second
}

// Provocation is a pair of requests. The first takes a lock, for which the second is refused.
type Provocation struct {
	First, Second Request
	Interval      time.Duration
	// The refusal is the message of type RefusalType whose field KeyField equals Second.Key.
	RefusalType string
	KeyField    string
}

// Kind classifies a message as the file formats do.
type Kind string

// The kinds.
const (
	KindCall  Kind = "call"
	KindReply Kind = "reply"
	KindEvent Kind = "event"
	KindTimer Kind = "timer"
)

// MessageType describes a message. A reply uses the transport of its call.
type MessageType struct {
	Name      string
	Kind      Kind
	Transport Transport // empty for a timer
	Failure   bool
	Fields    []Field

	// Protocol is set by Compile. It is nil for a timer.
	Protocol *Protocol `json:"-"`
	id       int
}

// Field carries one variable from the sending activation to the receiving one.
type Field struct {
	Name     string // if empty, protocol.yaml does not describe the field, so its bytes are opaque
	Size     int    // 1, 2, 4 or 8 bytes
	Variable Variable
	Values   map[uint64]string // names of values
}

// Variable is an index into Values.
type Variable uint8

// The variables that the interpreter knows. An application defines the others.
const (
	KeyVariable       Variable = iota // the subject of a request, such as the route
	ReasonVariable                    // the reason of the first failure that an activation received
	FirstFreeVariable                 // the first one without a fixed meaning
)

// FirstDecoyVariable follows the variables of an application.
const FirstDecoyVariable Variable = 6

// The values of ReasonVariable that no application assigns.
const (
	TimeoutReason     = 99
	AbortReason       = 100
	OpenBreakerReason = 101
)

// Values holds the variables of an activation or a message.
type Values [FirstDecoyVariable + 3]uint64

// Message is one message or timer.
type Message struct {
	Type     *MessageType
	From, To int // indexes into System.Components
	CallID   uint64
	Values   Values // only the variables of Type.Fields are meaningful

	// The rest is ground truth. It is never encoded, and it points to messages of the sender's node.

	// Parent is the message, as passed to Node.Deliver, that started the sending activation. It is nil
	// for a root.
	Parent *Message
	// Cause, on a failure message, is the failure message (as delivered) to which the activation
	// reacts, or its own call (as sent) that got no reply. It is nil if the failure originates here.
	Cause *Message
	// Link is set on an originating failure whose reason lies in other requests, and on a call (as
	// delivered) that waited for a worker.
	Link *Link
	// TimedOut is set on a call, after it was sent, when its timeout expires.
	TimedOut bool
	// Aborted is set on a call when its caller finds the connection closed or refused.
	Aborted bool
	// FailureTime is the time at which TimedOut or Aborted was set.
	FailureTime int64
	// Step is the step that sent the message. It is nil for a timer and for a decoded message.
	Step *Step
	// Refused is set on a hidden message whose receiver does not listen. It is not delivered.
	Refused bool
	// Recovered is set on a failure message (as delivered) or a call, once its retry has succeeded.
	Recovered bool
	// Unmodeled repeats Step.Unmodeled.
	Unmodeled bool
	// Tag belongs to the Runtime.
	Tag any
}

// Link names the messages of other requests that explain a failure.
type Link struct {
	Kind     string // as in truth.Link
	Messages []*Message
}

// DescribeFields returns the values of the fields that protocol.yaml describes, by name.
func (m *Message) DescribeFields() map[string]uint64 {
	fields := map[string]uint64{}
	for _, field := range m.Type.Fields {
		if field.Name != "" {
			fields[field.Name] = m.Values[field.Variable]
		}
	}
	return fields
}

// GetComponentHost returns the host of a component.
func (s *System) GetComponentHost(component int) *Host { return &s.Hosts[s.Components[component].Host] }

// IsLocal reports whether message stays on one host, as hidden messages and timers do.
func (s *System) IsLocal(message *Message) bool {
	return s.Components[message.From].Host == s.Components[message.To].Host
}

// Endpoint returns the address on which a component listens for protocol.
func (s *System) Endpoint(component int, protocol *Protocol) netip.AddrPort {
	address := s.GetComponentHost(component).Address
	if failover := s.GetFailover(component); failover != nil && failover.ServiceAddress.IsValid() {
		address = failover.ServiceAddress
		component = s.GetPrimary(component)
	}
	return netip.AddrPortFrom(address, protocol.BasePort+uint16(s.Components[component].slot))
}

// FindProtocol returns the protocol on transport, or nil.
func (s *System) FindProtocol(transport Transport) *Protocol {
	for _, protocol := range s.Protocols {
		if protocol.Transport == transport {
			return protocol
		}
	}
	return nil
}

// CountCapturedHosts returns the number of hosts with a tap.
func (s *System) CountCapturedHosts() (count int) {
	for _, host := range s.Hosts {
		if host.Captured {
			count++
		}
	}
	return count
}
