package observe

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/decode"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/engine/link"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

const (
	burstRadius = link.BurstRadius
	assumedSkew = link.AssumedSkew
	// maxAcknowledgementDelay is how long before a delayed ACK the bytes that it acknowledges are searched.
	maxAcknowledgementDelay = int64(50 * time.Millisecond)
	// Below quietPacketRate packets per second, the diagnoses of a tap read more of its past.
	quietPacketRate = 1000
)

// repairedPackets holds the packets of the host's tap and those that only a peer's tap captured.
type repairedPackets struct {
	// merged is nil without a recovered packet. The host's own packets are not kept alive then, and are otherwise charged again.
	merged    *flow.Packets
	lossTimes []int64 // sorted times of the packets in and near the tile that the tap is known to have missed
	// doubtTimes holds those of the datagrams that either the tap or the network has lost.
	doubtTimes   []int64
	changedFlows []wire.Flow // the outbound flows of the connections with a recovered packet
	// contextFlows holds those of them whose captured messages may differ from the ones that the own packets give.
	contextFlows []wire.Flow
	// clockOffsets holds by how much the host's clock is ahead of each peer's whose packets were compared. The others are near.
	clockOffsets    map[deployment.HostIndex]int64
	recoveryMissing []timeline.Missing // as in reader, for this tile alone
	replacedSize    int                // of the host's own connections that merged replaces, whose storage it shares
}

func (p *repairedPackets) Size() int {
	if p.merged == nil {
		return 0
	}
	return p.merged.Size() + p.replacedSize
}

// recoveredSegment is a segment that only the tap of peer holds.
type recoveredSegment struct {
	link.Segment
	peer deployment.HostIndex
}

// getOriginal returns s as the peer's tap holds it.
func (s *recoveredSegment) getOriginal() *flow.Segment {
	original := s.RecoveredSegment.Segment
	original.Time = s.PeerTime
	return &original
}

// repair joins one tile of the host's tap with the taps of its peers.
type repair struct {
	*reader
	tile  timeline.Tile
	own   hostTap
	peers map[deployment.HostIndex]*peerTap
	// agreedRuns holds the runs, in tile and the adjacent ones, of the peers whose packets need no comparison.
	agreedRuns []peerRuns
	recovered  []recoveredSegment // those within burstRadius of tile, by time
}

func (r *reader) readRepaired(tile timeline.Tile) *repairedPackets {
	return readStage(r, repairStage, tile, repairTile)
}

func (r *reader) readRepairedPackets(tile timeline.Tile) *flow.Packets {
	if repaired := r.readRepaired(tile); repaired.merged != nil && r.err == nil {
		return repaired.merged
	}
	return r.readPackets(tile)
}

func newRepair(source *reader, tile timeline.Tile) *repair {
	return &repair{reader: source, tile: tile, own: hostTap{reader: source, center: tile}, peers: map[deployment.HostIndex]*peerTap{}}
}

// repairTile reads every peer, since a burst can take whole exchanges without a sign in the host's tap.
func repairTile(source *reader, tile timeline.Tile) *repairedPackets {
	r := newRepair(source, tile)
	own := r.readPackets(tile)
	if r.isUncovered(tile) {
		return &repairedPackets{}
	}
	taps := r.openPeerTaps()
	if r.joinTaps(taps); r.err != nil {
		return nil
	}
	for _, tap := range taps {
		tap.recoverSegments()
	}
	slices.SortStableFunc(r.recovered, func(a, b recoveredSegment) int { return cmp.Compare(a.Time, b.Time) })
	r.removeRepeatedDatagrams()
	losses := slices.Concat(own.Drops, r.findUnfilled(selectHoles(r.listNearHoles(tile), tile.Range().Widen(burstRadius))))
	r.markUnknownDelivery(losses)
	r.recovered = slices.DeleteFunc(r.recovered, r.isDelayedDatagram)
	if r.err != nil {
		return nil
	}
	cause := cmp.Or(r.diagnoseAbsentTraffic(), r.diagnoseOneWayTraffic())
	if cause == "" { // a tap on the wrong interface explains why it shares no packet with its peers
		r.recovered = slices.DeleteFunc(r.recovered, func(segment recoveredSegment) bool { return r.peers[segment.peer].isUntested })
	}
	r.missing = append(r.missing, r.convertCauses(r.host, tile, cause, r.diagnoseRecoveredUnicast())...)
	for i := range r.recovered {
		losses = append(losses, newRangeAround(r.recovered[i].Time, burstRadius))
	}
	losses = clipRanges(losses, tile.Range())
	result := r.mergeRecovered(own)
	result.clockOffsets = make(map[deployment.HostIndex]int64, len(taps))
	for _, tap := range taps {
		tap.recordMissing(losses)
		result.clockOffsets[tap.peer] = tap.offset
	}
	result.recoveryMissing = timeline.NormalizeMissing(slices.Clone(r.recoveryMissing))
	return result
}

