package lattice

import (
	"cmp"
	"slices"

	"kilntrace/internal/engine/infer/delay"
	"kilntrace/internal/engine/infer/logspace"
	"kilntrace/internal/model/deployment"
)

// candidate is a captured or recovered message of a stream.
type candidate struct {
	time   delay.Ticks
	event  int32
	to     deployment.ComponentIndex
	values valueFilter
}

// loss is a message that every tap missed, and that can belong to a stream if it goes to the given receiver.
type loss struct {
	earliest, latest delay.Ticks
	event            int32
	to               deployment.ComponentIndex
}

// streamEvents holds the events of a program.Stream in a tile or a window.
type streamEvents struct {
	candidates     []candidate
	losses         []loss
	maxUncertainty delay.Ticks // of the candidates
	lastFailure    delay.Ticks
	attemptCount   int // of the candidates that are connection attempts
}

func (s *streamEvents) reset() {
	*s = streamEvents{candidates: s.candidates[:0], losses: s.losses[:0], lastFailure: noTime}
}

// appendTile appends the events of a tile that starts at the given time and index.
func (s *streamEvents) appendTile(tile *streamEvents, offset delay.Ticks, first int32) {
	start := len(s.candidates)
	s.candidates = append(s.candidates, tile.candidates...)
	added := s.candidates[start:]
	for index := range added {
		added[index].time += offset
		added[index].event += first
	}
	for _, next := range tile.losses {
		s.losses = append(s.losses, loss{
			earliest: next.earliest + offset,
			latest:   next.latest + offset,
			event:    next.event + first,
			to:       next.to,
		})
	}
	s.maxUncertainty, s.attemptCount = max(s.maxUncertainty, tile.maxUncertainty), s.attemptCount+tile.attemptCount
	if tile.lastFailure != noTime {
		s.lastFailure = tile.lastFailure + offset
	}
}

// stream indexes the events of a program.Stream in a window. Its candidates are sorted by time.
type stream struct {
	streamEvents
	receivers []deployment.ComponentIndex // set only if they are assumed
	// longestCall and hasFailedCall concern the calls that were sent before the origin.
	longestCall    delay.Ticks
	hasFailedCall  bool
	rate           logspace.Score // events per tick
	blockedRoutes  []blockedRoute
	queuedMessages []queuedMessage
}

func (s *stream) sortEvents() {
	for index := 1; index < len(s.candidates); index++ {
		if s.candidates[index].time < s.candidates[index-1].time {
			slices.SortStableFunc(s.candidates, func(a, b candidate) int { return cmp.Compare(a.time, b.time) })
			return
		}
	}
}
