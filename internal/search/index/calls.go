package index

import (
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/wire"
)

const (
	// minSilence is how long a tap must have kept capturing before an absent message is a finding.
	minSilence = int64(time.Second)
	// usualLatency is the time after a call within which a hole may plausibly hold its reply.
	usualLatency = int64(500 * time.Millisecond)
	// usualSkew is how much earlier than the call such a hole may lie on the other tap's clock.
	usualSkew = int64(20 * time.Millisecond)
)

// completeFailure attaches the call of a failure reply whose call lies in an earlier slot.
func (r *rollup) completeFailure(failure *Record) (Finding, bool) {
	finding := Finding{*failure, Failure}
	if !failure.IsReply || failure.CallType != wire.UnknownType {
		return finding, true
	}
	history := r.histories[failure.Host]
	if call := history.findNeighbor(failure, -1); call != nil && !call.IsReply {
		finding.CallType, finding.CallFields = call.Type, call.Fields
	} else if call == nil && !history.hasReverseHole(failure, failure.Time-usualLatency, failure.Time) {
		r.requireHistory(failure.Host, failure.Time-r.rules.Model.Parameters.MaxActivation, failure.Time)
	}
	return finding, true
}

// classifyOpenCall decides whether a call without a reply in its entry timed out or was not answered.
func (r *rollup) classifyOpenCall(call *Record) (Finding, bool) {
	if call.IsReply {
		return Finding{}, false
	}
	history, peer := r.histories[call.Host], r.getHistory(call.Peer)
	finding := Finding{*call, Timeout}
	if reply := history.findReply(call); reply != nil {
		finding.Duration = reply.Time - call.Time
		// A tap that missed the real reply may pair the call with that of a later call with the same id.
		return finding, r.rules.exceedsTimeout(call, finding.Duration) &&
			(finding.Duration < usualLatency || !history.hasReverseHole(call, call.Time, call.Time+usualLatency))
	}
	finding.Kind, finding.Duration = Unanswered, history.measureSilence(call)
	if peer != nil {
		mirrored := *call
		mirrored.Host, mirrored.Peer, mirrored.Outbound = call.Peer, call.Host, !call.Outbound
		if peer.holdsReply(&mirrored) {
			return Finding{}, false
		}
		finding.Duration = max(finding.Duration, peer.measureSilence(&mirrored))
	}
	maxActivation := r.rules.Model.Parameters.MaxActivation
	if !call.Superseded {
		for _, host := range []*hostHistory{history, peer} {
			r.extendWhileCovered(host, call.Time, call.Time+maxActivation)
		}
	}
	finding.Duration = min(finding.Duration, maxActivation)
	return finding, finding.Duration >= min(minSilence, maxActivation)
}

// extendWhileCovered doubles the history after start, up to end, unless its coverage has already ended.
func (r *rollup) extendWhileCovered(history *hostHistory, start, end int64) {
	if history != nil && history.findCoverageEnd(start) == history.span.End {
		r.requireHistory(history.host, start, min(end, 2*history.span.End-start))
	}
}

// findNeighbor returns the unpaired record with the PairKey of record that lies offset records after it.
func (h *hostHistory) findNeighbor(record *Record, offset int) *Record {
	records := h.unpaired[record.PairKey]
	index, found := slices.BinarySearchFunc(records, record, compareRecords)
	if index += offset; !found || index < 0 || index >= len(records) {
		return nil
	}
	return records[index]
}

// findReply returns the reply, in a later slot, to a call of this history.
func (h *hostHistory) findReply(call *Record) *Record {
	if next := h.findNeighbor(call, 1); next != nil && next.IsReply && !call.Superseded {
		return next
	}
	return nil
}

// holdsReply reports whether this tap saw the reply to a call that the other tap saw.
func (h *hostHistory) holdsReply(call *Record) bool {
	records := h.unpaired[call.PairKey]
	if index := slices.IndexFunc(records, func(own *Record) bool { return own.Key == call.Key && isNear(own.Time, call.Time) }); index >= 0 {
		return h.findReply(records[index]) != nil
	}
	// A retransmitted call reaches this tap late, so the search extends to the end of the history.
	if slices.ContainsFunc(h.listEntries(call.Time-maxSkew, h.span.End), func(entry *Entry) bool { return entry.hasAnswered(call) }) {
		return true
	}
	// This tap missed the call. Its reply would be one that follows no other call.
	for index, record := range records {
		if record.IsReply && record.Time >= call.Time-maxSkew && (index == 0 || records[index-1].IsReply || records[index-1].Superseded) {
			return true
		}
	}
	return false
}

// measureSilence returns for how long after call this tap would have seen a reply. It is 0 if a hole may
// hold the reply.
func (h *hostHistory) measureSilence(call *Record) int64 {
	if h.hasReverseHole(call, call.Time-usualSkew, call.Time+usualLatency) {
		return 0
	}
	return h.findCoverageEnd(call.Time) - call.Time
}

// hasReverseHole reports whether the tap missed data in [start, end) in the direction opposite to record.
func (h *hostHistory) hasReverseHole(record *Record, start, end int64) bool {
	for _, entry := range h.listEntries(start-maxSkew, end+maxSkew) {
		for _, hole := range entry.Holes {
			if hole.Peer == record.Peer && hole.Outbound != record.Outbound && hole.Overlaps(timeline.Range{Start: start, End: end}) {
				return true
			}
		}
	}
	return false
}
