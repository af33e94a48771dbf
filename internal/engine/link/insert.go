package link

import (
	"sort"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
)

// InsertSegments adds segments, which are in time order, to connection, which is the host's and comes from Connection.Clone. It marks
// the TCP segments around them that the peer's tap lacks in turn.
func InsertSegments(connection *flow.Connection, segments []*Segment) {
	for _, direction := range directions {
		own, marker := connection.Segments[direction], missMarker{}
		var selected []*Segment
		for _, segment := range segments {
			if segment.Direction == direction {
				selected = append(selected, segment)
				marker.markAround(own, segment)
			}
		}
		if len(selected) == 0 {
			continue
		}
		connection.Segments[direction] = make([]flow.Segment, 0, len(own)+len(selected))
		for _, segment := range selected {
			earlier := flow.SelectSegments(own, timeline.Range{End: segment.Time + 1})
			connection.Segments[direction], own = append(connection.Segments[direction], earlier...), own[len(earlier):]
			connection.InsertRecovered(direction, segment.RecoveredSegment)
		}
		connection.Segments[direction] = append(connection.Segments[direction], own...)
	}
}

// missMarker sets Segment.MissedByPeer in one direction of a connection. It compares a segment once with each tile of the peer.
type missMarker struct {
	source      *flow.Connection // of the last recovered segment
	base        uint32
	held        []timeline.Range // the sequence numbers of source, relative to base
	comparedEnd int64            // the host's segments before this time have been compared with source
}

// markAround marks those of own that lie within BurstRadius of recovered.
func (m *missMarker) markAround(own []flow.Segment, recovered *Segment) {
	if recovered.Flow.Transport != wire.TCP {
		return
	}
	if m.source != recovered.Source {
		*m = missMarker{source: recovered.Source, base: recovered.Sequence}
		for _, segment := range m.source.Segments[recovered.Direction.Reverse()] {
			numbers := m.getRange(&segment)
			if last := len(m.held) - 1; last >= 0 && m.held[last].End == numbers.Start {
				m.held[last].End = numbers.End
			} else if segment.Length > 0 {
				m.held = append(m.held, numbers)
			}
		}
		m.held = timeline.MergeRanges(m.held)
	}
	atPeer, near := recovered.GetPeerTile().Range().Widen(-recovered.Uncertainty), newRangeAround(recovered.Time, BurstRadius)
	near.Start, near.End = max(near.Start, recovered.convertTime(atPeer.Start), m.comparedEnd), min(near.End, recovered.convertTime(atPeer.End))
	segments := flow.SelectSegments(own, near)
	for i := range segments {
		numbers := m.getRange(&segments[i])
		index := sort.Search(len(m.held), func(i int) bool { return m.held[i].End >= numbers.End })
		if segments[i].Length > 0 && !segments[i].Recovered && (index == len(m.held) || m.held[index].Start > numbers.Start) {
			segments[i].MissedByPeer = true
		}
	}
	m.comparedEnd = max(m.comparedEnd, near.End)
}

func (m *missMarker) getRange(segment *flow.Segment) timeline.Range {
	start := int64(flow.Subtract(segment.Sequence, m.base))
	return timeline.Range{Start: start, End: start + int64(segment.Length)}
}
