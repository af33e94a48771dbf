package observe

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/packets/packet"
)

// listUnreadable returns the unreadable coverage among the tiles of the peer that have been read.
func (p *peerTap) listUnreadable() []timeline.Missing {
	missing := slices.Clone(p.clockMissing)
	for _, exchange := range p.exchanges { // the reader normalizes the result
		missing = append(missing, selectUnreadable(exchange.Missing)...)
	}
	return missing
}

// recordMissing records the unreadable coverage of the peer on which the repair depends. While the agent of the peer can still deliver
// and the host's tap confirms all their flows, that is only the coverage around losses, the ranges in which the tap missed anything.
// The peer's other packets do not widen that, since a complete answer would become partial when they arrive.
func (p *peerTap) recordMissing(losses []timeline.Range) {
	missing := p.listUnreadable()
	if len(missing) == 0 {
		return
	}
	if slices.ContainsFunc(missing, func(m timeline.Missing) bool { return !m.IsTransient() }) || !p.confirmsFlows() {
		losses = []timeline.Range{p.tile.Range()}
	}
	var nearby []timeline.Missing
	for _, span := range losses {
		nearby = appendClipped(nearby, missing, span.Widen(assumedSkew))
	}
	p.unrecovered = append(p.unrecovered, nearby...)
	clock := p.EstimateClock(p.tile)
	mayLieElsewhere := measureDistance(clock.GetOffset(), 0) > assumedSkew || len(nearby) == 0 && (clock == nil || len(p.clockMissing) > 0)
	if len(p.missed) > 0 || len(losses) > 0 && mayLieElsewhere {
		p.recoveryMissing = append(p.recoveryMissing, missing...)
	}
}

// confirmsFlows reports whether the host has flows with the peer, and each one that was open in its recent past has packets of both
// directions in the tiles before and after the repaired one. A packet that the tap misses on one of them then leaves a hole.
func (p *peerTap) confirmsFlows() bool {
	isConfirmed := map[packet.PortHash]bool{}
	for tile := p.tile - 1; tile <= p.tile+1; tile++ {
		for _, connection := range p.readPackets(tile).SelectPeer(p.peer).Connections {
			parts := p.readLocalConnections(connection.Flow, p.tile)
			for _, direction := range directions {
				if len(parts[0].Segments[direction]) == 0 || len(parts[2].Segments[direction]) == 0 {
					return false
				}
			}
			isConfirmed[flow.HashPorts(connection.Flow)] = true
		}
	}
	if len(isConfirmed) == 0 {
		return false
	}
	for _, connection := range p.iterateTraffic(p.peer, p.tile-1) {
		if isConfirmed[connection.Ports] = isConfirmed[connection.Ports] || connection.State&flow.StateClosed != 0; !isConfirmed[connection.Ports] {
			return false
		}
	}
	return true
}
