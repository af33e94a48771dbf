package search

import (
	"context"
	"slices"
	"sync"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/search/index"
)

// getCoverageVersion returns the version of all captures on which a block with the given reach depends.
func (s *Service) getCoverageVersion(reach timeline.Range) uint64 {
	return s.node.GetCoverageVersion(reach.Widen(expiryReach))
}

// hasCurrentVersion reports whether no import, replacement or expiry has changed what a block has read.
func (s *Service) hasCurrentVersion(dependencies index.Dependencies) bool {
	return dependencies.CoverageVersion == s.getCoverageVersion(dependencies.Reach)
}

// getSiteVersion returns the version of all captures.
func (s *Service) getSiteVersion() uint64 {
	return s.node.GetCoverageVersion(timeline.Range{End: api.OpenEnd})
}

// coverageProbe answers the questions of one request about the coverage. It polls the watermarks at most once, and
// reads no instant above them, since such a read asks every collector.
type coverageProbe struct {
	ctx         context.Context
	node        Node
	listPending func() map[string][]api.PendingRange // by host
	// uncovered holds, by host, results of Node.ListUncovered, whose instants need no read. It may be nil.
	uncovered map[string][]timeline.Missing
}

func (s *Service) newCoverageProbe(ctx context.Context) coverageProbe {
	return coverageProbe{ctx: ctx, node: s.node, listPending: sync.OnceValue(func() map[string][]api.PendingRange {
		if s.Cluster == nil {
			return nil
		}
		pending, _ := s.Cluster.ListPending(ctx, 0) // without watermarks, findReason reads
		byHost := make(map[string][]api.PendingRange, len(pending))
		for _, next := range pending {
			byHost[next.Host] = append(byHost[next.Host], next)
		}
		return byHost
	})}
}

// hasAnyChanged reports whether hasChanged holds for an element of missing.
func (p coverageProbe) hasAnyChanged(missing []timeline.Missing) bool {
	return slices.ContainsFunc(missing, p.hasChanged)
}

// hasChanged reports whether a range may no longer be missing for the same reason. It tests both ends first,
// so a read of the whole range is nearly always empty.
func (p coverageProbe) hasChanged(missing timeline.Missing) bool {
	if missing.Reason != timeline.NotFlushed {
		return missing.IsTransient()
	}
	return p.findReason(missing.Host, missing.Start) != missing.Reason || p.findReason(missing.Host, missing.End-1) != missing.Reason ||
		slices.ContainsFunc(p.subtractPending(missing), func(part timeline.Range) bool {
			window, err := p.node.ReadWindow(p.ctx, missing.Host, part)
			captured := []timeline.Range{part}
			for _, absent := range window.Missing {
				captured = timeline.SubtractRanges(captured, []timeline.Range{absent.Range})
			}
			return err == nil && len(captured) > 0
		})
}

// subtractPending returns the parts of missing that lie below the watermarks.
func (p coverageProbe) subtractPending(missing timeline.Missing) []timeline.Range {
	parts := []timeline.Range{missing.Range}
	for _, pending := range p.listPending()[missing.Host] {
		parts = timeline.SubtractRanges(parts, []timeline.Range{pending.Range})
	}
	return parts
}

// hasCapture reports whether host has a capture of the first or the last instant of span.
func (p coverageProbe) hasCapture(host string, span timeline.Range) bool {
	return p.findReason(host, span.Start) == "" || p.findReason(host, span.End-1) == ""
}

// isUploading reports whether an agent of host is running.
func (p coverageProbe) isUploading(host string) bool {
	return slices.ContainsFunc(p.listPending()[host], func(pending api.PendingRange) bool { return !pending.IsSilent() })
}

// findReason returns why host has no capture of instant, or the empty reason if it has one.
func (p coverageProbe) findReason(host string, instant int64) timeline.Reason {
	for _, pending := range p.listPending()[host] {
		if pending.Contains(instant) {
			return pending.Reason
		}
	}
	for _, missing := range p.uncovered[host] {
		if missing.Contains(instant) {
			return missing.Reason
		}
	}
	if p.ctx.Err() != nil {
		return timeline.Unavailable
	}
	switch window, err := p.node.ReadWindow(p.ctx, host, timeline.Range{Start: instant, End: instant + 1}); {
	case err != nil:
		return timeline.Unavailable
	case len(window.Missing) > 0:
		return window.Missing[0].Reason
	}
	return ""
}

// markOutdated returns missing, or a copy in which the ranges that satisfy hasChanged are renamed, and whether there is
// any. Some of such a range has arrived, so only the index lacks it.
func markOutdated(missing []timeline.Missing, hasChanged func(timeline.Missing) bool) (marked []timeline.Missing, isOutdated bool) {
	marked = missing
	for position, absent := range missing {
		if !hasChanged(absent) {
			continue
		}
		if !isOutdated {
			marked = slices.Clone(missing)
			isOutdated = true
		}
		if absent.Reason != NotIndexed {
			marked[position].Reason, marked[position].Detail = NotIndexed, ""
		}
	}
	return marked, isOutdated
}

// markDelivered renames to NotIndexed the unflushed or unavailable parts of missing that lie below the watermarks and have a capture.
// A block can name them if it was built, or began to be, before they arrived.
func (p coverageProbe) markDelivered(missing []timeline.Missing) (marked []timeline.Missing) {
	var cancel context.CancelFunc
	p.ctx, cancel = context.WithTimeout(p.ctx, listTimeout)
	defer cancel()
	for _, absent := range timeline.NormalizeMissing(missing) {
		if absent.Reason != timeline.NotFlushed && absent.Reason != timeline.Unavailable {
			marked = append(marked, absent)
			continue
		}
		delivered := slices.DeleteFunc(p.subtractPending(absent), func(part timeline.Range) bool { return !p.hasCapture(absent.Host, part) })
		for _, part := range delivered {
			marked = append(marked, timeline.Missing{Host: absent.Host, Range: part, Reason: NotIndexed})
		}
		for _, absent.Range = range timeline.SubtractRanges([]timeline.Range{absent.Range}, delivered) {
			marked = append(marked, absent)
		}
	}
	return marked
}
