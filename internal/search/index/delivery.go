package index

import (
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// A call can miss its timeout on a path that loses datagrams or delays packets, without any blocked flow. This file compares the taps at
// both ends of such a call.

// isUndelivered reports whether the network, and not the callee, has kept a timely reply from the call of attribution.
func (r *rollup) isUndelivered(attribution Attribution, known tapFindingIndex) bool {
	key, callee := tapFindingKey{attribution.CallKey, Unanswered}, r.getHistory(attribution.Host)
	if attribution.Sign != NoReply || key.key == 0 || callee == nil || known.findNearest(key, attribution.Start, false) != nil {
		return false
	}
	sent := known.findNearest(key, attribution.Start, true)
	if sent == nil || sent.isRecovered {
		return false
	}
	span := getInstant(sent.Time).Widen(wire.MaxSkew)
	if sent.Kind == Unanswered || sent.Origin.Attribution.End == wire.OpenEnd { // the callee's tap lacks the datagram, or has a prompt reply to it
		return isDatagramKey(key.key) && callee.isCovered(span)
	}
	withReply := timeline.Range{Start: span.Start, End: span.End + sent.Duration}
	atCallee := callee.findLongestLatency(replyFlow{sent.Host, attribution.Component, true}, withReply)
	atCaller := r.getHistory(sent.Host).findLongestLatency(replyFlow{callee.host, attribution.Component, false}, withReply)
	return atCallee > 0 && 2*atCallee < sent.Duration && 2*(atCaller-atCallee) > sent.Duration && callee.isCovered(span)
}

// findLongestLatency returns the greatest ReplyCount.LongestLatency of flow in the entries that overlap span. An unknown component can be any.
func (h *hostHistory) findLongestLatency(flow replyFlow, span timeline.Range) (latency int64) {
	for _, entry := range h.listEntries(span.Start, span.End) {
		for _, replies := range entry.Replies {
			if replies.Peer == flow.Peer && replies.Outbound == flow.Outbound &&
				(replies.Component == flow.Component || min(replies.Component, flow.Component) == deployment.UnknownComponent) {
				latency = max(latency, replies.LongestLatency)
			}
		}
	}
	return latency
}
