package decode

import (
	"bytes"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/packets/capture"
)

// fragmentJoiner is a PacketReader that adds to each tile the packets whose IP fragments start in the tile before.
type fragmentJoiner struct {
	*Decoder
	host   deployment.HostIndex
	read   PacketReader
	joined map[timeline.Tile]*Packets
}

func (j *fragmentJoiner) readJoined(tile timeline.Tile) *Packets {
	packets := j.read(tile)
	if len(packets.Fragments) == 0 {
		return packets
	}
	if j.joined[tile] == nil {
		if j.joined == nil {
			j.joined = map[timeline.Tile]*Packets{}
		}
		j.joined[tile] = j.joinFragments(j.read(tile-1), packets)
	}
	return j.joined[tile]
}

// joinFragments returns packets with the segments that its fragments complete, given those of previous.
func (j *fragmentJoiner) joinFragments(previous, packets *Packets) *Packets {
	completed, err := j.ParseWindow(j.host, capture.Window{Frames: slices.Concat(previous.Fragments, packets.Fragments)})
	if err != nil || len(completed.Connections) == 0 {
		return packets
	}
	replacements := make([]Connection, len(completed.Connections))
	for i := range completed.Connections {
		source, target := &completed.Connections[i], &replacements[i]
		if index := packets.FindIndex(source.Flow); index < 0 {
			*target = *source
		} else {
			*target = packets.Connections[index].Clone()
			for direction, segment := range source.iterateSegments() {
				target.insertJoined(direction, *segment, source.GetPayload(segment))
			}
			target.UpdateSummary()
		}
		target.hasJoinedFragments = true
	}
	return packets.ReplaceConnections(replacements)
}

// insertJoined inserts segment, in place of its copy from the peer's tap. c must come from Clone.
func (c *Connection) insertJoined(direction Direction, segment Segment, payload []byte) {
	isCopy := func(other Segment) bool {
		return other.Sequence == segment.Sequence && bytes.Equal(c.GetPayload(&other), payload)
	}
	c.Segments[direction] = slices.DeleteFunc(c.Segments[direction], func(other Segment) bool { return other.Recovered && isCopy(other) })
	if !slices.ContainsFunc(c.Segments[direction], isCopy) {
		segment.setPayload(len(c.payloads), len(payload), segment.getNetwork())
		c.payloads = append(c.payloads, payload...)
		c.insertSegment(direction, segment)
	}
}
