package decode

import (
	"cmp"
	"math"
	"slices"
	"time"

	"kilntrace/internal/packets/packet"
)

const (
	// maxIncarnationCandidates is the number of incarnations of one 5-tuple with which a segment is compared.
	maxIncarnationCandidates = 16
	// maxSYNCopyDelay is how long after a SYN a copy of it may be captured, if the connection carries payload.
	// A later SYN with the same sequence number and VLAN opens another connection.
	maxSYNCopyDelay = int64(20 * time.Millisecond)
)

// incarnation is one TCP connection among those with one 5-tuple, in one tile. A 5-tuple has several if a
// port is reused, or if two VLANs have the same addresses. SYNs and sequence numbers distinguish them, since
// only those are equal at both taps.
type incarnation struct {
	connection *Connection // holds only the segments of the incarnation
	streamSummary
	// first is the earliest segment, or stands for the SYN that an ICMP error quotes.
	first          Segment
	firstDirection Direction
	isReplaced     bool // a later SYN on its VLAN has opened another incarnation
}

// sequenceSpace is what the segments of a tile show about one direction of an incarnation.
type sequenceSpace struct {
	start, end uint32 // the lowest and the highest sequence number, sent or acknowledged
	network    packet.Network
	isKnown    bool
	hasNetwork bool
	isOpened   bool // a SYN precedes start
	isClosed   bool // a FIN precedes end
}

// measureDistance returns how far sequence lies from the end of s, and whether it can belong to s.
func (s *sequenceSpace) measureDistance(sequence uint32) (distance int, isPossible bool) {
	if !s.isKnown {
		return 0, true
	}
	distance = Subtract(sequence, s.end)
	// A keep-alive probe repeats the sequence number of the SYN.
	if s.isClosed && distance > 0 || s.isOpened && Subtract(sequence, s.start) < -1 {
		return 0, false
	}
	distance = max(distance, -distance)
	return distance, distance <= maxStreamHole
}

func (s *sequenceSpace) contains(sequence uint32) bool {
	return s.isKnown && sequence-s.start <= s.end-s.start
}

func (s *sequenceSpace) extendRange(start, end uint32) {
	if !s.isKnown || Subtract(start, s.start) < 0 {
		s.start = start
	}
	if !s.isKnown || Subtract(end, s.end) > 0 {
		s.end = end
	}
	s.isKnown = true
}

