package lattice

import (
	"kilntrace/internal/engine/infer/assign"
	"kilntrace/internal/model/wire"
)

// appendBodyWaits appends, for each of states that precedes the end of the trigger's slow body, one that has waited for that end.
// A handler that has started within the body usually reads the rest before it replies.
func (b *Builder) appendBodyWaits(states []state) []state {
	if b.trigger == assign.None || b.Window.Events[b.trigger].Source.BodyDelay <= wire.MaxBodyDelay {
		return states
	}
	bodyEnd := b.Window.ToTicks(b.Window.Events[b.trigger].Source.GetLatestReadTime())
	for _, waited := range states {
		if waited.clock.estimateTime() < bodyEnd {
			waited.clock = clock{{b.Trie.AfterInbound, bodyEnd, 0}}
			states = append(states, waited)
		}
	}
	return states
}
