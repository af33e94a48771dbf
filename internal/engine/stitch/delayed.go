package stitch

import (
	"fmt"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/wire"
)

// reportDelayedDatagrams marks each datagram that arrived, and each segment that was retransmitted, too late to prevent its recovery from the
// peer's tap. The peer's end is joined to that recovered copy, so the message is two steps.
func (s *Stitcher) reportDelayedDatagrams() {
	hosts := s.site.deployment.Hosts
	for _, v := range s.vertices {
		for index := range v.ends {
			late := &v.ends[index]
			other := late.choice
			if other == nil || other.choice == nil || other.choice == late || !late.isCaptured() || !other.isCaptured() {
				continue
			}
			if recovered := other.choice; recovered.Event.Origin == wire.Recovered && recovered.vertex.host == v.host && recovered.Event.Time < late.Event.Time {
				late.missing = append(slices.Clip(late.missing), timeline.Missing{
					Host: hosts[other.vertex.host].Name, Range: timeline.Range{Start: other.Event.Time, End: other.Event.Time + 1},
					Reason: timeline.NotUnderstood,
					Detail: fmt.Sprintf("a message is two steps, since its copy in the tap of %s was delayed too long to be joined", hosts[v.host].Name),
				})
			}
		}
	}
}
