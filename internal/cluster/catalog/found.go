package catalog

import (
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
)

// An object does not show which capture of an agent and its clone is the real one. The disputes of the backups do, also for time that they
// do not list as archived: under protocol 5, a Preference dropped the archived time of the previous owner, but left its objects.

// KnownDisputes is, by host, the disputes of several catalogs. Of those about one instant and one pair of epochs, it has the first.
type KnownDisputes map[string][]Dispute

// CollectDisputes returns the disputes of s, and then those of backups in order of precedence.
func (s *State) CollectDisputes(backups []StoredBackup) KnownDisputes {
	known := KnownDisputes{}
	known.addHosts(s.Hosts)
	for _, backup := range sortByPrecedence(backups) {
		known.addHosts(backup.Hosts)
	}
	return known
}

func (k KnownDisputes) addHosts(hosts map[string]Host) {
	for name, host := range hosts {
		for _, dispute := range host.Disputes {
			if dispute.Rival != dispute.Owner {
				dispute.Ranges = timeline.SubtractRanges(dispute.Ranges, host.listOwned(dispute.Rival, dispute.Ranges))
			}
			if dispute.Ranges = (Host{Disputes: k[name]}).listUndisputed(dispute); len(dispute.Ranges) > 0 {
				k[name] = append(k[name], dispute)
			}
		}
	}
}

// listUndisputed is ListUnrecorded for either order of the two epochs.
func (h Host) listUndisputed(candidate Dispute) []timeline.Range {
	return h.ListUnrecorded(Dispute{Owner: candidate.Rival, Rival: candidate.Owner, Ranges: h.ListUnrecorded(candidate)})
}

// listRejected returns the time in ranges for which a Preference has rejected the capture of epoch.
func (k KnownDisputes) listRejected(name string, epoch uint64, ranges []timeline.Range) (rejected []timeline.Range) {
	for _, dispute := range k[name] {
		if dispute.IsResolved && dispute.Rival == epoch && dispute.Owner != epoch {
			rejected = append(rejected, intersectRanges(dispute.Ranges, ranges)...)
		}
	}
	return timeline.MergeRanges(rejected)
}

// dropRejected returns h, a host of a Backup, with the time of its rejected captures as Unarchived.
func (h Host) dropRejected(name string, known KnownDisputes) Host {
	var rejected []timeline.Range
	for _, span := range h.Spans {
		rejected = append(rejected, known.listRejected(name, span.Epoch, []timeline.Range{span.Range})...)
	}
	h.Spans, h.Unarchived = subtractFromSpans(h.Spans, rejected), slices.Concat(h.Unarchived, rejected)
	return h
}

// FoundObjects collects the time of which a scan has found objects that the catalog lacks.
type FoundObjects struct {
	state  *State
	known  KnownDisputes
	backup Backup
}

// NewFoundObjects returns an empty collection for the catalog s.
func (s *State) NewFoundObjects(known KnownDisputes) *FoundObjects {
	return &FoundObjects{s, known, makeEmptyBackup()}
}

// ListUnlisted returns the parts of lacking that a segment of epoch with the range span shows to be its time. A segment is archived whole
// even if its epoch has owned only a part, so one of which h shows that epoch's part adds no removed time.
func (h Host) ListUnlisted(epoch uint64, span timeline.Range, lacking []timeline.Range) []timeline.Range {
	unlisted := clipRanges(lacking, span)
	if len(h.listOwned(epoch, []timeline.Range{span}))+len(clipRanges(h.FindRemoved(epoch).Ranges, span)) > 0 {
		return timeline.SubtractRanges(unlisted, timeline.SubtractRanges(h.ListRemovedRanges(), h.listOwned(epoch, unlisted)))
	}
	return unlisted
}

// AddFound adds the time of found, unless its epoch was removed or rejected. A later call takes no time of an earlier one. Time that a fork
// has too is disputed.
func (f *FoundObjects) AddFound(found EpochRanges, period Period) {
	host, current := f.backup.Hosts[found.Host], f.state.Hosts[found.Host]
	ranges := timeline.SubtractRanges(found.Ranges, current.FindRemoved(found.Epoch).Ranges)
	if len(ranges) == 0 {
		return
	}
	rejected := f.known.listRejected(found.Host, found.Epoch, ranges)
	ranges = timeline.SubtractRanges(ranges, rejected)
	added := timeline.SubtractRanges(ranges, host.Archived)
	addDispute := func(dispute Dispute, within []timeline.Range) {
		dispute.Ranges = intersectRanges(dispute.Ranges, within)
		if dispute.Ranges = host.listUndisputed(dispute); len(dispute.Ranges) > 0 {
			host.Disputes = host.addDispute(dispute)
		}
	}
	for _, dispute := range f.known[found.Host] {
		if dispute.Rival == found.Epoch && !dispute.IsResolved {
			dispute.Owner, dispute.Rival = dispute.Rival, dispute.Owner
		}
		if dispute.Owner == found.Epoch {
			addDispute(dispute, added)
		}
	}
	for _, part := range ranges {
		for _, span := range host.ClipSpans(part) {
			if api.AreForks(span.Epoch, found.Epoch) {
				addDispute(Dispute{Owner: span.Epoch, Rival: found.Epoch, Ranges: []timeline.Range{span.Range}}, ranges)
			}
		}
		for _, span := range current.ClipSpans(part) {
			if api.AreForks(span.Epoch, found.Epoch) {
				addDispute(Dispute{Owner: found.Epoch, Rival: span.Epoch, Ranges: []timeline.Range{span.Range}}, added)
			}
		}
	}
	host.Spans = host.assignRanges(added, found.Epoch)
	// Disputed time counts as archived once either capture has objects, so that another Preference can still select the rejected one.
	for _, dispute := range current.Disputes {
		if dispute.Rival == found.Epoch {
			selectable := timeline.SubtractRanges(current.listOwned(dispute.Owner, intersectRanges(dispute.Ranges, rejected)), host.Archived)
			host.Spans, added = host.assignRanges(selectable, dispute.Owner), append(added, selectable...)
		}
	}
	host.Archived = timeline.MergeRanges(slices.Concat(host.Archived, added))
	host.Unarchived = timeline.MergeRanges(append(rejected, host.Unarchived...))
	f.backup.Hosts[found.Host] = host
	for _, part := range SplitByPeriod(added...) {
		start := GetPeriod(part.Start).Start
		f.backup.Periods[start] = f.backup.Periods[start].merge(period)
	}
}

// MakeBackup returns the found time. It ends the use of f.
func (f *FoundObjects) MakeBackup() Backup {
	for name, host := range f.backup.Hosts {
		host.Unarchived = timeline.MergeRanges(append(host.listEpochGaps(), host.Unarchived...))
		f.backup.Hosts[name] = host
	}
	return f.backup
}
