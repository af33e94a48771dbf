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
		if n.isObserved() && !n.isUnexpanded() {
			gaps = t.appendTapGap(gaps, n, n.from, n.sender, n.receiver)
			count := len(gaps)
			if !n.delivery.MayBeIntercepted {
				gaps = t.appendTapGap(gaps, n, n.to, n.receiver, n.sender)
			}
			if len(gaps) > count && n.delivery.Value == trace.NotDelivered {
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
