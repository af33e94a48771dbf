package observe

import (
	"fmt"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/engine/link"
	"kilntrace/internal/engine/tapcheck"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

// A tap that loses packets misses some of each kind. One on the wrong interface, or behind a wrong filter, misses
// all of one kind, and so also those that no peer's tap can supply.

const (
	// absenceLookback is how far back the last captured packet of a kind is searched.
	absenceLookback = int64(16 * time.Second)
	// maxSubstituteCount limits the hosts that are tested for having taken over an address.
	maxSubstituteCount = 8
)

// hasPassedHost reports whether a segment of the peer's connection, with direction at the host, certainly passed the
// host's interface: the peer received it, or it was acknowledged.
func hasPassedHost(connection *flow.Connection, segment *flow.Segment, direction flow.Direction) bool {
	if segment.Length == 0 || direction == flow.Outbound {
		return segment.Length > 0
	}
	return link.IsAcknowledged(connection, segment)
}

// diagnoseAbsentTraffic returns the cause if the host's tap lacks a whole kind of the recovered segments, or "".
func (r *repair) diagnoseAbsentTraffic() string {
	drops := selectLocated(r.readPackets(r.tile).Drops)
	isCapturedKind := map[trafficKind]bool{}
	kinds := make([]trafficKind, len(r.recovered))
	var lossTimes []int64 // of kinds that the tap does capture
	for i := range r.recovered {
		segment := &r.recovered[i]
		kinds[i] = r.getTrafficKind(segment.peer, segment.Source.Flow, segment.Direction)
		isCaptured, found := isCapturedKind[kinds[i]]
		if !found {
			isCaptured = r.hasTrafficKindNear(kinds[i], r.tile)
			isCapturedKind[kinds[i]] = isCaptured
		}
		if isCaptured {
			lossTimes = append(lossTimes, segment.Time)
		}
	}
	var tested []trafficKind
	for i := range r.recovered {
		segment := &r.recovered[i]
		burst := newRangeAround(r.recovered[i].Time, burstRadius)
		if isCapturedKind[kinds[i]] || slices.Contains(tested, kinds[i]) || !r.tile.Range().Contains(segment.Time) ||
			slices.ContainsFunc(lossTimes, burst.Contains) || slices.ContainsFunc(drops, burst.Overlaps) ||
			!hasPassedHost(segment.Source, segment.getOriginal(), segment.Direction) {
			continue
		}
		tested = append(tested, kinds[i])
		if r.isAlwaysAbsent(kinds[i], r.isRepeatedlyMissed) {
			return r.describeAbsentKind(kinds[i])
		}
		if cause := r.diagnoseMovedAddress(segment); cause != "" {
			return cause
		}
	}
	return ""
}

// diagnoseOneWayTraffic returns the cause if the host's tap lacks a whole kind of TCP traffic that the acknowledgements
// of the opposite direction show, or "". That needs no peer, whose tap may have the same filter.
func (r *repair) diagnoseOneWayTraffic() string {
	connections := r.readPackets(r.tile).Connections
	var tested []trafficKind
	for i := range connections {
		connection := &connections[i]
		for _, direction := range directions {
			if len(connection.Segments[direction]) > 0 || connection.Flow.Transport != wire.TCP ||
				len(connection.Segments[direction.Reverse()]) == 0 {
				continue
			}
			kind := r.getTrafficKind(connection.Peer, connection.Flow, direction)
			if slices.Contains(tested, kind) || r.hasTrafficKindNear(kind, r.tile) {
				continue
			}
			tested = append(tested, kind)
			if r.isAlwaysAbsent(kind, r.isRepeatedlyAcknowledged) {
				return r.describeAbsentKind(kind)
			}
		}
	}
	return ""
}

// isRepeatedlyAcknowledged reports whether, since the host's tap last captured a packet of kind, the opposite direction
// has acknowledged new bytes of it in minSeparateLosses bursts.
func (r *repair) isRepeatedlyAcknowledged(kind trafficKind) bool {
	later := map[wire.Flow]*flow.Segment{}
	var times []int64
	for tile := r.tile + 1; tile >= r.tile-timeline.Tile(timeline.CountTiles(absenceLookback)) && !r.hasTrafficKind(kind, tile); tile-- {
		connections := r.readPackets(tile).Connections
		for i := range connections {
			connection := &connections[i]
			if connection.Peer != kind.peer || r.getTrafficKind(kind.peer, connection.Flow, kind.direction) != kind {
				continue
			}
			for j := range slices.Backward(connection.Segments[kind.direction.Reverse()]) {
				segment := &connection.Segments[kind.direction.Reverse()][j]
				if segment.Flags&(packet.ACK|packet.RST) != packet.ACK {
					continue
				}
				if next := later[connection.Flow]; next != nil && flow.Subtract(next.Acknowledgement, segment.Acknowledgement) > 1 {
					times = append(times, next.Time)
				}
				later[connection.Flow] = segment
			}
		}
		if countSeparateLosses(times) >= minSeparateLosses {
			return true
		}
		if tile < r.tile && r.endsSignSearch(tile) {
			break
		}
		if r.isUncovered(tile) { // it may hold the acknowledged bytes
			clear(later)
		}
	}
	return false
}

// isAlwaysAbsent reports whether the host's tap has missed packets of kind by isMissed, and holds none that clock skew
// could make their copies.
func (r *repair) isAlwaysAbsent(kind trafficKind, isMissed func(trafficKind) bool) bool {
	const radius = maxSkewTiles + 2
	for tile := r.tile - 2; tile >= r.tile-radius; tile-- {
		if r.hasTrafficKind(kind, tile) {
			return false
		}
	}
	if !isMissed(kind) {
		return false
	}
	isAbsent, coveredCount := r.isAbsentWithin(kind, radius) // only this waits for coverage
	if isAbsent && coveredCount <= 2*radius {
		// The copies may lie in absent coverage, as at the ends of a capture. A wrong tap then lacks them further away too.
		isAbsent, coveredCount = r.isAbsentWithin(kind, timeline.Tile(timeline.CountTiles(absenceLookback)))
	}
	return isAbsent && coveredCount > radius
}

// isAbsentWithin reports whether the tiles within radius of r.tile are final and lack kind, and counts the covered ones.
func (r *repair) isAbsentWithin(kind trafficKind, radius timeline.Tile) (isAbsent bool, coveredCount timeline.Tile) {
	for tile := r.tile - radius; tile <= r.tile+radius; tile++ {
		if r.hasTrafficKind(kind, tile) || r.awaitTile(tile, r.tile.Range()) {
			return false, 0
		}
		if !r.isUncovered(tile) {
			coveredCount++
		}
	}
	return true, coveredCount
}

// isRepeatedlyMissed reports whether the peer's tap shows packets of kind in minSeparateLosses bursts since the host's
// tap last captured one.
func (r *repair) isRepeatedlyMissed(kind trafficKind) bool {
	tap := r.getPeerTap(kind.peer)
	shift := tap.EstimateClock(r.tile).GetTileShift()
	var missedTimes []int64
	first, end := r.tile-1, r.tile+2
	for length := 1; first < end; length *= 4 {
		var tiles []peerTile
		for tile := first; tile < end; tile++ {
			tiles = append(tiles, peerTile{tap, tile - shift})
		}
		r.fetchExchanges(tiles)
		for _, next := range tiles {
			missedTimes = r.appendPassedTimes(missedTimes, tap.exchanges[next.tile], kind, int64(shift)*timeline.TileLength)
		}
		if countSeparateLosses(missedTimes) >= minSeparateLosses {
			return true
		}
		end = first
		for limit := max(first-timeline.Tile(4*length),
			r.tile-timeline.Tile(timeline.CountTiles(absenceLookback))); first > limit; first-- {
			if r.hasTrafficKind(kind, first-1) || r.hasTrafficKind(kind, first-2) || r.endsSignSearch(first-1) {
				break
			}
		}
	}
	return false
}

// appendPassedTimes appends the times, plus offset, of the segments of kind in a peer's exchange that passed the host
// while its tap was capturing.
func (r *reader) appendPassedTimes(times []int64, exchange *flow.Packets, kind trafficKind, offset int64) []int64 {
	for i := range exchange.Connections {
		connection := &exchange.Connections[i]
		if r.getTrafficKind(kind.peer, connection.Flow, kind.direction) != kind || r.isServiceAddress(connection.Flow.Destination) {
			continue
		}
		segments := connection.Segments[kind.direction.Reverse()]
		for j := range segments {
			time := segments[j].Time + offset
			isNew := len(times) == 0 || measureDistance(time, times[len(times)-1]) > burstRadius
			if isNew && hasPassedHost(connection, &segments[j], kind.direction) && r.isCovered(time) &&
				!slices.ContainsFunc(selectLocated(r.readPackets(timeline.TileAt(time)).Drops), newRangeAround(time, burstRadius).Overlaps) {
				times = append(times, time)
			}
		}
	}
	return times
}

// diagnoseMovedAddress returns the cause if the host's tap lacks the connection of segment from its SYN on, and the
// tap of a host that can stand in for it holds traffic that is not understood, or else "".
func (r *repair) diagnoseMovedAddress(segment *recoveredSegment) string {
	atPeer := segment.Source
	if !slices.ContainsFunc(atPeer.Segments[flow.Inbound], isOpening) &&
		!hasConnection(r.peers[segment.peer].ReadPackets(segment.GetPeerTile()-1), atPeer.Flow) &&
		atPeer.Flow.Transport == wire.TCP {
		return ""
	}
	var requests []ExchangeRequest
	for _, substitute := range r.listSubstitutes() {
		requests = append(requests, ExchangeRequest{Host: substitute, Peer: segment.peer, Tile: r.tile})
	}
	for i, exchange := range r.readExchanges(requests) {
		r.missing = append(r.missing, selectUnreadable(exchange.Missing)...)
		if slices.ContainsFunc(exchange.Missing, func(m timeline.Missing) bool {
			return tapcheck.NamesAddress(m.Detail, atPeer.Flow.Destination.Addr())
		}) {
			return fmt.Sprintf(
				"the traffic of its address %s is in the capture of %s; list that address under both hosts in deployment.yaml",
				atPeer.Flow.Destination.Addr(), r.model.Deployment.Hosts[requests[i].Host].Name)
		}
	}
	return ""
}

// listSubstitutes returns the captured standby hosts of the host's components, and the hosts of the other instances of
// their classes, unless there are more than maxSubstituteCount.
func (r *reader) listSubstitutes() (hosts []deployment.HostIndex) {
	site := r.model.Deployment
	for _, component := range site.ListHostComponents(r.host) {
		for _, instance := range site.ListClassComponents(site.Components[component].Class) {
			for _, host := range site.ListComponentHosts(instance) {
				if host != r.host && r.isCaptured(host) && !slices.Contains(hosts, host) {
					hosts = append(hosts, host)
				}
			}
			if len(hosts) > maxSubstituteCount {
				return nil
			}
		}
	}
	return hosts
}
