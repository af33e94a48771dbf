package blocked

import (
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// One flow cannot show at which end its path is interrupted. That is the end which has lost the larger share of its peers.

// Connectivity holds the peers with which a host has a blocked flow around an instant, and those from which it has received a packet.
type Connectivity struct {
	blocked, heardBefore, heardAfter peerSet
}

type peerSet map[deployment.HostIndex]bool

func (s *peerSet) addPeer(peer deployment.HostIndex) {
	if *s == nil {
		*s = peerSet{}
	}
	(*s)[peer] = true
}

// GetReceptionRange returns the range of the packets that count for the Connectivity at instant.
func GetReceptionRange(instant int64) timeline.Range {
	return timeline.Range{Start: instant - 2*minStall, End: instant + 2*minStall}
}

// GetConnectivityRange returns the range in which the flows that are blocked together with one at instant retransmit.
func GetConnectivityRange(instant int64) timeline.Range {
	return timeline.Range{Start: instant - maxFirstSYNTimeout, End: instant + 2*maxRoundTrip}
}

// AddBlocks adds the blocks of one tile.
func (c *Connectivity) AddBlocks(blocks []wire.Block) {
	for _, block := range blocks {
		if block.IsOfPath() {
			c.blocked.addPeer(block.Peer)
		}
	}
}

// AddPackets adds the packets of one tile. It omits those so near to instant that clock skew can move them across it.
func (c *Connectivity) AddPackets(packets *flow.Packets, instant int64) {
	span := GetReceptionRange(instant)
	for index := range packets.Connections {
		connection := &packets.Connections[index]
		received := connection.Segments[flow.Inbound]
		if len(flow.SelectSegments(received, timeline.Range{Start: span.Start, End: instant - flow.MaxProcessReaction})) > 0 {
			c.heardBefore.addPeer(connection.Peer)
		}
		if len(flow.SelectSegments(received, timeline.Range{Start: instant + flow.MaxProcessReaction, End: span.End})) > 0 {
			c.heardAfter.addPeer(connection.Peer)
		}
	}
}

// countHeard returns the number of peers heard on the quieter side of the instant, which can be the start or the end of an interruption.
func (c *Connectivity) countHeard() int { return min(len(c.heardBefore), len(c.heardAfter)) }

// MayBeDisconnected reports whether the host has lost more than one peer, or hears none.
func (c *Connectivity) MayBeDisconnected() bool { return len(c.blocked) > 1 || c.countHeard() == 0 }

// IsWorseThan reports whether c has lost a larger share of its peers than other, which is empty if no tap shows that host.
func (c *Connectivity) IsWorseThan(other *Connectivity) bool {
	if len(other.blocked) == 0 && other.countHeard() == 0 {
		return len(c.blocked) > 1 && c.countHeard() == 0
	}
	// The other host has lost this one even if it had nothing to send.
	return len(c.blocked)*other.countHeard() > max(len(other.blocked), 1)*c.countHeard()
}