// measureDistance returns how far segment lies from the end of n, and whether it can belong to n.
func (n *incarnation) measureDistance(direction Direction, segment *Segment) (distance int, isPossible bool) {
	own := &n.spaces[direction]
	other := &n.spaces[direction.Reverse()]
	switch {
	case segment.isOpening():
		isCopy := !n.hasPayload || segment.Length > 0 || segment.Time-n.first.Time < maxSYNCopyDelay || own.network != segment.getNetwork()
		return 0, own.isKnown && own.start == segment.Sequence && isCopy
	case segment.Flags&packet.SYN != 0 && own.isKnown:
		return 0, own.start == segment.Sequence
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
func (n *incarnation) isOnOtherNetwork(direction Direction, segment *Segment) bool {
	own := &n.spaces[direction]
	return own.hasNetwork && !segment.Recovered && own.network != segment.getNetwork() && !own.contains(segment.Sequence)
}

func (n *incarnation) addSegment(direction Direction, segment *Segment) {
	own := &n.spaces[direction]
	n.flags |= segment.Flags
	n.hasPayload = n.hasPayload || segment.Length > 0 && !segment.isOpening()
	if segment.Flags&packet.ACK != 0 {
		n.spaces[direction.Reverse()].extendRange(segment.Acknowledgement, segment.Acknowledgement)
	}
	if segment.Flags&packet.RST != 0 && segment.Sequence == 0 { // it refuses a SYN
		return
	}
	own.extendRange(segment.Sequence, segment.getControlEnd())
	own.isOpened = own.isOpened || segment.Flags&packet.SYN != 0
	own.isClosed = own.isClosed || segment.Flags&packet.FIN != 0
	if !own.hasNetwork && !segment.Recovered {
		own.network = segment.getNetwork()
		own.hasNetwork = true
	}
}

// matchSegment returns the lowest rank for the incarnation that segment most probably continues.
// It returns noMatch if segment cannot belong to n.
func (n *incarnation) matchSegment(direction Direction, segment *Segment) (rank int) {
	distance, isPossible := n.measureDistance(direction, segment)
	if !isPossible || n.isOnOtherNetwork(direction, segment) {
		return noMatch
	}
	if n.isReplaced {
		return distance + 2*maxStreamHole
	}
	return distance
}

// isReplacedBy reports whether later, which does not continue n, starts with a SYN on the VLAN of n.
func (n *incarnation) isReplacedBy(later *incarnation) bool {
	own := &n.spaces[later.firstDirection]
	return later.first.isOpening() && (!own.hasNetwork || own.network == later.first.getNetwork())
}

const noMatch = math.MaxInt

// findPredecessor returns the index of the incarnation that segment continues, or -1.
func findPredecessor(incarnations []incarnation, direction Direction, segment *Segment) int {
	best, bestRank := -1, noMatch
	for i := len(incarnations) - 1; i >= max(0, len(incarnations)-maxIncarnationCandidates); i-- {
		if rank := incarnations[i].matchSegment(direction, segment); rank < bestRank {
			best, bestRank = i, rank
		}
	}
	return best
}

// findSuccessor returns the index of the incarnation that continues n in a later tile, or -1. It updates
// n.isReplaced.
func (n *incarnation) findSuccessor(incarnations []incarnation) int {
	best, bestRank := -1, noMatch
	for i := 0; i < min(len(incarnations), maxIncarnationCandidates) && !n.isReplaced; i++ {
		if rank := n.matchSegment(incarnations[i].firstDirection, &incarnations[i].first); rank < bestRank {
			best, bestRank = i, rank
		} else if rank == noMatch && n.isReplacedBy(&incarnations[i]) {
			n.isReplaced = true
		}
	}
	return best
}

// splitIncarnations returns the incarnations of a TCP connection, in the order of their first segments.
// It appends them to incarnations, which is empty.
func splitIncarnations(incarnations []incarnation, connection *Connection) []incarnation {
	var counts [2]int // of the segments visited
	for direction, segment := range connection.iterateSegments() {
		index := findPredecessor(incarnations, direction, segment)
		if index < 0 {
			index = len(incarnations)
			incarnations = append(incarnations, incarnation{connection: connection, first: *segment, firstDirection: direction})
			for i := max(0, index-maxIncarnationCandidates); i < index; i++ {
				incarnations[i].isReplaced = incarnations[i].isReplaced || incarnations[i].isReplacedBy(&incarnations[index])
			}
			if index == 1 {
				incarnations[0].connection = connection.selectPrefix(counts)
			}
			if index > 0 {
				incarnations[index].connection = connection.selectPrefix([2]int{})
			}
		}
		n := &incarnations[index]
		n.addSegment(direction, segment)
		if len(incarnations) > 1 {
			n.connection.Segments[direction] = append(n.connection.Segments[direction], *segment)
		}
		counts[direction]++
	}
	if len(incarnations) == 0 && len(connection.Rejections) > 0 {
		return []incarnation{newRejectedIncarnation(connection)}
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
func newRejectedIncarnation(connection *Connection) incarnation {
	rejection := connection.Rejections[0]
	n := incarnation{connection: connection, firstDirection: rejection.Direction}
	n.first = Segment{Time: rejection.Time, Sequence: rejection.Sequence + 1, Recovered: true}
	n.addSegment(n.firstDirection, &n.first)
	return n
}

// mergeCopies merges the incarnations that are one connection, which the tap captured on several VLANs.
func mergeCopies(incarnations []incarnation) []incarnation {
	merged := incarnations[:0]
	for _, n := range incarnations {
		candidates := merged[max(0, len(merged)-maxIncarnationCandidates):]
		index := slices.IndexFunc(candidates, n.overlapsIncarnation)
		if index < 0 {
			merged = append(merged, n)
			continue
		}
		target := &candidates[index]
		for direction, segment := range n.connection.iterateSegments() {
			target.addSegment(direction, segment)
			target.connection.Segments[direction] = append(target.connection.Segments[direction], *segment)
		}
		for _, segments := range target.connection.Segments {
			slices.SortStableFunc(segments, func(a, b Segment) int { return cmp.Compare(a.Time, b.Time) })
		}
	}
	return merged
}

// overlapsIncarnation reports whether n has no SYN of its own, and shares sequence numbers of both
// directions with earlier.
func (n *incarnation) overlapsIncarnation(earlier incarnation) bool {
	for direction := range directionCount {
		own, other := &n.spaces[direction], &earlier.spaces[direction]
		if !own.isKnown || !other.isKnown || !own.contains(other.start) && !other.contains(own.start) {
			return false
		}
	}
	return n.first.Flags&packet.SYN == 0
}
