package decode

import (
	"maps"
	"slices"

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

// collectFragments returns fragments, which are those of tile, after the earlier ones of their datagrams. It goes beyond
// packet.MaxUnorderedFragmentSpan only for a datagram whose last fragment lies in tile, until the first one, the end of the coverage,
// or a tile with more bytes between the same addresses than the datagram lacks. The link is then not slow, and an earlier fragment has a reused id.
func (j *fragmentJoiner) collectFragments(tile timeline.Tile, fragments packet.Frames) packet.Frames {
	lacksStart := map[packet.DatagramKey]int{} // the offset of the last fragment
	for i := range fragments {
		if identity := packet.IdentifyFragment(&fragments[i]); identity.IsLast {
			lacksStart[identity.DatagramKey] = identity.Offset
		}
	}
	var collected packet.Frames // latest first
	for distance := 0; distance <= timeline.CountTiles(packet.MaxFragmentSpan); distance++ {
		isNear := distance <= timeline.CountTiles(packet.MaxUnorderedFragmentSpan)
		if !isNear && len(lacksStart) == 0 {
			break
		}
		earlier := j.read(tile - timeline.Tile(distance))
		for i := range slices.Backward(earlier.Fragments) {
			var identity packet.FragmentIdentity
			if len(lacksStart) > 0 {
				identity = packet.IdentifyFragment(&earlier.Fragments[i])
			}
			if isNear || lacksStart[identity.DatagramKey] > 0 {
				collected = append(collected, earlier.Fragments[i])
			}
			if identity.IsFirst {
				delete(lacksStart, identity.DatagramKey)
			}
		}
		if distance > 0 {
			maps.DeleteFunc(lacksStart, func(key packet.DatagramKey, offset int) bool { return exceedsPayloadSize(earlier, key, offset) })
		}
		if !isNear && len(earlier.Missing) > 0 {
			break
		}
	}
	slices.Reverse(collected)
	return collected
}

// exceedsPayloadSize reports whether packets hold over size payload bytes from the source of key to its destination.
func exceedsPayloadSize(packets *flow.Packets, key packet.DatagramKey, size int) bool {
	source, destination := key.GetAddresses()
	for i := range packets.Connections {
		connection, direction := &packets.Connections[i], flow.Outbound
		from, to := connection.Flow.Source.Addr(), connection.Flow.Destination.Addr()
		if from != source {
			from, to, direction = to, from, flow.Inbound
		}
		if from != source || to != destination {
			continue
		}
		for index := range connection.Segments[direction] {
			if size -= len(connection.GetPayload(&connection.Segments[direction][index])); size < 0 {
				return true
			}
		}
	}
	return false
}

// joinFragments returns packets, which are those of tile, with the segments that its fragments complete.
func (j *fragmentJoiner) joinFragments(tile timeline.Tile, packets *flow.Packets) *flow.Packets {
	completed, err := j.ParseWindow(j.host, capture.Window{Frames: j.collectFragments(tile, packets.Fragments)})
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