// isQuiet reports whether the host's tap has fewer than quietPacketRate application packets per second in the tile.
func (r *repair) isQuiet() bool {
	own := r.readPackets(r.tile)
	return int64(own.PacketCount-own.UnrelatedPacketCount)*int64(time.Second)/timeline.TileLength < quietPacketRate
}

// listNearHoles returns the holes of the host's own tap that can overlap tile.
func (r *reader) listNearHoles(tile timeline.Tile) []decode.Hole {
	return slices.Concat(r.readTapHoles(tile), r.readTapHoles(tile+1))
}

// findUnfilled returns the time ranges of those holes that the peer's tap does not fill, and records its absent coverage there.
func (r *repair) findUnfilled(holes []decode.Hole) (spans []timeline.Range) {
	var indexes flow.SegmentIndexes
	for _, hole := range holes {
		parts := []decode.Hole{hole}
		var missing []timeline.Missing
		peerFlow, peerDirection := hole.Flow, flow.Outbound
		if hole.Outbound {
			peerFlow, peerDirection = hole.Flow.Reverse(), flow.Inbound
		}
		if index := slices.IndexFunc(r.agreedRuns, func(agreed peerRuns) bool { return agreed.peer == hole.Peer }); index >= 0 {
			for _, packets := range r.agreedRuns[index].tiles {
				parts = decode.SubtractRuns(parts, packets.Runs, peerFlow, peerDirection)
			}
		} else if r.isCaptured(hole.Peer) {
			tap := r.getPeerTap(hole.Peer)
			for tile, last := tap.pair.ListPeerTiles(r.tile); tile <= last; tile++ {
				atPeer := tap.ReadPackets(tile).FindConnection(peerFlow).Segments[peerDirection]
				parts = decode.SubtractSegments(parts, indexes.SelectSequences(atPeer, hole.Start, int(hole.End-hole.Start)))
				missing = append(missing, tap.ReadPackets(tile).Missing...)
			}
		}
		if len(parts) > 0 {
			spans = append(spans, hole.Span)
			r.unrecovered = appendClipped(r.unrecovered, missing, hole.Span.Widen(assumedSkew))
		}
	}
	return spans
}

// removeRepeatedDatagrams keeps the first of the copies of a datagram that a peer's tap holds in two of its tiles.
func (r *repair) removeRepeatedDatagrams() {
	kept := r.recovered[:0]
	for _, segment := range r.recovered {
		isOriginal := func(other recoveredSegment) bool {
			return other.Sequence == segment.Sequence && other.Flow == segment.Flow && other.Direction == segment.Direction &&
				other.GetPeerTile() != segment.GetPeerTile() && bytes.Equal(other.Payload, segment.Payload)
		}
		if segment.Flow.Transport == wire.TCP || !slices.ContainsFunc(kept[max(0, len(kept)-flow.DuplicateWindow):], isOriginal) {
			kept = append(kept, segment)
		}
	}
	r.recovered = kept
}

