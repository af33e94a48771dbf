package observe

import (
	"slices"

	"kilntrace/internal/base/timeline"
)

// Whether a tile is understood depends on other tiles, and on the taps of peers. While one of those is
// unreadable, a selection in the tile must name it, or else a complete answer could later become partial.

// undecided is the reason of an entry of reader.missing that marks a range whose diagnosis awaits coverage beyond
// Lookahead. No such entry leaves this package.
const undecided timeline.Reason = "undecided"

// awaitTile reports whether the host's tap has an unreadable part in tile. If so, it marks span as undecided.
func (r *reader) awaitTile(tile timeline.Tile, span timeline.Range) bool {
	pending := selectUnreadable(r.readPackets(tile).Missing)
	r.awaitCoverage(pending, span)
	return len(pending) > 0
}

// awaitCoverage records that the diagnosis of span depends on pending, which is unreadable.
func (r *reader) awaitCoverage(pending []timeline.Missing, span timeline.Range) {
	for _, absent := range pending {
		r.missing = append(r.missing, absent, timeline.Missing{Host: absent.Host, Range: span, Reason: undecided})
	}
}

// omitUndecided deletes the undecided entries of missing, for a result that leaves this package. The coverage that they await stays.
func omitUndecided(missing []timeline.Missing) []timeline.Missing {
	return slices.DeleteFunc(missing, func(entry timeline.Missing) bool { return entry.Reason == undecided })
}

// removeUndecided removes the undecided entries from r.missing, and returns the hosts of those that overlap tile.
func (r *reader) removeUndecided(tile timeline.Tile) (hosts []string) {
	r.missing = slices.DeleteFunc(r.missing, func(entry timeline.Missing) bool {
		if entry.Reason == undecided && entry.Overlaps(tile.Range()) {
			hosts = append(hosts, entry.Host)
		}
		return entry.Reason == undecided
	})
	return hosts
}

// takeAwaited returns the wire.Observation.Awaited of tile, and removes the undecided entries from r.missing. Other
// coverage beyond Lookahead changes only the recovered events.
func (r *reader) takeAwaited(tile timeline.Tile) []timeline.Missing {
	if !hasUnreadable(r.missing) {
		return nil
	}
	undecidedHosts := r.removeUndecided(tile)
	if r.isUncovered(tile) {
		return nil
	}
	if own := selectUnreadable(r.readPackets(tile).Missing); len(own) > 0 {
		return own // what else the tile awaits is known once it is whole
	}
	awaited := slices.DeleteFunc(selectUnreadable(r.missing), func(absent timeline.Missing) bool {
		// Earlier time can only show that a message is a retransmission. If that is selected, its run names the range.
		isOld := absent.Reason == timeline.Expired && absent.End < tile.Range().Start-r.model.Parameters.MaxActivation
		return isOld || absent.Start >= tile.Range().End+Lookahead && !slices.Contains(undecidedHosts, absent.Host)
	})
	return timeline.NormalizeMissing(awaited)
}
