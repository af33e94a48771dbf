package observe

import (
	"math/bits"
	"slices"
	"unsafe"

	"kilntrace/internal/model/wire"
)

// unpairedEvents holds the calls and replies that one tile alone does not pair. The zero value has none.
type unpairedEvents struct {
	openCalls []*wire.Event // the calls without a reply in the tile, in time order
	// orphans holds the replies without a call in the tile, in time order. Their Call belongs to
	// linkOrphans, and no stage may read it.
	orphans            []*wire.Event
	orphanIndexes      []int32 // into the events, parallel to orphans
	previousOrphans    []int32 // the index of the previous orphan with the same key plus 1, or 0; parallel to orphans
	hasUnknownDelivery bool    // one of openCalls has DeliveryUnknown

	groupedCalls []*wire.Event // openCalls, grouped by key
	groups       []keyGroup
	slots        []int32 // an open-addressing hash table of the indexes into groups plus 1
}

// keyGroup is the unpaired events with one key.
type keyGroup struct {
	key                  callKey
	firstCall, callCount int32 // the first is an index into groupedCalls
	lastOrphan           int32 // as in previousOrphans
}

func newUnpairedEvents(events []wire.Event, pairs *callTable) unpairedEvents {
	callIndexes := pairs.listOpenCalls()
	callCount, count := len(callIndexes), len(callIndexes)+len(pairs.unpaired)
	pointers := make([]*wire.Event, callCount+count)
	u := unpairedEvents{
		openCalls: pointers[:callCount], groupedCalls: pointers[callCount : 2*callCount], orphans: pointers[2*callCount:],
		orphanIndexes: slices.Clone(pairs.unpaired), previousOrphans: make([]int32, len(pairs.unpaired)),
		groups: make([]keyGroup, 0, count), slots: make([]int32, 2<<bits.Len(uint(count))),
	}
	for i, index := range u.orphanIndexes {
		u.orphans[i] = &events[index]
		group := u.addGroup(getCallKey(u.orphans[i]))
		u.previousOrphans[i], group.lastOrphan = group.lastOrphan, int32(i+1)
	}
	for i, index := range callIndexes {
		u.openCalls[i] = &events[index]
		u.addGroup(getCallKey(u.openCalls[i])).callCount++
		u.hasUnknownDelivery = u.hasUnknownDelivery || events[index].DeliveryUnknown
	}
	var end int32
	for i := range u.groups {
		end += u.groups[i].callCount
		u.groups[i].firstCall = end
	}
	for _, call := range slices.Backward(u.openCalls) {
		group := u.addGroup(getCallKey(call))
		group.firstCall--
		u.groupedCalls[group.firstCall] = call
	}
	return u
}

func (u *unpairedEvents) Size() int {
	return (len(u.openCalls) + len(u.orphans)) * 2 * int(unsafe.Sizeof(keyGroup{}))
}

func (u *unpairedEvents) findSlot(key callKey) *int32 {
	slot := key.getSlot(len(u.slots))
	for u.slots[slot] != 0 && u.groups[u.slots[slot]-1].key != key {
		slot = (slot + 1) & (len(u.slots) - 1)
	}
	return &u.slots[slot]
}

// addGroup returns the group of key, which it adds if that is absent.
func (u *unpairedEvents) addGroup(key callKey) *keyGroup {
	slot := u.findSlot(key)
	if *slot == 0 {
		u.groups = append(u.groups, keyGroup{key: key})
		*slot = int32(len(u.groups))
	}
	return &u.groups[*slot-1]
}

// findGroup returns the group of key, or an empty one.
func (u *unpairedEvents) findGroup(key callKey) keyGroup {
	if len(u.groups) > 0 {
		if index := *u.findSlot(key); index != 0 {
			return u.groups[index-1]
		}
	}
	return keyGroup{}
}

// listOpenCalls returns the open calls with key, in time order.
func (u *unpairedEvents) listOpenCalls(key callKey) []*wire.Event {
	group := u.findGroup(key)
	return u.groupedCalls[group.firstCall:][:group.callCount]
}

func (u *unpairedEvents) hasOrphan(key callKey) bool { return u.findGroup(key).lastOrphan != 0 }

// countOrphans returns the number of orphans for which isCounted holds, from last, as in previousOrphans, backward.
func (u *unpairedEvents) countOrphans(last int32, isCounted func(*wire.Event) bool) (count int) {
	for ; last != 0; last = u.previousOrphans[last-1] {
		if isCounted(u.orphans[last-1]) {
			count++
		}
	}
	return count
}
