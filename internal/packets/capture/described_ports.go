package capture

import (
	"cmp"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/packets/packet"
)

// conditionalHoles is time beyond the ends of a series that shares no port with the others. It lacks messages only if the
// series is of the application, and not of a management network.
type conditionalHoles struct {
	ranges []timeline.Range
	ports  map[packet.Ports]bool // of the sampled flows that another series lacks
	detail string
}

// UncoverDescribedPorts removes from the coverage the time in which only other interfaces were captured than one with
// traffic on the described ports. It reports whether the coverage changed, and must precede any concurrent use.
func (r *Recording) UncoverDescribedPorts(described packet.PortRanges) (hasChanged bool) {
	coverage := r.coverage
	for _, holes := range r.conditionalHoles {
		for ports := range holes.ports {
			if described.Contains(ports) {
				coverage = timeline.SubtractRanges(coverage, holes.ranges)
				for _, hole := range holes.ranges {
					r.details[hole.Start] = cmp.Or(r.details[hole.Start], holes.detail)
				}
				break
			}
		}
	}
	if hasChanged = !slices.Equal(coverage, r.coverage); hasChanged {
		r.setCoverage(coverage)
	}
	return hasChanged
}

// DependsOnDescribedPorts reports whether UncoverDescribedPorts can change the coverage.
func (r *Recording) DependsOnDescribedPorts() bool {
	return slices.ContainsFunc(r.conditionalHoles, func(holes conditionalHoles) bool {
		return !slices.Equal(timeline.SubtractRanges(r.coverage, holes.ranges), r.coverage)
	})
}

// SetDescribedPorts applies Recording.UncoverDescribedPorts to each recording. It must precede any read.
func (d *Directory) SetDescribedPorts(described packet.PortRanges) { d.describedPorts = described }
