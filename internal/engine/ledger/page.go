package ledger

import (
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/dissect"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// Page holds what can end the calls that are open in one tile.
type Page struct {
	Losses
	Missing []timeline.Missing // the absent coverage on which the tile depends
	// ClosedCalls holds the sorted times of the calls of other tiles that have a reply in this one.
	ClosedCalls []int64
}

func (p *Page) mayClose(call *wire.Event) bool {
	_, found := slices.BinarySearch(p.ClosedCalls, call.Time)
	return found
}

// Losses holds what can explain that a tile lacks a reply.
type Losses struct {
	IsUncovered   bool
	Holes         []Hole // those that overlap the tile
	IdleHoles     []Hole // those in an idle time that the tile ends; on UDP, Length omits the replies to lost calls
	Bursts, Drops []timeline.Range
	Signals       []Signal // other than heartbeats
}

// Hole is a part of a flow that every tap missed.
type Hole struct {
	Flow            Hash
	Span            timeline.Range
	Length          int // in bytes on TCP, and else in messages
	HasCapturedPeer bool
	IsExplained     bool // it is exactly the replies to calls that were lost too
	MayBeExplained  bool // the same, unless the lost messages of the caller are events
}

// Signal is a packet that shows the state of a connection.
type Signal struct {
	Flow Hash
	Time int64
	Kind dissect.SignalKind
}

// UndescribedMessage is the Kind of the Signal for the last message of an unknown type that has one call id in its tile. Its
// Flow is the HashCall of the call that it would answer.
const UndescribedMessage = dissect.SignalKind(math.MaxUint8)

// Hash stands for a flow or a call. It is the same in every process, and has 28 bits, which take four bytes of a varint.
type Hash uint32

const hashShift = 64 - 28

// HashFlow returns the hash of flow.
func HashFlow(flow wire.Flow) Hash {
	data := make([]byte, 0, 64)
	data, _ = flow.Source.AppendBinary(data) // never fails
	data, _ = flow.Destination.AppendBinary(data)
	return Hash(xxhash.Sum64(append(data, byte(flow.Transport))) >> hashShift)
}

// HashStream returns the Signal.Flow of a dissect.Cancel for the call on flow whose CallID has the low half id.
func HashStream(flow wire.Flow, id uint32) Hash {
	return Hash((uint64(HashFlow(flow))<<32 | uint64(id)) * hashMultiplier >> hashShift)
}

// HashCall returns the hash of the call with id between two components.
func HashCall(id uint64, caller, callee deployment.ComponentIndex) Hash {
	return Hash((id*hashMultiplier + (uint64(caller)<<32 | uint64(uint32(callee)))) * hashMultiplier >> hashShift)
}
