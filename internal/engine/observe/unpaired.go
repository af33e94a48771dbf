package observe

import (
	"cmp"
	"slices"
	"sort"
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
	hasUnknownDelivery bool    // one of openCalls has DeliveryUnknown

	sortedCalls, sortedOrphans []*wire.Event // by key, and then by time
}

func newUnpairedEvents(events []wire.Event, pairs *callTable) unpairedEvents {
	u := unpairedEvents{orphanIndexes: slices.Clone(pairs.unpaired)}
	u.openCalls, u.sortedCalls = selectEvents(events, pairs.listOpenCalls())
	u.orphans, u.sortedOrphans = selectEvents(events, pairs.unpaired)
	u.hasUnknownDelivery = slices.ContainsFunc(u.openCalls, func(call *wire.Event) bool { return call.DeliveryUnknown })
	return u
}

// selectEvents returns the events at indexes in that order, and sorted stably by their keys.
func selectEvents(events []wire.Event, indexes []int32) (selected, sorted []*wire.Event) {
	pointers := make([]*wire.Event, 2*len(indexes))
	selected, sorted = pointers[:len(indexes)], pointers[len(indexes):]
	for i, index := range indexes {
		selected[i], sorted[i] = &events[index], &events[index]
	}
	slices.SortStableFunc(sorted, func(a, b *wire.Event) int { return compareCallKey(a, getCallKey(b)) })
	return selected, sorted
}

func compareCallKey(event *wire.Event, key callKey) int {
	if event.CallID != key.id {
		return cmp.Compare(event.CallID, key.id)
	}
	own := getCallKey(event)
	return cmp.Or(cmp.Compare(own.caller, key.caller), cmp.Compare(own.callee, key.callee), cmp.Compare(own.peer, key.peer))
}

// selectKey returns the events of sorted that have key.
func selectKey(sorted []*wire.Event, key callKey) []*wire.Event {
	first, _ := slices.BinarySearchFunc(sorted, key, compareCallKey)
	return sorted[first:][:sort.Search(len(sorted)-first, func(i int) bool { return compareCallKey(sorted[first+i], key) > 0 })]
}

func (u *unpairedEvents) Size() int {
	return (len(u.openCalls) + len(u.orphans)) * 3 * int(unsafe.Sizeof(u))
}

// listOpenCalls returns the open calls with key, in time order.
func (u *unpairedEvents) listOpenCalls(key callKey) []*wire.Event {
	return selectKey(u.sortedCalls, key)
}

// listOrphans returns the orphans with key, in time order.
func (u *unpairedEvents) listOrphans(key callKey) []*wire.Event {
	return selectKey(u.sortedOrphans, key)
}