// markUnknownDelivery marks the inbound datagrams that lie neither in one of bursts nor near a missed packet that has certainly
// passed the tap. Other inbound datagrams prove nothing, since the network loses packets in bursts too.
func (r *repair) markUnknownDelivery(bursts []timeline.Range) {
	isUnconfirmed := func(segment *recoveredSegment) bool {
		return segment.Direction == flow.Inbound && segment.Flow.Transport != wire.TCP
	}
	bursts = slices.Clone(bursts)
	for i := range r.recovered {
		if !isUnconfirmed(&r.recovered[i]) {
			bursts = append(bursts, newRangeAround(r.recovered[i].Time, burstRadius))
		}
	}
	bursts = timeline.MergeRanges(bursts)
	for i := range r.recovered {
		segment := &r.recovered[i]
		segment.DeliveryUnknown = isUnconfirmed(segment) &&
			!slices.ContainsFunc(bursts, func(burst timeline.Range) bool { return burst.Contains(segment.Time) })
	}
}

// isDelayedDatagram reports whether segment has an unknown delivery, and the host's tap captured it later.
func (r *repair) isDelayedDatagram(segment recoveredSegment) bool {
	if !segment.DeliveryUnknown || segment.Flow.Transport != wire.UDP {
		return false
	}
	maxDelay := decode.MaxDatagramDelay
	if segment.Source.GetDuplicateWindow() > flow.DuplicateWindow { // an 8-bit number can have wrapped by then
		maxDelay = timeline.SlotLength - Lookahead // the record of a slot then depends only on the next one
	}
	for tile := timeline.TileAt(segment.Time); tile <= timeline.TileAt(segment.Time+maxDelay); tile++ {
		if segment.IsHeldBy(r.readPackets(tile).FindConnection(segment.Flow)) {
			return true
		}
	}
	return false
}

// mergeRecovered returns own with the recovered segments of the tile.
func (r *repair) mergeRecovered(own *flow.Packets) *repairedPackets {
	result := &repairedPackets{}
	var changed []flow.Connection
	var inserted [][]*link.Segment // parallel to changed
	indexByFlow := map[wire.Flow]int{}
	for i := range r.recovered {
		segment := &r.recovered[i]
		if segment.DeliveryUnknown {
			result.doubtTimes = append(result.doubtTimes, segment.Time)
		} else {
			result.lossTimes = append(result.lossTimes, segment.Time)
		}
		if !r.tile.Range().Contains(segment.Time) {
			continue
		}
		index, found := indexByFlow[segment.Flow]
		if !found {
			connection, source := own.FindConnection(segment.Flow).Clone(), segment.Source
			if connection.Flow = segment.Flow; !r.hasHandover(r.tile, segment.Flow) { // or else Peer is the earlier holder
				connection.Peer = segment.peer
			}
			connection.Protocol, connection.SequenceUnit, connection.IsMulticast = source.Protocol, source.SequenceUnit, source.IsMulticast
			index, indexByFlow[segment.Flow] = len(changed), len(changed)
			changed, result.changedFlows = append(changed, connection), append(result.changedFlows, segment.Flow)
			inserted, result.replacedSize = append(inserted, nil), result.replacedSize+connection.Size()
		}
		inserted[index] = append(inserted[index], &segment.Segment)
	}
	for i := range changed {
		connection := &changed[i]
		link.InsertSegments(connection, inserted[i])
		connection.UpdateSummary()
		if original := own.FindConnection(connection.Flow); original.Peer != connection.Peer || !r.decoder.IsSeparable(connection) {
			result.contextFlows = append(result.contextFlows, connection.Flow)
		}
	}
	if len(changed) > 0 {
		result.merged = own.ReplaceConnections(changed)
	}
	return result
}

// isCovered reports whether the host's tap was capturing at time.
func (r *reader) isCovered(time int64) bool {
	return !slices.ContainsFunc(r.readPackets(timeline.TileAt(time)).Missing, func(m timeline.Missing) bool { return m.Contains(time) })
}
