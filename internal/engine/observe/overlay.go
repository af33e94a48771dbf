package observe

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/engine/link"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

// Fewer than minOrderedCount segments of a flow can be in order although a backward step has interleaved two periods.
const minOrderedCount = 32

const overlayCause = "its clock stepped back, so its capture holds two periods with the same times; " +
	"split the capture at the step, and shift one part with editcap -t"

// diagnoseOverlay returns the cause if a backward step of more than maxClockStep has given two periods the times of
// tile, or else "". The acknowledgement numbers that a host sends never decrease, except by a capture's reordering.
func (r *reader) diagnoseOverlay(tile timeline.Tile) string {
	if !link.IsOverlaid(r.readPackets(tile)) {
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
	first := tile - r.decoder.CountPauseTiles()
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
