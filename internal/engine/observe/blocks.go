package observe

import (
	"iter"
	"slices"
	"time"
	"unsafe"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/blocked"
	"kilntrace/internal/engine/codec"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// blockList is the result of blockStage and recentBlockStage.
type blockList []wire.Block

func (l *blockList) Size() int { return len(*l) * int(unsafe.Sizeof(wire.Block{})) }

// deriveBlocks returns wire.Observation.Blocks from the host's own packets.
func (r *reader) deriveBlocks(tile timeline.Tile) []wire.Block {
	return *readStage(r, blockStage, tile, func(r *reader, tile timeline.Tile) *blockList {
		var blocks blockList
		current, previous := r.readPackets(tile), r.readPackets(tile-1)
		for i := range current.Connections {
			if connection := &current.Connections[i]; connection.Flow.Transport == wire.TCP {
				blocks = blocked.AppendBlocks(blocks, tile, connection, r.iterateEarlierParts(connection.Flow, tile))
				if r.decoder.Codecs[connection.Protocol].GetTraits().BacksOff {
					blocks = blocked.AppendAttempts(blocks, connection)
				}
			}
		}
		for i := 0; i < len(previous.Connections) && len(current.Missing) == 0; i++ {
			connection := &previous.Connections[i]
			if block, found := blocked.FindUnansweredWrite(connection); found && current.FindIndex(connection.Flow) < 0 && r.precedesCapture(&block) {
				blocks = append(blocks, block)
			} else if blocked.MayStartUnreported(connection) && current.FindIndex(connection.Flow) < 0 {
				silent := &flow.Connection{Flow: connection.Flow, Peer: connection.Peer}
				blocks = blocked.AppendBlocks(blocks, tile, silent, r.iterateEarlierParts(connection.Flow, tile))
			}
		}
		blocks = slices.DeleteFunc(blocks, r.hasMissedAcceptance)
		for i := range blocks {
			r.extendToMissedSYN(&blocks[i])
		}
		r.missing = selectUnreadableWithHoles(r.missing)
		return &blocks
	})
}

// precedesCapture reports whether block, a result of blocked.FindUnansweredWrite, can have started before the capture: the tap has no
// earlier packet of its connection, and has missed no answer that the peer's tap holds, nor holds a late one.
func (r *reader) precedesCapture(block *wire.Block) bool {
	tile := timeline.TileAt(block.Start)
	earlier, found := connectionScan{reader: r, flow: block.Flow}.findPreviousTile(tile-maxBackoffTiles, tile-1)
	if found || earlier < tile-maxBackoffTiles || !slices.ContainsFunc(r.readPackets(earlier).Missing, timeline.Missing.IsOutsideCapture) {
		return false
	}
	return len(r.readRepairedPackets(tile).FindConnection(block.Flow).Segments[flow.Inbound])+
		len(r.readRepairedPackets(tile + 1).FindConnection(block.Flow).Segments[flow.Inbound]) == 0 && !r.isAcknowledgedLate(block)
}

// isAcknowledgedLate reports whether the next packet after the write that opens block acknowledges it, as on a long round trip. A sender
// that knows no round trip repeats a write after a second (RFC 6298, section 2.1), which ends the search.
func (r *reader) isAcknowledgedLate(block *wire.Block) bool {
	first := timeline.TileAt(block.Start)
	written := r.readPackets(first).FindConnection(block.Flow).MeasureSequences(flow.Outbound)
	for tile := first + 2; tile <= timeline.TileAt(block.Start+int64(time.Second)); tile++ {
		for direction, segment := range r.readPackets(tile).FindConnection(block.Flow).IterateSegments() {
			return direction == flow.Inbound && segment.Acknowledges(written.Start+1)
		}
	}
	return false
}

// hasMissedAcceptance reports whether block is a handshake that only seems pending: the peer's tap holds a prompt segment
// with which the host has continued.
func (r *reader) hasMissedAcceptance(block wire.Block) bool {
	span := timeline.Range{Start: block.Start, End: min(block.End, block.Start+timeline.TileLength)}
	for tile := timeline.TileAt(span.Start); block.Reason == wire.PendingHandshake && tile <= timeline.TileAt(span.End-1); tile++ {
		sent := flow.SelectSegments(r.readRepairedPackets(tile).FindConnection(block.Flow).Segments[flow.Outbound], span)
		if slices.ContainsFunc(sent, func(segment flow.Segment) bool { return segment.Recovered && !segment.IsOpening() }) {
			return true
		}
	}
	return false
}

// extendToMissedSYN starts the queue of a pending handshake at its first SYN, if only the peer's tap holds that.
func (r *reader) extendToMissedSYN(block *wire.Block) {
	if block.Reason != wire.PendingHandshake {
		return
	}
	connection := r.readPackets(timeline.TileAt(block.Start)).FindConnection(block.Flow)
	if sent := flow.SelectSegments(connection.Segments[flow.Outbound], timeline.Range{Start: block.Start, End: block.Start + 1}); len(sent) > 0 {
		if missed := r.FindMissedSYN(connection, &sent[0]); missed != nil {
			block.Queued.Start = missed.FindLoneRecoveredSYN().Time
		}
	}
}

// iterateEarlierParts yields the parts of the connection of the outbound flow before tile, the latest first.
func (r *reader) iterateEarlierParts(outbound wire.Flow, tile timeline.Tile) iter.Seq2[timeline.Tile, *flow.Connection] {
	return func(yield func(timeline.Tile, *flow.Connection) bool) {
		scan, first := connectionScan{reader: r, flow: outbound}, tile-maxRetransmissionTiles
		for earlier, found := tile, true; ; {
			earlier, found = scan.findPreviousTile(max(earlier-maxBackoffTiles, first), earlier-1)
			if !found || !yield(earlier, r.readPackets(earlier).FindConnection(outbound)) {
				return
			}
		}
	}
}

// readBlocks returns wire.Observation.Blocks, and the parts of tile that the host's tap lacks. It records no absent coverage.
func (r *reader) readBlocks(tile timeline.Tile) (blocks []wire.Block, missing []timeline.Missing, isUncovered bool) {
	recordedCount := len(r.missing)
	if stored := r.readCachedOutline(tile); stored != nil {
		blocks, missing, isUncovered = stored.blocks, r.selectOwnMissing(stored.missing, tile.Range()), stored.IsUncovered
	} else {
		blocks, missing, isUncovered = r.deriveBlocks(tile), slices.Clone(r.readPackets(tile).Missing), r.isUncovered(tile)
	}
	r.missing = r.missing[:recordedCount]
	return blocks, slices.DeleteFunc(missing, func(absent timeline.Missing) bool {
		return !absent.IsUnreadable() && absent.Reason != timeline.NotCaptured
	}), isUncovered
}

// maxUncoveredTiles bounds the consecutive tiles without coverage that ListRecentBlocks passes over. It passes over any hole,
// whose length says for how long it can hide a block.
const maxUncoveredTiles = 8

// ListRecentBlocks returns the latest versions, by the end of tile, of the blocks whose connections have had a packet within the
// longest time between two retransmissions. missing is the unreadable coverage that may hold more.
func (o *Observer) ListRecentBlocks(store Store, host deployment.HostIndex, tile timeline.Tile) (
	blocks []wire.Block, missing []timeline.Missing, err error,
) {
	r := o.acquireReader(store, host)
	defer r.returnToPool()
	blocks = r.readRecentBlocks(tile)
	return blocks, r.missing, r.err
}

func (r *reader) readRecentBlocks(tile timeline.Tile) []wire.Block {
	return *readStage(r, recentBlockStage, tile, func(r *reader, last timeline.Tile) *blockList {
		var history blocked.History
		tile, isHole, later := last, false, r.newLaterConnections(last)
		for uncoveredCount := 0; tile >= last-maxBackoffTiles && uncoveredCount < maxUncoveredTiles; tile-- {
			blocks, missing, isUncovered := r.readEarlierBlocks(tile, last)
			history.AddEarlierTile(blocks, tile, last, func(outbound wire.Flow) bool { return later.hasConnectionFrom(outbound, tile+1) })
			r.missing, isHole = append(r.missing, selectUnreadableWithHoles(missing)...), slices.ContainsFunc(missing, timeline.Missing.IsHole)
			uncoveredCount = (uncoveredCount + 1) * convertBool(isUncovered && !isHole)
		}
		for ; isHole && tile >= last-2*maxBackoffTiles; tile-- { // the search has ended in a hole, whose length it needs
			_, missing, _ := r.readBlocks(tile)
			r.missing, isHole = append(r.missing, selectUnreadableWithHoles(missing)...), slices.ContainsFunc(missing, timeline.Missing.IsHole)
		}
		listed := history.ListBlocks()
		r.missing = slices.DeleteFunc(timeline.NormalizeMissing(r.missing), func(absent timeline.Missing) bool {
			return absent.Start > tile.Range().End && !blocked.MayHideBlock(absent.Range, listed, last) // its start is known
		})
		return new(blockList(blocked.JoinAttempts(listed, last)))
	})
}

// hasConnection reports whether a tile from first to last has a packet of the connection of the outbound flow. It records no absent coverage.
func (r *reader) hasConnection(outbound wire.Flow, first, last timeline.Tile) bool {
	recordedCount, scan := len(r.missing), connectionScan{reader: r, flow: outbound}
	_, found := scan.findPreviousTile(first, last)
	r.missing = r.missing[:recordedCount]
	return found
}

// FinalBlock is the last version of a block, with the absent coverage on which it depends. It is immutable.
type FinalBlock struct {
	wire.Block
	// EndMissing is where the coverage ends before the block does. FaultMissing is unreadable, and can change IsLocal.
	EndMissing, FaultMissing []timeline.Missing
}

// Size implements Result.
func (b *FinalBlock) Size() int {
	return int(unsafe.Sizeof(*b)) + (len(b.EndMissing)+len(b.FaultMissing))*int(unsafe.Sizeof(timeline.Missing{}))
}

// FindFinalBlock returns the last version of block, which is one of ListRecentBlocks for tile.
func (o *Observer) FindFinalBlock(store Store, host deployment.HostIndex, block wire.Block, tile timeline.Tile) (*FinalBlock, error) {
	r := o.acquireReader(store, host)
	defer r.returnToPool()
	listed := r.readRecentBlocks(tile)
	index := len(listed) - 1 // callers ask for the latest of thousands
	for index >= 0 && !listed[index].IsVersionOf(&block) {
		index--
	}
	key := Key{Tile: tile, Host: host, Stage: recentBlockStage, Part: int32(index + 1)}
	if index >= 0 {
		final := readPart(r, key, func(r *reader, tile timeline.Tile) *FinalBlock {
			if recent := r.readRecentBlocks(tile); index < len(recent) {
				return r.followBlock(recent[index], tile)
			}
			return &FinalBlock{}
		})
		if final.IsVersionOf(&block) || r.err != nil {
			return final, r.err
		}
	}
	final := r.followBlock(block, tile) // the packets of tile have been replaced meanwhile
	return final, r.err
}

// followBlock follows block, which is the version of tile, through the later tiles.
func (r *reader) followBlock(block wire.Block, tile timeline.Tile) *FinalBlock {
	final := &FinalBlock{Block: block}
	if block.Reason == wire.Backoff { // no later packet changes the calls that it has failed
		return final
	}
	for latest, last := tile, blocked.FindLastTile(&block, tile); tile < last && r.err == nil; {
		tile++
		blocks, missing, isUncovered := r.readBlocks(tile)
		if index := slices.IndexFunc(blocks, func(other wire.Block) bool { return other.IsVersionOf(&block) }); index >= 0 {
			final.Block, latest, last = blocks[index], tile, blocked.FindLastTile(&blocks[index], tile)
		} else if final.IsOpen() && r.hasConnection(block.Flow, tile, tile) {
			blocked.Close(&final.Block, latest)
			break
		} else if isUncovered && final.IsOpen() || slices.ContainsFunc(missing, timeline.Missing.IsUnreadable) {
			final.EndMissing = missing
			break
		}
	}
	if r.err == nil {
		final.IsLocal, final.FaultMissing, r.err = r.isLocalFault(r.store, r.host, &final.Block)
	}
	return final
}

func (d *deltaCoder) codeBlock(c *codec.Coder, block *wire.Block) {
	d.codeFlowLiteral(c, &block.Flow)
	d.codeHost(c, &block.Peer)
	codec.CodeDifference(c, &block.Start, d.start)
	codec.CodeDifference(c, &block.End, d.start)
	codec.CodeDifference(c, &block.Queued.Start, block.Start)
	codec.CodeDifference(c, &block.Queued.End, block.End)
	codec.CodeInteger(c, &block.Reason)
	c.CodeBool(&block.IsAborted)
	d.isInvalid = d.isInvalid || block.Reason >= wire.BlockReasonCount
}
