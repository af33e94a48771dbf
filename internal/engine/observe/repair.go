package observe

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/decode"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

const (
	// burstRadius is how far from a missed packet its loss burst may reach.
	burstRadius = int64(10 * time.Millisecond)
	// maxAcknowledgementDelay is how long before a delayed ACK the bytes that it acknowledges are searched.
	maxAcknowledgementDelay = int64(50 * time.Millisecond)
	// maxInjectionDistance bounds the time between the RSTs that a firewall sends to the two ends of a connection.
	maxInjectionDistance = int64(100 * time.Millisecond)
	// Below quietPacketRate packets per second a burst may leave no sign, so the host always consults its neighbours.
	quietPacketRate = 1000
)

// repairedPackets holds the packets of the host's tap and those that only a peer's tap captured.
type repairedPackets struct {
	flow.Packets
	lossTimes    []int64     // sorted times of the packets in and near the tile that the tap is known to have missed
	changedFlows []wire.Flow // the outbound flows of the connections with a recovered packet
	// contextFlows holds those of them whose captured messages may differ from the ones that the own packets give.
	contextFlows []wire.Flow
	size         int // of what Packets does not share with the host's own packets
}

func (p *repairedPackets) Size() int { return p.size }

// recoveredSegment is a segment of a peer's tap, on the host's clock.
type recoveredSegment struct {
	flow.RecoveredSegment
	source       absentSegment
	peer         deployment.HostIndex
	peerTile     timeline.Tile
	comparedTile timeline.Tile // the middle one of the host's three tiles that lack it
	isRepeated   bool          // those tiles hold its retransmission
}

// repair finds the packets of one tile that the host's tap missed.
type repair struct {
	*reader
	tile      timeline.Tile
	span      timeline.Range // of the tile, widened by burstRadius
	peers     map[deployment.HostIndex]*peerTap
	recovered []recoveredSegment     // those in span
	overlays  map[timeline.Tile]bool // the results of hasOverlayNear
	segmentIndexes
}

// suspectedLosses holds, sorted by peer, the ranges in which the tap may have missed packets.
type suspectedLosses []peerLosses

type peerLosses struct {
	peer  deployment.HostIndex
	spans []timeline.Range
}

func (s suspectedLosses) findPeer(peer deployment.HostIndex) (index int, found bool) {
	return slices.BinarySearchFunc(s, peer, func(losses peerLosses, peer deployment.HostIndex) int { return cmp.Compare(losses.peer, peer) })
}

func (s *suspectedLosses) addSpan(peer deployment.HostIndex, span timeline.Range) {
	index, found := s.findPeer(peer)
	if !found {
		*s = slices.Insert(*s, index, peerLosses{peer: peer})
	}
	(*s)[index].spans = append((*s)[index].spans, span)
}

// getSpans returns the ranges of peer, which s must hold.
func (s suspectedLosses) getSpans(peer deployment.HostIndex) []timeline.Range {
	index, _ := s.findPeer(peer)
	return s[index].spans
}

func (r *reader) readRepaired(tile timeline.Tile) *repairedPackets {
	return readStage(r, repairStage, tile, repairTile)
}

func (r *reader) readRepairedPackets(tile timeline.Tile) *flow.Packets {
	return &r.readRepaired(tile).Packets
}

func newRepair(source *reader, tile timeline.Tile) *repair {
	return &repair{reader: source, tile: tile, span: tile.Range().Widen(burstRadius), peers: map[deployment.HostIndex]*peerTap{}}
}

func (r *repair) getPeerTap(peer deployment.HostIndex) *peerTap {
	if r.peers[peer] == nil {
		r.peers[peer] = &peerTap{repair: r, peer: peer, exchanges: map[timeline.Tile]*flow.Packets{}}
	}
	return r.peers[peer]
}

