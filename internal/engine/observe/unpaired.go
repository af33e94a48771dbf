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

	sortedCalls, sortedOrphans eventsByKey
}

func newUnpairedEvents(events []wire.Event, pairs *callTable) unpairedEvents {
	u := unpairedEvents{orphanIndexes: slices.Clone(pairs.unpaired)}
	u.openCalls, u.sortedCalls = selectEvents(events, pairs.listOpenCalls())
	u.orphans, u.sortedOrphans = selectEvents(events, pairs.unpaired)
	u.hasUnknownDelivery = slices.ContainsFunc(u.openCalls, func(call *wire.Event) bool { return call.DeliveryUnknown })
	return u
}

// eventsByKey holds events sorted by their callKey, and then by time. A search loads only keys, since the events lie far apart.
type eventsByKey struct {
	keys   []indexedKey
	events []*wire.Event // parallel to keys
}

type indexedKey struct {
	callKey
	index int32 // into the events of the tile
}

// selectEvents returns the events at indexes, which ascend, in that order and by key.
func selectEvents(events []wire.Event, indexes []int32) (selected []*wire.Event, sorted eventsByKey) {
	pointers := make([]*wire.Event, 2*len(indexes))
	selected, sorted = pointers[:len(indexes)], eventsByKey{make([]indexedKey, len(indexes)), pointers[len(indexes):]}
	for i, index := range indexes {
		selected[i], sorted.keys[i] = &events[index], indexedKey{getCallKey(&events[index]), index}
	}
	slices.SortFunc(sorted.keys, func(a, b indexedKey) int {
		if a.id != b.id {
			return cmp.Compare(a.id, b.id)
		}
		return cmp.Or(cmp.Compare(a.caller, b.caller), cmp.Compare(a.callee, b.callee), cmp.Compare(a.peer, b.peer), cmp.Compare(a.index, b.index))
	})
	for i, key := range sorted.keys {
		sorted.events[i] = &events[key.index]
	}
	return selected, sorted
}

// findKey returns the bounds of the events that have key.
func (e *eventsByKey) findKey(key callKey) (first, end int) {
	first = sort.Search(len(e.keys), func(i int) bool {
		other := &e.keys[i]
		if other.id != key.id {
			return other.id > key.id
		}
		return cmp.Or(cmp.Compare(other.caller, key.caller), cmp.Compare(other.callee, key.callee), cmp.Compare(other.peer, key.peer)) >= 0
	})
	for end = first; end < len(e.keys) && e.keys[end].callKey == key; {
		end++
	}
	return first, end
}

// selectKey returns the events that have key.
func (e *eventsByKey) selectKey(key callKey) []*wire.Event {
	first, end := e.findKey(key)
	return e.events[first:end]
}

func (u *unpairedEvents) Size() int {
	return (len(u.openCalls) + len(u.orphans)) * 7 * int(unsafe.Sizeof(u))
}

// listOpenCalls returns the open calls with key, in time order.
func (u *unpairedEvents) listOpenCalls(key callKey) []*wire.Event {
	return u.sortedCalls.selectKey(key)
}

// listOrphans returns the orphans with key, in time order.
func (u *unpairedEvents) listOrphans(key callKey) []*wire.Event {
	return u.sortedOrphans.selectKey(key)
}
