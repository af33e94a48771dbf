// Package dissect is the interface between the transport and the application protocols.
//
// A Session orders the packets of one connection. A Machine turns its bytes into messages, and cannot read a tile: it
// states a Demand, which the driver in package decode meets. The driver replays a connection from a point at which
// the machine is synchronized, so the result for a tile is a pure function of the packets.
package dissect

import (
	"fmt"
	"net/netip"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// Codec decodes one protocol of a description. It is safe for concurrent use.
type Codec interface {
	Recognizer
	GetTraits() Traits
	NewMachine() Machine
}

// Traits holds the capabilities of a Codec, so that no other package has to name one.
type Traits struct {
	// CallIDBits is the width of the call id in the messages. If it is 0, the codec pairs the replies of a connection itself,
	// and derives wire.Message.CallID from the sequence number of the call.
	CallIDBits int
	// HasRoles says that a connection carries only the calls of its client, and the replies to them. The
	// server is the component that lists its port.
	HasRoles bool
	// HasTurns says that the sides of a connection alternate, so that the first bytes of each turn show which calls have a reply.
	HasTurns bool
	// HasBodies says that a receiver can act on a message before its last byte.
	HasBodies bool
	// BacksOff says that a client fails its calls without a packet after a refused connection.
	BacksOff bool
	// JudgeSender is nil unless HasRoles holds and a payload can show the role of its sender.
	JudgeSender SenderJudge
	// MinMessageSize is a lower bound in bytes.
	MinMessageSize int
}

// UnpairedCallID is the CallID of a reply whose call was not captured, if Traits.CallIDBits is 0.
const UnpairedCallID = 1<<64 - 1

// Machine is the state of a Codec for both directions of one connection.
type Machine interface {
	// Reset forgets all state. The next input is that of session.
	Reset(session *Session)
	// Advance consumes the streams of the session up to their Limit.
	Advance() Demand
	// Finish follows an Advance over all input. After it, the output holds the messages that start in Session.Span.
	Finish()
}

// Horizon is the least of Session.GetHorizon. It exceeds the largest retransmission timeout and the usual idle timeouts.
const Horizon = int64(144 * time.Second)

// GetHorizon returns how far back a connection is replayed at most.
func (s *Session) GetHorizon() int64 { return max(Horizon, s.MaxPause) }

// MaxFragmentDelay is how long the rest of a header is awaited for bytes that may as well belong to no message.
const MaxFragmentDelay = int64(time.Second)

// MaxWriteGap is the longest time between two socket operations of a program that waits for nothing in between.
const MaxWriteGap = int64(5 * time.Millisecond)

// Demand is the input that a Machine still needs for the messages of Session.Span. The zero value is none.
type Demand struct {
	// History is how far before Session.Span an earlier start can change those messages, or 0 once the machine is synchronized. The
	// driver also limits the bytes that it replays, so a machine must state what it doubts without them.
	History int64
	// IsRequired says that without History a message would be lost or mispaired, and not merely doubted. Such a demand
	// gets a larger budget, so it must not recur in each tile of a transfer.
	IsRequired bool
	// LacksCall says that a reply among them has its call before Session.Window.
	LacksCall bool
	// Deadline is the time until which later packets can complete them.
	Deadline int64
}

// Recognizer judges single payloads, for the diagnosis of traffic that yields no message.
type Recognizer interface {
	// RecognizePayload reports whether payload starts with a described message. Unless it is on a port of the protocol, more must match.
	RecognizePayload(payload []byte, isOnPort bool) bool
	// NameUnknownComponent names the sender or receiver of the first message of payload that the deployment lacks, or returns "".
	NameUnknownComponent(payload []byte, destination wire.Endpoint) string
	// DescribeWrongOption returns the cause if one changed key of protocol.yaml would make payload a message, or else "".
	DescribeWrongOption(payload []byte) string
	// IsCutHarmless reports whether the cutLength bytes that follow payload are opaque bytes of its last message.
	IsCutHarmless(payload []byte, cutLength int) bool
}

// Retransmitter is a Machine whose protocol repeats lost datagrams.
type Retransmitter interface {
	// AwaitsRetransmission reports, after Finish, whether the receiver of direction has asked again for the datagrams from
	// first to last, which the tap lacks in span.
	AwaitsRetransmission(direction flow.Direction, first, last uint32, span timeline.Range) bool
}

// HoleCounter is a Machine whose protocol also sends bytes that are no messages, and numbers its calls.
type HoleCounter interface {
	// CountHoleMessages returns, after Finish, the most probable number of messages that start in hole, of direction.
	CountHoleMessages(direction flow.Direction, hole Extent) int
}

// NumberedCodec is a Codec that supports UDP.
type NumberedCodec interface {
	flow.DatagramCodec
	// ContainsSequence reports whether datagram holds the message with the given wire.ID.Sequence.
	ContainsSequence(datagram []byte, sequence uint64) bool
}

// RedundantCodec is a Codec that sends each datagram over several flows, and retransmits.
type RedundantCodec interface {
	// IdentifyEndpoints returns the numbers that stand for the ports of every one of those flows.
	IdentifyEndpoints(payload []byte) (source, destination uint16, valid bool)
}

// GroupCodec is a Codec whose datagrams name their receiver, and so may go to a multicast or broadcast address.
type GroupCodec interface {
	FindReceiver(payload []byte) deployment.ComponentIndex
	// ListMessages returns the described messages of payload, with only their components, type and fields.
	ListMessages(payload []byte) []wire.Message
}

// KeyedCodec is a Codec whose calls and replies can be paired without the state of their connection.
type KeyedCodec interface {
	// ReadExchangeKey returns the key and the kind of the first message of payload, or wire.UnknownKind unless that is a call or a reply.
	ReadExchangeKey(payload []byte) (ExchangeKey, wire.Kind)
}

// ExchangeKey holds the header values that a call shares with its reply.
type ExchangeKey struct{ CallerID, CalleeID, CallID uint64 }

// Environment is what all codecs of a description share.
type Environment struct {
	Site  *deployment.Deployment // nil leaves every host and component unknown
	Types []wire.Type
}

// DescribeAddress returns address, with the name of its host if that is known.
func (e Environment) DescribeAddress(address netip.Addr) string {
	if host, found := e.Site.FindHostByAddress(address); found {
		return fmt.Sprintf("%s (%s)", address, e.Site.Hosts[host].Name)
	}
	return address.String()
}

// HasComponents reports whether a component can run on host.
func (e Environment) HasComponents(host deployment.HostIndex) bool {
	return len(e.Site.ListHostComponents(host))+len(e.Site.ListStandbyComponents(host)) > 0
}
