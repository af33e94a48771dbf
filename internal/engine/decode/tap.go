package decode

import (
	"unsafe"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// Tap is the decoded traffic of one host in one tile. Its slices are sorted by time.
type Tap struct {
	// Arena.Events holds the messages, without Call. One whose header was captured but that no tap holds
	// whole is Lost. One whose type is not described has UnknownType.
	wire.Arena
	Holes   []Hole // those that a packet of the tile revealed
	Signals []Signal
	// ContextFlows lists, by Connection.Flow, the connections for which DecodeAlone may give other events.
	ContextFlows []wire.Flow
	// Causes says, sorted, why application traffic of the tile is not in Events.
	Causes []string
	// UnitCounts counts, by description, the units of the layers below the messages, such as RaSTA PDUs.
	UnitCounts map[string]int
	flow.Counters
	// LacksMessageEnd says that a binary TCP message is incomplete, and that its rest can follow the next tile.
	LacksMessageEnd bool
	// AcknowledgedMisses holds the earlier tiles that acknowledge TCP bytes whose first captured copy lies in this tile,
	// or that the tap lacks and that can hold the reply to a call which a close in this tile would abort.
	AcknowledgedMisses []timeline.Tile
}

func (t *Tap) countUnit(description string) {
	if t.UnitCounts == nil {
		t.UnitCounts = map[string]int{}
	}
	t.UnitCounts[description]++
}

// Size returns the approximate memory use of t in bytes.
func (t *Tap) Size() int {
	return t.Arena.Size() + len(t.Holes)*int(unsafe.Sizeof(Hole{})) + len(t.Signals)*int(unsafe.Sizeof(Signal{}))
}

// SignalKind classifies a Signal.
type SignalKind uint8

// The kinds of signal.
const (
	Reset       SignalKind = iota // TCP RST
	Close                         // TCP FIN
	Unreachable                   // an ICMP error rejected a packet of Flow
	Heartbeat                     // RaSTA heartbeat
	Disconnect                    // RaSTA disconnection request
	IdleReset                     // TCP RST of a connection without an open call
)

func (k SignalKind) String() string {
	return [...]string{"reset", "close", "unreachable", "heartbeat", "disconnect", "idle reset"}[k]
}

// Signal is a packet that shows the state of a connection and is not a message.
type Signal struct {
	Flow     wire.Flow
	Time     int64
	Peer     deployment.HostIndex
	Kind     SignalKind
	Outbound bool   // the direction of Flow
	Sequence uint32 // for Unreachable, Rejection.Sequence
}
