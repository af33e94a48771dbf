package lattice

import (
	"hash/maphash"
	"math/bits"
	"slices"
	"sort"

	"kilntrace/internal/engine/infer/assign"
	"kilntrace/internal/model/wire"
)

// Pairing pairs the calls of one tile with the replies that follow them in it.
type Pairing struct {
	// Partners holds, by event, the reply of a call and the call of a reply, or assign.None.
	Partners []int32
	// slots is a hash table of the calls, with linear probing. It holds 1 + the index of each; 0 is empty.
	slots []int32
	shift int
}

// Reset prepares p for eventCount events, for each of which the caller then calls AddEvent in order.
func (p *Pairing) Reset(eventCount int) {
	length := bits.Len(uint(eventCount + eventCount/4 + 1))
	p.slots = slices.Grow(p.slots[:0], 1<<length)[:1<<length]
	clear(p.slots)
	p.Partners = slices.Grow(p.Partners[:0], eventCount)[:eventCount]
	p.shift = 64 - length
}

func (p *Pairing) findSlot(time int64, id *wire.ID) int {
	return int((uint64(time) + id.Sequence<<20) * 0x9e3779b97f4a7c15 >> (p.shift & 63))
}

// AddEvent adds events[index]. It returns the call of a reply, or assign.None.
func (p *Pairing) AddEvent(events []wire.Event, index int32) int32 {
	event, mask := &events[index], len(p.slots)-1
	p.Partners[index] = assign.None
	if mayBeCall(event.Kind) {
		slot := p.findSlot(event.Time, &event.ID)
		for p.slots[slot] != 0 {
			slot = (slot + 1) & mask
		}
		p.slots[slot] = index + 1
		return assign.None
	}
	reference := event.Call
	if reference == nil || reference.Time < events[0].Time {
		return assign.None
	}
	for slot := p.findSlot(reference.Time, &reference.ID); p.slots[slot] != 0; slot = (slot + 1) & mask {
		call := p.slots[slot] - 1
		if events[call].Time == reference.Time && events[call].ID == reference.ID && p.Partners[call] == assign.None {
			p.Partners[call], p.Partners[index] = index, call
			return call
		}
	}
	return assign.None
}

func mayBeCall(kind wire.Kind) bool { return kind == wire.KindCall || kind == wire.UnknownKind }

// unpairedEvent is a call or a reply whose partner Pairing has not found. time and hash identify the call.
type unpairedEvent struct {
	time  int64
	hash  uint64
	index int32
}

var idSeed = maphash.MakeSeed()

func makeUnpairedEvent(time int64, id *wire.ID, index int32) unpairedEvent {
	return unpairedEvent{time, maphash.Comparable(idSeed, *id), index}
}

// PairAcrossTiles pairs the calls with the replies in other tiles, and with those whose estimated time precedes
// them. It follows the last Append.
func (w *Window) PairAcrossTiles() {
	for _, part := range w.parts {
		for _, reply := range part.unpairedReplies {
			if call := w.findUnpairedCall(reply); call != assign.None {
				index := part.first + reply.index
				w.Events[call].Partner, w.Events[index].Partner = index, call
				w.faults.countReply(w.Library, &w.Events[call].Message, &w.Events[index].Message)
			}
		}
	}
}

func (w *Window) findUnpairedCall(reply unpairedEvent) int32 {
	part := w.findPart(reply.time)
	if part == nil {
		return assign.None
	}
	calls := part.unpairedCalls
	for _, call := range calls[sort.Search(len(calls), func(index int) bool { return calls[index].time >= reply.time }):] {
		if call.time > reply.time {
			break
		}
		if index := part.first + call.index; call.hash == reply.hash && w.Events[index].Partner == assign.None {
			return index
		}
	}
	return assign.None
}
