package infer

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer/lattice"
	"kilntrace/internal/engine/infer/logspace"
	"kilntrace/internal/engine/infer/program"
	"kilntrace/internal/model/wire"
)

// The neighboring runs of a failed one show whether a callee is down (lattice/downtime.go). If few of them reach that callee, the visible
// tiles hold too few. Earlier tiles are added only if the failures have risen beyond chance, so an ordinary failure depends on no distant time.

// addEarlierFailures adds the tiles since the failures of each handler that fails in the contested range began to rise.
func (s *scope) addEarlierFailures(window *lattice.Window) error {
	for _, tally := range window.ListFailureTallies(s.visible.Start, s.contested) {
		start, err := s.findRiseOfFailures(tally)
		if err == nil {
			err = s.readTilesSince(start, maxTiles)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// findRiseOfFailures returns the start of the earlier tile from which a downtime fits the failures of tally best, or else the start of the
// visible range. It searches about minTimeoutScans events within maxTimeoutLookback, and ends where the capture does.
func (s *scope) findRiseOfFailures(tally lattice.FailureTally) (start int64, err error) {
	start, bestScore, budget := s.visible.Start, logspace.Impossible, minTimeoutScans
	for tile := timeline.TileAt(s.visible.Start) - 1; tile >= timeline.TileAt(s.core.Start-maxTimeoutLookback) && budget > 0; tile-- {
		score := tally.ScoreRise()
		if bestScore = max(bestScore, score); score < refutedRiseScore || score > certainRiseScore {
			break
		}
		observation, err := s.observations.ReadObservation(tile, true)
		if err != nil {
			return 0, err
		}
		tally.AddTile(observation.Events)
		if score = tally.ScoreRise(); score > max(bestScore, minRiseScore) {
			start = tile.Range().Start
		}
		if budget -= len(observation.Events); len(observation.TapMissing) > 0 {
			break
		}
	}
	return start, nil
}

// countEarlierSuspects returns how many requests before the visible range have failed like the first of suspects, which are runs, whose failure
// reply is overdue without a known timeout. At a low rate of requests a window holds too few to show a stall.
func (p *problem) countEarlierSuspects(extent *scope, suspects []int) (int, error) {
	if len(suspects) > maxSparseSuspects {
		return 0, nil
	}
	for _, run := range suspects {
		hasKnownTimeout := slices.ContainsFunc(p.assignment.Lattices[run].Path, func(edge int32) bool {
			label := p.labels[run][edge]
			return label != nil && (label.Action == lattice.Expire || label.Outcome == program.Timeout) && label.Instruction.Timeout > 0
		})
		if root := &p.roots[run]; p.hasOverdueFailureReply(run) && !hasKnownTimeout {
			return extent.countOverdueFailures(root.Programs[0], p.window.Events[root.Event].Source, p.findReply(root.Event).Type)
		}
	}
	return 0, nil
}

// countOverdueFailures counts those of the requests to handler directly before trigger that precede the visible range, while each has an
// overdue reply of failureType. It searches about minTimeoutScans events within maxTimeoutLookback, and ends where the capture does.
func (s *scope) countOverdueFailures(handler *program.Program, trigger *wire.Event, failureType wire.TypeIndex) (count int, err error) {
	var replies replyIndex
	for tile, budget := timeline.TileAt(s.visible.End-1), minTimeoutScans; tile >= timeline.TileAt(s.core.Start-maxTimeoutLookback) && budget > 0; tile-- {
		observation, err := s.observations.ReadObservation(tile, true)
		if err != nil {
			return 0, err
		}
		for index := range slices.Backward(observation.Events) {
			event := &observation.Events[index]
			if event.Outbound && event.Call != nil {
				replies.addReply(event)
			} else if event.Time < trigger.Time && !event.Outbound && event.Type == trigger.Type && event.To == trigger.To {
				if reply := replies.findReply(event); reply == nil || reply.Type != failureType || !isOverdueReply(handler, reply) || count == maxEarlierSuspects {
					return count, nil
				} else if event.Time < s.visible.Start {
					count++
				}
			}
		}
		if budget -= len(observation.Events); len(observation.TapMissing) > 0 && tile.Range().Start <= s.visible.Start {
			break
		}
	}
	return count, nil
}
