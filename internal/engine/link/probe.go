package link

import (
	"slices"

	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/packets/packet"
)

// An idle TCP connection repeats its keep-alive and window probes, and their acknowledgements, with equal numbers. Two taps can each
// hold one of such a series, a multiple of its period apart, so that none measures a clock.

// mayBeProbe reports whether segment has the form of a probe or of its acknowledgement. A write of one byte would have PSH.
func mayBeProbe(segment *flow.Segment) bool {
	return segment.Length <= 1 && segment.Flags&(controlFlags|packet.PSH|packet.ACK) == packet.ACK
}

// mayBePeriodic reports whether a packet of direction can be one of such a series. It is the segment own of ownTiles, and the segment
// copied of peerTiles. Both are in time order, and direction is relative to ownTiles.
func mayBePeriodic(ownTiles []*flow.Connection, own *flow.Segment, peerTiles []*flow.Connection, copied *flow.Segment, direction flow.Direction) bool {
	if !mayBeProbe(own) {
		return false
	}
	return own.Length > 0 || isInProbeExchange(ownTiles, direction, own) || isInProbeExchange(peerTiles, direction.Reverse(), copied) ||
		!hasReverse(ownTiles, direction) && !hasReverse(peerTiles, direction.Reverse())
}

// isInProbeExchange reports whether segment, of direction in connections, and the packet before or after it are a probe and its
// acknowledgement. A probe has one byte, or repeats the last acknowledged sequence number.
func isInProbeExchange(connections []*flow.Connection, direction flow.Direction, segment *flow.Segment) bool {
	isExchange := func(probe, answer *flow.Segment) bool {
		return probe != nil && answer != nil && mayBeProbe(probe) && mayBeProbe(answer) && (probe.Length > 0 || answer.Acknowledgement == probe.Sequence+1)
	}
	previous, next := findAdjacent(connections, direction.Reverse(), segment.Time)
	if isExchange(previous, segment) {
		return true
	} else if !isExchange(segment, next) {
		return false
	}
	_, following := findAdjacent(connections, direction, segment.Time)
	return following == nil || !following.HasContent() || following.Time > next.Time // otherwise next acknowledges a FIN
}

// findAdjacent returns the last segment of direction in connections up to time, and the first one after it. Each may be nil.
func findAdjacent(connections []*flow.Connection, direction flow.Direction, time int64) (previous, next *flow.Segment) {
	for _, connection := range connections {
		segments := connection.Segments[direction]
		count := flow.CountSegmentsBefore(segments, time+1)
		if count > 0 {
			previous = &segments[count-1]
		}
		if count < len(segments) {
			return previous, &segments[count]
		}
	}
	return previous, nil
}

// HasOnlyProbes reports whether each packet that packets has with peer can be a probe or its acknowledgement.
func HasOnlyProbes(packets *flow.Packets, peer deployment.HostIndex) bool {
	for connection := range packets.IterateConnections(peer) {
		tiles := []*flow.Connection{connection}
		for direction, segment := range connection.IterateSegments() {
			if !mayBeProbe(segment) || !isInProbeExchange(tiles, direction, segment) && hasReverse(tiles, direction) {
				return false
			}
		}
	}
	return true
}

// hasReverse reports whether connections have a segment in the reverse of direction.
func hasReverse(connections []*flow.Connection, direction flow.Direction) bool {
	return slices.ContainsFunc(connections, func(c *flow.Connection) bool { return len(c.Segments[direction.Reverse()]) > 0 })
}
