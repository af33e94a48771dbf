package observe

import (
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// A host that receives nothing for minDisconnection, while it sends minUnansweredCount packets, may be disconnected.
const (
	minDisconnection   = int64(500 * time.Millisecond)
	minUnansweredCount = 3
)

// FindDisconnection returns the interval in which host has lost its connectivity, if it sent call in one. call is a datagram that its
// receiver's tap lacks. No retransmission shows such a fault, but host hears no peer, and the receiver does. missing is as in isLocalFault.
func (o *Observer) FindDisconnection(store Store, host deployment.HostIndex, call *wire.Event) (block *wire.Block, missing []timeline.Missing, err error) {
	r := o.acquireReader(store, host)
	defer r.returnToPool()
	silence := r.findReceptionGap(call.Time)
	missing = selectUnreadableWithHoles(r.missing)
	if r.err != nil || silence.sendCount < minUnansweredCount || silence.sendSpan.End-1-silence.sendSpan.Start < minDisconnection {
		return nil, missing, r.err
	}
	peer, peerMissing, err := o.measurePeerConnectivity(store, host, call.Peer, timeline.Range{Start: call.Time, End: silence.sendSpan.End})
	if missing = append(missing, peerMissing...); err != nil || peer.MayBeDisconnected() {
		return nil, missing, err
	}
	return &wire.Block{Flow: call.ID.Flow, Start: silence.sendSpan.Start, End: silence.end, Peer: call.Peer, IsLocal: true}, missing, nil
}

// receptionGap describes a time in which the host receives nothing.
type receptionGap struct {
	end       int64 // the time of the next received packet, or wire.OpenEnd
	sendCount int
	sendSpan  timeline.Range // the hull of the packets that it sends
}

func (g *receptionGap) Size() int { return 0 }

func (g *receptionGap) addSent(count int, span timeline.Range) {
	g.sendCount, g.sendSpan = g.sendCount+count, g.sendSpan.Hull(span)
}

// packetTimes holds the sorted times of the packets of one tile, by flow.Direction.
type packetTimes [2][]int64

func (t *packetTimes) Size() int { return 8 * (len(t[flow.Inbound]) + len(t[flow.Outbound])) }

func (r *reader) readPacketTimes(tile timeline.Tile) *packetTimes {
	return readStage(r, packetTimeStage, tile, func(r *reader, tile timeline.Tile) *packetTimes {
		times, connections := &packetTimes{}, r.readArrivedPackets(tile).Connections
		for direction := range times {
			for i := range connections {
				for _, segment := range connections[i].Segments[direction] {
					times[direction] = append(times[direction], segment.Time)
				}
			}
			slices.Sort(times[direction])
		}
		return times
	})
}

// findGap returns the part of the tile's packets between the received ones around instant, and which of those exist.
func (t *packetTimes) findGap(instant int64) (gap receptionGap, hasEarlier, hasLater bool) {
	received, sent := t[flow.Inbound], t[flow.Outbound]
	next, _ := slices.BinarySearch(received, instant)
	if gap.end, hasLater = wire.OpenEnd, next < len(received); hasLater {
		count, _ := slices.BinarySearch(sent, received[next])
		gap.end, sent = received[next], sent[:count]
	}
	if hasEarlier = next > 0; hasEarlier {
		count, _ := slices.BinarySearch(sent, received[next-1])
		sent = sent[count:]
	}
	if len(sent) > 0 {
		gap.addSent(len(sent), timeline.Range{Start: sent[0], End: sent[len(sent)-1] + 1})
	}
	return gap, hasEarlier, hasLater
}

// findReceptionGap returns the gap around instant, as far as it lies within MaxActivation of its tile.
func (r *reader) findReceptionGap(instant int64) receptionGap {
	tile := timeline.TileAt(instant)
	gap, hasEarlier, hasLater := r.readPacketTimes(tile).findGap(instant)
	if !hasEarlier {
		earlier := r.readAdjacentGap(tile, -1)
		gap.addSent(earlier.sendCount, earlier.sendSpan)
	}
	if !hasLater {
		later := r.readAdjacentGap(tile, 1)
		gap.addSent(later.sendCount, later.sendSpan)
		gap.end = later.end
	}
	return gap
}

// readAdjacentGap returns the gap that ends at the start of tile if step is -1, or that starts at its end if step is 1. All calls
// of the tile share it.
func (r *reader) readAdjacentGap(tile, step timeline.Tile) *receptionGap {
	return readPart(r, Key{Tile: tile, Host: r.host, Stage: receptionGapStage, Part: int32(step)}, func(r *reader, tile timeline.Tile) *receptionGap {
		gap, instant := &receptionGap{end: wire.OpenEnd}, tile.Range().Start
		for range timeline.CountTiles(r.model.Parameters.MaxActivation) {
			tile += step
			part, hasEarlier, hasLater := r.readPacketTimes(tile).findGap(instant)
			gap.addSent(part.sendCount, part.sendSpan)
			if gap.end = part.end; hasEarlier || hasLater || r.isUncovered(tile) {
				break
			}
		}
		return gap
	})
}
