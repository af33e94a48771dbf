// Package clock corrects the times of one trace: it estimates each host's clock offset from the messages
// that two taps saw, then enforces causal order on the corrected times.
package clock

import (
	"maps"
	"slices"
)

// Sample is one message as both of its hosts timed it. Hosts are numbered from 0.
type Sample struct {
	Sender, Receiver int
	Delta            int64 // receive time on the receiver's clock minus send time on the sender's
	Uncertainty      int64 // of Delta; 0 if both taps captured the message
	// Measured is the offset of Receiver relative to Sender that round trips of their other traffic give, or zero.
	Measured Offset
}

// MaxUsualDelta is the greatest Delta, in nanoseconds, that synchronized clocks and a local network explain.
const MaxUsualDelta = 10_000_000

// Offset is the correction to add to a host's raw times, in nanoseconds.
type Offset struct{ Value, Uncertainty int64 }

// Transit is the network delay assumed between two hosts that have samples in one direction only.
type Transit struct{ Typical, Uncertainty int64 }

// edge gives the offset of a host relative to a neighbour.
type edge struct {
	host   int
	offset Offset
}

// EstimateOffsets returns the offsets that map each host's clock to that of host 0. Each offset follows
// the path of host pairs with the least total uncertainty. A host without such a path has a zero Offset.
func EstimateOffsets(hostCount int, samples []Sample, transit Transit) []Offset {
	offsets := followEdges(buildEdges(hostCount, samples, transit, false))
	if slices.ContainsFunc(samples, func(sample Sample) bool { return sample.contradicts(offsets, transit) }) {
		return followEdges(buildEdges(hostCount, samples, transit, true))
	}
	return offsets
}

// contradicts reports whether offsets put the receipt of s before its send, by more than all uncertainties allow.
// A message that was assumed to have the typical transit then crossed a slow link.
func (s Sample) contradicts(offsets []Offset, transit Transit) bool {
	sender, receiver := offsets[s.Sender], offsets[s.Receiver]
	return s.Uncertainty == 0 &&
		sender.Value-receiver.Value-s.Delta > sender.Uncertainty+receiver.Uncertainty+capturedTolerance*transit.Uncertainty
}

func followEdges(edges [][]edge) []Offset {
	offsets, reached := make([]Offset, len(edges)), make([]bool, len(edges))
	reached[0] = true
	for queue := []int{0}; len(queue) > 0; queue = queue[1:] {
		base := offsets[queue[0]]
		for _, next := range edges[queue[0]] {
			candidate := Offset{base.Value + next.offset.Value, base.Uncertainty + next.offset.Uncertainty}
			if !reached[next.host] || candidate.Uncertainty < offsets[next.host].Uncertainty {
				offsets[next.host], reached[next.host] = candidate, true
				queue = append(queue, next.host)
			}
		}
	}
	return offsets
}

// buildEdges returns the edges of each host. The whole Delta of a sample that alone determines an edge can be transit: with
// hasSlowLink, or if it is unusual and nothing has measured the clocks.
func buildEdges(hostCount int, samples []Sample, transit Transit, hasSlowLink bool) [][]edge {
	// The fastest message of each direction has the least queueing in its Delta.
	best := map[int]*Sample{}
	for index := range samples {
		sample := &samples[index]
		direction := sample.Sender*hostCount + sample.Receiver
		if other := best[direction]; other == nil || sample.Uncertainty < other.Uncertainty ||
			sample.Uncertainty == other.Uncertainty && sample.Delta < other.Delta {
			best[direction] = sample
		}
	}
	edges := make([][]edge, hostCount)
	for _, direction := range slices.Sorted(maps.Keys(best)) {
		forward := best[direction]
		backward := best[forward.Receiver*hostCount+forward.Sender]
		offset := estimatePair(forward, backward, transit)
		switch isMeasured := forward.Measured != (Offset{}); {
		case backward != nil && !isConsistentEstimate(forward, backward, transit):
		case isMeasured && max(offset.Value-forward.Measured.Value, forward.Measured.Value-offset.Value) > MaxUsualDelta:
			offset = forward.Measured
		case hasSlowLink || !isMeasured && forward.Delta > MaxUsualDelta:
			offset.Uncertainty += max(forward.Delta, 0)
		}
		edges[forward.Sender] = append(edges[forward.Sender], edge{forward.Receiver, offset})
		edges[forward.Receiver] = append(edges[forward.Receiver], edge{forward.Sender, Offset{-offset.Value, offset.Uncertainty}})
	}
	return edges
}

// maxRoundTrip is the longest sum of two transits that are taken to be equal, in nanoseconds.
const maxRoundTrip = 100_000_000

// A captured sample is preferred to an opposite estimate unless they disagree by capturedTolerance times the uncertainty of a transit.
const capturedTolerance = 16

// isConsistentEstimate reports whether one of two opposite samples is an estimate, and they allow each to have taken a usual time.
func isConsistentEstimate(forward, backward *Sample, transit Transit) bool {
	excess := forward.Delta + backward.Delta - forward.Uncertainty - backward.Uncertainty
	if (forward.Uncertainty > 0) != (backward.Uncertainty > 0) {
		return excess <= capturedTolerance*transit.Uncertainty
	}
	return forward.Uncertainty > 0 && excess <= 2*transit.Uncertainty
}

// estimatePair returns the offset of forward's receiver relative to its sender. backward may be nil.
func estimatePair(forward, backward *Sample, transit Transit) Offset {
	if backward == nil || isConsistentEstimate(forward, backward, transit) {
		return Offset{transit.Typical - forward.Delta, transit.Uncertainty + forward.Uncertainty}
	}
	// Both transits are positive, so the offset lies in (-forward.Delta, backward.Delta). The round trip
	// is negative only if a clock stepped between the two messages.
	roundTrip := forward.Delta + backward.Delta
	// One of the two was retransmitted or has a wrong estimate, which is far more probable than half that time as skew.
	if roundTrip > maxRoundTrip || forward.Uncertainty+backward.Uncertainty > 0 {
		value := min(max(0, transit.Typical-forward.Delta), backward.Delta-transit.Typical)
		return Offset{value, max(value+forward.Delta, backward.Delta-value)}
	}
	return Offset{(backward.Delta - forward.Delta) / 2, (max(roundTrip, -roundTrip) + 1) / 2}
}
