package decode

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/packets/capture"
)

// fragmentJoiner is a PacketReader that adds to each tile the packets whose IP fragments start in the tile before.
type fragmentJoiner struct {
	*Decoder
	host      deployment.HostIndex
	read      flow.PacketReader
	joined    map[timeline.Tile]*flow.Packets
	hasFailed bool // read has returned flow.FailedRead
}

func (j *fragmentJoiner) readJoined(tile timeline.Tile) *flow.Packets {
	packets := j.read(tile)
	j.hasFailed = j.hasFailed || packets == flow.FailedRead
	if len(packets.Fragments) == 0 {
		return packets
	}
	if j.joined[tile] == nil {
		if j.joined == nil {
			j.joined = map[timeline.Tile]*flow.Packets{}
		}
		j.joined[tile] = j.joinFragments(j.read(tile-1), packets)
	}
	return j.joined[tile]
}

// joinFragments returns packets with the segments that its fragments complete, given those of previous.
func (j *fragmentJoiner) joinFragments(previous, packets *flow.Packets) *flow.Packets {
	completed, err := j.ParseWindow(j.host, capture.Window{Frames: slices.Concat(previous.Fragments, packets.Fragments)})
	if err != nil || len(completed.Connections) == 0 {
		return packets
	}
	replacements := make([]flow.Connection, len(completed.Connections))
	for i := range completed.Connections {
		source, target := &completed.Connections[i], &replacements[i]
		if index := packets.FindIndex(source.Flow); index < 0 {
			*target = *source
		} else {
			*target = packets.Connections[index].Clone()
			for direction, segment := range source.IterateSegments() {
				target.InsertJoined(direction, *segment, source.GetPayload(segment))
			}
			target.UpdateSummary()
		}
		target.HasJoinedFragments = true
	}
	return packets.ReplaceConnections(replacements)
}
