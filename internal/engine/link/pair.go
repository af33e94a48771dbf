// Package link joins the taps of two hosts: it finds the segments that one tap holds and the other has missed.
//
// Segments are identified by their sequence numbers, and datagrams also by their payloads. The packets in common give a Clock.
// That only says where to look first, tells the transmissions of one range apart, and dates what was missed. So a wrong Clock
// cannot make a captured packet seem missed.
//
// What becomes of a segment depends only on the packets around it, and not on the tile that is being joined. Exactly one tile
// of the host therefore gets it.
package link

import (
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

const (
	// BurstRadius is how far from a missed packet its loss burst may reach, and how far a tap may reorder two packets.
	BurstRadius = int64(10 * time.Millisecond)
	// SearchRadius is the number of tiles within which the copy of a packet, or the reaction to it, is searched.
	SearchRadius = timeline.Tile(wire.MaxSkew/timeline.TileLength) + 1
)

var directions = [...]flow.Direction{flow.Inbound, flow.Outbound}

// Tap is one of the two taps. Its connections lack the copies that a slow redundant channel delivers.
type Tap interface {
	flow.Tap
	// ReadPackets returns at least the connections of tile with the other host.
	ReadPackets(tile timeline.Tile) *flow.Packets
}

// Context supplies what a Pair cannot take from the transport headers of its two hosts.
type Context interface {
	// EstimateClock returns the latest result of Pair.MeasureClock up to tile, or nil.
	EstimateClock(tile timeline.Tile) *Clock
	// FindEarlierClock is EstimateClock without a limit on the tiles in which the taps share no packet, as during an interruption.
	FindEarlierClock(tile timeline.Tile) *Clock
	// VerifyClocks reports whether the clocks can agree within wire.MaxSkew at instant, around which the taps share no packet.
	VerifyClocks(instant int64) bool
	// NameSkew records that the clocks differ by too much to date a missed segment of the tile that is being joined.
	NameSkew()
	// NameRenumbering records that IsRenumbered holds for a connection in the tile that is being joined.
	NameRenumbering()
	// IsRecoverable reports whether segment belongs to the host, whose tap was capturing and holds no altered copy of it.
	IsRecoverable(segment *Segment) bool
	// ShowsLoss reports whether the host's tap alone shows that it was missing packets at instant.
	ShowsLoss(instant int64) bool
	// IsReply reports whether the datagram reply answers the datagram call. Both have the protocol at protocolIndex.
	IsReply(protocolIndex int32, call, reply []byte) bool
	// FindConfirmation returns when the host first confirmed the datagram with sequence on a wire.RedundantUDP connection.
	FindConfirmation(connection *flow.Connection, sequence uint32) (time int64, found bool)
	// MayHaveOpenCall reports whether a call on the host's connection with the outbound direction tuple can be open after last.
	MayHaveOpenCall(tuple wire.Flow, last timeline.Tile) bool
	// AwaitTile records that the outcome of a captured call depends on tile of the host's tap.
	AwaitTile(tile timeline.Tile)
	// HasError reports whether a read has failed. Both taps then seem empty, and the result is discarded.
	HasError() bool
}

// Pair joins the tap of a host with that of one peer. Directions are relative to the host. It is not safe for concurrent use.
type Pair struct {
	Host, Peer Tap
	Context    Context
	PeerIndex  deployment.HostIndex
	// Horizon is the number of tiles for which a connection can be idle with an open call.
	Horizon timeline.Tile

	estimate     *Clock                           // of the tile that is being joined; may be nil
	comparisons  map[[2]timeline.Tile]*comparison // by the arguments of compareAround
	orderedTiles []*flow.Packets                  // of either tap, for which IsOverlaid is false
	indexes      flow.SegmentIndexes
}

// Segment is a segment of the peer's tap. It has passed the host's tap within Uncertainty of Time.
type Segment struct {
	flow.RecoveredSegment
	Source    *flow.Connection // the peer's connection that holds it
	Flow      wire.Flow        // the outbound direction of the host's connection
	Direction flow.Direction
}

// GetPeerTile returns the tile of Source.
func (s *Segment) GetPeerTile() timeline.Tile { return timeline.TileAt(s.PeerTime) }

func (s *Segment) getHostTile() timeline.Tile { return timeline.TileAt(s.Time) }

// convertTime returns when a packet in the direction of s, which the peer captured at peerTime, passed the host's tap.
func (s *Segment) convertTime(peerTime int64) int64 { return s.Time + peerTime - s.PeerTime }

// readNearby returns the packets of tuple in the tiles before, at and after center.
func readNearby(tap Tap, tuple wire.Flow, center timeline.Tile) []*flow.Connection {
	connections := make([]*flow.Connection, 3)
	for i := range connections {
		connections[i], _ = tap.ReadConnection(center+timeline.Tile(i-1), tuple)
	}
	return connections
}

// findSegment returns the first segment of direction among connections for which isMatch holds, or nil.
func findSegment(direction flow.Direction, isMatch func(*flow.Segment) bool, connections ...*flow.Connection) *flow.Segment {
	for _, connection := range connections {
		if segment := findFirst(connection.Segments[direction], isMatch); segment != nil {
			return segment
		}
	}
	return nil
}

// findFirst is findSegment for one list.
func findFirst(segments []flow.Segment, isMatch func(*flow.Segment) bool) *flow.Segment {
	for i := range segments {
		if isMatch(&segments[i]) {
			return &segments[i]
		}
	}
	return nil
}

// findAnswer returns the first of segments that acknowledges sent, or nil.
func (p *Pair) findAnswer(segments []flow.Segment, sent *flow.Segment) *flow.Segment {
	return findFirst(p.indexes.SelectAcknowledgements(segments, sent.GetControlEnd(), flow.MaxStreamHole), func(answer *flow.Segment) bool {
		return acknowledgesSegment(answer, sent)
	})
}

// selectOverlapping returns a part of segments with all that can share content with segment.
func (p *Pair) selectOverlapping(segments []flow.Segment, segment *Segment) []flow.Segment {
	return p.indexes.SelectSequences(segments, segment.Sequence, int(segment.Length))
}

func newRangeAround(time, radius int64) timeline.Range {
	return timeline.Range{Start: time, End: time + 1}.Widen(radius)
}

func measureDistance(a, b int64) int64 { return max(a-b, b-a) }
