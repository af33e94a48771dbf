package flow

import (
	"github.com/cespare/xxhash/v2"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

// RunMargin is the length of the first and the last part of a tile. No Run crosses their bounds, so the runs near an adjacent
// tile can be compared without the others.
const RunMargin = timeline.TileLength / 8

// Run stands for segments of one direction of a connection, in one part of a tile, that each start where the one before ends.
// An RST without a payload is an empty run.
type Run struct {
	FirstTime, LastTime int64
	Flow                wire.Flow // the outbound direction of the connection
	// Start and End bound its sequence numbers, with those of a SYN and a FIN.
	Start, End uint32
	Digest     uint32 // the sum of Connection.DigestDatagram
	Direction  Direction
}

// GetControlStart is Sequence, or the sequence number of a SYN.
func (s *Segment) GetControlStart() uint32 { return s.Sequence - uint32(s.Flags&packet.SYN/packet.SYN) }

// HasContent reports whether s is more than an acknowledgement.
func (s *Segment) HasContent() bool {
	return s.Length > 0 || s.Flags&(packet.SYN|packet.FIN|packet.RST) != 0
}

// DigestDatagram returns a hash of the payload of segment, or 0 for TCP, whose sequence numbers identify the bytes.
func (c *Connection) DigestDatagram(segment *Segment) uint32 {
	if c.Flow.Transport == wire.TCP {
		return 0
	}
	return uint32(xxhash.Sum64(c.GetPayload(segment)))
}

// AppendRuns appends the runs of c, which lies in tile, to runs.
func (c *Connection) AppendRuns(runs []Run, tile timeline.Tile) []Run {
	middle := tile.Range().Widen(-RunMargin)
	for direction, segments := range c.Segments {
		var run *Run
		var partEnd int64
		for i := range segments {
			segment := &segments[i]
			if !segment.HasContent() {
				continue
			}
			start := segment.GetControlStart()
			if run == nil || segment.Time >= partEnd || start != run.End || segment.Flags&packet.RST != 0 {
				runs = append(runs, Run{FirstTime: segment.Time, Flow: c.Flow, Start: start, Direction: Direction(direction)})
				run, partEnd = &runs[len(runs)-1], middle.End+RunMargin
				if segment.Time < middle.Start {
					partEnd = middle.Start
				} else if segment.Time < middle.End {
					partEnd = middle.End
				}
			}
			run.LastTime, run.End = segment.Time, segment.GetControlEnd()
			run.Digest += c.DigestDatagram(segment)
		}
	}
	return runs
}
