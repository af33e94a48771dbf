package observe

import (
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/dissect/rasta"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
)

const (
	// maxSilence is how far from a tile the PDUs on both sides of a silence of a RaSTA connection are searched.
	maxSilence = int64(4 * time.Second)
	// minSilentPDUCount is the number of absent PDUs that a lost heartbeat does not explain.
	minSilentPDUCount = 2
	// maxSilentPDUCount distinguishes absent PDUs from the random first sequence number of a new connection.
	maxSilentPDUCount = 1 << 12
)

const silenceCause = "RaSTA sequence numbers show PDUs that no capture holds; capture both channels of the connection"

// diagnoseSilence returns the cause if tile lies in a range in which the host sent RaSTA PDUs that no tap holds, and
// that is too long for a hole. Heartbeats keep such a connection from being idle, so the search is usually short.
func (r *reader) diagnoseSilence(tile timeline.Tile) string {
	radius := timeline.Tile(timeline.CountTiles(maxSilence))
	latest := map[wire.Flow]flow.Segment{} // the PDU before the silence that may reach into tile
	// periods holds the longest time between two successive PDUs. A short loss makes a silence of at most two such times.
	periods := map[wire.Flow]int64{}
	for next := tile - radius; next <= tile+radius && (next <= tile || len(latest) > 0); next++ {
		if next > tile && r.awaitTile(next, tile.Range()) || r.isUncovered(next) {
			clear(latest)
		}
		for _, connection := range r.readRepairedPackets(next).Connections {
			sent := connection.Segments[flow.Outbound]
			if connection.Flow.Transport != wire.RedundantUDP || len(sent) == 0 {
				continue
			}
			// A new connection starts at any number.
			isOpening := func(pdu flow.Segment) bool { return rasta.IsOpening(connection.GetPayload(&pdu)) }
			continued := sent
			if index := slices.IndexFunc(sent, isOpening); index >= 0 {
				continued, sent = sent[:index], sent[index:]
			}
			previous, found := latest[connection.Flow]
			if found && len(continued) > 0 && next >= tile && next > timeline.TileAt(previous.Time)+1 {
				lowest := slices.MinFunc(continued, func(a, b flow.Segment) int { return flow.Subtract(a.Sequence, b.Sequence) })
				isLong := lowest.Time-previous.Time > 2*periods[connection.Flow]+timeline.TileLength
				if count := flow.Subtract(lowest.Sequence, previous.GetEnd()); isLong && count >= minSilentPDUCount && count < maxSilentPDUCount {
					return silenceCause
				}
			}
			for _, pdu := range continued {
				if found && pdu.Sequence == previous.GetEnd() {
					periods[connection.Flow] = max(periods[connection.Flow], pdu.Time-previous.Time)
				}
				previous, found = pdu, true
			}
			if next > tile {
				delete(latest, connection.Flow)
			} else {
				latest[connection.Flow] = slices.MaxFunc(sent, func(a, b flow.Segment) int {
					return flow.Subtract(a.Sequence, b.Sequence)
				})
			}
		}
	}
	return ""
}
