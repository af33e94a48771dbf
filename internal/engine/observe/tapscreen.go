package observe

import (
	"slices"
	"sort"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// An observation reads about five tiles of its host and those of its peers. Most tiles are ordinary: their packets
// are whole messages, and show no fault of the tap. One such tile suffices to show that a range holds no match.

// ordinaryTile holds the messages of an ordinary tile. For any other tile, span is empty.
type ordinaryTile struct {
	span timeline.Range // from its first packet to its last
	// events includes every captured message of the observation, other than the connection errors.
	events []wire.Event
	// errorSpans holds the ranges in which the observation can have a connection error.
	errorSpans []timeline.Range
}

func (t *ordinaryTile) Size() int { return wire.MeasureEvents(t.events) + 16*len(t.errorSpans) }

// ordinaryPart is the Key.Part of an ordinaryTile, whose stage is tapStage.
const ordinaryPart = 1

// ExcludeByTap reports whether span, which lies in one tile, is ordinary and has no captured message for which canMatch
// holds. It usually reads one tile of host, and the same one of its peers. A false result proves nothing.
// canMatchError says whether a connection error can match.
func (o *Observer) ExcludeByTap(store Store, host deployment.HostIndex, span timeline.Range,
	canMatch func(*wire.Event) bool, canMatchError bool) (isExcluded bool, err error) {
	if o.hasSecondaryAddresses || o.decoder.PairsByOrder() {
		return false, nil // other tiles decide the components or the types of the messages
	}
	r := o.newReader(store, host)
	tile := timeline.TileAt(span.Start)
	ordinary := readPart(r, Key{Tile: tile, Host: host, Stage: tapStage, Part: ordinaryPart}, readOrdinaryTile)
	if r.err != nil || ordinary.span.IsEmpty() || canMatchError && slices.ContainsFunc(ordinary.errorSpans, span.Overlaps) {
		return false, r.err
	}
	events := ordinary.events
	first := sort.Search(len(events), func(i int) bool { return events[i].Time >= span.Start })
	for i := first; i < len(events) && events[i].Time < span.End; i++ {
		if canMatch(&events[i]) {
			return false, nil
		}
	}
	// An interruption of the capture takes at least one whole tile, and reaches to the nearest packets.
	isInterrupted := span.Start < ordinary.span.Start && r.readPackets(tile-1).PacketCount == 0 ||
		span.End > ordinary.span.End && r.readPackets(tile+1).PacketCount == 0
	return !isInterrupted && r.err == nil, r.err
}

func readOrdinaryTile(r *reader, tile timeline.Tile) *ordinaryTile {
	own := r.readPackets(tile)
	tested := newRepair(r, tile)
	if len(own.Missing)+len(own.Causes)+len(own.Drops)+own.CutPacketCount > 0 || tested.isQuiet() {
		return &ordinaryTile{}
	}
	tap := r.decoder.DecodeTile(r.host, tile, func(other timeline.Tile) *flow.Packets {
		if other == tile {
			return own
		}
		return flow.UncapturedPackets
	})
	isLost := func(event wire.Event) bool { return event.Origin == wire.Lost }
	if len(tap.Causes)+tap.UndecodedByteCount+tap.UnknownComponentCount > 0 || slices.ContainsFunc(tap.Events, isLost) {
		return &ordinaryTile{}
	}
	pairs := r.pairEvents(tap.Events)
	defer pairs.returnToPool()
	isFaulty := r.diagnoseRequirements(tile, tap.Events, pairs.callIndexes) != "" || r.diagnoseControlFilter(tile) != "" ||
		tested.diagnoseOneWayTraffic() != "" || r.lacksKindOfPeer(tile) || r.diagnoseMovedReceiver(tile) != "" ||
		r.diagnoseCaseRequirements(tile, tap.Events) != ""
	if isFaulty || len(selectUnreadable(r.missing)) > 0 {
		return &ordinaryTile{}
	}
	ordinary := &ordinaryTile{events: tap.Events}
	for i := range own.Connections {
		connection := &own.Connections[i]
		span := measureConnection(connection)
		ordinary.span = ordinary.span.Hull(span)
		if len(connection.Rejections) > 0 {
			ordinary.errorSpans = append(ordinary.errorSpans, tile.Range())
		} else if connection.GetControlFlags() != 0 {
			ordinary.errorSpans = append(ordinary.errorSpans, span.Widen(1)) // a failure follows its call
		}
	}
	return ordinary
}

// lacksKindOfPeer reports whether the tap of a peer holds, in tile, traffic with the host of a kind that its own tap lacks near tile.
func (r *reader) lacksKindOfPeer(tile timeline.Tile) bool {
	list, own := r.readRunList(tile), r.readPackets(tile)
	for i, atPeer := range list.runs {
		r.missing = append(r.missing, selectUnreadable(atPeer.Missing)...)
		for _, run := range atPeer.Runs {
			direction := run.Direction.Reverse()
			if len(own.FindConnection(run.Flow.Reverse()).Segments[direction]) == 0 &&
				len(r.model.Deployment.ListAddressHosts(run.Flow.Destination.Addr())) == 1 && // no group address
				!r.hasTrafficKindNear(r.getTrafficKind(list.peers[i], run.Flow, direction), tile) {
				return true
			}
		}
	}
	return false
}
