package observe

import (
	"math/bits"

	"kilntrace/internal/model/wire"
)

// replyIndex is an open-addressing hash table of the replies in a list of events, keyed by the time of
// their calls. A slot holds an index into the list plus 1, or 0 if it is empty.
type replyIndex []int32

func countReplySlots(events []wire.Event) int { return 1 << bits.Len(uint(len(events)+len(events)/2)) }

// measureReplyIndex returns the size of the index of events in bytes.
func measureReplyIndex(events []wire.Event) int { return 4 * countReplySlots(events) }

func newReplyIndex(events []wire.Event) replyIndex {
	index := make(replyIndex, countReplySlots(events))
	for i := range events {
		if call := events[i].Call; call != nil {
			slot := hashInteger(uint64(call.Time), len(index))
			for index[slot] != 0 {
				slot = (slot + 1) & (len(index) - 1)
			}
			index[slot] = int32(i + 1)
		}
	}
	return index
}

// findReply returns the first of events, from which x was built, that replies to call, or nil.
func (x replyIndex) findReply(events []wire.Event, call *wire.Event) *wire.Event {
	for slot := hashInteger(uint64(call.Time), len(x)); x[slot] != 0; slot = (slot + 1) & (len(x) - 1) {
		if reply := &events[x[slot]-1]; reply.Call.Time == call.Time && reply.Call.ID == call.ID {
			return reply
		}
	}
	return nil
}

// hashMultiplier is 2^64 divided by the golden ratio.
const hashMultiplier = 0x9e3779b97f4a7c15

// hashInteger returns the Fibonacci hash of value for a table of slotCount slots, a power of two.
func hashInteger(value uint64, slotCount int) int {
	return int(value * hashMultiplier >> (bits.LeadingZeros64(uint64(slotCount)) + 1))
}
