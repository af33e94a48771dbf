package flow

import (
	"cmp"
	"math"
	"slices"
	"time"

	"kilntrace/internal/packets/packet"
)

const (
	// MaxStreamHole is the number of bytes, and MaxDatagramHole that of messages, above which a jump is a new connection, not a hole.
	MaxStreamHole   = 1 << 22
	MaxDatagramHole = 1 << 12
	// maxIncarnationCandidates is the number of incarnations of one 5-tuple with which a segment is compared.
	maxIncarnationCandidates = 16
	// MaxSYNCopyDelay is how long after a SYN a copy of it may be captured, if the connection carries payload.
	// A later SYN with the same sequence number and VLAN opens another connection.
	MaxSYNCopyDelay = int64(20 * time.Millisecond)
)

// incarnation is one TCP connection among those with one 5-tuple, in one tile. A 5-tuple has several if a
// port is reused, or if two VLANs have the same addresses. SYNs and sequence numbers distinguish them, since
// only those are equal at both taps.
type Incarnation struct {
	Connection *Connection // holds only the segments of the incarnation
	streamSummary
	// first is the earliest segment, or stands for the SYN that an ICMP error quotes.
	First          Segment
	FirstDirection Direction
	isReplaced     bool // a later SYN on its VLAN has opened another incarnation
}

// SequenceSpace is what the segments of a tile show about one direction of an incarnation.
type SequenceSpace struct {
	Start, End uint32 // the lowest and the highest sequence number, sent or acknowledged
	network    packet.Network
	IsKnown    bool
	hasNetwork bool
	isOpened   bool // a SYN precedes start
	isClosed   bool // a FIN precedes end
}

// measureDistance returns how far sequence lies from the end of s, and whether it can belong to s.
func (s *SequenceSpace) measureDistance(sequence uint32) (distance int, isPossible bool) {
	if !s.IsKnown {
		return 0, true
	}
	distance = Subtract(sequence, s.End)
	// A keep-alive probe repeats the sequence number of the SYN.
	if s.isClosed && distance > 0 || s.isOpened && Subtract(sequence, s.Start) < -1 {
		return 0, false
	}
	distance = max(distance, -distance)
	return distance, distance <= MaxStreamHole
}

func (s *SequenceSpace) contains(sequence uint32) bool {
	return s.IsKnown && sequence-s.Start <= s.End-s.Start
}

func (s *SequenceSpace) ExtendRange(start, end uint32) {
	if !s.IsKnown || Subtract(start, s.Start) < 0 {
		s.Start = start
	}
	if !s.IsKnown || Subtract(end, s.End) > 0 {
		s.End = end
	}
	s.IsKnown = true
}

// measureDistance returns how far segment lies from the end of n, and whether it can belong to n.
func (n *Incarnation) measureDistance(direction Direction, segment *Segment) (distance int, isPossible bool) {
	own := &n.Spaces[direction]
	other := &n.Spaces[direction.Reverse()]
	switch {
	case segment.IsOpening():
		isCopy := !n.hasPayload || segment.Length > 0 || segment.Time-n.First.Time < MaxSYNCopyDelay || own.network != segment.GetNetwork()
		return 0, own.IsKnown && own.Start == segment.Sequence && isCopy
	case segment.Flags&packet.SYN != 0 && own.IsKnown:
		return 0, own.Start == segment.Sequence
	case segment.Flags&packet.SYN != 0:
		return 0, other.contains(segment.Acknowledgement)
	}
	distance, isPossible = own.measureDistance(segment.Sequence)
	if segment.Flags&packet.ACK == 0 || !isPossible {
		return distance, isPossible
	}
	reverseDistance, isPossible := other.measureDistance(segment.Acknowledgement)
	return distance + reverseDistance, isPossible
}

// isOnOtherNetwork reports whether segment is on another VLAN than n and does not continue n.
func (n *Incarnation) isOnOtherNetwork(direction Direction, segment *Segment) bool {
	own := &n.Spaces[direction]
	return own.hasNetwork && !segment.Recovered && own.network != segment.GetNetwork() && !own.contains(segment.Sequence)
}

func (n *Incarnation) addSegment(direction Direction, segment *Segment) {
	own := &n.Spaces[direction]
	n.Flags |= segment.Flags
	n.hasPayload = n.hasPayload || segment.Length > 0 && !segment.IsOpening()
	if segment.Flags&packet.ACK != 0 {
		n.Spaces[direction.Reverse()].ExtendRange(segment.Acknowledgement, segment.Acknowledgement)
	}
	if segment.Flags&packet.RST != 0 && segment.Sequence == 0 { // it refuses a SYN
		return
	}
	own.ExtendRange(segment.Sequence, segment.GetControlEnd())
	own.isOpened = own.isOpened || segment.Flags&packet.SYN != 0
	own.isClosed = own.isClosed || segment.Flags&packet.FIN != 0
	if !own.hasNetwork && !segment.Recovered {
		own.network = segment.GetNetwork()
		own.hasNetwork = true
	}
}

// matchSegment returns the lowest rank for the incarnation that segment most probably continues.
// It returns noMatch if segment cannot belong to n.
func (n *Incarnation) matchSegment(direction Direction, segment *Segment) (rank int) {
	distance, isPossible := n.measureDistance(direction, segment)
	if !isPossible || n.isOnOtherNetwork(direction, segment) {
		return noMatch
	}
	if n.isReplaced {
		return distance + 2*MaxStreamHole
	}
	return distance
}

