package observe

import (
	"cmp"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

// A capture that stops for seconds, as on a paused mirror port, has no frame until its connections resume with later
// sequence numbers. That proof can lie seconds ahead, and an idle host must not wait for it. So a silence is searched
// that far only after a sign that the host is not idle, which is known at once. A silence without such a sign is
// tested only in the tiles next to its end. In both cases later packets change no verdict that did not await them.

const (
	// maxOutageTiles is how far from a tile without frames the traffic before and after it is searched.
	maxOutageTiles = timeline.Tile(int64(10*time.Second) / timeline.TileLength)
	// maxSteadyOutageTiles is that distance if the frames of other services have stopped too. A hold's default margin covers it.
	maxSteadyOutageTiles = timeline.Tile(int64(55*time.Second) / timeline.TileLength)
	// steadyTileCount is the number of successive tiles with frames after which silence is a sign by itself.
	steadyTileCount = 8
	// minBusyPacketCount is the number of packets in two tiles after which silence is worth a search of later tiles.
	minBusyPacketCount = 20
	// maxOutageJump distinguishes the bytes of an outage from the random first sequence number of a new connection.
	maxOutageJump = 1 << 26
)

const outageCause = "its capture has no frame here, although its connections resume with later sequence numbers; " +
	"the capture was interrupted"

const unendedOutageCause = "its capture has no frame here, and no tap of a peer has any; " +
	"the captures were interrupted, or these hosts lost their links"

// silenceStart describes the traffic before a tile without frames.
type silenceStart struct {
	before    timeline.Tile // the last tile with frames
	isOpen    bool          // before exists, and has a connection that can resume
	hasStream bool          // such a connection is TCP. Datagrams have no close, so their end alone is no sign
	isBusy    bool          // before ends two tiles with minBusyPacketCount packets
	isAbrupt  bool          // a TCP payload is unacknowledged, so an acknowledgement or a retransmission is due
	// isSteady is set if each of the steadyTileCount tiles up to before has frames, and hasBackground if each has some that
	// are not the application's. Those continue while that is idle.
	isSteady, hasBackground bool
}

func (*silenceStart) Size() int { return 0 }

// listOutages returns the interruptions of the host's capture that reach into the neighbourhood of tile.
func (r *reader) listOutages(tile timeline.Tile) (missing []timeline.Missing) {
	for silent := tile - 1; silent <= tile+1; silent++ {
		if !r.isSilent(silent) {
			continue
		}
		start := readStage(r, outageStage, silent, findSilenceStart)
		if !start.isOpen || !start.isBusy && !start.isSteady {
			continue
		}
		last := tile + 1
		if r.isSharedTapActive(silent) {
			continue
		} else if start.hasBackground {
			last = start.before + maxSteadyOutageTiles
		} else if start.isAbrupt || start.isSteady && start.hasStream || r.hasFrequentTimer() || len(r.readRepaired(tile).changedFlows) > 0 {
			last = silent + maxOutageTiles
		}
		span, pending := r.searchOutage(start.before, silent, last, true)
		r.awaitCoverage(pending, tile.Range())
		cause := outageCause
		if start.hasBackground && len(pending) == 0 && r.isSilentWithPeers(start.before, silent, last) {
			span, cause = silent.Range(), unendedOutageCause
		}
		if !span.IsEmpty() {
			missing = append(missing, timeline.Missing{Host: r.model.Deployment.Hosts[r.host].Name, Range: span, Reason: timeline.NotUnderstood, Detail: cause})
		}
	}
	return missing
}

// isSharedTapActive reports whether the host shares its tap with one that has a frame in tile. Its own silence is then no interruption.
func (r *reader) isSharedTapActive(tile timeline.Tile) bool {
	tap := r.model.Deployment.FindTap(r.host)
	return tap != nil && slices.ContainsFunc(tap.Hosts, func(name string) bool {
		host, _ := r.model.Deployment.FindHost(name)
		search := r.newReader(r.store, host)
		hasFrames := search.readCapturedPackets(tile).PacketCount > 0
		r.err, r.missing = cmp.Or(r.err, search.err), append(r.missing, selectUnreadable(search.missing)...)
		return hasFrames
	})
}

// isSilentWithPeers reports whether the host's tap is silent from the tile silent to last, and no peer that it had in the tile before has a
// frame in silent. A peer's tap that continues would show whether the host still sends.
func (r *reader) isSilentWithPeers(before, silent, last timeline.Tile) bool {
	isSilentAt := func(host deployment.HostIndex, first, last timeline.Tile) bool {
		search := r.newReader(r.store, host)
		for first <= last && search.err == nil && search.isSilent(first) {
			first++
		}
		r.err = cmp.Or(r.err, search.err)
		r.awaitCoverage(selectUnreadable(search.missing), silent.Range())
		return first > last
	}
	return isSilentAt(r.host, silent, last) && !slices.ContainsFunc(r.readPackets(before).Connections, func(connection flow.Connection) bool {
		return r.isCaptured(connection.Peer) && !isSilentAt(connection.Peer, silent, silent)
	})
}

// isSilent reports whether tile is covered, and has neither a frame nor a drop.
func (r *reader) isSilent(tile timeline.Tile) bool {
	own := r.readPackets(tile)
	return own.PacketCount == 0 && len(own.Missing)+len(own.Drops) == 0
}

// findSilenceStart searches the maxSteadyOutageTiles before tile, up to the first absent coverage.
func findSilenceStart(r *reader, tile timeline.Tile) *silenceStart {
	defer func() { r.missing = selectUnreadable(r.missing) }()
	for before := tile - 1; before >= tile-maxSteadyOutageTiles && r.err == nil; before-- {
		if first := getSlotStart(before); first >= tile-maxSteadyOutageTiles && getSlotStart(before+1) > first && r.readSlotTraffic(before).isSilent {
			before = first
			continue
		}
		last := r.readPackets(before)
		if len(last.Missing) > 0 {
			break
		}
		if last.PacketCount > 0 {
			previous := r.readPackets(before - 1)
			start := &silenceStart{
				before: before, isOpen: slices.ContainsFunc(last.Connections, canResume),
				isBusy: last.PacketCount+previous.PacketCount >= minBusyPacketCount, isAbrupt: endsUnacknowledged(previous, last),
				isSteady: true, hasBackground: true,
			}
			for earlier := before; earlier > before-steadyTileCount && start.isSteady; earlier-- {
				own := r.readPackets(earlier)
				start.isSteady = own.PacketCount > 0
				start.hasBackground = start.hasBackground && own.UnrelatedPacketCount > 0
				start.hasStream = start.hasStream || start.isSteady && slices.ContainsFunc(own.Connections, isOpenStream)
				start.isOpen = start.isOpen || start.isSteady && slices.ContainsFunc(own.Connections, canResume)
			}
			if before < tile-maxOutageTiles && !start.hasBackground {
				break
			}
			return start
		}
	}
	return &silenceStart{}
}

// isUnacknowledged reports whether one direction of a TCP connection ends with a payload that the other has not acknowledged.
func isUnacknowledged(connection flow.Connection) bool {
	for _, direction := range directions {
		segments, answers := connection.Segments[direction], connection.Segments[direction.Reverse()]
		if connection.Flow.Transport != wire.TCP || len(segments) == 0 {
			continue
		}
		final := &segments[len(segments)-1]
		if final.Length > 0 && (len(answers) == 0 || !answers[len(answers)-1].Acknowledges(final.GetEnd())) {
			return true
		}
	}
	return false
}

// endsUnacknowledged reports whether isUnacknowledged holds for a connection at the end of two successive tiles.
func endsUnacknowledged(previous, last *flow.Packets) bool {
	return slices.ContainsFunc(last.Connections, isUnacknowledged) ||
		slices.ContainsFunc(previous.Connections, func(connection flow.Connection) bool {
			return isUnacknowledged(connection) && !hasConnection(last, connection.Flow)
		})
}

// canResume reports whether the host has sent on a UDP flow, or on a TCP connection that it has not closed.
func canResume(connection flow.Connection) bool {
	sent := connection.Segments[flow.Outbound]
	return connection.Flow.Transport != wire.RedundantUDP && len(sent) > 0 && !slices.ContainsFunc(sent, isClosing)
}

func isOpenStream(connection flow.Connection) bool {
	return connection.Flow.Transport == wire.TCP && canResume(connection)
}

// hasFrequentTimer reports whether the model requires a component of the host to send several times a second.
func (r *reader) hasFrequentTimer() bool {
	return slices.ContainsFunc(r.model.Deployment.ListHostComponents(r.host), func(component deployment.ComponentIndex) bool {
		return slices.ContainsFunc(r.getRequirements()[component], func(required requirement) bool { return required.IsFrequent })
	})
}

// searchOutage returns the interruption that follows before and contains silent, if the frames resume by last. Without
// one, pending is the unreadable coverage that may yet show it. A repair must not set consultsPeers, which reads repairs.
func (r *reader) searchOutage(before, silent, last timeline.Tile, consultsPeers bool) (span timeline.Range, pending []timeline.Missing) {
	search := r.newReader(r.store, r.host) // the final ranges in distant tiles do not concern the caller
	search.err = r.err
	for after := silent + 1; after <= last && search.err == nil; after++ {
		own := search.readPackets(after)
		if len(own.Missing) > 0 {
			break
		}
		if own.PacketCount > 0 {
			if span = search.measureOutage(before, after, search.readPackets); !span.IsEmpty() && consultsPeers &&
				search.measureOutage(before, after, search.readRepairedPackets).IsEmpty() {
				span = timeline.Range{} // the tap has missed the skipped bytes in tiles in which it was capturing
			}
			break
		}
	}
	r.err, pending = search.err, selectUnreadable(search.missing)
	if len(pending) > 0 {
		return timeline.Range{}, pending
	}
	return span, nil
}

// measureOutage returns the range without frames between two tiles if the host was sending in it, or else an empty one.
func (r *reader) measureOutage(before, after timeline.Tile, read flow.PacketReader) timeline.Range {
	span := timeline.Range{Start: before.Range().Start, End: after.Range().End}
	var skippedSize, sentSize int // by the connections that resume: in the silence, and in the two tiles before it
	for _, connection := range r.readPackets(before).Connections {
		span.Start = max(span.Start, measureConnection(&connection).End)
	}
	for next := after + 1; next >= after; next-- {
		for _, resumed := range read(next).Connections {
			if first := resumed.FindFirstSegment(); first != nil {
				span.End = min(span.End, first.Time)
			}
			latest := before
			for latest > before-steadyTileCount && !hasConnection(r.readPackets(latest), resumed.Flow) && len(r.readPackets(latest).Missing) == 0 {
				latest--
			}
			earlier := read(latest).FindConnection(resumed.Flow)
			isFirst := next == after || !hasConnection(read(after), resumed.Flow)
			if jump, found := measureSequenceJump(earlier, &resumed); found && isFirst && jump < maxOutageJump {
				skippedSize += max(jump-r.countOutstanding(earlier, latest), 0)
				sentSize += countSentBytes(earlier) + countSentBytes(r.readPackets(latest-1).FindConnection(resumed.Flow))
			}
		}
	}
	// A loss burst next to a pause or a clock step skips far fewer bytes than half a tile has.
	if skippedSize == 0 || 4*skippedSize < sentSize {
		return timeline.Range{}
	}
	return span
}

// countOutstanding returns by how many bytes the host had sent beyond connection, its part in tile, which may hold only retransmissions.
func (r *reader) countOutstanding(connection *flow.Connection, tile timeline.Tile) (count int) {
	end := connection.MeasureSequences(flow.Outbound).End
	for _, answer := range connection.Segments[flow.Inbound] {
		if answer.Flags&packet.ACK != 0 {
			count = max(count, flow.Subtract(answer.Acknowledgement, end+1))
		}
	}
	if !isUnacknowledged(*connection) {
		return count
	}
	for _, part := range flow.IterateHistory(&hostTap{reader: r, center: tile}, connection.Flow, tile-1, tile-maxSteadyOutageTiles) {
		if sent := part.MeasureSequences(flow.Outbound); sent.IsKnown {
			if count = max(count, flow.Subtract(sent.End, end)); !isUnacknowledged(*part) {
				break
			}
		}
	}
	return count
}

func countSentBytes(connection *flow.Connection) (size int) {
	for _, segment := range connection.Segments[flow.Outbound] {
		size += int(segment.Length / max(connection.SequenceUnit, 1))
	}
	return size
}

func isOpening(segment flow.Segment) bool { return segment.Flags&packet.SYN != 0 }
func isClosing(segment flow.Segment) bool { return segment.Flags&(packet.FIN|packet.RST) != 0 }

// measureSequenceJump returns the number of TCP bytes or of datagrams that the host sent between two parts of a connection and
// that neither holds. After a network outage a TCP connection resumes with a retransmission, so it is not positive.
func measureSequenceJump(earlier, later *flow.Connection) (jump int, found bool) {
	sent, resumed := earlier.Segments[flow.Outbound], later.Segments[flow.Outbound]
	if !canResume(*earlier) || len(resumed) == 0 || slices.ContainsFunc(resumed, isOpening) {
		return 0, false
	}
	if earlier.Flow.Transport == wire.TCP {
		const finLength = 1
		return flow.Subtract(later.MeasureSequences(flow.Outbound).Start, earlier.MeasureSequences(flow.Outbound).End+1) - finLength, true
	}
	// A narrow number can wrap in the silence, so only a short step back is a repetition.
	const maxRepeatedCount = 32
	unit, end := earlier.SequenceUnit, sent[len(sent)-1].GetEnd()
	isRepeated := (end-resumed[0].Sequence)/unit <= maxRepeatedCount
	return int((resumed[0].Sequence - end) / unit), !isRepeated && !isFirstDatagram(resumed[0].Sequence, unit)
}
