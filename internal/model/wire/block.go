package wire

import (
	"math"
	"slices"
	"sort"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/deployment"
)

// BlockReason is the evidence for a Block.
type BlockReason uint8

// The reasons.
const (
	// Unacknowledged: a retransmission timer has expired, and the peer has acknowledged nothing since.
	Unacknowledged BlockReason = iota
	// ZeroWindow: the peer advertises no receive window.
	ZeroWindow
	// PendingHandshake: the peer has not answered the SYN.
	PendingHandshake
	// CongestionWindow: a write was transmitted only in reaction to an acknowledgement of several outstanding segments, or of the SYN on
	// a long path. That shows only afterwards, so such a block is never open, holds no unsent message, and is no fault.
	CongestionWindow
	// Backoff: the peer has refused a connection, so the client fails its calls without a packet until another succeeds. Flow is
	// that of the first refusal. It has no backlog, and counts as aborted even while it is open.
	Backoff
	// BlockReasonCount is the number of reasons.
	BlockReasonCount
)

// OpenEnd is the end of an interval that still lasts.
const OpenEnd = math.MaxInt64

// Block is an interval in which an outbound TCP flow could not transmit what its application wrote. It describes what the
// packets show by the end of one tile, so a later tile can hold a newer version.
type Block struct {
	Flow Flow
	// Start is the time from which the peer has made no progress. End is when it did, or the connection ended, or OpenEnd.
	Start, End int64
	// Queued is the range of the writes that were not transmitted at once. It runs from the last message that was, to the end of
	// the backlog that followed End.
	Queued timeline.Range
	Peer   deployment.HostIndex
	Reason BlockReason
	// IsAborted says that the connection ended at End, and so discarded its backlog.
	IsAborted bool
	// IsLocal says that the host of the sender has lost its connectivity, and not Peer. Only the final version states that.
	IsLocal bool
}

// IsOpen reports whether b still lasts.
func (b *Block) IsOpen() bool { return b.End == OpenEnd }

// IsVersionOf reports whether b and other describe the same interval.
func (b *Block) IsVersionOf(other *Block) bool { return b.Start == other.Start && b.Flow == other.Flow }

// IsInBacklog reports whether message was transmitted between End and the end of Queued.
func (b *Block) IsInBacklog(message *Message) bool {
	return message.Time >= b.End && message.Time < b.Queued.End && message.ID.Flow == b.Flow && message.ConnectionError == NoConnectionError
}

// IsQueuedFor reports whether event lies in the backlog of one of blocks that has the given reason.
func IsQueuedFor(event *Event, reason BlockReason, blocks []Block) bool {
	return slices.ContainsFunc(blocks, func(block Block) bool { return block.Reason == reason && block.IsInBacklog(&event.Message) })
}

// IsOfPath reports whether b shows that the path to its peer is interrupted.
func (b *Block) IsOfPath() bool { return b.Reason == Unacknowledged || b.Reason == PendingHandshake }

// MarkBacklogs sets Event.MaxQueueDelay of the events that lie in the backlog of one of blocks.
func MarkBacklogs(events []Event, blocks []Block) {
	for _, block := range blocks {
		first := sort.Search(len(events), func(index int) bool { return events[index].Time >= block.End })
		for index := first; index < len(events) && events[index].Time < block.Queued.End; index++ {
			if event := &events[index]; event.Origin != Lost && block.IsInBacklog(&event.Message) {
				event.MaxQueueDelay = event.Time - block.Queued.Start
			}
		}
	}
}
