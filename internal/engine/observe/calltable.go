package observe

import (
	"math/bits"
	"slices"
	"sync"

	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// callKey is what a call and its reply have in common.
type callKey struct {
	id             uint64
	caller, callee deployment.ComponentIndex
	peer           deployment.HostIndex // set only to tell apart the components that the wire does not name
}

func getCallKey(event *wire.Event) callKey {
	key := callKey{id: event.CallID, caller: event.From, callee: event.To}
	if event.Kind == wire.KindReply {
		key.caller, key.callee = event.To, event.From
	}
	if key.caller == deployment.UnknownComponent || key.callee == deployment.UnknownComponent {
		key.peer = event.Peer
	}
	return key
}

// callTable is a chained hash table of the open calls among a list of events, by callKey. Each chain runs
// from the latest call to the earliest. A link is an index into events plus 1, or 0 at the end of a chain.
type callTable struct {
	events []wire.Event
	heads  []int32 // by hash
	next   []int32 // parallel to events
}

var callTables = sync.Pool{New: func() any { return &callTable{} }}

// acquireCallTable returns an empty table, which the caller must release.
func acquireCallTable(events []wire.Event) *callTable {
	t := callTables.Get().(*callTable)
	t.events, t.next = events, slices.Grow(t.next[:0], len(events))[:len(events)]
	t.heads = append(t.heads[:0], make([]int32, 1<<bits.Len(uint(len(events)/4)))...)
	return t
}

func (t *callTable) returnToPool() {
	t.events = nil
	callTables.Put(t)
}

func (t *callTable) getHead(key callKey) *int32 {
	return &t.heads[hashInteger(key.id+uint64(key.caller)<<16+uint64(key.callee)<<30+uint64(key.peer)<<44, len(t.heads))]
}

func (t *callTable) addCall(index int) {
	head := t.getHead(getCallKey(&t.events[index]))
	t.next[index], *head = *head, int32(index+1)
}

// removeCall removes the latest call with key and returns its index, or returns -1.
func (t *callTable) removeCall(key callKey) int32 {
	for link := t.getHead(key); *link != 0; link = &t.next[*link-1] {
		if index := *link - 1; getCallKey(&t.events[index]) == key {
			*link = t.next[index]
			return index
		}
	}
	return -1
}

// listCalls returns the indexes of the calls, sorted.
func (t *callTable) listCalls() (indexes []int32) {
	for _, link := range t.heads {
		for ; link != 0; link = t.next[link-1] {
			indexes = append(indexes, link-1)
		}
	}
	slices.Sort(indexes)
	return indexes
}
