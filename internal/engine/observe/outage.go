package observe

import (
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/decode"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

// A capture that stops for seconds, as on a paused mirror port, looks like an idle host until its connections resume
// with later sequence numbers.

const (
	// maxOutage is how far from a tile without frames the traffic before and after it is searched.
	maxOutage = int64(10 * time.Second)
	// minBusyPacketCount is the number of packets in two tiles after which silence is worth a search of later tiles.
	minBusyPacketCount = 20
	// maxOutageJump tells the bytes of an outage from the random first sequence number of a new connection.
	maxOutageJump = 1 << 26
)

const outageCause = "its capture has no frame here, although its connections resume with later sequence numbers; the capture was interrupted"

// outage is the range without frames around a tile, if the host was sending in it.
type outage struct{ span timeline.Range }

func (*outage) Size() int { return 0 }

// listOutages returns the parts of the neighbourhood of tile in which the host's capture was interrupted.
func (r *reader) listOutages(tile timeline.Tile) (missing []timeline.Missing) {
	for next := tile - 1; next <= tile+1; next++ {
		if own := r.readPackets(next); own.PacketCount > 0 || len(own.Missing)+len(own.Drops) > 0 {
			continue
		}
		if span := readStage(r, outageStage, next, findOutage).span; !span.IsEmpty() {
			missing = append(missing, timeline.Missing{Host: r.model.Deployment.Hosts[r.host].Name, Range: span, Reason: timeline.NotUnderstood, Detail: outageCause})
		}
	}
	return missing
}

// findOutage does not depend on the later coverage that it lacks: an idle host must not wait for it.
func findOutage(r *reader, tile timeline.Tile) *outage {
	defer func() { r.missing = nil }()
	before, found := r.findFrames(tile, -1)
	if !found || r.readPackets(before).PacketCount+r.readPackets(before-1).PacketCount < minBusyPacketCount {
		return &outage{}
	}
	after, found := r.findFrames(tile, 1)
	if !found {
		return &outage{}
	}
	span := timeline.Range{Start: before.Range().Start, End: after.Range().End}
	var skippedSize, sentSize int // by the connections that resume: in the silence, and in the two tiles before it
	for _, connection := range r.readPackets(before).Connections {
		span.Start = max(span.Start, measureConnection(&connection).End)
	}
	for next := after + 1; next >= after; next-- {
		for _, resumed := range r.readPackets(next).Connections {
			if first := findFirstSegment(&resumed); first != nil {
				span.End = min(span.End, first.Time)
			}
			earlier := r.readPackets(before).FindConnection(resumed.Flow)
			isFirst := next == after || !hasConnection(r.readPackets(after), resumed.Flow)
			if jump, found := measureSequenceJump(earlier, &resumed); found && isFirst && jump < maxOutageJump {
				skippedSize += max(jump-1, 0) // one sequence number alone is a FIN
				sentSize += countSentBytes(earlier) + countSentBytes(r.readPackets(before-1).FindConnection(resumed.Flow))
			}
		}
	}
	// A loss burst next to a pause or a clock step skips far fewer bytes than half a tile has.
	if skippedSize == 0 || 4*skippedSize < sentSize {
		return &outage{}
	}
	return &outage{span}
}

// findFrames returns the nearest tile with frames in the direction of step, unless maxOutage or absent coverage comes first.
func (r *reader) findFrames(tile, step timeline.Tile) (nearest timeline.Tile, found bool) {
	for range timeline.CountTiles(maxOutage) {
		tile += step
		if own := r.readPackets(tile); own.PacketCount > 0 || len(own.Missing) > 0 || r.err != nil {
			return tile, own.PacketCount > 0 && len(own.Missing) == 0
		}
	}
	return tile, false
}

func countSentBytes(connection *decode.Connection) (size int) {
	for _, segment := range connection.Segments[decode.Outbound] {
		size += int(segment.Length)
	}
	return size
}

func isOpening(segment decode.Segment) bool { return segment.Flags&packet.SYN != 0 }
func isClosing(segment decode.Segment) bool { return segment.Flags&(packet.FIN|packet.RST) != 0 }

// measureSequenceJump returns the number of bytes that the host sent between two parts of a TCP connection and that
// neither holds. After a network outage the connection resumes with a retransmission, so it is not positive.
func measureSequenceJump(earlier, later *decode.Connection) (jump int, found bool) {
	sent, resumed := earlier.Segments[decode.Outbound], later.Segments[decode.Outbound]
	if later.Flow.Transport != wire.TCP || len(sent) == 0 || len(resumed) == 0 || slices.ContainsFunc(resumed, isOpening) || slices.ContainsFunc(sent, isClosing) {
		return 0, false
	}
	bounds, next := measureSequences(sent), measureSequences(resumed)
	return decode.Subtract(next.base+uint32(next.low), bounds.base+uint32(bounds.high)), true
}
