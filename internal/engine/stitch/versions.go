package stitch

import (
	"cmp"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/deployment"
	"kilntrace/internal/model/wire"
)

// messageKey identifies one host's view of a message, as far as a wire.ID is unique.
type messageKey struct {
	id       wire.ID
	host     deployment.HostIndex
	outbound bool
}

// endIndex holds the observed ends of the vertices that reconcileVersions keeps.
type endIndex map[messageKey][]*end

// reconcileVersions makes the graph consistent if lookups saw different coverage, as they do when collectors
// fail or agents flush during a query. Of two runs that hold the same event it keeps one, and it joins the ends
// whose lookups lacked coverage to the runs that other lookups found. With complete coverage it does nothing.
func (s *Stitcher) reconcileVersions() {
	if !s.lacksCoverage {
		return
	}
	slices.SortFunc(s.vertices, func(a, b *vertex) int {
		return cmp.Or(cmp.Compare(len(a.match.Missing), len(b.match.Missing)), cmp.Compare(len(b.ends), len(a.ends)), compareVertices(a, b))
	})
	kept := endIndex{}
	s.vertices = slices.DeleteFunc(s.vertices, func(v *vertex) bool {
		// An overlap of complete runs is a defect, which the checker must see.
		if len(v.match.Missing) > 0 && kept.overlapsVertex(v) {
			v.isDropped = true
			s.missing = append(s.missing, v.match.Missing...)
			return true
		}
		kept.addVertex(v)
		return false
	})
	for index, selected := range s.selected {
		if selected.vertex.isDropped {
			s.selected[index] = kept.findVersion(selected)
		}
	}
	s.selected = slices.DeleteFunc(s.selected, func(selected *end) bool { return selected == nil })
	for _, v := range s.vertices {
		for index := range v.ends {
			current := &v.ends[index]
			if current.choice != nil && current.choice.vertex.isDropped {
				current.missing = timeline.NormalizeMissing(slices.Concat(current.missing, current.choice.vertex.match.Missing))
				current.choice = nil
			}
			if current.choice == nil && len(current.missing) > 0 {
				nearest := kept.findNearest(current.newOppositeProbe())
				if nearest != nil && (!current.hasRejectedMatch || !nearest.hasRejectedMatch) {
					current.choice = nearest
				}
			}
		}
	}
}

func (e *end) getMessageKey() messageKey {
	return messageKey{e.Event.ID, e.vertex.host, e.Event.Outbound}
}

func (x endIndex) addVertex(v *vertex) {
	for index := range v.ends {
		if current := &v.ends[index]; current.Event != nil && !current.isLost() {
			x.addEnd(current)
		}
	}
}

func (x endIndex) addEnd(e *end) { x[e.getMessageKey()] = append(x[e.getMessageKey()], e) }

func (x endIndex) overlapsVertex(v *vertex) bool {
	for index := range v.ends {
		if x.findVersion(&v.ends[index]) != nil {
			return true
		}
	}
	return false
}

// findVersion returns the end that is the same event as e, or nil. The estimated time of a recovered event
// depends on the coverage, and its time at the peer does not.
func (x endIndex) findVersion(e *end) *end {
	if e.Event == nil {
		return nil
	}
	for _, other := range x[e.getMessageKey()] {
		if other.Event.Time == e.Event.Time || e.Event.Origin == wire.Recovered && other.Event.PeerTime == e.Event.PeerTime {
			return other
		}
	}
	return nil
}

// findNearest returns the end that probe asks for, or nil.
func (x endIndex) findNearest(probe Probe) (nearest *end) {
	for _, other := range x[messageKey{probe.ID, probe.Host, probe.Outbound}] {
		if distance := probe.getDistance(other.Event); distance <= probe.Radius && probe.Accepts(other.Event) {
			nearest, probe.Radius = other, distance-1
		}
	}
	return nearest
}
