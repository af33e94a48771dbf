package blocked

import (
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/packets/packet"
)

// One flow cannot show at which end its path is interrupted. That is the end which has lost the larger share of its peers.

// Connectivity holds the peers with which a host has a blocked flow around an instant, and those from which it has received a packet.
type Connectivity struct {
	blocked, heardBefore, heardAfter peerSet
	hearsLater                       bool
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

// maxListeningTime bounds GetProvenRange. It leaves time to listen to a peer whose clock nothing has measured.
const maxListeningTime = 3 * wire.MaxSkew

// GetProvenRange returns the first part of block, in which its path was still interrupted. Retransmissions double their intervals, so the last
// one that failed was in about the middle.
func GetProvenRange(block *wire.Block) timeline.Range {
	firstTimeout := 2 * minStall
	if block.Reason == wire.PendingHandshake {
		firstTimeout = int64(time.Second)
	}
	return timeline.Range{Start: block.Start, End: block.Start + min((block.End-block.Start-firstTimeout)/2, maxListeningTime)}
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

// AddLaterPackets adds the packets of one tile that lie in interruption, which starts at the instant. A host with little traffic may hear its
// peers only then.
func (c *Connectivity) AddLaterPackets(packets *flow.Packets, interruption timeline.Range) {
	interruption.Start += flow.MaxProcessReaction
	for index := range packets.Connections {
		if connection := &packets.Connections[index]; !interruption.IsEmpty() && len(flow.SelectSegments(connection.Segments[flow.Inbound], interruption)) > 0 {
			c.hearsLater = true
		}
	}
}

// IsQuiet reports whether the host hears no peer.
func (c *Connectivity) IsQuiet() bool { return c.countHeard() == 0 }

// countHeard returns the number of peers heard in the interruption. The instant can be its start or its end, so only the quieter side counts.
func (c *Connectivity) countHeard() int {
	if count := min(len(c.heardBefore), len(c.heardAfter)); count > 0 || !c.hearsLater {
		return count
	}
	return 1 // a count of the longer range is not comparable
}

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

// SelectExchanged returns the inbound segments of a TCP connection that belong to a prompt exchange: the host acknowledges their
// payload or SYN, or they acknowledge the host's. Unlike a segment's presence at a mirror port, that shows a working path.
func SelectExchanged(connection *flow.Connection) (exchanged []flow.Segment) {
	isAnswer := func(answer, content *flow.Segment) bool {
		return (content.Length > 0 || content.Flags&packet.SYN != 0) && answer.Acknowledges(content.GetEnd())
	}
	sent := connection.Segments[flow.Outbound]
	for _, received := range connection.Segments[flow.Inbound] {
		earlier := flow.SelectSegments(sent, timeline.Range{Start: received.Time - minStall, End: received.Time + 1})
		later := flow.SelectSegments(sent, timeline.Range{Start: received.Time, End: received.Time + minStall})
		if slices.ContainsFunc(earlier, func(content flow.Segment) bool { return isAnswer(&received, &content) }) ||
			slices.ContainsFunc(later, func(answer flow.Segment) bool { return isAnswer(&answer, &received) }) {
			exchanged = append(exchanged, received)
		}
	}
	return exchanged
}