// isReplacedBy reports whether later, which does not continue n, starts with a SYN on the VLAN of n.
func (n *Incarnation) isReplacedBy(later *Incarnation) bool {
	own := &n.Spaces[later.FirstDirection]
	return later.First.IsOpening() && (!own.hasNetwork || own.network == later.First.GetNetwork())
}

const noMatch = math.MaxInt

// FindPredecessor returns the index of the incarnation that segment continues, or -1.
func FindPredecessor(incarnations []Incarnation, direction Direction, segment *Segment) int {
	best, bestRank := -1, noMatch
	for i := len(incarnations) - 1; i >= max(0, len(incarnations)-maxIncarnationCandidates); i-- {
		if rank := incarnations[i].matchSegment(direction, segment); rank < bestRank {
			best, bestRank = i, rank
		}
	}
	return best
}

// FindSuccessor returns the index of the incarnation that continues n in a later tile, or -1. It updates
// n.isReplaced.
func (n *Incarnation) FindSuccessor(incarnations []Incarnation) int {
	best, bestRank := -1, noMatch
	for i := 0; i < min(len(incarnations), maxIncarnationCandidates) && !n.isReplaced; i++ {
		if rank := n.matchSegment(incarnations[i].FirstDirection, &incarnations[i].First); rank < bestRank {
			best, bestRank = i, rank
		} else if rank == noMatch && n.isReplacedBy(&incarnations[i]) {
			n.isReplaced = true
		}
	}
	return best
}

// splitIncarnations returns the incarnations of a TCP connection, in the order of their first segments.
// It appends them to incarnations, which is empty.
func splitIncarnations(incarnations []Incarnation, connection *Connection) []Incarnation {
	var counts [2]int // of the segments visited
	for direction, segment := range connection.IterateSegments() {
		index := FindPredecessor(incarnations, direction, segment)
		if index < 0 {
			index = len(incarnations)
			incarnations = append(incarnations, Incarnation{Connection: connection, First: *segment, FirstDirection: direction})
			for i := max(0, index-maxIncarnationCandidates); i < index; i++ {
				incarnations[i].isReplaced = incarnations[i].isReplaced || incarnations[i].isReplacedBy(&incarnations[index])
			}
			if index == 1 {
				incarnations[0].Connection = connection.selectPrefix(counts)
			}
			if index > 0 {
				incarnations[index].Connection = connection.selectPrefix([2]int{})
			}
		}
		n := &incarnations[index]
		n.addSegment(direction, segment)
		if len(incarnations) > 1 {
			n.Connection.Segments[direction] = append(n.Connection.Segments[direction], *segment)
		}
		counts[direction]++
	}
	if len(incarnations) == 0 && len(connection.Rejections) > 0 {
		return []Incarnation{newRejectedIncarnation(connection)}
	}
	return mergeCopies(incarnations)
}

// selectPrefix returns a copy of c with the first counts segments of each direction, to which segments may
// be appended.
func (c *Connection) selectPrefix(counts [2]int) *Connection {
	prefix := *c
	for direction, count := range counts {
		prefix.Segments[direction] = c.Segments[direction][:count:count]
	}
	return &prefix
}

// newRejectedIncarnation returns the incarnation of a connection that has only ICMP errors in its tile.
func newRejectedIncarnation(connection *Connection) Incarnation {
	rejection := connection.Rejections[0]
	n := Incarnation{Connection: connection, FirstDirection: rejection.Direction}
	n.First = Segment{Time: rejection.Time, Sequence: rejection.Sequence + 1, Recovered: true}
	n.addSegment(n.FirstDirection, &n.First)
	return n
}

// mergeCopies merges the incarnations that are one connection, which the tap captured on several VLANs.
func mergeCopies(incarnations []Incarnation) []Incarnation {
	merged := incarnations[:0]
	for _, n := range incarnations {
		candidates := merged[max(0, len(merged)-maxIncarnationCandidates):]
		index := slices.IndexFunc(candidates, n.overlapsIncarnation)
		if index < 0 {
			merged = append(merged, n)
			continue
		}
		target := &candidates[index]
		for direction, segment := range n.Connection.IterateSegments() {
			target.addSegment(direction, segment)
			target.Connection.Segments[direction] = append(target.Connection.Segments[direction], *segment)
		}
		for _, segments := range target.Connection.Segments {
			slices.SortStableFunc(segments, func(a, b Segment) int { return cmp.Compare(a.Time, b.Time) })
		}
	}
	return merged
}

// overlapsIncarnation reports whether n has no SYN of its own, and shares sequence numbers of both
// directions with earlier.
func (n *Incarnation) overlapsIncarnation(earlier Incarnation) bool {
	for direction := range DirectionCount {
		own, other := &n.Spaces[direction], &earlier.Spaces[direction]
		if !own.IsKnown || !other.IsKnown || !own.contains(other.Start) && !other.contains(own.Start) {
			return false
		}
	}
	return n.First.Flags&packet.SYN == 0
}

func (s SequenceSpace) Overlaps(other SequenceSpace) bool {
	return s.contains(other.Start) || other.contains(s.Start)
}
