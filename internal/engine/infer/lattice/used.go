package lattice

import (
	"slices"

	"kilntrace/internal/engine/infer/assign"
	"kilntrace/internal/engine/infer/delay"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// Parallel threads are expanded one after another, so a later one could consume an event of an earlier one
// again. A state therefore remembers its events for as long as some instruction could repeat them.

// usedSet is a range of Builder.usedEvents.
type usedSet struct{ start, end int32 }

func (b *Builder) listUsed(s *state) []int32 { return b.usedEvents[s.used.start:s.used.end] }

// hasUsed reports whether a path to s has consumed event.
func (b *Builder) hasUsed(s *state, event int32) bool {
	if s.used.start != s.used.end && slices.Contains(b.listUsed(s), event) {
		return true
	}
	// Each send can precede the previous one, and a caller resumes at its timeout, so a clock can go back without a limit.
	return (event < s.retriedEnd || event < s.droppedEnd && b.isDropped(event)) && b.followsEvent(s.node, event)
}

func (b *Builder) isDropped(event int32) bool { return b.droppedBits[event/64]>>(event%64)&1 != 0 }

// ancestry finds the events on the paths to a node. It indexes the edges only when a search first needs that.
type ancestry struct {
	// lastEdges holds, by node, 1 + the latest edge that ends there, and earlierEdges the same for the one before each edge.
	lastEdges, earlierEdges []int32
	// visitors holds, by node, the value of visitCount at its latest visit.
	visitors   []int32
	visitCount int32
	// events holds those on the paths to node.
	events, stack []int32
	node          int32
}

func (a *ancestry) reset() {
	a.lastEdges, a.earlierEdges, a.visitors, a.node = a.lastEdges[:0], a.earlierEdges[:0], a.visitors[:0], assign.None
	a.visitCount = 0
}

// followsEvent reports whether an edge that consumes event lies on a path to node.
func (b *Builder) followsEvent(node, event int32) bool {
	a := &b.ancestry
	if a.node == node {
		return slices.Contains(a.events, event)
	}
	for len(a.lastEdges) < int(b.nodeCount) {
		a.lastEdges, a.visitors = append(a.lastEdges, 0), append(a.visitors, 0)
	}
	for index := len(a.earlierEdges); index < len(b.edges); index++ {
		last := &a.lastEdges[b.edges[index].To]
		a.earlierEdges, *last = append(a.earlierEdges, *last), int32(index+1)
	}
	a.visitCount++
	a.node, a.events, a.stack = node, a.events[:0], append(a.stack[:0], node)
	for position := 0; position < len(a.stack); position++ {
		for next := a.lastEdges[a.stack[position]]; next != 0; next = a.earlierEdges[next-1] {
			edge := &b.edges[next-1]
			if edge.Event != assign.None {
				a.events = append(a.events, edge.Event)
			}
			if a.visitors[edge.From] != a.visitCount {
				a.visitors[edge.From], a.stack = a.visitCount, append(a.stack, edge.From)
			}
		}
	}
	b.scanCount += len(a.stack) / 8
	return slices.Contains(a.events, event)
}

// findFutureStreams returns the streams on which a later send can match the event that at has just sent, and those
// on which one can match an earlier event of the run.
func (b *Builder) findFutureStreams(at *sendInstruction, sent *Event) (forSent, forEarlier program.StreamSet) {
	forSent = at.future | at.targets.Future
	if at.instruction.FanoutAll {
		forSent |= program.ListStreams(at.targets.Hidden)
	}
	peers := b.Window.listFanoutPeers(at.targets)
	hasNextPeer := at.to != deployment.UnknownComponent && at.to != peers[len(peers)-1] && sent.Next == assign.None
	own := program.StreamSet(1) << (at.targets.Stream & 63)
	switch {
	case hasNextPeer && (sent.Origin == wire.Lost || sent.isAmbiguous):
		return forSent | own, forSent | own
	case hasNextPeer:
		return forSent, forSent | own
	}
	return forSent, forSent
}

// recordUse adds an event, which the state has just sent, to its used set. So that states can merge, it drops the
// events that no later instruction can match, and those that are too early for the next one.
func (b *Builder) recordUse(at *sendInstruction, s *state, consumed int32) {
	s.sentEnd = max(s.sentEnd, consumed+1)
	forSent, forEarlier := b.findFutureStreams(at, &b.Window.Events[consumed])
	if forEarlier == 0 {
		s.used, s.usedHash = usedSet{}, 0
		return
	}
	earliest := -delay.MaxTicks
	if !at.detached && s.fork == 0 && (at.depth == 0 || !s.replied) {
		earliest = s.clock.findEarliest(b.reorder)
	}
	previous := b.listUsed(s)
	start := len(b.usedEvents)
	s.usedHash = 0
	keep := func(index int32, future program.StreamSet) {
		event := &b.Window.Events[index]
		// An event without a sender or a type can be in several streams.
		isAvailable := event.Stream < 0 || future.Contains(int(event.Stream)) || event.From < 0 || event.Type < 0
		switch {
		case !isAvailable:
		case event.Time+2*event.Uncertainty >= earliest:
			b.usedEvents = append(b.usedEvents, index)
			s.usedHash += uint32(assign.HashEvent(index) >> 32)
		default:
			b.droppedBits[index/64] |= 1 << (index % 64)
			s.droppedEnd = max(s.droppedEnd, index+1)
		}
	}
	for _, index := range previous {
		keep(index, forEarlier)
	}
	keep(consumed, forSent)
	s.used = usedSet{int32(start), int32(len(b.usedEvents))}
}
