package decode

import (
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/packet"
)

// fragmentJoiner is a PacketReader that adds to each tile the packets whose IP fragments start in earlier tiles.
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
		j.joined[tile] = j.joinFragments(tile, packets)
	}
	return j.joined[tile]
}

// joinFragments returns packets, which are those of tile, with the segments that its fragments complete.
func (j *fragmentJoiner) joinFragments(tile timeline.Tile, packets *flow.Packets) *flow.Packets {
	var fragments packet.Frames
	for earlier := tile - timeline.Tile(timeline.CountTiles(packet.MaxFragmentSpan)); earlier < tile; earlier++ {
		fragments = append(fragments, j.read(earlier).Fragments...)
	}
	completed, err := j.ParseWindow(j.host, capture.Window{Frames: append(fragments, packets.Fragments...)})
	var sources []flow.Connection
	for _, source := range completed.Connections {
		for direction, segments := range source.Segments {
			source.Segments[direction] = flow.SelectSegments(segments, tile.Range())
		}
		if source.CountSegments() > 0 {
			source.UpdateSummary()
			sources = append(sources, source)
		}
	}
	if err != nil || len(sources) == 0 {
		return packets
	}
	replacements := make([]flow.Connection, len(sources))
	for i := range sources {
		source, target := &sources[i], &replacements[i]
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