// repairTile first consults the peers whose connections show loss. If the tap did miss packets, the same
// burst can have taken whole exchanges without a sign, so it then consults the other peers too.
func repairTile(source *reader, tile timeline.Tile) *repairedPackets {
	r := newRepair(source, tile)
	own := r.readPackets(tile)
	if r.isUncovered(tile) {
		return &repairedPackets{Packets: *own}
	}
	defer r.borrowBuffers()()
	holes := selectHoles(slices.Concat(r.readTapHoles(tile), r.readTapHoles(tile+1)), r.span)
	detected := r.findSuspectedLosses(holes)
	r.prefetchExchanges(detected)
	r.consultPeers(detected, true)
	bursts := slices.Concat(own.Drops, r.findUnfilled(holes))
	suspected := slices.Clone(bursts)
	for i := range r.recovered {
		suspected = append(suspected, newRangeAround(r.recovered[i].Time, burstRadius))
	}
	r.consultPeers(r.propagateSuspectedLosses(suspected), false)
	slices.SortStableFunc(r.recovered, func(a, b recoveredSegment) int { return cmp.Compare(a.Time, b.Time) })
	r.discardUndeliveredFastCopies()
	r.discardSlowlyDelivered()
	r.discardTimeShifted(bursts)
	r.discardInjectedResets()
	r.discardUnconfirmedControls(bursts)
	r.markUnknownDelivery(bursts)
	r.discardDelayedDatagrams()
	cause := cmp.Or(r.diagnoseAbsentTraffic(), r.diagnoseOneWayTraffic())
	if cause == "" { // a tap on the wrong interface explains why it shares no packet with its peers
		r.recovered = slices.DeleteFunc(r.recovered, func(segment recoveredSegment) bool { return r.peers[segment.peer].isUntested })
	}
	r.missing = append(r.missing, r.convertCauses(r.host, tile, cause, r.diagnoseRecoveredUnicast())...)
	for _, tap := range r.peers {
		tap.recordMissing()
	}
	return r.mergeRecovered(own)
}

// findSuspectedLosses returns the ranges of holes, those before an ACK that is the first sign of its connection, and the
// whole tile for the peers that the audit has not matched.
func (r *repair) findSuspectedLosses(holes []decode.Hole) suspectedLosses {
	var found suspectedLosses
	for _, hole := range holes {
		found.addSpan(hole.Peer, hole.Span)
	}
	if !r.isQuiet() {
		for _, peer := range r.listUnmatchedPeers(r.tile) {
			found.addSpan(peer, r.tile.Range())
		}
		r.suspectUnclosedConnections(&found)
	}
	for tile := r.tile; tile <= r.tile+1; tile++ {
		connections := r.readPackets(tile).Connections
		for i := range connections {
			first := connections[i].FindFirstSegment()
			if first == nil || first.Length > 0 || first.Flags != packet.ACK {
				continue
			}
			span := timeline.Range{Start: first.Time - maxAcknowledgementDelay, End: first.Time}
			if span.Overlaps(r.span) && r.readPackets(tile-1).FindConnection(connections[i].Flow).FindFirstSegment() == nil {
				found.addSpan(connections[i].Peer, span)
			}
		}
	}
	return found
}

// findFirstSegment returns the earliest segment of either direction, or nil.
func findFirstSegment(connection *flow.Connection) *flow.Segment {
	return connection.FindFirstSegment()
}

// getPacketRate returns the application packets per second of the host's tap in the tile.
func (r *repair) getPacketRate() int64 {
	own := r.readPackets(r.tile)
	return int64(own.PacketCount-own.UnrelatedPacketCount) * int64(time.Second) / timeline.TileLength
}

func (r *repair) isQuiet() bool { return r.getPacketRate() < quietPacketRate }

// propagateSuspectedLosses returns the parts of spans that lie in the tile, for every peer that can be concerned.
func (r *repair) propagateSuspectedLosses(spans []timeline.Range) suspectedLosses {
	if r.isQuiet() {
		spans = append(spans, r.span)
	}
	for i := range spans {
		spans[i] = spans[i].Intersect(r.tile.Range())
	}
	if spans = timeline.MergeRanges(spans); len(spans) == 0 {
		return nil
	}
	peers := slices.Clip(r.listConsultedNeighbours()) // so that an insertion copies them
	for tile := r.tile - 1; tile <= r.tile+1; tile++ {
		for peer := range r.readPackets(tile).IteratePeers() {
			if index, found := slices.BinarySearch(peers, peer); !found {
				peers = slices.Insert(peers, index, peer)
			}
		}
	}
	spread := make(suspectedLosses, len(peers))
	for i, peer := range peers {
		spread[i] = peerLosses{peer, spans}
	}
	return spread
}

// prefetchExchanges reads in one batch the tiles that both calls of consultPeers need if the clocks agree.
func (r *repair) prefetchExchanges(detected suspectedLosses) {
	certain := slices.Clone(r.readPackets(r.tile).Drops) // ranges whose loss cannot lie in another tile
	var tiles []peerTile
	for _, same := range r.listSameTiles(detected) {
		tiles = append(append(tiles, same), same.tap.coverSpans(detected.getSpans(same.tap.peer), 0, 0)...)
		for _, span := range detected.getSpans(same.tap.peer) {
			if span.Intersect(r.span) == span {
				certain = append(certain, span)
			}
		}
	}
	r.fetchExchanges(append(tiles, r.listSameTiles(r.propagateSuspectedLosses(certain))...))
}

