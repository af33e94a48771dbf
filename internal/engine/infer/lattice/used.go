package lattice

import (
	"slices"

	"kilntrace/internal/engine/infer/assign"
	"kilntrace/internal/engine/infer/delay"
	"kilntrace/internal/engine/infer/program"
)

// Parallel threads are expanded one after another, so a later one could consume an event of an earlier one
// again. A state therefore remembers its events for as long as some instruction could repeat them.

// usedSet is a range of Builder.usedEvents.
type usedSet struct{ start, end int32 }

func (b *Builder) listUsed(s *state) []int32 { return b.usedEvents[s.used.start:s.used.end] }

func (b *Builder) hasUsed(s *state, event int32) bool {
	return s.used.start != s.used.end && slices.Contains(b.listUsed(s), event)
}

// recordUse adds an event, which the state has just sent, to its used set. It drops the events that no
// stream in future holds, or that are too early for any later instruction, so that states can merge.
func (b *Builder) recordUse(f *frame, s *state, consumed int32, future program.StreamSet) {
	if future == 0 {
		s.used, s.usedHash = usedSet{}, 0
		return
	}
	earliest := -delay.MaxTicks
	if !f.detached && s.fork == 0 && (f.depth == 0 || !s.replied) {
		earliest = s.clock.findEarliest(b.reorder)
	}
	previous := b.listUsed(s)
	start := len(b.usedEvents)
	s.usedHash = 0
	keep := func(index int32) {
		event := &b.Window.Events[index]
		// An event without a sender or a type can be in several streams.
		isAvailable := event.Stream < 0 || future.Contains(int(event.Stream)) || event.From < 0 || event.Type < 0
		if isAvailable && event.Time+2*event.Uncertainty >= earliest {
			b.usedEvents = append(b.usedEvents, index)
			s.usedHash += uint32(assign.HashEvent(index) >> 32)
		}
	}
	for _, index := range previous {
		keep(index)
	}
	keep(consumed)
	s.used = usedSet{int32(start), int32(len(b.usedEvents))}
}
