package observe

import (
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
)

// hostTap implements link.Tap for the host's own packets.
type hostTap struct {
	*reader
	center    timeline.Tile
	near      [3]*flow.Packets                      // the tiles around center, once they have been read
	fastParts map[*flow.Connection]*flow.Connection // the results of removeSlowCopies
}

func (t *hostTap) isNear(tile timeline.Tile) bool { return tile >= t.center-1 && tile <= t.center+1 }

// ReadPackets implements link.Tap.
func (t *hostTap) ReadPackets(tile timeline.Tile) *flow.Packets {
	if !t.isNear(tile) {
		return t.readPackets(tile)
	}
	cached := &t.near[tile-t.center+1]
	if *cached == nil {
		*cached = t.readPackets(tile)
	}
	return *cached
}

// ReadConnection implements link.Tap. Later tiles rarely have a stored summary, so it reads their packets.
func (t *hostTap) ReadConnection(tile timeline.Tile, tuple wire.Flow) (*flow.Connection, bool) {
	if tile < t.center-1 && t.excludesFlow(tile, tuple) {
		return &flow.EmptyConnection, true
	}
	packets := t.ReadPackets(tile)
	connection := packets.FindConnection(tuple)
	if connection.Flow.Transport == wire.RedundantUDP {
		if t.fastParts == nil {
			t.fastParts = map[*flow.Connection]*flow.Connection{}
		}
		if t.fastParts[connection] == nil {
			t.fastParts[connection] = t.removeSlowCopies(connection, tile)
		}
		connection = t.fastParts[connection]
	}
	return connection, t.err == nil && hasCoverage(packets)
}

// excludesFlow reports whether tile is covered, and has no connection with the outbound direction tuple.
func (r *reader) excludesFlow(tile timeline.Tile, tuple wire.Flow) bool {
	if tuple.Transport == wire.TCP {
		return r.excludesPorts(tile, flow.HashPorts(tuple))
	}
	return r.readCachedSummary(tile).ExcludesDatagrams(flow.HashPorts(tuple))
}

// hasCoverage reports whether the tap was capturing in any part of the tile of packets.
func hasCoverage(packets *flow.Packets) bool {
	var uncovered int64
	for _, missing := range packets.Missing {
		if missing.Reason != timeline.NotUnderstood {
			uncovered += missing.End - missing.Start
		}
	}
	return uncovered < timeline.TileLength
}