// listSameTiles returns r.tile of each captured one of the suspected peers, in index order.
func (r *repair) listSameTiles(suspected suspectedLosses) (tiles []peerTile) {
	tiles = make([]peerTile, 0, len(suspected))
	for _, losses := range suspected {
		if r.isCaptured(losses.peer) {
			tiles = append(tiles, peerTile{r.getPeerTap(losses.peer), r.tile})
		}
	}
	return tiles
}

// consultPeers recovers what the captured ones of the suspected peers hold, with at most two batches of reads:
// the tile itself, which gives the clock difference, and then the tiles into which that moves the ranges.
func (r *repair) consultPeers(suspected suspectedLosses, isDetected bool) {
	var coveringTiles []peerTile
	sameTiles := r.listSameTiles(suspected)
	r.fetchExchanges(sameTiles)
	for _, same := range sameTiles {
		coveringTiles = append(coveringTiles, same.tap.listTiles(suspected.getSpans(same.tap.peer), isDetected)...)
	}
	r.fetchExchanges(coveringTiles)
	for _, covering := range coveringTiles {
		covering.tap.recoverTile(covering.tile)
	}
}

// findUnfilled returns the time ranges of those holes that the peer's tap does not fill.
func (r *repair) findUnfilled(holes []decode.Hole) (spans []timeline.Range) {
	for _, hole := range holes {
		parts := []decode.Hole{hole}
		var missing []timeline.Missing
		if tap := r.peers[hole.Peer]; tap != nil {
			peerFlow, peerDirection := hole.Flow, flow.Outbound
			if hole.Outbound {
				peerFlow, peerDirection = hole.Flow.Reverse(), flow.Inbound
			}
			for _, tile := range tap.searched {
				parts = decode.SubtractSegments(parts, tap.exchanges[tile].FindConnection(peerFlow).Segments[peerDirection])
				missing = append(missing, tap.exchanges[tile].Missing...)
			}
		}
		if len(parts) > 0 {
			spans = append(spans, hole.Span)
			r.unrecovered = appendClipped(r.unrecovered, missing, hole.Span.Widen(assumedSkew))
		}
	}
	return spans
}

// isCovered reports whether the host's tap was capturing at time.
func (r *reader) isCovered(time int64) bool {
	return !slices.ContainsFunc(r.readPackets(timeline.TileAt(time)).Missing, func(m timeline.Missing) bool { return m.Contains(time) })
}

// discardInjectedResets removes the recovered RSTs that the host would have sent while it received one. No host answers an RST,
// but a firewall sends one to each end in the name of the other.
func (r *repair) discardInjectedResets() {
	r.recovered = slices.DeleteFunc(r.recovered, func(segment recoveredSegment) bool {
		if segment.Flags&packet.RST == 0 || segment.source.direction != flow.Outbound {
			return false
		}
		local := r.readLocalConnections(segment.source.connection.Flow.Reverse(), r.tile)
		return slices.ContainsFunc(local[:], func(c *flow.Connection) bool {
			received := flow.SelectSegments(c.Segments[flow.Inbound], newRangeAround(segment.Time, maxInjectionDistance))
			return slices.ContainsFunc(received, func(other flow.Segment) bool { return other.Flags&packet.RST != 0 })
		})
	})
}

// discardUnconfirmedControls removes the recovered segments without a payload whose connection the host's tap lacks,
// unless it was missing other packets then. A firewall can have answered in the host's name, but opens no connection in it.
func (r *repair) discardUnconfirmedControls(bursts []timeline.Range) {
	bursts = slices.Clip(bursts)
	openingTimes := map[wire.Flow]int64{}
	for i := range r.recovered {
		segment := &r.recovered[i]
		openingTime, isOpened := openingTimes[segment.source.connection.Flow]
		switch isSent := segment.source.direction == flow.Outbound; {
		case segment.Length > 0:
			bursts = append(bursts, newRangeAround(segment.Time, burstRadius))
		case isSent && segment.Flags&(packet.SYN|packet.ACK) == packet.SYN:
			openingTimes[segment.source.connection.Flow] = segment.Time
			if !hasFlags(segment.source.connection, packet.RST|packet.FIN) && r.repeatsSYN(segment) {
				bursts = append(bursts, newRangeAround(segment.Time, 0))
			}
		case !isSent && isOpened && segment.Flags&packet.RST != 0 && !r.hasSentSYN(segment.Acknowledgement): // a refused attempt
			bursts = append(bursts, newRangeAround(openingTime, 0), newRangeAround(segment.Time, 0))
		}
	}
	r.recovered = slices.DeleteFunc(r.recovered, func(segment recoveredSegment) bool {
		if segment.Length > 0 || slices.ContainsFunc(bursts, func(burst timeline.Range) bool { return burst.Contains(segment.Time) }) {
			return false
		}
		local := r.readLocalConnections(segment.source.connection.Flow.Reverse(), r.tile)
		return !slices.ContainsFunc(local[:], func(c *flow.Connection) bool { return findFirstSegment(c) != nil }) &&
			!r.closesIdleConnection(&segment)
	})
}

