package stitch

import (
	"cmp"
	"slices"
	"strconv"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/trace"
	"kilntrace/internal/model/wire"
)

func formatGapID(number int) string { return "g" + strconv.Itoa(number) }

// getDelivery says whether an observed message reached its receiver. It is empty if it did. A message that
// the receiver's tap lacks may have been lost by that tap or by the network; only a call that then failed
// distinguishes the two.
func (t *tree) getDelivery(n *node) string {
	if t.isLostReply(n) {
		return trace.NotDelivered
	}
	if t.isUnconfirmedAbort(n) {
		return trace.UnknownDelivery
	}
	if n.hasObservedEffect || !t.hasTap(n.to.host) || n.receiver != nil && !n.receiver.Event.DeliveryUnknown {
		return ""
	}
	if _, captured := findCaptureTime(n.receiver, n.sender); captured || n.sender != nil && n.sender.acknowledgedSize > 0 {
		return ""
	} else if n.sender == nil { // the trace is restricted to the receiver's tap
		return trace.UnknownDelivery
	}
	call := n
	if n.parent != nil && n.parent.reply == n {
		call = n.parent
	}
	isAbsent := n.receiver == nil || n.receiver.Event.Kind == wire.KindCall // it then has DeliveryUnknown
	if isAbsent && !n.hasEffect && len(n.sender.missing) == 0 && !n.sender.peerHasLoss && call.getOutcome() != "" {
		return trace.NotDelivered
	}
	return trace.UnknownDelivery
}

// isUnconfirmedAbort reports whether n is a call that an RST ended, while the callee's tap holds neither of them and shows no
// loss. A firewall may have answered in the callee's name, so neither that tap nor the network is known to have lost n.
func (t *tree) isUnconfirmedAbort(n *node) bool {
	if n.abort == nil || n.abort.getConnectionError() == wire.ConnectionUnreachable || n.abort.sender.isCaptured() ||
		n.sender == nil || n.receiver != nil || n.reply != nil || !t.hasTap(n.to.host) {
		return false
	}
	_, isCaptured := findCaptureTime(n.receiver, n.sender)
	return !isCaptured && n.sender.acknowledgedSize == 0 && !n.sender.peerHasLoss && len(n.sender.missing) == 0
}

// isLostReply reports whether n is a datagram that only its sender's tap holds, and whose call timed out although n
// was sent in time.
func (t *tree) isLostReply(n *node) bool {
	call := n.parent
	if call == nil || call.reply != n || n.receiver == nil || n.hasEffect || n.receiver.Event.Origin != wire.Recovered ||
		n.receiver.Event.ID.Flow.Transport == wire.TCP {
		return false
	}
	deadline := t.findDeadline(call)
	return call.getView().TimedOut && deadline != noTime && n.times.Receive < deadline
}

// formatGaps returns a gap for each lost message, then one for each message that one tap missed.
func (t *tree) formatGaps() []trace.Gap {
	gaps := []trace.Gap{}
	for _, n := range t.nodes {
		if n.isUnsent() {
			gaps = append(gaps, t.newUnsentGap(n))
		} else if n.isLost() {
			evidence := n.primary
			if n.receiver != nil && n.receiver.Event.Uncertainty < evidence.Event.Uncertainty {
				evidence = n.receiver
			}
			gap := t.newGap(n.id, n, participant{host: evidence.vertex.host}, evidence.Event)
			for _, view := range [...]*end{n.receiver, n.sender} {
				if view != nil && view.Event.LostFailure != 0 {
					gap.FailureType = t.getTypeName(view.Event.GetLostFailureType())
				}
			}
			gaps = append(gaps, gap)
		}
	}
	for _, n := range t.nodes {
		if n.isObserved() {
			gaps = t.appendTapGap(gaps, n, n.from, n.sender, n.receiver)
			count := len(gaps)
			if !t.isUnconfirmedAbort(n) {
				gaps = t.appendTapGap(gaps, n, n.to, n.receiver, n.sender)
			}
			if len(gaps) > count && t.getDelivery(n) == trace.NotDelivered {
				gaps[count].Reason = trace.NetworkLoss
			}
		}
	}
	return gaps
}

// appendTapGap appends a gap if the tap of one participant of n, whose end is own, missed n. Absent coverage is
// not tap loss: the answer reports it as missing.
func (s *Site) appendTapGap(gaps []trace.Gap, n *node, tap participant, own, opposite *end) []trace.Gap {
	if _, captured := findCaptureTime(own, opposite); captured || !s.hasTap(tap.host) || own == nil && len(opposite.missing) > 0 {
		return gaps
	}
	gap := s.newGap(formatGapID(len(gaps)+1), n, tap, cmp.Or(own, opposite).Event)
	if own != nil && slices.ContainsFunc(own.vertex.match.Missing, func(absent timeline.Missing) bool {
		return absent.Host == gap.Host && (absent.IsUnreadable() || absent.Reason == timeline.NotCaptured) &&
			absent.Overlaps(timeline.Range{Start: int64(gap.Start), End: int64(gap.End)})
	}) {
		return gaps
	}
	gap.Step = n.copyID()
	return append(gaps, gap)
}

func (s *Site) newGap(id string, n *node, tap participant, event *wire.Event) trace.Gap {
	return trace.Gap{
		ID: id, Parent: n.parent.copyID(), Reason: trace.CaptureLoss,
		From: s.getComponentName(n.from), To: s.getComponentName(n.to), Host: s.getHostName(tap),
		Start: trace.Time(event.Time - event.Uncertainty), End: trace.Time(event.Time + event.Uncertainty + 1),
	}
}

func (t *tree) formatPossibleLoss() []trace.PossibleLoss {
	var ranges []timeline.Missing
	for _, v := range t.vertices {
		for _, span := range v.match.PossibleLoss {
			ranges = append(ranges, timeline.Missing{Host: t.deployment.Hosts[v.host].Name, Range: span})
		}
	}
	var result []trace.PossibleLoss
	for _, merged := range timeline.NormalizeMissing(ranges) {
		result = append(result, trace.PossibleLoss{Host: merged.Host, Start: trace.Time(merged.Start), End: trace.Time(merged.End)})
	}
	return result
}
