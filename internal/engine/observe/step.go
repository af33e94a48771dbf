package observe

import (
	"slices"
	"sort"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

// Below minTrustedPacketRate packets per second, the few segments that a step has shifted may all lie in a burst by chance.
const minTrustedPacketRate = 400

// Fewer than minOrderedCount segments of a flow can be in order although a backward step has interleaved two periods.
const minOrderedCount = 32

// discardTimeShifted removes the recovered segments that only seem missed, because a step of one of the two
// clocks has put the host's copies beyond the compared tiles. The times of the other segments from that peer
// are then unreliable, so it removes those too. bursts are ranges in which the tap is known to have missed packets.
func (r *repair) discardTimeShifted(bursts []timeline.Range) {
	first, last := r.findCopyRange(bursts)
	if first == last {
		return
	}
	type peerFlow struct {
		connection *flow.Connection
		direction  flow.Direction
	}
	segmentsByFlow := map[peerFlow][]*recoveredSegment{}
	for i := range r.recovered {
		flow := peerFlow{r.recovered[i].source.connection, r.recovered[i].source.direction}
		segmentsByFlow[flow] = append(segmentsByFlow[flow], &r.recovered[i])
	}
	isTimeShifted := map[deployment.HostIndex]bool{}
	for tile := last; tile >= first; tile-- {
		own := r.readPackets(tile)
		for flow, segments := range segmentsByFlow {
			bounds := measureSequences(flow.connection.Segments[flow.direction.Reverse()])
			r.localIndex.indexSegments(bounds, flow.direction, own.FindConnection(flow.connection.Flow.Reverse()))
			for _, segment := range segments {
				_, count := r.localIndex.findCopies(flow.connection, segment.source.Segment)
				if count > 0 && segment.Length > 0 && (!segment.isRepeated || tile < segment.comparedTile-1) &&
					r.localIndex.containsPayload(flow.connection, segment.source.Segment) {
					isTimeShifted[segment.peer] = true
				}
			}
		}
	}
	r.recovered = slices.DeleteFunc(r.recovered, func(segment recoveredSegment) bool { return isTimeShifted[segment.peer] })
}

// findCopyRange returns the tiles in which the host's tap may hold copies of the recovered segments, or twice
// r.tile. Reading later tiles delays the result by wire.MaxSkew, so a segment after which its flow merely does not
// continue is trusted if it lies in one of bursts, or near a segment that the tap has certainly missed.
func (r *repair) findCopyRange(bursts []timeline.Range) (first, last timeline.Tile) {
	first, last = r.tile, r.tile
	// A long range says little about the time of its loss.
	bursts = slices.DeleteFunc(slices.Clone(bursts), func(burst timeline.Range) bool { return burst.End-burst.Start > 2*burstRadius })
	radius := maxSkewTiles + 1
	if len(r.recovered) > 0 && (r.isOverlaid(r.tile) || r.isOverlaid(r.tile-1)) {
		first = r.tile - radius
	}
	var unfollowedTimes []int64
	for i := range r.recovered {
		segment := &r.recovered[i]
		if segment.Length == 0 {
			continue
		}
		position := r.locateInFlow(segment)
		if position.isOutOfOrder {
			return r.tile - radius, r.tile + radius
		}
		if !position.isPreceded || position.segmentCount < minOrderedCount && !r.hasLaterAnchor(segment) {
			first = r.tile - radius
		}
		if segment.comparedTile != r.tile {
			first, last = min(first, r.tile-1), r.tile+1
		}
		if position.isFollowed {
			bursts = append(bursts, newRangeAround(segment.Time, burstRadius))
		} else {
			unfollowedTimes = append(unfollowedTimes, segment.Time)
		}
	}
	for _, time := range unfollowedTimes {
		if r.getPacketRate() < minTrustedPacketRate ||
			!slices.ContainsFunc(bursts, func(burst timeline.Range) bool { return burst.Contains(time) }) {
			return r.tile - radius, r.tile + radius
		}
	}
	return first, last
}

// hasLaterAnchor reports whether both taps hold a later packet of the peer's tile of segment at the same offset, so that
// no clock has stepped before it.
func (r *repair) hasLaterAnchor(segment *recoveredSegment) bool {
	return slices.ContainsFunc(r.peers[segment.peer].compareTile(segment.peerTile).anchors, func(other anchor) bool {
		return other.peerTime > segment.PeerTime && measureDistance(other.offset, segment.Time-segment.PeerTime) < assumedSkew
	})
}

// isOverlaid reports whether an acknowledgement or datagram number that the host sent in tile is lower than the
// one before it, as happens where a backward step of its clock has given two periods the same times.
func (r *reader) isOverlaid(tile timeline.Tile) bool {
	for _, connection := range r.readPackets(tile).Connections {
		sent := connection.Segments[flow.Outbound]
		for i := 1; i < len(sent); i++ {
			previous, next := &sent[i-1], &sent[i]
			if previous.Flags&next.Flags&packet.ACK != 0 && !next.Acknowledges(previous.Acknowledgement) ||
				connection.Flow.Transport != wire.TCP && flow.Subtract(next.Sequence, previous.Sequence) < 0 {
				return true
			}
		}
	}
	return false
}

const overlayCause = "its clock stepped back, so its capture holds two periods with the same times; " +
	"split the capture at the step, and shift one part with editcap -t"

// diagnoseOverlay returns the cause if a backward step of more than maxClockStep has given two periods the times of
// tile, or else "". The acknowledgement numbers that a host sends never decrease, except by a capture's reordering.
func (r *reader) diagnoseOverlay(tile timeline.Tile) string {
	if !r.isOverlaid(tile) {
		return ""
	}
	for _, connection := range r.readPackets(tile).Connections {
		var sent []flow.Segment
		for _, part := range r.readLocalConnections(connection.Flow, tile) {
			sent = append(sent, part.Segments[flow.Outbound]...)
		}
		isOtherConnection := func(segment flow.Segment) bool { return isOpening(segment) || !segment.SharesNetwork(&sent[0]) }
		if slices.ContainsFunc(sent, isOtherConnection) || countLateSegments(sent, connection.Flow.Transport) < minSeparateLosses {
			continue
		}
		if connection.Flow.Transport == wire.TCP || r.hasLateNewDatagrams(connection.Flow, tile) {
			return overlayCause
		}
	}
	return ""
}

// maxResendDelay is how far back the first transmission of a datagram that its sender repeats unchanged is searched,
// unless the longest activation is longer.
const maxResendDelay = int64(16 * time.Second)

// hasLateNewDatagrams reports whether the datagrams of flow around tile fall back minSeparateLosses times without those
// that repeat one of an earlier tile, or that precede every datagram of the searched time. The period before a step
// continues those, so only a repetition of an older datagram precedes them, unless the sequence numbers can have wrapped.
func (r *reader) hasLateNewDatagrams(tuple wire.Flow, tile timeline.Tile) bool {
	var sent []flow.Segment
	var payloads []string // of sent
	for _, part := range r.readLocalConnections(tuple, tile) {
		for _, datagram := range part.Segments[flow.Outbound] {
			sent, payloads = append(sent, datagram), append(payloads, string(part.GetPayload(&datagram)))
		}
	}
	first := tile - timeline.Tile(timeline.CountTiles(max(maxResendDelay, r.model.Parameters.MaxActivation)))
	var earlierSequences []uint32
	usedSpace, oldestTile := uint64(0), tile // of earlierSequences
	for earlier := tile - 2; earlier >= first && !r.isUncovered(earlier); earlier-- {
		part, isSentEarlier := r.readPackets(earlier).FindConnection(tuple), map[string]bool{}
		for _, datagram := range part.Segments[flow.Outbound] {
			isSentEarlier[string(part.GetPayload(&datagram))] = true
			earlierSequences = append(earlierSequences, datagram.Sequence)
			usedSpace, oldestTile = usedSpace+uint64(part.SequenceUnit), earlier
		}
		keptCount := 0
		for index, payload := range payloads {
			if !isSentEarlier[payload] {
				sent[keptCount], payloads[keptCount] = sent[index], payload
				keptCount++
			}
		}
		sent, payloads = sent[:keptCount], payloads[:keptCount]
		if countLateSegments(sent, tuple.Transport) < minSeparateLosses {
			return false
		}
	}
	const maxUsedSpace = 1 << 30 // a quarter of the sequence numbers
	if usedSpace < maxUsedSpace && oldestTile < first+(tile-first)/2 {
		sent = slices.DeleteFunc(sent, func(datagram flow.Segment) bool {
			return !slices.ContainsFunc(earlierSequences, func(earlier uint32) bool { return flow.Subtract(earlier, datagram.Sequence) <= 0 })
		})
	}
	return countLateSegments(sent, tuple.Transport) >= minSeparateLosses
}

// countLateSegments returns how often sent, one flow in time order, falls back behind a segment whose time is over
// maxClockStep earlier. A restart does so once, and copies do not count.
func countLateSegments(sent []flow.Segment, transport wire.Transport) (count int) {
	getProgress := func(segment *flow.Segment) uint32 {
		if transport == wire.TCP {
			return segment.Acknowledgement
		}
		return segment.Sequence
	}
	isSeen := map[[2]uint32]bool{}
	for i, earlier := 0, 0; i < len(sent); i++ {
		key := [2]uint32{sent[i].Sequence, sent[i].Acknowledgement}
		isCopy := isSeen[key]
		isSeen[key] = true
		for sent[earlier].Time < sent[i].Time-maxClockStep {
			earlier++
		}
		isAhead := func(other flow.Segment) bool {
			return flow.Subtract(getProgress(&other), getProgress(&sent[i])) > 0
		}
		if i > 0 && !isCopy && sent[i].Flags&packet.RST == 0 && isAhead(sent[i-1]) &&
			slices.ContainsFunc(sent[max(0, earlier-minOrderedCount):earlier], isAhead) {
			count++
		}
	}
	return count
}

// flowPosition relates a recovered segment to the host's own segments of its flow in the repaired tile and
// the two adjacent ones.
type flowPosition struct {
	segmentCount int
	isPreceded   bool // by a lower sequence number, which rules out a copy in an earlier tile
	isFollowed   bool // by a higher one or by its acknowledgement, which rules out a copy in a later tile
	isOutOfOrder bool // a higher one comes clearly earlier, or the next one that comes clearly later is lower
}

func (r *repair) locateInFlow(recovered *recoveredSegment) (position flowPosition) {
	var before, after *flow.Segment
	span := newRangeAround(recovered.Time, burstRadius)
	direction := recovered.source.direction
	for _, connection := range r.readLocalConnections(recovered.source.connection.Flow.Reverse(), r.tile) {
		reverse := connection.Segments[direction.Reverse()]
		if len(reverse) > 0 && reverse[len(reverse)-1].Acknowledges(recovered.GetEnd()) {
			position.isFollowed = true
		}
		segments := connection.Segments[direction]
		if len(segments) == 0 {
			continue
		}
		position.segmentCount += len(segments)
		position.isPreceded = position.isPreceded || flow.Subtract(segments[0].Sequence, recovered.Sequence) <= 0
		position.isFollowed = position.isFollowed || flow.Subtract(segments[len(segments)-1].Sequence, recovered.Sequence) > 0
		if index := countSegmentsBefore(segments, span.Start); index > 0 {
			before = &segments[index-1]
		}
		if index := countSegmentsBefore(segments, span.End); index < len(segments) && after == nil {
			after = &segments[index]
		}
	}
	position.isOutOfOrder = before != nil && flow.Subtract(before.Sequence, recovered.Sequence) > 0 ||
		after != nil && flow.Subtract(after.Sequence, recovered.Sequence) < 0
	return position
}

func countSegmentsBefore(segments []flow.Segment, time int64) int {
	return sort.Search(len(segments), func(i int) bool { return segments[i].Time >= time })
}
