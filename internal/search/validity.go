package search

import (
	"context"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/search/index"
)

// getCoverageVersion returns the version of all captures on which the findings in span can depend. Read it before
// the packets, so that a concurrent change makes the result stale.
func (t task) getCoverageVersion(span timeline.Range) uint64 {
	return t.node.GetCoverageVersion(span.Widen(t.store.Model.Parameters.MaxActivation + wire.MaxSkew))
}

// isCurrent reports whether an entry or a block with dependencies would be the same if it were built now.
func (s *Service) isCurrent(ctx context.Context, dependencies index.Dependencies, coverageVersion uint64) bool {
	return dependencies.CoverageVersion == coverageVersion &&
		!slices.ContainsFunc(dependencies.Missing, func(missing timeline.Missing) bool { return s.hasChanged(ctx, missing) })
}

// hasChanged reports whether a range may no longer be missing for the same reason. It reads only the
// first and the last instant, since an agent delivers a backlog from one of its ends.
func (s *Service) hasChanged(ctx context.Context, missing timeline.Missing) bool {
	if missing.Reason != timeline.NotFlushed {
		return missing.IsTransient()
	}
	return s.probeCoverage(ctx, missing.Host, missing.Start) != missing.Reason || s.probeCoverage(ctx, missing.Host, missing.End-1) != missing.Reason
}

// probeCoverage returns why host has no capture of instant, or the empty reason if it has one.
func (s *Service) probeCoverage(ctx context.Context, host string, instant int64) timeline.Reason {
	switch window, err := s.node.ReadWindow(ctx, host, timeline.Range{Start: instant, End: instant + 1}); {
	case err != nil:
		return timeline.Unavailable
	case len(window.Missing) > 0:
		return window.Missing[0].Reason
	}
	return ""
}
