package flow

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sort"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

// PortFilter summarizes the TCP connections of one tile, so that a search can pass over the tile without
// its packets. It holds the packet.PortHash of the outbound direction of each, and is the same in every process.
// An empty filter excludes no connection.
type PortFilter []byte

// TileFilter returns the result of PortFilter.Excludes for the packets of one host in tile.
type TileFilter func(tile timeline.Tile, hash packet.PortHash) bool

const portHashSize = 2

// PlaceholderHash is the content of the PortFilter of a covered tile without a TCP connection.
const PlaceholderHash = packet.PortHash(0)

// NewPortFilter returns the filter of packets. It is empty if they lack coverage.
func NewPortFilter(packets *Packets) PortFilter {
	if len(packets.Missing) > 0 {
		return nil
	}
	hashes := make([]packet.PortHash, 0, len(packets.Connections)+1)
	for i := range packets.Connections {
		if connection := &packets.Connections[i]; connection.Flow.Transport == wire.TCP {
			hashes = append(hashes, HashPorts(connection.Flow))
		}
	}
	if len(hashes) == 0 {
		hashes = append(hashes, PlaceholderHash)
	}
	slices.Sort(hashes)
	filter := make(PortFilter, 0, portHashSize*len(hashes))
	for _, hash := range slices.Compact(hashes) {
		filter = binary.BigEndian.AppendUint16(filter, uint16(hash))
	}
	return filter
}

func HashPorts(flow wire.Flow) packet.PortHash {
	return packet.HashPorts(flow.Source.Port(), flow.Destination.Port())
}

// Excludes reports whether the tile is covered, and has no packet of a connection whose outbound direction has hash.
func (f PortFilter) Excludes(hash packet.PortHash) bool {
	count := len(f) / portHashSize
	_, found := sort.Find(count, func(i int) int { return cmp.Compare(uint16(hash), binary.BigEndian.Uint16(f[portHashSize*i:])) })
	return count > 0 && !found
}
