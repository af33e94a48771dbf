package observe

import (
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

// ListDelayedTiles returns the tiles before span that hold a received TCP message which becomes readable in span or later,
// because a segment in span continues it or fills a hole before it. missing is the unreadable coverage that may hold more.
func (o *Observer) ListDelayedTiles(store Store, host deployment.HostIndex, span timeline.Range) (
	tiles []timeline.Tile, missing []timeline.Missing, err error,
) {
	r, first := o.newReader(store, host), timeline.TileAt(span.Start)
	var searched []wire.Flow
	for tile := first; tile <= timeline.TileAt(span.End-1); tile++ {
		connections := r.readPackets(tile).Connections
		for i := range connections {
			if connection := &connections[i]; !slices.Contains(searched, connection.Flow) && r.completesEarlierBytes(connection, tile) {
				searched = append(searched, connection.Flow)
				tiles = append(tiles, r.listUnreadTiles(connection.Flow, first)...)
			}
		}
	}
	return tiles, omitUndecided(selectUnreadable(r.missing)), r.err
}

// completesEarlierBytes reports whether the first payload that connection receives in tile starts no message, or whether the
// host acknowledges more than it has received in tile so far.
func (r *reader) completesEarlierBytes(connection *flow.Connection, tile timeline.Tile) bool {
	received, sent := connection.Segments[flow.Inbound], connection.Segments[flow.Outbound]
	index := slices.IndexFunc(received, func(segment flow.Segment) bool { return segment.Length > 0 })
	if connection.Flow.Transport != wire.TCP || index < 0 || slices.ContainsFunc(received, isOpening) {
		return false
	}
	first, events := &received[index], r.readObservation(tile).Events
	start, _ := slices.BinarySearchFunc(events, first.Time, func(event wire.Event, time int64) int { return cmp.Compare(event.Time, time) })
	isStart := false
	for ; start < len(events) && events[start].Time == first.Time; start++ {
		isStart = isStart || events[start].ID.Flow == connection.Flow.Reverse() && uint32(events[start].ID.Sequence) == first.Sequence
	}
	end := first.GetEnd()
	for i := flow.CountSegmentsBefore(sent, first.Time); i < len(sent) && isStart; i++ {
		for ; index < len(received) && received[index].Time <= sent[i].Time; index++ {
			end += uint32(max(flow.Subtract(received[index].GetEnd(), end), 0))
		}
		if sent[i].Acknowledges(end + 2) { // one sequence number alone is a FIN
			return true
		}
	}
	return !isStart
}

// listUnreadTiles goes backward from the tile before end through the messages that the host received on the connection of the
// outbound flow. It returns their tiles until one was readable before end.
func (r *reader) listUnreadTiles(tuple wire.Flow, end timeline.Tile) (tiles []timeline.Tile) {
	scan := connectionScan{reader: r, flow: tuple}
	first := end - r.decoder.CountPauseTiles()
	for tile, found := scan.findPreviousTile(first, end-1); found; tile, found = scan.findPreviousTile(first, tile-1) {
		received := r.readPackets(tile).FindConnection(tuple).Segments[flow.Inbound]
		isRead := slices.ContainsFunc(received, isOpening)
		if hasPayload(received) {
			for _, event := range r.readObservation(tile).Events {
				if event.ID.Flow != tuple.Reverse() || event.Origin == wire.Lost {
					continue
				}
				if event.GetLatestReadTime() < end.Range().Start {
					isRead = true
				} else if !slices.Contains(tiles, tile) {
					tiles = append(tiles, tile)
				}
			}
		}
		if isRead {
			break
		}
	}
	return tiles
}

// delayBlockedEvents sets the EffectiveTime of the messages of tap that the host received behind a hole which a
// retransmission fills after the adjacent tile. The decoder does not look that far ahead.
func (r *reader) delayBlockedEvents(tile timeline.Tile, tap *decode.Tap) {
	r.delayMirroredEvents(tap)
	connections := r.readPackets(tile).Connections
	for i := range connections {
		connection := &connections[i]
		if !endsBlocked(connection) {
			continue
		}
		for j := range tap.Events {
			event := &tap.Events[j]
			if event.ID.Flow != connection.Flow.Reverse() || event.Origin != wire.Captured || event.ConnectionError != wire.NoConnectionError {
				continue
			}
			if readTime := r.findFillTime(connection.Flow, event, 0); readTime > event.EffectiveTime {
				event.EffectiveTime, tap.ContextFlows = readTime, addFlow(tap.ContextFlows, connection.Flow)
			}
		}
	}
}

// minRetransmissionDelay exceeds a delayed acknowledgement, so that a probe which precedes one is not taken for the first arrival.
const minRetransmissionDelay = int64(100 * time.Millisecond)

// delayMirroredEvents sets the EffectiveTime of the messages of tap that a host of the same mirror has retransmitted before they were
// acknowledged. A mirror of the ingress alone shows the receiver even the copies that the switch has lost.
func (r *reader) delayMirroredEvents(tap *decode.Tap) {
	if r.model.Deployment.FindTap(r.host) == nil {
		return
	}
	for i := range tap.Events {
		event := &tap.Events[i]
		if event.Outbound || event.ID.Flow.Transport != wire.TCP || event.Origin != wire.Captured ||
			event.ConnectionError != wire.NoConnectionError || !r.model.Deployment.ShareTap(r.host, event.Peer) {
			continue
		}
		tuple := event.ID.Flow.Reverse()
		if readTime := r.findFillTime(tuple, event, 1); readTime > max(event.EffectiveTime, event.Time+minRetransmissionDelay) {
			event.EffectiveTime, tap.ContextFlows = readTime, addFlow(tap.ContextFlows, tuple)
		}
	}
}

// endsBlocked reports whether the host answers the last segment that it receives on connection by asking for earlier bytes.
func endsBlocked(connection *flow.Connection) bool {
	received, sent := connection.Segments[flow.Inbound], connection.Segments[flow.Outbound]
	if connection.Flow.Transport != wire.TCP || len(received) == 0 || len(sent) == 0 {
		return false
	}
	last, answer := &received[len(received)-1], &sent[len(sent)-1]
	return answer.Time >= last.Time && answer.Flags&(packet.ACK|packet.RST) == packet.ACK && !answer.Acknowledges(last.Sequence)
}

// findFillTime returns when the last earlier bytes arrived before the host acknowledged the first byte of event. It returns 0
// without such bytes, and if the connection of the outbound flow or the coverage ends first. The first ownSize bytes of event count too.
func (r *reader) findFillTime(tuple wire.Flow, event *wire.Event, ownSize uint32) (fillTime int64) {
	scan, first, start := connectionScan{reader: r, flow: tuple}, timeline.TileAt(event.Time), uint32(event.ID.Sequence)
	for tile := first; tile <= first+r.decoder.CountPauseTiles(); tile++ {
		if !scan.mayHoldConnection(tile) {
			continue
		}
		connection, span := r.readPackets(tile).FindConnection(tuple), timeline.Range{Start: event.Time, End: tile.Range().End}
		sent := flow.SelectSegments(connection.Segments[flow.Outbound], span)
		index := slices.IndexFunc(sent, func(segment flow.Segment) bool { return segment.Acknowledges(start + 1) })
		if index >= 0 {
			span.End = sent[index].Time + 1
		}
		for _, segment := range flow.SelectSegments(connection.Segments[flow.Inbound], span) {
			if segment.Length > 0 && flow.Subtract(segment.Sequence, start+ownSize) < 0 {
				fillTime = segment.Time
			}
		}
		if index >= 0 {
			return fillTime
		}
		if hasFlags(connection, packet.RST) || tile > first && (r.awaitTile(tile, first.Range()) || r.isUncovered(tile)) {
			break
		}
	}
	return 0
}
