package index

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/wire"
)

// Lookahead is how long after a finding later packets can still create it, or move it to the other tap's time.
const Lookahead = max(minSilence, wire.MaxSkew)

// mayChangeMatch reports whether a group of absent messages matches now, or could after a late reply.
func (s *scanner) mayChangeMatch(group Group) bool {
	matchesNow, _ := s.matcher.matchGroup(group)
	matchesAsTimeout, _ := s.matcher.matchGroup(Group{Kind: Timeout, Type: group.Type, Component: group.Component, Cause: group.Cause})
	return matchesNow || group.Kind == Unanswered && matchesAsTimeout
}

// listTransientDependencies returns those of the block's dependencies that could change one of s.openGroups.
func (s *scanner) listTransientDependencies() ([]timeline.Missing, error) {
	if len(s.openGroups) == 0 {
		return nil, nil
	}
	dependencies, err := decodeDependencies(s.dependencySection, s.block)
	return slices.DeleteFunc(dependencies.Missing, func(dependency timeline.Missing) bool { return !dependency.IsTransient() }), err
}

// addPendingRanges adds to the tally the dependencies that may hold the message whose absence a finding in
// s.Span reports. It modifies dependencies.
func (s *scanner) addPendingRanges(dependencies []timeline.Missing) error {
	hosts := s.model.Deployment.Hosts
	for _, group := range s.openGroups {
		err := s.visitRows(group, func() {
			reach := timeline.Range{Start: s.finding.Time, End: s.finding.Time + s.model.Parameters.MaxActivation}
			if s.finding.IsConnectionFailure() {
				return
			} else if group.Kind == Stopped {
				reach.End = reach.Start + max(minSilence, missedPeriods*s.finding.Duration)
			}
			dependencies = slices.DeleteFunc(dependencies, func(dependency timeline.Missing) bool {
				isPending := dependency.Overlaps(reach.Widen(wire.MaxSkew)) &&
					(dependency.Host == hosts[s.finding.Host].Name || s.finding.Peer >= 0 && dependency.Host == hosts[s.finding.Peer].Name)
				if isPending {
					s.tally.Pending = append(s.tally.Pending, dependency)
				}
				return isPending
			})
		})
		if err != nil {
			return err
		}
	}
	return nil
}
