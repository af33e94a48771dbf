package decode

import (
	"unsafe"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/dissect"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
)

// Tap is the decoded traffic of one host in one tile. Its slices are sorted by time.
type Tap struct {
	// Arena.Events holds the messages, without Call. One whose header was captured but that no tap holds
	// whole is Lost. One whose type is not described has UnknownType.
	wire.Arena
	Holes   []Hole // those that a packet of the tile revealed
	Signals []dissect.Signal
	// ContextFlows lists, by Connection.Flow, the connections for which DecodeAlone may give other events.
	ContextFlows []wire.Flow
	// Causes says, sorted, why application traffic of the tile is not in Events.
	Causes []string
	// Interruptions holds the holes of the capture, in other tiles, that can hide or change one of Events.
	Interruptions []timeline.Missing
	// UnitCounts counts, by description, the units of the layers below the messages, such as RaSTA PDUs.
	UnitCounts map[string]int
	flow.Counters
	// LacksMessageEnd says that a binary TCP message is incomplete, and that its rest can follow the next tile.
	LacksMessageEnd bool
	// AcknowledgedMisses holds the earlier tiles that acknowledge TCP bytes whose first captured copy lies in this tile,
	// or that the tap lacks and that can hold the reply to a call which a close in this tile would abort.
	AcknowledgedMisses []timeline.Tile
}

// Size returns the approximate memory use of t in bytes.
func (t *Tap) Size() int {
	return t.Arena.Size() + len(t.Holes)*int(unsafe.Sizeof(Hole{})) + len(t.Signals)*int(unsafe.Sizeof(dissect.Signal{}))
}
