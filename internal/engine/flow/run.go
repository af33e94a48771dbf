package flow

import (
	"slices"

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
	return c.appendStreamRuns(c.appendStreamRuns(runs, Inbound, tile), Outbound, tile)
}

func (c *Connection) appendStreamRuns(runs []Run, direction Direction, tile timeline.Tile) []Run {
	middle, segments := tile.Range().Widen(-RunMargin), c.Segments[direction]
	var run *Run
	var partEnd int64
	for i := range segments {
		segment := &segments[i]
		if !segment.HasContent() {
			continue
		}
		start := segment.GetControlStart()
		if run == nil || segment.Time >= partEnd || start != run.End || segment.Flags&packet.RST != 0 {
			runs = append(runs, Run{FirstTime: segment.Time, Flow: c.Flow, Start: start, Direction: direction})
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
	return runs
}

// runTable holds the runs of the connections of one tile. ParseWindow computes it while their segments and payloads are in the
// processor's cache, so that neither a peer's request nor the comparison with a peer's runs loads them.
type runTable struct {
	runs    []Run
	streams []streamRuns // by route.getStream; nil if the table is absent
}

// streamRuns describes the runs of one direction of a connection. They start where those of the stream before it end.
type streamRuns struct {
	end int32 // index into runTable.runs
	// isContiguous says that each segment starts where the one before it ends, and that their numbers do not wrap.
	isContiguous bool
}

// newRunTable returns the table of connections. It also returns buffer, which it uses, for the next call.
func newRunTable(connections []Connection, buffer []Run) (runTable, []Run) {
	runs, streams := buffer[:0], make([]streamRuns, 0, int(DirectionCount)*len(connections))
	for i := range connections {
		c := &connections[i]
		for direction := range DirectionCount {
			if segments := c.Segments[direction]; len(segments) > 0 {
				runs = c.appendStreamRuns(runs, direction, timeline.TileAt(segments[0].Time))
			}
			streams = append(streams, streamRuns{int32(len(runs)), c.IsInOrder(direction) && !c.MayWrap(direction)})
		}
	}
	return runTable{slices.Clone(runs), streams}, runs
}

// selectRuns returns the runs of the streams from first to last.
func (t *runTable) selectRuns(first, last int) []Run {
	if first == 0 {
		return t.runs[:t.streams[last].end]
	}
	return t.runs[t.streams[first-1].end:t.streams[last].end]
}

// AppendRuns is Connection.AppendRuns for the connection at index.
func (p *Packets) AppendRuns(runs []Run, index int, tile timeline.Tile) []Run {
	if p.runTable.streams == nil {
		return p.Connections[index].AppendRuns(runs, tile)
	}
	return append(runs, p.runTable.selectRuns(getStream(index, Inbound), getStream(index, Outbound))...)
}

// GetContiguousRuns returns the runs of direction of the connection at index, if p stores them, and if each starts where the
// one before it ends, without a wrap of the numbers.
func (p *Packets) GetContiguousRuns(index int, direction Direction) (runs []Run, found bool) {
	if p.runTable.streams == nil {
		return nil, false
	}
	stream := getStream(index, direction)
	runs = p.runTable.selectRuns(stream, stream)
	return runs, len(runs) == 0 || p.runTable.streams[stream].isContiguous
}
