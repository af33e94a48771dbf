package infer

import "kilntrace/internal/model/wire"

// minReplySlots is the initial size of a replyIndex, a power of two.
const minReplySlots = 256

// replyIndex finds the reply to a call among the events of many tiles. A map would copy and hash each whole wire.Ref.
// The zero value is empty.
type replyIndex struct {
	// slots is a hash table with linear probing. At least half of it is empty.
	slots      []replySlot
	replyCount int
}

type replySlot struct {
	hash  uint64
	reply *wire.Event // nil in an empty slot
}

func hashCall(time int64, id *wire.ID) uint64 { return mixHash(uint64(time), id.Sequence<<20) }

// findSlot returns the slot of the call with time and id, or else the empty one that ends its probe sequence. x.slots must not be empty.
func (x *replyIndex) findSlot(hash uint64, time int64, id *wire.ID) *replySlot {
	for position := hash >> 32; ; position++ {
		slot := &x.slots[position&uint64(len(x.slots)-1)]
		if slot.reply == nil || slot.hash == hash && slot.reply.Call.Time == time && slot.reply.Call.ID == *id {
			return slot
		}
	}
}

// growSlots quadruples the table.
func (x *replyIndex) growSlots() {
	old := x.slots
	x.slots = make([]replySlot, max(4*len(old), minReplySlots))
	for _, slot := range old {
		if slot.reply == nil {
			continue
		}
		position, mask := slot.hash>>32, uint64(len(x.slots)-1)
		for x.slots[position&mask].reply != nil {
			position++
		}
		x.slots[position&mask] = slot
	}
}

// addReply adds reply, whose Call must be set. It replaces another reply to that call.
func (x *replyIndex) addReply(reply *wire.Event) {
	if 2*x.replyCount >= len(x.slots) {
		x.growSlots()
	}
	hash := hashCall(reply.Call.Time, &reply.Call.ID)
	slot := x.findSlot(hash, reply.Call.Time, &reply.Call.ID)
	if slot.reply == nil {
		x.replyCount++
	}
	*slot = replySlot{hash, reply}
}

// findReply returns the reply to call, or nil.
func (x *replyIndex) findReply(call *wire.Event) *wire.Event {
	if x.replyCount == 0 {
		return nil
	}
	return x.findSlot(hashCall(call.Time, &call.ID), call.Time, &call.ID).reply
}
