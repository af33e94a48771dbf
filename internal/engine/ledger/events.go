package ledger

import (
	"math/bits"
	"sync"

	"kilntrace/internal/model/wire"
)

// hashMultiplier is 2^64 divided by the golden ratio.
const hashMultiplier = 0x9e3779b97f4a7c15

// Events holds the events of a tile, and an index of their replies that is built on its first use. It is safe for concurrent use.
type Events struct {
	List []wire.Event
	// slots is an open-addressing hash table keyed by the time of a reply's call. A slot holds an index into List plus 1, or 0.
	slots      []int32
	buildIndex sync.Once
}

func (e *Events) countSlots() int { return 1 << bits.Len(uint(len(e.List)+len(e.List)/2)) }

// MeasureIndex returns the size of the index in bytes.
func (e *Events) MeasureIndex() int { return 4 * e.countSlots() }

// getSlot returns the Fibonacci hash of callTime.
func (e *Events) getSlot(callTime int64) int {
	return int(uint64(callTime) * hashMultiplier >> (bits.LeadingZeros64(uint64(len(e.slots))) + 1))
}

func (e *Events) indexReplies() {
	e.slots = make([]int32, e.countSlots())
	for i := range e.List {
		if call := e.List[i].Call; call != nil {
			slot := e.getSlot(call.Time)
			for e.slots[slot] != 0 {
				slot = (slot + 1) & (len(e.slots) - 1)
			}
			e.slots[slot] = int32(i + 1)
		}
	}
}

// findReply returns the first event that replies to call, or nil.
func (e *Events) findReply(call *wire.Event) *wire.Event {
	e.buildIndex.Do(e.indexReplies)
	for slot := e.getSlot(call.Time); e.slots[slot] != 0; slot = (slot + 1) & (len(e.slots) - 1) {
		if reply := &e.List[e.slots[slot]-1]; reply.Call.Time == call.Time && reply.Call.ID == call.ID {
			return reply
		}
	}
	return nil
}
