package observe

import (
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

// A capture filter that keeps only packets with payload hides refused and aborted connections. It shows where a
// connection becomes idle, since a TCP stack then has to acknowledge the last payload in a segment of its own.
// Captures that a program generates from spans or logs lack those segments too, but hide nothing. They have no TCP options.

const (
	// delayedAckTimeout is the longest time for which TCP may delay an acknowledgement.
	delayedAckTimeout = int64(500 * time.Millisecond)
	// controlLookback is the covered time in which a busy host searches a TCP segment without payload.
	controlLookback = int64(4 * time.Second)
	// minAbsentAcknowledgementCount is the number of separate bursts of absent acknowledgements that tap loss does not explain.
	minAbsentAcknowledgementCount = 5
)

const controlFilterCause = "its capture has no TCP packet without payload, so it hides refused and aborted connections; " +
	"use a capture filter that also keeps SYN, FIN, RST and ACK packets"

// diagnoseControlFilter returns the cause if the host's tap lacks minAbsentAcknowledgementCount acknowledgements since
// its last TCP segment without payload, or "". It reads no tile after tile.
func (r *reader) diagnoseControlFilter(tile timeline.Tile) string {
	if !r.readCapturedPackets(tile).HasTCPOptions {
		return ""
	}
	if cause := r.diagnoseAbsentHandshakes(tile); cause != "" {
		return cause
	}
	idleEnds := map[wire.Flow]int64{} // the time of the first segment in the later tiles
	var idleStarts []int64
	coveredEnd, coveredCount, isQuiet := tile.Range().End, 0, newRepair(r, tile).isQuiet()
	for earlier := tile; earlier > tile-timeline.Tile(timeline.CountTiles(sparseLookback)) &&
		(isQuiet || coveredCount < timeline.CountTiles(controlLookback)); earlier-- {
		packets := r.readCapturedPackets(earlier)
		if hasUnreadable(packets.Missing) || len(selectLocated(packets.Drops)) > 0 || hasControlSegment(packets) || r.err != nil {
			return ""
		}
		if len(packets.Missing) > 0 { // the time before it counts, but it may hold any acknowledgement
			clear(idleEnds)
			coveredEnd = earlier.Range().Start
			continue
		}
		coveredCount++
		for i := range packets.Connections {
			connection := &packets.Connections[i]
			if connection.Flow.Transport != wire.TCP || connection.FindFirstSegment() == nil {
				continue
			}
			idleEnd, found := idleEnds[connection.Flow]
			if !found {
				idleEnd = coveredEnd
			}
			// Without an inbound segment the peer may be unreachable, and then no acknowledgement is due.
			span := measureConnection(connection)
			if len(connection.Segments[flow.Inbound]) > 0 && idleEnd-span.End > delayedAckTimeout {
				idleStarts = append(idleStarts, span.End)
			}
			idleEnds[connection.Flow] = span.Start
		}
		if countSeparateLosses(idleStarts) >= minAbsentAcknowledgementCount {
			return controlFilterCause
		}
	}
	return ""
}

const (
	handshakeFilterCause = "its capture has no SYN although connections start, so it hides refused and aborted connections; " +
		"use a capture filter that also keeps SYN, FIN, RST and ACK packets"
	// A connection counts as new if it has had no packet for maxPoolIdleTime, or since the start of coverage that is at
	// least newConnectionLookback long. One in a pool is usually closed or probed within maxPoolIdleTime.
	newConnectionLookback = int64(10 * time.Second)
	maxPoolIdleTime       = int64(128 * time.Second)
)

// diagnoseAbsentHandshakes returns the cause if connections start without a SYN in a way that tap loss does not explain,
// or "": one does in a tap without any empty segment, or minAbsentAcknowledgementCount short ones do one after another.
func (r *reader) diagnoseAbsentHandshakes(tile timeline.Tile) string {
	own := r.readCapturedPackets(tile)
	isPayloadOnly := !hasControlSegment(own)
	if !isPayloadOnly && !slices.ContainsFunc(own.Connections, hasFIN) {
		return ""
	}
	type candidate struct {
		connection *flow.Connection
		tile       timeline.Tile
	}
	var closed []candidate
	segmentCount := 0
	for earlier := tile; earlier > tile-timeline.Tile(timeline.CountTiles(controlLookback)); earlier-- {
		packets := r.readCapturedPackets(earlier)
		if len(packets.Missing)+len(selectLocated(packets.Drops)) > 0 || isPayloadOnly && hasControlSegment(packets) {
			return ""
		}
		for i := range packets.Connections {
			connection := &packets.Connections[i]
			if hasFlags(connection, packet.SYN) {
				return ""
			} else if hasFIN(*connection) {
				closed = append(closed, candidate{connection, earlier})
			}
			if connection.Flow.Transport == wire.TCP {
				segmentCount += len(connection.Segments[flow.Inbound])
			}
		}
	}
	for i := 0; isPayloadOnly && segmentCount >= minBusyPacketCount && i < len(own.Connections); i++ {
		if r.isNewConnection(&own.Connections[i], tile) {
			return controlFilterCause
		}
	}
	var startTimes []int64
	for _, next := range closed {
		if len(closed) >= minAbsentAcknowledgementCount && mayFollowHandshake(next.connection) && r.isNewConnection(next.connection, next.tile) {
			startTimes = append(startTimes, measureConnection(next.connection).Start)
		}
		if countSeparateLosses(startTimes) >= minAbsentAcknowledgementCount {
			return handshakeFilterCause
		}
	}
	return ""
}

// hasFlags reports whether a segment of connection has one of flags, which are among SYN, FIN and RST.
func hasFlags(connection *flow.Connection, flags packet.Flags) bool {
	return connection.GetControlFlags()&flags != 0
}

func hasFIN(connection flow.Connection) bool { return hasFlags(&connection, packet.FIN) }

// mayFollowHandshake reports whether connection can start right after a SYN-ACK that a filter has dropped. A filter that keeps
// its other empty acknowledgements also keeps the last one of the handshake, whereas an idle connection resumes with payload.
func mayFollowHandshake(connection *flow.Connection) bool {
	isEmptyAcknowledgement := func(segment flow.Segment) bool {
		return segment.Length == 0 && segment.Flags&(packet.FIN|packet.RST) == 0
	}
	return isEmptyAcknowledgement(*connection.FindFirstSegment()) ||
		!slices.ContainsFunc(connection.Segments[flow.Inbound], isEmptyAcknowledgement) &&
			!slices.ContainsFunc(connection.Segments[flow.Outbound], isEmptyAcknowledgement)
}

// isNewConnection reports whether connection, which is of tile, has payload in both directions, and no packet in the covered
// time before tile, which must last newConnectionLookback and is searched up to maxPoolIdleTime.
func (r *reader) isNewConnection(connection *flow.Connection, tile timeline.Tile) bool {
	if connection.Flow.Transport != wire.TCP || !hasPayload(connection.Segments[flow.Inbound]) || !hasPayload(connection.Segments[flow.Outbound]) {
		return false
	}
	scan := connectionScan{reader: r, flow: connection.Flow}
	for earlier := tile - 1; earlier >= tile-timeline.Tile(timeline.CountTiles(maxPoolIdleTime)) && r.err == nil; earlier-- {
		if !scan.mayHoldConnection(earlier) {
			continue
		}
		if packets := r.readCapturedPackets(earlier); hasConnection(packets, connection.Flow) {
			return false
		} else if len(packets.Missing) > 0 {
			return earlier < tile-timeline.Tile(timeline.CountTiles(newConnectionLookback))
		}
	}
	return true
}

// hasControlSegment reports whether packets has a TCP segment without payload.
func hasControlSegment(packets *flow.Packets) bool {
	isEmpty := func(segment flow.Segment) bool { return segment.Length == 0 }
	for i := range packets.Connections {
		connection := &packets.Connections[i]
		if connection.Flow.Transport == wire.TCP &&
			(slices.ContainsFunc(connection.Segments[flow.Inbound], isEmpty) ||
				slices.ContainsFunc(connection.Segments[flow.Outbound], isEmpty)) {
			return true
		}
	}
	return false
}
