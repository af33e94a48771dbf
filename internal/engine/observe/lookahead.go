package observe

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/decode"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// Decoding a later tile with its repair waits for two more tiles. The host's own packets of that tile nearly always show
// that it holds nothing of interest. That test is used from the second tile after a hole on. It overlooks a slow
// reply only if the tap missed it too, without a hole in its tile; that tile then accounts for it.

// isSelfSufficient reports whether the host's own packets of tile show no loss with peer, and have their own call ids.
func (r *reader) isSelfSufficient(peer deployment.HostIndex, tile timeline.Tile) bool {
	return !r.decoder.PairsByOrder() && !slices.ContainsFunc(r.readTapHoles(tile), func(hole decode.Hole) bool { return hole.Peer == peer })
}

// decodePeerAlone returns the messages with peer that the host's packets of tile alone give.
func (r *reader) decodePeerAlone(peer deployment.HostIndex, tile timeline.Tile) []wire.Event {
	return keepResult(r, Key{Tile: tile, Host: r.host, Stage: aloneStage, Part: int32(peer)}, func() []wire.Event {
		return r.decoder.DecodeAlone(r.host, tile, r.readPackets(tile).SelectPeer(peer))
	})
}

// hasReplyToAbsentCall reports whether later can hold a reply to a call in hole, which tile revealed: one whose call
// is neither in the host's packets since tile nor open shortly before.
func (r *reader) hasReplyToAbsentCall(hole decode.Hole, tile, later timeline.Tile) bool {
	const distanceBits = 8 // pairingHorizon is far shorter
	part := (int32(hole.Peer)<<1|int32(convertBool(hole.Outbound)))<<distanceBits | int32(later-tile)
	return keepResult(r, Key{Tile: tile, Host: r.host, Stage: absentCallStage, Part: part}, func() bool { return r.searchReplyToAbsentCall(hole, tile, later) })
}

// searchReplyToAbsentCall is hasReplyToAbsentCall. It uses only the peer and the direction of hole.
func (r *reader) searchReplyToAbsentCall(hole decode.Hole, tile, later timeline.Tile) bool {
	hasCall := map[callKey]bool{}
	for next := tile + 1; next <= later; next++ {
		events := r.decodePeerAlone(hole.Peer, next)
		for i := range events {
			event := &events[i]
			key := getCallKey(&events[i])
			if event.Kind == wire.KindCall {
				hasCall[key] = true
			} else if event.Kind == wire.KindReply && next == later && event.Outbound != hole.Outbound && !hasCall[key] &&
				!r.isOpenBefore(key, tile) {
				return true
			}
		}
	}
	return false
}

// isOpenBefore reports whether tile or one of the two before it has an open call with key.
func (r *reader) isOpenBefore(key callKey, tile timeline.Tile) bool {
	for earlier := tile; earlier >= tile-2; earlier-- {
		if len(r.readMessages(earlier).listOpenCalls(key)) > 0 {
			return true
		}
	}
	return false
}
