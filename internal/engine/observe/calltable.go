package observe

import (
	"math/bits"
	"slices"
	"sync"

	"kilntrace/internal/engine/ledger"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// callKey is what a call and its reply have in common.
type callKey struct {
	id             uint64
	caller, callee deployment.ComponentIndex
	peer           deployment.HostIndex // set only to distinguish the components that the wire does not name
}

func newCallKey(event *wire.Event, caller, callee deployment.ComponentIndex) callKey {
	key := callKey{id: event.CallID, caller: caller, callee: callee}
	if caller == deployment.UnknownComponent || callee == deployment.UnknownComponent {
		key.peer = event.Peer
	}
	return key
}

func getCallKey(event *wire.Event) callKey {
	if event.Kind == wire.KindReply {
		return newCallKey(event, event.To, event.From)
	}
	return newCallKey(event, event.From, event.To)
}

// getSlot returns the slot of k in a hash table of slotCount slots, a power of two.
func (k callKey) getSlot(slotCount int) int {
	return hashInteger(k.id+uint64(k.caller)<<16+uint64(k.callee)<<30+uint64(k.peer)<<44, slotCount)
}

// callTable pairs the calls and replies of a list of events. It keeps the open calls in a chained hash table by callKey.
// Each chain runs from the latest call to the earliest. A link is an index into the events plus 1, or 0 at the end of a chain.
type callTable struct {
	callIndexes []int32 // parallel to the events, and valid for the paired replies
	unpaired    []int32 // the indexes of the other replies
	heads       []int32 // by callKey.getSlot
	next        []int32 // parallel to the events; answeredCall for a call that has left the table
	calls       []int32 // the indexes of all calls
}

const answeredCall = -1

var callTables = sync.Pool{New: func() any { return &callTable{} }}

func (t *callTable) returnToPool() { callTables.Put(t) }

// pairEvents pairs each reply with the latest earlier call that has its key and no reply. It prefers a call on the
// reply's own connection, and takes none on a sibling, since only other tiles can justify that, unless the own call is from an earlier
// use of an id of a common counter and has had a reply on a sibling. If events do not show such a counter, that reply stays unpaired. It leaves out the messages
// that only a hole shows, so it pairs the events of an observation as it pairs the decoded ones. The events must not
// move afterwards. The caller must return the result to its pool.
func (o *Observer) pairEvents(events []wire.Event) *callTable {
	t := callTables.Get().(*callTable)
	t.next = slices.Grow(t.next[:0], len(events))[:len(events)]
	t.callIndexes = slices.Grow(t.callIndexes[:0], len(events))[:len(events)]
	t.heads = append(t.heads[:0], make([]int32, 1<<bits.Len(uint(len(events)/2)))...)
	t.unpaired = t.unpaired[:0]
	heads := t.heads
	next := t.next
	calls := t.calls[:0]
	var counters commonCounters
	for i := range events {
		switch event := &events[i]; {
		case event.Kind == wire.KindCall && !ledger.IsDerived(event.ID):
			head := &heads[newCallKey(event, event.From, event.To).getSlot(len(heads))]
			next[i], *head = *head, int32(i+1)
			calls = append(calls, int32(i))
		case event.Kind == wire.KindReply:
			key := newCallKey(event, event.To, event.From)
			var link, sibling *int32
			for other := &heads[key.getSlot(len(heads))]; *other != 0; other = &next[*other-1] {
				call := &events[*other-1]
				if newCallKey(call, call.From, call.To) != key {
					continue
				}
				if call.ID.Flow == event.ID.Flow.Reverse() {
					link = other
					if sibling != nil && t.isLastUnpairedBetween(events, key, *other-1, *sibling-1) {
						link = nil
						if counters.isCommon(o, events, call) {
							link = sibling
						}
					}
					break
				}
				if link == nil && !o.decoder.IsSibling(call.ID.Flow, event.ID.Flow) {
					link = other
				} else if link == nil && sibling == nil {
					sibling = other
				}
			}
			if link == nil || ledger.IsDerived(event.ID) {
				t.unpaired = append(t.unpaired, int32(i))
				continue
			}
			callIndex := *link - 1
			*link, t.callIndexes[i] = next[callIndex], callIndex
			next[callIndex] = answeredCall
			event.Call = events[callIndex].ShareRef()
			events[callIndex].DeliveryUnknown = false
		}
	}
	t.calls = calls
	return t
}

// isLastUnpairedBetween reports whether the latest unpaired reply with key lies between the indexes first and last of events.
func (t *callTable) isLastUnpairedBetween(events []wire.Event, key callKey, first, last int32) bool {
	for i := len(t.unpaired) - 1; i >= 0 && t.unpaired[i] > first; i-- {
		if reply := &events[t.unpaired[i]]; getCallKey(reply) == key && !ledger.IsDerived(reply.ID) {
			return t.unpaired[i] < last
		}
	}
	return false
}

// commonCounters caches hasCommonCounter for the calls of one list of events, by series key.
type commonCounters map[callKey]bool

func (c *commonCounters) isCommon(o *Observer, events []wire.Event, call *wire.Event) bool {
	key := getCallKey(call).getSeriesKey()
	isCommon, found := (*c)[key]
	if !found {
		var calls []*wire.Event
		for i := range events {
			if other := &events[i]; other.Kind == wire.KindCall && !ledger.IsDerived(other.ID) && getCallKey(other).getSeriesKey() == key {
				calls = append(calls, other)
			}
		}
		if *c == nil {
			*c = commonCounters{}
		}
		isCommon = hasCommonCounter(calls, o.getCallIDBits(call.ID.Flow))
		(*c)[key] = isCommon
	}
	return isCommon
}

// listOpenCalls returns the indexes of the calls without a reply, sorted. The result is valid until returnToPool.
func (t *callTable) listOpenCalls() []int32 {
	t.calls = slices.DeleteFunc(t.calls, func(index int32) bool { return t.next[index] == answeredCall })
	return t.calls
}
