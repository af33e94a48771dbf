package stitch

import (
	"cmp"
	"math"
	"slices"

	"kilntrace/internal/engine/stitch/clock"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// alignClocks sets the times of every node on the clock of the root's host, and returns the offsets.
func (t *tree) alignClocks() []trace.Clock {
	var clocks []trace.Clock
	var hosts []deployment.HostIndex // parallel to clocks
	clockIndexes, clockCount := map[deployment.HostIndex]int{}, 0
	for _, v := range t.vertices {
		if _, found := clockIndexes[v.host]; found {
			continue
		}
		if index := slices.IndexFunc(hosts, func(other deployment.HostIndex) bool { return t.deployment.ShareTap(v.host, other) }); index >= 0 {
			clockIndexes[v.host] = clockIndexes[hosts[index]]
		} else {
			clockIndexes[v.host], clockCount = clockCount, clockCount+1
		}
		hosts, clocks = append(hosts, v.host), append(clocks, trace.Clock{Host: t.deployment.Hosts[v.host].Name})
	}
	offsets := clock.EstimateOffsets(clockCount, t.listSamples(clockIndexes), t.transit)
	for _, n := range t.nodes {
		t.assignTimes(n, func(e *end) int64 { return offsets[clockIndexes[e.vertex.host]].Value })
	}
	t.boundEstimatedTimes()
	for _, n := range t.nodes {
		n.enforceCausalOrder()
	}
	for index, host := range hosts {
		offset := offsets[clockIndexes[host]]
		clocks[index].OffsetNS, clocks[index].UncertaintyNS = offset.Value, offset.Uncertainty
	}
	slices.SortFunc(clocks, func(a, b trace.Clock) int { return cmp.Compare(a.Host, b.Host) })
	return clocks
}

func (t *tree) listSamples(clockIndexes map[deployment.HostIndex]int) []clock.Sample {
	samples := make([]clock.Sample, 0, len(t.nodes))
	for _, n := range t.nodes {
		if n.isHidden() || n.sender == nil || n.receiver == nil || n.getConnectionError() != wire.NoConnectionError ||
			t.deployment.ShareTap(n.from.host, n.to.host) {
			continue
		}
		sent, received := n.sender.Event, n.receiver.Event
		sample := clock.Sample{Sender: clockIndexes[n.from.host], Receiver: clockIndexes[n.to.host], Delta: received.Time - sent.Time}
		if !n.sender.isCaptured() || !n.receiver.isCaptured() {
			sample.Uncertainty = max(sent.Uncertainty+received.Uncertainty, 1)
		}
		if bounds := n.sender.peerOffset; !bounds.IsEmpty() {
			sample.Measured = clock.Offset{Value: (bounds.Start + bounds.End) / 2, Uncertainty: (bounds.End - bounds.Start + 1) / 2}
		}
		block := n.sender.Block
		arrivesAfterBlock := block != nil && block.Reason != wire.CongestionWindow && sent.Time < block.End && sample.Delta > (block.End-sent.Time)/2
		if (sample.Delta > MaxSkew || arrivesAfterBlock) && !n.sender.exceedsSkew { // it was retransmitted, and says nothing about the clocks
			sample.Delta, sample.Uncertainty, sample.Measured = t.transit.Typical, MaxSkew, clock.Offset{}
		}
		samples = append(samples, sample)
	}
	return samples
}

// assignTimes sets the times of n on the clock of the root's host.
func (t *tree) assignTimes(n *node, getOffset func(*end) int64) {
	sender, receiver := n.sender, n.receiver
	// One tap's record and the typical transit give a better time than the other host's estimate.
	if sender.isCaptured() && !receiver.isCaptured() {
		receiver = nil
	} else if receiver.isCaptured() && !sender.isCaptured() {
		sender = nil
	}
	if sender != nil {
		n.times.Send = sender.SendTime + getOffset(sender)
		n.times.Receive = n.times.Send + t.transit.Typical
	}
	if receiver != nil {
		n.times.Receive = receiver.ReceiveTime + getOffset(receiver)
	}
	if sender == nil {
		n.times.Send = n.times.Receive - t.transit.Typical
	}
}

// boundEstimatedTimes moves each message that no tap captured before the captured messages that follow it. An estimate
// comes from one host's run, and enforceCausalOrder would otherwise add its error to those captured times.
func (t *tree) boundEstimatedTimes() {
	for _, n := range t.nodes {
		n.latestReceive = math.MaxInt64
	}
	for _, n := range slices.Backward(t.nodes) {
		latest := n.times.Send
		if !n.sender.isCaptured() && !n.receiver.isCaptured() {
			n.times, latest = n.times.ClampBefore(n.latestReceive), n.latestReceive-clock.MinTransit
		}
		if n.parent != nil {
			n.parent.latestReceive = min(n.parent.latestReceive, latest)
		}
		for _, predecessor := range n.after {
			predecessor.latestReceive = min(predecessor.latestReceive, latest)
		}
	}
}

// enforceCausalOrder moves n after its predecessors, whose times must be final.
func (n *node) enforceCausalOrder() {
	earliest := int64(math.MinInt64)
	if n.parent != nil {
		earliest = n.parent.times.Receive
	}
	for _, predecessor := range n.after {
		earliest = max(earliest, predecessor.times.Receive)
	}
	switch {
	case n.isLost(): // its time is a rough estimate, which must not delay its successors
		n.times = clock.Interval{Send: earliest, Receive: earliest}
	case n.primary.Kind == wire.KindTimer:
		n.times.Receive = n.times.Send
	default:
		n.times = n.times.ClampAfter(earliest)
	}
}

// getEstimatedTime says which times of an observed step come from no tap of their own host.
func (n *node) getEstimatedTime() string {
	isQueued := n.sender.isCaptured() && n.sender.Block != nil && n.sender.SendTime < n.sender.Event.EffectiveTime
	isSendMeasured := n.sender.isCaptured() && !isQueued
	isReceiveMeasured := n.receiver.isCaptured() || n.step.ReceiveTime == 0
	switch {
	case isSendMeasured && isReceiveMeasured:
		return ""
	case isSendMeasured:
		return trace.ReceiveEstimated
	case isReceiveMeasured:
		return trace.SendEstimated
	}
	return trace.BothEstimated
}

// findOffset returns what is added to the raw times of host, which has a run in the trace.
func (t *tree) findOffset(host deployment.HostIndex) int64 {
	return t.clocks[slices.IndexFunc(t.clocks, func(entry trace.Clock) bool {
		return entry.Host == t.deployment.Hosts[host].Name
	})].OffsetNS
}
