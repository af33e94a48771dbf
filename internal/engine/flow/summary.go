package flow

import (
	"encoding/binary"
	"iter"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

// Summary lists the connections of one tile of one tap, so that a search can pass over the tile without its packets. It is
// stored as it is, in big-endian order:
//
//	4 bytes   twice the number of frames, plus 1 if the whole tile is covered
//	5 bytes   for each connection, sorted: its packet.PortHash, and then its peer above the bits of its ConnectionState
//
// The zero value describes a tile without coverage.
type Summary []byte

const (
	summaryHeaderSize = 4
	summaryEntrySize  = 5
	stateBitCount     = 4
)

// ConnectionState holds the flags of a ConnectionSummary.
type ConnectionState uint8

// The flags of a ConnectionState.
const (
	// StateDatagram marks a connection that is not TCP.
	StateDatagram ConnectionState = 1 << iota
	// StateClosed marks one with a FIN or an RST.
	StateClosed
	// StateReceiving marks one with an inbound segment.
	StateReceiving
	// StateSending marks one with an outbound segment.
	StateSending
)

// ConnectionSummary is one connection of a Summary.
type ConnectionSummary struct {
	Ports packet.PortHash // of its outbound direction
	State ConnectionState
	Peer  deployment.HostIndex
}

// Summarize returns the entry of c in the Summary of its tile.
func (c *Connection) Summarize() ConnectionSummary {
	summary := ConnectionSummary{Ports: HashPorts(c.Flow), Peer: c.Peer}
	if c.Flow.Transport != wire.TCP {
		summary.State |= StateDatagram
	}
	if c.GetControlFlags()&^packet.SYN != 0 {
		summary.State |= StateClosed
	}
	if len(c.Segments[Inbound]) > 0 {
		summary.State |= StateReceiving
	}
	if len(c.Segments[Outbound]) > 0 {
		summary.State |= StateSending
	}
	return summary
}

// TileFilter returns the result of Summary.Excludes for the packets of one host in tile.
type TileFilter func(tile timeline.Tile, hash packet.PortHash) bool

// SummarizeTile returns the summary of packets.
func SummarizeTile(packets *Packets) Summary {
	entries := make([]uint64, len(packets.Connections))
	for i := range entries {
		entry := packets.Connections[i].Summarize()
		entries[i] = uint64(entry.Ports)<<24 | uint64(entry.Peer+1)<<stateBitCount | uint64(entry.State)
	}
	slices.Sort(entries)
	summary := make(Summary, 0, summaryHeaderSize+summaryEntrySize*len(entries))
	summary = binary.BigEndian.AppendUint32(summary, uint32(packets.PacketCount)<<1|uint32(encodeBoolean(len(packets.Missing) == 0)))
	for _, entry := range slices.Compact(entries) {
		summary = binary.BigEndian.AppendUint32(append(summary, byte(entry>>32)), uint32(entry))
	}
	return summary
}

// HashPorts returns the packet.PortHash of tuple.
func HashPorts(tuple wire.Flow) packet.PortHash {
	return packet.HashPorts(tuple.Source.Port(), tuple.Destination.Port())
}

// IsCovered reports whether the whole tile has coverage.
func (s Summary) IsCovered() bool {
	return len(s) >= summaryHeaderSize && s[summaryHeaderSize-1]&1 != 0
}

// CountFrames returns Counters.PacketCount.
func (s Summary) CountFrames() int {
	if len(s) < summaryHeaderSize {
		return 0
	}
	return int(binary.BigEndian.Uint32(s) >> 1)
}

// CountConnections returns the number of connections of the tile.
func (s Summary) CountConnections() int { return max(len(s)-summaryHeaderSize, 0) / summaryEntrySize }

func (s Summary) getPorts(index int) packet.PortHash {
	return packet.PortHash(binary.BigEndian.Uint16(s[summaryHeaderSize+summaryEntrySize*index:]))
}

// GetConnection returns the connection at index.
func (s Summary) GetConnection(index int) ConnectionSummary {
	data := s[summaryHeaderSize+summaryEntrySize*index:]
	rest := binary.BigEndian.Uint32(data[1:]) << 8 >> 8
	return ConnectionSummary{
		Ports: s.getPorts(index),
		State: ConnectionState(rest % (1 << stateBitCount)),
		Peer:  deployment.HostIndex(rest>>stateBitCount) - 1,
	}
}

// IterateConnections yields the connections of the tile.
func (s Summary) IterateConnections() iter.Seq[ConnectionSummary] {
	return func(yield func(ConnectionSummary) bool) {
		for index := 0; index < s.CountConnections() && yield(s.GetConnection(index)); index++ {
		}
	}
}

// Excludes reports whether the tile is covered, and has no packet of a TCP connection whose outbound direction has hash.
func (s Summary) Excludes(hash packet.PortHash) bool { return s.excludesEntry(hash, 0) }

// ExcludesDatagrams is Excludes for the other transports.
func (s Summary) ExcludesDatagrams(hash packet.PortHash) bool {
	return s.excludesEntry(hash, StateDatagram)
}

func (s Summary) excludesEntry(hash packet.PortHash, transport ConnectionState) bool {
	index, count := 0, s.CountConnections()
	for end := count; index < end; { // a search calls this for each new connection and each of 500 tiles
		if middle := int(uint(index+end) / 2); s.getPorts(middle) < hash {
			index = middle + 1
		} else {
			end = middle
		}
	}
	for ; index < count && s.getPorts(index) == hash; index++ {
		if s.GetConnection(index).State&StateDatagram == transport {
			return false
		}
	}
	return s.IsCovered()
}
