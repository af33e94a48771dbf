// Package hostlog keeps the ground truth of a live run. Each host logs only what it knows itself, and
// serves that log read-only. A Client joins the logs into traces by flow and position, so no identifier
// is added to the wire and only the queried traces ever leave their hosts.
package hostlog

import (
	"slices"
	"sync"

	"kilntrace/internal/packets/packet"
	"kilntrace/internal/sim/app"
)

// Key identifies a message between hosts, at both of its ends.
type Key struct {
	Flow     packet.Flow
	Position uint32 // TCP: the offset of its first byte in the stream; UDP: its sequence field
}

// Index identifies an entry of one log. Index 0 stands for none.
type Index int32

// entry is a timer, a hidden message, or one end of a message between hosts. It has no pointers, so the
// garbage collector does not scan the log.
//
// The entries that descend from one timer, request or received message form a fragment.
type entry struct {
	time          int64 // of the receipt for a message from another host, else of the send
	parent, cause Index
	next          Index // the fragment is a circular list
	flow          int32 // index into Log.flows plus one; 0 within a host
	position      uint32
	size          uint16 // in positions
	messageType   uint16
	from, to      uint16
}

// chunkLength is the number of entries that the log allocates at once.
const chunkLength = 1 << 12

// Log is the truth of one host, in memory. It is safe for concurrent use.
type Log struct {
	system *app.System
	host   int

	mutex         sync.Mutex
	chunks        []*[chunkLength]entry
	lastIndex     Index
	types         []*app.MessageType
	typeIndexes   map[*app.MessageType]uint16
	flows         []*flowLog
	flowIndexes   map[packet.Flow]int32
	failures      []Index
	failureValues map[Index]app.Values // other messages' values are not kept
	links         map[Index]Link
	refusals      []Index // failure messages to uncaptured hosts, of which a trace has one
	counters      Counters
}

// Counters are totals since a host started.
type Counters struct {
	Messages       int64 // sent, hidden ones included and timers excluded
	HiddenMessages int64
	TapPackets     int64 // offered to the tap
	TapDrops       int64
}

// NewLog returns the empty log of system.Hosts[host].
func NewLog(system *app.System, host int) *Log {
	return &Log{
		system: system, host: host, typeIndexes: map[*app.MessageType]uint16{},
		flowIndexes: map[packet.Flow]int32{}, failureValues: map[Index]app.Values{}, links: map[Index]Link{},
	}
}

// Event is the send or the receipt of a message.
type Event struct {
	Message       *app.Message
	Time          int64
	Parent, Cause Index
	Key           Key // zero within a host
	Size          int // the number of positions that the message takes
}

// AddEvent logs the send of any message, or the receipt of one from another host.
func (l *Log) AddEvent(event Event) Index {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lastIndex++
	index, message := l.lastIndex, event.Message
	if int(index)/chunkLength == len(l.chunks) {
		l.chunks = append(l.chunks, new([chunkLength]entry))
	}
	added := l.getEntry(index)
	*added = entry{
		time: event.Time, parent: event.Parent, cause: event.Cause, next: index, position: event.Key.Position,
		size: uint16(event.Size), messageType: l.internType(message.Type), from: uint16(message.From), to: uint16(message.To),
	}
	if event.Parent != 0 {
		parent := l.getEntry(event.Parent)
		added.next, parent.next = parent.next, index
	}
	if event.Size > 0 {
		added.flow = l.internFlow(event.Key.Flow)
		flow := l.flows[added.flow-1]
		flow.messages = insertSorted(flow.messages, index, func(i Index) uint32 { return l.getEntry(i).position })
	}
	if message.Type.Failure {
		l.failures = append(l.failures, index)
		l.failureValues[index] = message.Values
	}
	if l.system.Components[message.From].Host == l.host && message.Type.Kind != app.KindTimer {
		l.countSend(message, index)
	}
	return index
}

// Link is an app.Link within one log.
type Link struct {
	Kind    string
	Entries []Index
}

// SetLink sets the link of the entry at index.
func (l *Log) SetLink(index Index, link Link) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.links[index] = link
}

func (l *Log) countSend(message *app.Message, index Index) {
	l.counters.Messages++
	if l.system.IsLocal(message) {
		l.counters.HiddenMessages++
	} else if message.Type.Failure && !l.system.GetComponentHost(message.To).Captured {
		l.refusals = append(l.refusals, index)
	}
}

// GetCounters returns the totals so far.
func (l *Log) GetCounters() Counters {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.counters
}

func (l *Log) getEntry(index Index) *entry { return &l.chunks[index/chunkLength][index%chunkLength] }

func (l *Log) internType(messageType *app.MessageType) uint16 {
	index, found := l.typeIndexes[messageType]
	if !found {
		index = uint16(len(l.types))
		l.types = append(l.types, messageType)
		l.typeIndexes[messageType] = index
	}
	return index
}

func (l *Log) internFlow(flow packet.Flow) int32 {
	index := l.flowIndexes[flow]
	if index == 0 {
		l.flows = append(l.flows, &flowLog{Flow: flow})
		index = int32(len(l.flows))
		l.flowIndexes[flow] = index
	}
	return index
}

// insertSorted inserts value after every element with a position that is not greater. It searches from
// the end, because values arrive nearly in order.
func insertSorted[T any](sorted []T, value T, getPosition func(T) uint32) []T {
	index := len(sorted)
	for index > 0 && getPosition(sorted[index-1]) > getPosition(value) {
		index--
	}
	return slices.Insert(sorted, index, value)
}
