package decode

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sort"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/wire"
)

// PortFilter summarizes the TCP connections of one tile, so that a search can pass over the tile without
// its packets. It holds a 16-bit hash of the ports of each, which address translation leaves unchanged and which is the
// same in every process. An empty filter excludes no connection.
type PortFilter []byte

// FilterReader returns the PortFilter of one host in tile.
type FilterReader func(tile timeline.Tile) PortFilter

const portHashSize = 2

// NewPortFilter returns the filter of packets. It is empty if they lack coverage.
func NewPortFilter(packets *Packets) PortFilter {
	if len(packets.Missing) > 0 {
		return nil
	}
	hashes := make([]uint16, 0, len(packets.Connections)+1)
	for i := range packets.Connections {
		if connection := &packets.Connections[i]; connection.Flow.Transport == wire.TCP {
			hashes = append(hashes, hashPorts(connection.Flow))
		}
	}
	if len(hashes) == 0 {
		hashes = append(hashes, 0) // keeps the filter from being empty
	}
	slices.Sort(hashes)
	filter, _ := binary.Append(nil, binary.BigEndian, slices.Compact(hashes)) // cannot fail
	return filter
}

func hashPorts(flow wire.Flow) uint16 {
	const multiplier = 0x9e3779b1
	return uint16((uint32(flow.Source.Port())<<16 | uint32(flow.Destination.Port())) * multiplier >> 16)
}

// excludesFlow reports whether the tile is covered, and the connection with the outbound flow has no packet in it.
func (f PortFilter) excludesFlow(flow wire.Flow) bool {
	hash, count := hashPorts(flow), len(f)/portHashSize
	_, found := sort.Find(count, func(i int) int { return cmp.Compare(hash, binary.BigEndian.Uint16(f[portHashSize*i:])) })
	return count > 0 && !found
}
