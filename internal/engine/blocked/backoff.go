package blocked

import (
	"cmp"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

// After a refused connection, a gRPC client fails each call at once and without a packet. It connects again on its own, at intervals that
// grow more slowly than those of a repeated SYN, until that succeeds.

// AppendAttempts appends an empty block with the reason wire.Backoff for each answer to a SYN of the host in connection. IsAborted
// marks a refusal: an RST or an ICMP error.
func AppendAttempts(blocks []wire.Block, connection *flow.Connection) []wire.Block {
	addAnswer := func(time int64, isRefusal bool) {
		blocks = append(blocks, wire.Block{
			Flow: connection.Flow, Peer: connection.Peer, Reason: wire.Backoff, IsAborted: isRefusal,
			Start: time, End: time, Queued: timeline.Range{Start: time, End: time},
		})
	}
	sent := connection.Segments[flow.Outbound]
	isOpening := len(sent) > 0 && sent[0].IsOpening()
	for index, segment := range connection.Segments[flow.Inbound] {
		switch flags := segment.Flags & (packet.SYN | packet.RST | packet.ACK); {
		case flags == packet.RST|packet.ACK && segment.Sequence == 0:
			addAnswer(segment.Time, true)
		case flags == packet.SYN|packet.ACK, flags == packet.ACK && index == 0 && isOpening: // the tap can have missed the SYN-ACK
			addAnswer(segment.Time, false)
		}
	}
	if len(connection.Rejections) > 0 && (len(sent) == 0 || isOpening) {
		addAnswer(connection.Rejections[0].Time, true)
	}
	return blocks
}

// JoinAttempts replaces the results of AppendAttempts among blocks by one block for each series of refusals from one server. A series
// ends when the server accepts a connection or the next attempt is overdue, and is open if neither holds by the tile last.
func JoinAttempts(blocks []wire.Block, last timeline.Tile) []wire.Block {
	isAttempt := func(block wire.Block) bool { return block.Reason == wire.Backoff }
	if !slices.ContainsFunc(blocks, isAttempt) {
		return blocks
	}
	attempts := slices.DeleteFunc(slices.Clone(blocks), func(block wire.Block) bool { return !isAttempt(block) })
	slices.SortStableFunc(attempts, func(a, b wire.Block) int { return cmp.Compare(a.Start, b.Start) })
	blocks = slices.DeleteFunc(blocks, isAttempt)
	firstSeries, latest := len(blocks), map[wire.Endpoint]int{} // index into blocks, by server
	for _, attempt := range attempts {
		index, exists := latest[attempt.Flow.Destination]
		if !exists || blocks[index].End <= attempt.Start {
			if !attempt.IsAborted {
				continue
			}
			index, blocks = len(blocks), append(blocks, attempt)
			latest[attempt.Flow.Destination] = index
		}
		if blocks[index].End = attempt.Start; attempt.IsAborted {
			blocks[index].End = findLastRetryTile(timeline.Range{Start: blocks[index].Start, End: attempt.Start}).Range().End
		}
	}
	for index := firstSeries; index < len(blocks); index++ {
		if blocks[index].End > last.Range().End {
			blocks[index].End = wire.OpenEnd
		}
		blocks[index].Queued.End = blocks[index].End
	}
	return blocks
}
