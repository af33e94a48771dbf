package search

import (
	"context"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/model/wire"
	"kilntrace/internal/search/index"
)

const (
	// minAgentSilence is the time without an upload after which the watermark of a host stands for a read.
	minAgentSilence = 2 * time.Second
	maxWatermarkAge = 100 * time.Millisecond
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
	if s.isBeyondSilentAgent(ctx, host, instant) {
		return timeline.NotFlushed
	}
	switch window, err := s.node.ReadWindow(ctx, host, timeline.Range{Start: instant, End: instant + 1}); {
	case err != nil:
		return timeline.Unavailable
	case len(window.Missing) > 0:
		return window.Missing[0].Reason
	}
	return ""
}

// isBeyondSilentAgent reports whether instant lies above the watermark of an agent that has stopped. A read there
// would ask every collector, and the entries of all its peers name such ranges.
func (s *Service) isBeyondSilentAgent(ctx context.Context, host string, instant int64) bool {
	if s.Cluster == nil {
		return false
	}
	pending, _ := s.Cluster.ListPending(ctx, maxWatermarkAge) // without watermarks, the caller reads
	return slices.ContainsFunc(pending, func(next api.PendingRange) bool {
		return next.Silence >= minAgentSilence && next.Host == host && next.Contains(instant)
	})
}
