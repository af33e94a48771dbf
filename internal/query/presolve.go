package query

import (
	"context"
	"slices"

	"kilntrace/internal/deployment"
	"kilntrace/internal/timeline"
	"kilntrace/internal/wire"
)

// PresolveTile caches the solution of tile. With requireFailure it does so only if the tap of host
// captured a failure message in tile.
func (s *Session) PresolveTile(ctx context.Context, host deployment.HostIndex, tile timeline.Tile, requireFailure bool) error {
	reader := &hostReader{store: s.bindContext(ctx), host: host}
	if requireFailure {
		tap, err := s.engine.observer.ReadTap(reader.store, host, tile)
		if err != nil || !slices.ContainsFunc(tap.Events, func(event wire.Event) bool { return event.Failure }) {
			return err
		}
	}
	_, err := reader.ReadSolution(tile)
	return err
}
