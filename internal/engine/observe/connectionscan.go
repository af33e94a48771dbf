package observe

import (
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
)

// connectionScan follows the connection of a call or a reply, for the payload of the opposite direction.
type connectionScan struct {
	*reader
	flow      wire.Flow // outbound
	direction flow.Direction
}

func (r *reader) newConnectionScan(event *wire.Event) connectionScan {
	scan := connectionScan{reader: r, flow: getOutboundFlow(event.ID.Flow, event.Outbound), direction: flow.Outbound}
	if event.Outbound {
		scan.direction = flow.Inbound
	}
	return scan
}

// mayHoldConnection reports whether tile lacks coverage, or has a connection with the same hash of its ports.
func (s connectionScan) mayHoldConnection(tile timeline.Tile) bool {
	return !s.excludesFlow(tile, s.flow)
}

// measureActivity returns the range of the packets that show the sequence numbers of s.direction. On TCP, acknowledgements do.
func (s connectionScan) measureActivity(packets *flow.Packets) timeline.Range {
	connection := packets.FindConnection(s.flow)
	if s.flow.Transport == wire.TCP {
		return measureConnection(connection)
	}
	return measureSegments(connection.Segments[s.direction])
}

// showsSequence reports whether connection has a packet that measureActivity counts.
func (s connectionScan) showsSequence(connection *flow.Connection) bool {
	return len(connection.Segments[s.direction]) > 0 || s.flow.Transport == wire.TCP && connection.CountSegments() > 0
}

func (s connectionScan) isActive(packets *flow.Packets) bool {
	return s.showsSequence(packets.FindConnection(s.flow))
}

// findPreviousTile returns the latest tile from first to last in which the host's tap holds the connection. It finds none
// before absent coverage.
func (s connectionScan) findPreviousTile(first, last timeline.Tile) (tile timeline.Tile, found bool) {
	for tile = last; tile >= first && s.err == nil; tile-- {
		if !s.mayHoldConnection(tile) {
			continue
		}
		if own := s.readPackets(tile); s.isActive(own) || len(own.Missing) > 0 {
			return tile, s.isActive(own)
		}
	}
	return tile, false
}
