package observe

import (
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/decode"
	"kilntrace/internal/model/wire"
)

// A capture filter that keeps only packets with payload hides refused and aborted connections. It shows where a
// connection becomes idle, since a TCP stack then has to acknowledge the last payload in a segment of its own.
// Captures that a program generates from spans or logs lack those segments too, but hide nothing. They have no TCP options.

const (
	// delayedAckTimeout is the longest time for which TCP may delay an acknowledgement.
	delayedAckTimeout = int64(500 * time.Millisecond)
	// controlLookback is how far back a TCP segment without payload is searched.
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
	idleEnds := map[wire.Flow]int64{} // the time of the first segment in the later tiles
	var idleStarts []int64
	for earlier := tile; earlier > tile-timeline.Tile(timeline.CountTiles(controlLookback)); earlier-- {
		packets := r.readCapturedPackets(earlier)
		if len(packets.Missing)+len(packets.Drops) > 0 || hasControlSegment(packets) {
			return ""
		}
		for i := range packets.Connections {
			connection := &packets.Connections[i]
			if connection.Flow.Transport != wire.TCP || findFirstSegment(connection) == nil {
				continue
			}
			idleEnd, found := idleEnds[connection.Flow]
			if !found {
				idleEnd = tile.Range().End
			}
			// Without an inbound segment the peer may be unreachable, and then no acknowledgement is due.
			span := measureConnection(connection)
			if len(connection.Segments[decode.Inbound]) > 0 && idleEnd-span.End > delayedAckTimeout {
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

// hasControlSegment reports whether packets has a TCP segment without payload.
func hasControlSegment(packets *decode.Packets) bool {
	isEmpty := func(segment decode.Segment) bool { return segment.Length == 0 }
	for i := range packets.Connections {
		connection := &packets.Connections[i]
		if connection.Flow.Transport == wire.TCP &&
			(slices.ContainsFunc(connection.Segments[decode.Inbound], isEmpty) ||
				slices.ContainsFunc(connection.Segments[decode.Outbound], isEmpty)) {
			return true
		}
	}
	return false
}
