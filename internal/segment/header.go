// Package segment defines the immutable unit of captured data that agents upload and collectors store.
package segment

import "kilntrace/internal/timeline"

// Header describes a segment. It can be parsed and verified without decompressing the packets.
type Header struct {
	Host        string
	Epoch       uint64         // identifies one spool, or one imported capture
	Sequence    uint64         // from 0, +1 per segment of the epoch
	Range       timeline.Range // starts where the previous segment of the epoch ends
	Uncovered   bool           // Range was not captured (downtime, full spool); there are no packets
	Final       bool           // the epoch ends with this segment
	PacketCount uint32
	DropCount   uint64 // packets that the kernel dropped in Range
	ClockStep   int64  // step of the host's clock detected in Range, in nanoseconds
	Hash        [16]byte
}
