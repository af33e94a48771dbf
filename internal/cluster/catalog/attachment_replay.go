package catalog

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
)

// This file replays ArchiveUpdate.Inherit and ArchiveUpdate.Attach, which logs of protocol 5 have in place of a Restoration.

// inheritModel inserts a model before the others, so that it changes no answer about time to which they apply.
func (s *State) inheritModel(inherited Model) {
	isEqual := func(model Model) bool { return model.Version == inherited.Version && model.From.Equal(inherited.From) }
	if s.Archive == nil && !slices.ContainsFunc(s.Models, isEqual) {
		s.Models = append([]Model{inherited}, s.Models...)
	}
}

func (s *State) restoreBackup(backup Backup) {
	restored := Backup{Hosts: s.Hosts, Periods: s.Archive.Periods, Holds: s.Holds}
	restored.mergeAttached(backup)
	for name := range backup.Hosts {
		host := s.Hosts[name]
		host.Evicted, host.Fenced, host.Version = host.Archived, false, s.Index // the new version invalidates a takeover in progress
		s.Hosts[name] = host
	}
	for start, period := range restored.Periods {
		period.Index = s.Index
		restored.Periods[start] = period
	}
	s.Holds, s.CoverageIndex = restored.Holds, s.Index
}

// mergeAttached adds the periods, the holds and the time of other, where b has no other owner. It changes the maps of b, and no slice.
func (b *Backup) mergeAttached(other Backup) {
	for name, host := range other.Hosts {
		b.Hosts[name] = b.Hosts[name].inheritTime(host)
	}
	for start, period := range other.Periods {
		b.Periods[start] = b.Periods[start].merge(period)
	}
	for _, hold := range other.Holds {
		if !slices.ContainsFunc(b.Holds, func(existing api.Hold) bool { return existing.ID == hold.ID }) {
			b.Holds = append(slices.Clip(b.Holds), hold)
		}
	}
}

// inheritTime returns h with the time of other, a host of a Backup, that h neither owns nor has removed. It also takes the time of an
// epoch that is live in h, whose agent does not send again what another cluster has acknowledged.
func (h Host) inheritTime(other Host) Host {
	var inherited []timeline.Range
	for _, span := range other.Spans {
		excluded := slices.Concat(h.Expired, h.FindRemoved(span.Epoch).Ranges)
		for _, existing := range h.Spans {
			if existing.Epoch != span.Epoch || existing.End != api.OpenEnd {
				excluded = append(excluded, existing.Range)
			}
		}
		for _, part := range timeline.SubtractRanges([]timeline.Range{span.Range}, excluded) {
			h.Spans = normalizeSpans(append(h.removeSpans(part), Span{Range: part, Epoch: span.Epoch, Settled: true}))
			inherited = append(inherited, part)
		}
	}
	addInherited := func(ranges, candidates []timeline.Range) []timeline.Range {
		return timeline.MergeRanges(append(intersectRanges(candidates, inherited), ranges...))
	}
	h.Archived, h.Downtime = addInherited(h.Archived, other.Archived), addInherited(h.Downtime, other.Downtime)
	h.Expired, h.Repeated = addInherited(h.Expired, other.Expired), addInherited(h.Repeated, other.Repeated)
	for _, dispute := range other.Disputes {
		if dispute.Ranges = intersectRanges(dispute.Ranges, inherited); len(dispute.Ranges) > 0 {
			h.Disputes = h.addDispute(dispute)
		}
	}
	for _, removed := range other.Removed {
		if removed.Index = 0; len(h.FindRemoved(removed.Epoch).Ranges) == 0 { // the index is of another log
			h.Removed = append(slices.Clip(h.Removed), removed)
		}
	}
	return h
}
