package observe

import (
	"golang.org/x/sync/errgroup"

	"kilntrace/internal/deployment"
	"kilntrace/internal/timeline"
)

// PrefetchObservations computes the observations of the tiles first to last, and in parallel the stages
// that they nearly always read, which one observation would compute in sequence. store must be safe for
// concurrent use.
func (o *Observer) PrefetchObservations(store Store, host deployment.HostIndex, first, last timeline.Tile) error {
	var group errgroup.Group
	startStage := func(first, last timeline.Tile, read func(*reader, timeline.Tile)) {
		for tile := first; tile <= last; tile++ {
			group.Go(func() error {
				r := o.newReader(store, host)
				read(r, tile)
				return r.err
			})
		}
	}
	startStage(first, last, func(r *reader, tile timeline.Tile) { r.readObservation(tile) })
	startStage(first-1, last+1, func(r *reader, tile timeline.Tile) { r.readMessages(tile) })
	startStage(first-2, last+1, func(r *reader, tile timeline.Tile) { r.readRepaired(tile) })
	startStage(first-3, last+2, func(r *reader, tile timeline.Tile) { r.readPackets(tile) })
	return group.Wait()
}
