package observe

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/engine/link"
	"kilntrace/internal/model/deployment"
)

// runList holds the runs, in one tile, of each captured neighbour of the host, and of each other peer that its tap shows in that tile.
type runList struct {
	peers []deployment.HostIndex // sorted
	runs  []*flow.Packets        // parallel to peers
}

func (l *runList) Size() (size int) {
	for _, runs := range l.runs {
		size += runs.Size()
	}
	return size
}

// readRunList reads its result in one batch. Three successive repairs need it.
func (r *reader) readRunList(tile timeline.Tile) *runList {
	return readStage(r, neighbourStage, tile, func(r *reader, tile timeline.Tile) *runList {
		peers := slices.AppendSeq(slices.Clone(r.listConsultedNeighbours()), r.readPackets(tile).IteratePeers())
		slices.Sort(peers)
		peers = slices.DeleteFunc(slices.Compact(peers), func(peer deployment.HostIndex) bool {
			return !r.isCaptured(peer) || r.model.Deployment.ShareTap(r.host, peer)
		})
		requests := make([]ExchangeRequest, len(peers))
		for i, peer := range peers {
			requests[i] = r.newRunRequest(peer, tile)
		}
		return &runList{peers, r.readExchanges(requests)}
	})
}

func (r *reader) newRunRequest(peer deployment.HostIndex, tile timeline.Tile) ExchangeRequest {
	return ExchangeRequest{Host: peer, Peer: r.host, Tile: tile, SelectsRuns: true}
}

// peerRuns holds the runs of a peer in a tile and the adjacent ones.
type peerRuns struct {
	peer  deployment.HostIndex
	tiles [3]*flow.Packets
}

// readNearbyRuns returns the runs of the peers whose taps can hold packets of the tile, sorted by peer.
func (r *repair) readNearbyRuns() []peerRuns {
	lists := [...]*runList{r.readRunList(r.tile - 1), r.readRunList(r.tile), r.readRunList(r.tile + 1)}
	if r.err != nil {
		return nil
	}
	peers := slices.Concat(lists[0].peers, lists[1].peers, lists[2].peers)
	slices.Sort(peers)
	peers = slices.Compact(peers)
	runs := make([]peerRuns, len(peers))
	var requests []ExchangeRequest
	var targets []**flow.Packets // parallel to requests
	for part, list := range lists {
		next := 0
		for i, peer := range peers {
			if runs[i].peer = peer; next < len(list.peers) && list.peers[next] == peer {
				runs[i].tiles[part], next = list.runs[next], next+1
			} else {
				requests, targets = append(requests, r.newRunRequest(peer, r.tile+timeline.Tile(part-1))), append(targets, &runs[i].tiles[part])
			}
		}
	}
	for i, result := range r.readExchanges(requests) {
		*targets[i] = result
	}
	return runs
}

// openPeerTaps returns, sorted, the taps whose runs leave open what the host's tap has missed in the tile. It reads their packets
// of that and the adjacent tiles in one batch.
func (r *repair) openPeerTaps() (taps []*peerTap) {
	runs := r.readNearbyRuns()
	r.agreedRuns = runs[:0]
	var tiles []peerTile
	for i := 0; i < len(runs) && r.err == nil; i++ {
		if agreement := r.compareRuns(&runs[i].tiles); agreement == link.Undecided || agreement == link.Idle && !r.wasAgreed(runs[i].peer) {
			tap := r.getPeerTap(runs[i].peer)
			taps, tiles = append(taps, tap), append(tiles, peerTile{tap, r.tile - 1}, peerTile{tap, r.tile}, peerTile{tap, r.tile + 1})
		} else {
			r.agreedRuns = append(r.agreedRuns, runs[i])
		}
	}
	r.fetchExchanges(tiles)
	return taps
}

// compareRuns is link.CompareRuns, but decides nothing without the peer's coverage.
func (r *repair) compareRuns(atPeer *[3]*flow.Packets) link.Agreement {
	var own [3]*flow.Packets
	for i := range own {
		if own[i] = r.own.ReadPackets(r.tile + timeline.Tile(i-1)); len(atPeer[i].Missing) > 0 {
			return link.Undecided
		}
	}
	return link.CompareRuns(r.tile, &own, atPeer)
}

// tileAgreement is the result of agreementStage.
type tileAgreement link.Agreement

func (*tileAgreement) Size() int { return 0 }

// wasAgreed reports whether the latest traffic with the idle peer, if there is any, showed its clock near the host's. Otherwise the
// packets of the tile can lie in other tiles of its tap.
func (r *repair) wasAgreed(peer deployment.HostIndex) bool {
	for tile := range r.iterateTraffic(peer, r.tile) {
		key := Key{Tile: tile, Host: r.host, Stage: agreementStage, Part: int32(peer)}
		return link.Agreed == link.Agreement(*readPart(r.reader, key, func(r *reader, tile timeline.Tile) *tileAgreement {
			agreement := link.Undecided
			requests := []ExchangeRequest{r.newRunRequest(peer, tile-1), r.newRunRequest(peer, tile), r.newRunRequest(peer, tile+1)}
			if runs := r.readExchanges(requests); runs != nil {
				agreement = newRepair(r, tile).compareRuns((*[3]*flow.Packets)(runs))
			}
			r.missing = selectUnreadable(r.missing)
			return new(tileAgreement(agreement))
		}))
	}
	return true
}
