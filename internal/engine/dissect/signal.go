package dissect

import (
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// SignalKind classifies a Signal.
type SignalKind uint8

// The kinds of signal.
const (
	Reset          SignalKind = iota // TCP RST
	Close                            // TCP FIN
	Unreachable                      // an ICMP error rejected a packet of Flow
	Heartbeat                        // RaSTA heartbeat
	Disconnect                       // RaSTA disconnection request
	IdleReset                        // TCP RST of a connection without an open call
	UnfinishedBody                   // the header of a reply that is no message, since its sender more probably hangs than feeds its body slowly
	Cancel                           // either side has given up one call of Flow, which the other calls outlast
	OpenStream                       // one call of Flow is a stream without a deadline, which can stay open without a fault
	OneWayCall                       // the server has passed over one call of Flow, and promptly answered the next
)

func (k SignalKind) String() string {
	return [...]string{"reset", "close", "unreachable", "heartbeat", "disconnect", "idle reset", "unfinished body", "cancel", "open stream", "one-way call"}[k]
}

// ConcernsOneCall reports whether Signal.Sequence names a call.
func (k SignalKind) ConcernsOneCall() bool { return k == Cancel || k == OpenStream || k == OneWayCall }

// Signal is a packet that shows the state of a connection and is not a message.
type Signal struct {
	Flow     wire.Flow
	Time     int64
	Peer     deployment.HostIndex
	Kind     SignalKind
	Outbound bool   // the direction of Flow
	Sequence uint32 // for Unreachable, Rejection.Sequence; for SignalKind.ConcernsOneCall, the low half of the CallID
}

// AddSignal adds a signal of the current connection. The pointer is valid until the next call.
func (s *Session) AddSignal(kind SignalKind, direction flow.Direction, time int64) *Signal {
	s.Signals = append(s.Signals, Signal{Kind: kind, Time: time, Flow: s.Flows[direction], Peer: s.Current.Peer, Outbound: direction == flow.Outbound})
	return &s.Signals[len(s.Signals)-1]
}
