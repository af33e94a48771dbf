package lattice

import (
	"math/bits"
	"slices"

	"kilntrace/internal/engine/infer/assign"
	"kilntrace/internal/model/wire"
)

// CallTable finds the call of a reply in constant time. It is a hash table with linear probing.
type CallTable struct {
	slots []int32 // 1 + the index into calls; 0 is empty
	calls []indexedCall
	shift int
}

type indexedCall struct {
	event *wire.Event
	index int32
}

// Reset empties t, and prepares it for up to count calls.
func (t *CallTable) Reset(count int) {
	length := bits.Len(uint(count + count/4 + 1))
	t.slots = slices.Grow(t.slots[:0], 1<<length)[:1<<length]
	clear(t.slots)
	t.calls, t.shift = t.calls[:0], 64-length
}

func (t *CallTable) findSlot(time int64, id *wire.ID) int {
	return int((uint64(time) + id.Sequence<<20) * 0x9e3779b97f4a7c15 >> t.shift)
}

// Add adds a call with its index.
func (t *CallTable) Add(call *wire.Event, index int32) {
	slot := t.findSlot(call.Time, &call.ID)
	for t.slots[slot] != 0 {
		slot = (slot + 1) & (len(t.slots) - 1)
	}
	t.calls = append(t.calls, indexedCall{call, index})
	t.slots[slot] = int32(len(t.calls))
}

// Find returns the index of the referenced call, or assign.None.
func (t *CallTable) Find(reference *wire.Ref) int32 {
	for slot := t.findSlot(reference.Time, &reference.ID); t.slots[slot] != 0; slot = (slot + 1) & (len(t.slots) - 1) {
		if call := &t.calls[t.slots[slot]-1]; call.event.Time == reference.Time && call.event.ID == reference.ID {
			return call.index
		}
	}
	return assign.None
}
