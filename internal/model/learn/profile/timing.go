package profile

import (
	"cmp"
	"slices"
	"time"

	"kilntrace/internal/model/wire"
)

// A receiver span starts after any wait in a queue, and ends after any work that follows the reply. A tap
// sees the message before that wait and the reply before that work, so both are derived from the sender span.
const (
	// driftDivisor bounds the drift between two clocks: 100 parts per million.
	driftDivisor = 10_000
	// The jitter of a transit is taken as jitterFactor times the lower quartile of its excess over the least
	// transit, within [minJitter, maxJitter]. The rest of an excess is a wait at the receiver.
	jitterFactor = 4
	minJitter    = int64(50 * time.Microsecond)
	maxJitter    = int64(500 * time.Microsecond)
)

// correctTimes moves receive times before queueing, and reply times before the work that follows the reply.
// It requires linked messages.
func correctTimes(exchanges []tracedMessage) {
	routes := map[[2]*Endpoint][]tracedMessage{}
	for _, exchange := range exchanges {
		route := [2]*Endpoint{exchange.From, exchange.To}
		routes[route] = append(routes[route], exchange)
	}
	for _, route := range routes {
		slices.SortStableFunc(route, func(a, b tracedMessage) int { return cmp.Compare(a.SendTime, b.SendTime) })
		removeQueueWaits(route)
		correctReplyTimes(route)
	}
}

// listExcessTransits returns by how much the transit of each message of a route exceeds the least that the
// others allow. The difference of two transits is free of the clocks' offset, and drift changes it slowly.
func listExcessTransits(route []tracedMessage) []int64 {
	floors := make([]int64, len(route))
	for index, message := range route {
		floors[index] = message.ReceiveTime - message.SendTime
	}
	excesses := slices.Clone(floors)
	computeDrift := func(index int) int64 { return (route[index+1].SendTime - route[index].SendTime) / driftDivisor }
	for index := 1; index < len(route); index++ {
		floors[index] = min(floors[index], floors[index-1]+computeDrift(index-1))
	}
	for index := len(route) - 2; index >= 0; index-- {
		floors[index] = min(floors[index], floors[index+1]+computeDrift(index))
	}
	for index := range excesses {
		excesses[index] -= floors[index]
	}
	boundTruncatedExcesses(route, excesses)
	return excesses
}

// boundTruncatedExcesses removes from excesses what the truncation of start times can explain. The network time of a call is exact.
func boundTruncatedExcesses(route []tracedMessage, excesses []int64) {
	if !route[0].sender.hasCoarseStart && !route[0].receiver.hasCoarseStart {
		return
	}
	leastTime := int64(maxTime)
	for _, message := range route {
		if message.IsAnswered() && message.computeNetworkTime() > 0 {
			leastTime = min(leastTime, message.computeNetworkTime())
		}
	}
	for index, message := range route {
		if message.IsAnswered() && message.computeNetworkTime() > 0 {
			excesses[index] = min(excesses[index], message.computeNetworkTime()-leastTime)
		} else {
			excesses[index] = max(excesses[index]-2*coarseResolution, 0)
		}
	}
}

// computeNetworkTime returns the duration of a call's client span less the time from its receipt to the end
// of its server span: two transits, or a negative value if the server span outlasts the reply.
func (m tracedMessage) computeNetworkTime() int64 {
	return (m.sender.end - m.sender.start) - (m.receiver.end - m.ReceiveTime)
}

func removeQueueWaits(route []tracedMessage) {
	excesses := listExcessTransits(route)
	jitter := min(max(jitterFactor*slices.Sorted(slices.Values(excesses))[len(route)/4], minJitter), maxJitter)
	for index, message := range route {
		wait := max(excesses[index]-jitter, 0)
		if message.IsAnswered() { // a step of a clock must not be mistaken for a wait
			wait = min(wait, message.RoundTrip())
			if networkTime := message.computeNetworkTime(); networkTime > 0 {
				wait = min(wait, networkTime)
			}
		}
		message.ReceiveTime -= wait
	}
}

func correctReplyTimes(route []tracedMessage) {
	var networkTimes []int64
	for _, call := range route {
		if call.IsAnswered() && call.computeNetworkTime() > 0 {
			networkTimes = append(networkTimes, call.computeNetworkTime())
		}
	}
	slices.Sort(networkTimes)
	var typicalTime int64
	if len(networkTimes) > 0 {
		typicalTime = networkTimes[len(networkTimes)/2]
	}
	for _, call := range route {
		if call.IsAnswered() && call.computeNetworkTime() < 0 {
			call.Reply.SendTime = estimateReplyTime(call, typicalTime)
		}
	}
}

// estimateReplyTime returns when a handler replied whose span outlasts that of its client. networkTime is
// typical of the route. Within that uncertainty, the reply follows the calls that had ended and precedes the others.
func estimateReplyTime(call tracedMessage, networkTime int64) int64 {
	latest := call.ReceiveTime + call.RoundTrip()
	estimate := max(latest-networkTime, (call.receiver.start+min(latest, call.receiver.start+networkTime))/2, call.receiver.start)
	for _, child := range call.Children {
		if end := child.FindEndTime(); end > estimate && end < latest {
			estimate = end + 1
		}
	}
	for _, child := range call.Children {
		if child.Kind == wire.KindCall && child.FindEndTime() >= latest && child.SendTime > estimate-networkTime-minJitter {
			estimate = min(estimate, child.SendTime-1)
		}
	}
	return estimate
}