// hasSentSYN reports whether the host's tap holds an outbound SYN with sequence in r.tile or an adjacent tile, on any flow,
// since the peer can see a translated port.
func (r *repair) hasSentSYN(sequence uint32) bool {
	isMatch := func(segment flow.Segment) bool { return isOpening(segment) && segment.Sequence == sequence }
	for tile := r.tile - 1; tile <= r.tile+1; tile++ {
		connections := r.readPackets(tile).Connections
		for i := range connections {
			if slices.ContainsFunc(connections[i].Segments[flow.Outbound], isMatch) {
				return true
			}
		}
	}
	return false
}

// discardUndeliveredFastCopies removes the recovered RaSTA datagrams that the host received only later, on a slow channel.
// If it confirmed one before that, its tap has missed the fast copy.
func (r *repair) discardUndeliveredFastCopies() {
	r.recovered = slices.DeleteFunc(r.recovered, func(segment recoveredSegment) bool {
		tuple := segment.source.connection.Flow.Reverse()
		if tuple.Transport != wire.RedundantUDP || segment.source.direction != flow.Inbound {
			return false
		}
		for tile := timeline.TileAt(segment.Time); tile <= timeline.TileAt(segment.Time+decode.MaxChannelDelay); tile++ {
			own := r.readPackets(tile).FindConnection(tuple)
			confirmedAt, isConfirmed := decode.FindRaSTAConfirmation(own, segment.Sequence)
			if index := slices.IndexFunc(own.Segments[flow.Inbound], func(other flow.Segment) bool { return other.Sequence == segment.Sequence }); index >= 0 {
				return !isConfirmed || confirmedAt >= own.Segments[flow.Inbound][index].Time
			} else if isConfirmed {
				break
			}
		}
		return false
	})
}

// discardDelayedDatagrams removes those recovered datagrams with an unknown delivery that the host's tap captured later.
func (r *repair) discardDelayedDatagrams() {
	r.recovered = slices.DeleteFunc(r.recovered, func(segment recoveredSegment) bool {
		tuple := segment.source.connection.Flow.Reverse()
		if !segment.DeliveryUnknown || tuple.Transport != wire.UDP {
			return false
		}
		maxDelay := decode.MaxDatagramDelay
		if header := r.findProtocol(tuple).Header; header != nil && header.Sequence.Size > 1 { // an 8-bit number can have wrapped by then
			maxDelay = timeline.SlotLength - Lookahead // the record of a slot then depends only on the next one
		}
		for tile := timeline.TileAt(segment.Time); tile <= timeline.TileAt(segment.Time+maxDelay); tile++ {
			own := r.readPackets(tile).FindConnection(tuple)
			if slices.ContainsFunc(own.Segments[flow.Inbound], func(other flow.Segment) bool {
				return other.Time > segment.Time && other.Sequence == segment.Sequence && bytes.Equal(own.GetPayload(&other), segment.Payload)
			}) {
				return true
			}
		}
		return false
	})
}

// markUnknownDelivery marks the inbound datagrams that lie neither in one of bursts nor near another
// missed packet.
func (r *repair) markUnknownDelivery(bursts []timeline.Range) {
	for i := range r.recovered {
		segment := &r.recovered[i]
		isIsolated := (i == 0 || segment.Time-r.recovered[i-1].Time > burstRadius) &&
			(i+1 == len(r.recovered) || r.recovered[i+1].Time-segment.Time > burstRadius) &&
			!slices.ContainsFunc(bursts, func(burst timeline.Range) bool { return burst.Contains(segment.Time) })
		segment.DeliveryUnknown = isIsolated && segment.source.direction == flow.Inbound && segment.source.connection.Flow.Transport != wire.TCP
	}
}
