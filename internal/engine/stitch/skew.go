package stitch

import (
	"cmp"
	"math"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// skewedPair holds the two ends of a message whose raw times are over MaxSkew apart.
type skewedPair struct{ sender, receiver *end }

func (p skewedPair) getDelta() int64    { return p.receiver.Event.Time - p.sender.Event.Time }
func (p skewedPair) getDistance() int64 { return max(p.getDelta(), -p.getDelta()) }

// joinSkewedCopies joins the two ends of each message that the graph holds twice because of clock skew.
func (s *Stitcher) joinSkewedCopies() {
	if !s.lacksCoverage {
		return
	}
	pairs := s.listSkewedPairs()
	slices.SortFunc(pairs, func(a, b skewedPair) int {
		return cmp.Or(cmp.Compare(a.getDistance(), b.getDistance()), cmp.Compare(a.getDelta(), b.getDelta()))
	})
	nearestDeltas := map[wire.Flow]int64{}
	for _, pair := range pairs {
		flow := pair.sender.Event.ID.Flow
		nearestDeltas[flow] = cmp.Or(nearestDeltas[flow], pair.getDelta())
		// If the copy of a datagram lies beyond the window, one with the same wrapped number can lie in the other direction.
		if flow.Transport == wire.TCP || (pair.getDelta() > 0) == (nearestDeltas[flow] > 0) {
			pair.sender.choice, pair.receiver.choice = pair.receiver, pair.sender
			pair.sender.exceedsSkew = true
		}
	}
}

// listSkewedPairs returns the ends that are each other's nearest match among those whose lookups lacked coverage and failed.
// Some lookup between their two hosts must have named clock skew.
func (s *Stitcher) listSkewedPairs() (pairs []skewedPair) {
	unjoined, isSkewed := endIndex{}, map[[2]deployment.HostIndex]bool{}
	var senders []*end
	for _, v := range s.vertices {
		for index := range v.ends {
			current := &v.ends[index]
			if current.choice != nil || len(current.missing) == 0 || !current.isCaptured() {
				continue
			}
			unjoined.addEnd(current)
			if timeline.HasReason(current.missing, timeline.ClockSkew) {
				isSkewed[current.getHostPair()] = true
			}
			if !current.isInbound() {
				senders = append(senders, current)
			}
		}
	}
	findCopy := func(e *end) *end {
		probe := e.newOppositeProbe()
		probe.Radius = math.MaxInt64
		return unjoined.findNearest(probe)
	}
	for _, sender := range senders {
		if !isSkewed[sender.getHostPair()] {
			continue
		}
		if receiver := findCopy(sender); receiver != nil && findCopy(receiver) == sender {
			if pair := (skewedPair{sender, receiver}); pair.getDistance() > MaxSkew {
				pairs = append(pairs, pair)
			}
		}
	}
	return pairs
}

func (e *end) getHostPair() [2]deployment.HostIndex {
	return [2]deployment.HostIndex{min(e.vertex.host, e.Event.Peer), max(e.vertex.host, e.Event.Peer)}
}
