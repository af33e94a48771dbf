package infer

import (
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/infer/lattice"
	"kilntrace/internal/engine/infer/logspace"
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
