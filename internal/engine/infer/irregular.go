package infer

import (
	"slices"

	"kilntrace/internal/engine/infer/lattice"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/wire"
)

// ListIrregularCalls returns the sent calls of the tile that can be Step.TimedOut in spite of a plain reply. The partial run of
// each other call consumes all its replies, and follows its rules to the end.
func (s *Solution) ListIrregularCalls() (calls []wire.Ref, err error) {
	decoded, err := s.getDecisions()
	if err != nil {
		return nil, err
	}
	isIrregular := func(m storedMove) bool {
		return m.action != lattice.Start && m.action != lattice.Transmit && m.action != lattice.Join || m.outcome == int32(program.Timeout)
	}
	for _, run := range decoded.runs {
		moves := decoded.moves[run.moves.start:run.moves.end]
		if !slices.ContainsFunc(moves, isIrregular) {
			continue
		}
		for _, m := range moves {
			if m.hasEvent && m.event.offset == 0 && m.event.index >= 0 {
				if event := &s.events[m.event.index]; event.Outbound && event.Kind == wire.KindCall {
					calls = append(calls, event.Ref())
				}
			}
		}
	}
	return calls, nil
}
