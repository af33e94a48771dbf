package stitch

import (
	"fmt"
	"slices"

	"kilntrace/internal/base/timeline"
)

// reportDelayedDatagrams marks each received datagram that arrived too late to prevent its recovery from the sender's tap.
// The sender's end is joined to that recovered copy, so the message is two steps.
func (s *Stitcher) reportDelayedDatagrams() {
	hosts := s.site.deployment.Hosts
	for _, v := range s.vertices {
		for index := range v.ends {
			late := &v.ends[index]
			sender := late.choice
			if sender == nil || sender.choice == nil || sender.choice == late || !late.isCaptured() || !sender.isCaptured() {
				continue
			}
			if recovered := sender.choice; recovered.Event.DeliveryUnknown && recovered.vertex.host == v.host && recovered.Event.Time < late.Event.Time {
				late.missing = append(slices.Clip(late.missing), timeline.Missing{
					Host: hosts[sender.vertex.host].Name, Range: timeline.Range{Start: sender.Event.Time, End: sender.Event.Time + 1},
					Reason: timeline.NotUnderstood,
					Detail: fmt.Sprintf("a datagram to %s was delayed too long to be joined to its receipt, and is two steps", hosts[v.host].Name),
				})
			}
		}
	}
}
