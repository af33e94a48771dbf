package catalog

import (
	"fmt"
	"maps"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
)

// Dispute is time that two copies of one agent have captured differently. Nothing shows which of them ran on the real host,
// so reads return the packets of Owner and are partial, until an operator prefers one epoch.
type Dispute struct {
	Owner uint64 `json:"owner"`
	// Rival has the other capture. It equals Owner while the rejected process has not uploaded under a forked epoch.
	Rival      uint64           `json:"rival"`
	Ranges     []timeline.Range `json:"ranges"` // they count only where Owner owns them
	IsResolved bool             `json:"resolved,omitempty"`
}

// DisputeUpdate adds Ranges to the unresolved Dispute of the same epochs, or ends its open range.
type DisputeUpdate struct {
	Host string `json:"host"`
	Dispute
	End int64 `json:"end,omitempty"` // unless 0, the watermark of a Rival that has stopped uploading
}

// Preference resolves the disputes of Epoch in its favor.
type Preference struct {
	Host    string `json:"host"`
	Epoch   uint64 `json:"epoch"`
	Revises bool   `json:"revises,omitempty"` // it also applies to resolved disputes
}

func (d Dispute) hasSameEpochs(other Dispute) bool {
	return d.Owner == other.Owner && d.Rival == other.Rival
}

// IsOpen reports whether d is unresolved and includes all future time.
func (d Dispute) IsOpen() bool {
	return !d.IsResolved && len(d.Ranges) > 0 && d.Ranges[len(d.Ranges)-1].End == api.OpenEnd
}

// ListUnrecorded returns the ranges of candidate that no dispute of the same epochs has.
func (h Host) ListUnrecorded(candidate Dispute) []timeline.Range {
	for _, dispute := range h.Disputes {
		if dispute.hasSameEpochs(candidate) {
			candidate.Ranges = timeline.SubtractRanges(candidate.Ranges, dispute.Ranges)
		}
	}
	return candidate.Ranges
}

// clipDispute returns the retained time in r that the owner of dispute has in its ranges.
func (h Host) clipDispute(dispute Dispute, r timeline.Range) (owned []timeline.Range) {
	for _, part := range clipRanges(dispute.Ranges, r) {
		for _, span := range h.ListRetained(part) {
			if span.Epoch == dispute.Owner {
				owned = append(owned, span.Range)
			}
		}
	}
	return timeline.MergeRanges(owned)
}

// ListRivalRanges returns the retained time in ranges for which epoch has the capture that is not served. A Preference can
// still select it, so it is kept and archived like the owner's.
func (h Host) ListRivalRanges(epoch uint64, ranges []timeline.Range) (disputed []timeline.Range) {
	for _, dispute := range h.Disputes {
		if dispute.Rival == epoch && dispute.Owner != epoch {
			disputed = append(disputed, h.clipDispute(dispute, timeline.Range{End: api.OpenEnd})...)
		}
	}
	return intersectRanges(disputed, ranges)
}

// listUnresolved returns the unresolved disputes that have time in r, with only that time.
func (h *Host) listUnresolved(r timeline.Range) (disputes []Dispute) {
	for _, dispute := range h.Disputes {
		if dispute.Ranges = h.clipDispute(dispute, r); !dispute.IsResolved && len(dispute.Ranges) > 0 {
			disputes = append(disputes, dispute)
		}
	}
	return disputes
}

// listDisputed returns the time in r of the unresolved disputes of a host.
func (s *State) listDisputed(name string, r timeline.Range) (missing []timeline.Missing) {
	host := s.Hosts[name]
	for _, dispute := range host.listUnresolved(r) {
		other := fmt.Sprintf("epoch %016x", dispute.Rival)
		if dispute.Rival == dispute.Owner {
			other = "in the directory rejected/ of its spool"
		}
		detail := fmt.Sprintf("an agent and its clone have both captured this time; epoch %016x is served, and the other capture is %s; "+
			"stop the clone, and choose with `kilntrace epoch prefer`", dispute.Owner, other)
		for _, part := range dispute.Ranges {
			missing = append(missing, timeline.Missing{Host: name, Range: part, Reason: timeline.NotUnderstood, Detail: detail})
		}
	}
	return missing
}

// addDispute returns Disputes with the ranges of added.
func (h Host) addDispute(added Dispute) []Dispute {
	isEqual := func(other Dispute) bool { return other.hasSameEpochs(added) && other.IsResolved == added.IsResolved }
	if index := slices.IndexFunc(h.Disputes, isEqual); index >= 0 {
		added.Ranges = slices.Concat(added.Ranges, h.Disputes[index].Ranges)
	}
	added.Ranges = timeline.SubtractRanges(added.Ranges, h.Expired)
	return append(removeMatches(h.Disputes, isEqual), added)
}

// applyDisputeUpdate leaves Host.Version unchanged, since it changes no owner.
func (s *State) applyDisputeUpdate(update DisputeUpdate) {
	host, found := s.Hosts[update.Host]
	if !found {
		return
	}
	unforked := Dispute{Owner: update.Owner, Rival: update.Owner}
	if index := slices.IndexFunc(host.Disputes, unforked.hasSameEpochs); index >= 0 && !host.Disputes[index].IsResolved {
		update.Ranges = slices.Concat(update.Ranges, host.Disputes[index].Ranges) // the rival is that process
		host.Disputes = removeMatches(host.Disputes, unforked.hasSameEpochs)
	}
	host.Disputes = host.addDispute(update.Dispute)
	if updated := &host.Disputes[len(host.Disputes)-1]; update.End != 0 && updated.IsOpen() {
		start := max(update.End, updated.Ranges[len(updated.Ranges)-1].Start)
		updated.Ranges = timeline.SubtractRanges(updated.Ranges, []timeline.Range{{Start: start, End: api.OpenEnd}})
	}
	host.Disputes = slices.DeleteFunc(host.Disputes, func(dispute Dispute) bool {
		return len(host.clipDispute(dispute, timeline.Range{End: api.OpenEnd}))+len(Host{Spans: host.Adoptable}.listOwned(dispute.Owner, dispute.Ranges)) == 0
	})
	s.setDisputedHost(update.Host, host)
}

// setDisputedHost is setHost for a change of Disputes or Repeated alone.
func (s *State) setDisputedHost(name string, host Host) {
	if s.HasProtocol6() {
		host.DisputeIndex = s.Index
	}
	s.Hosts = maps.Clone(s.Hosts)
	s.Hosts[name], s.CoverageIndex = host, s.Index
}

// Resolves reports whether p applies to dispute.
func (p Preference) Resolves(dispute Dispute) bool {
	return (dispute.Owner == p.Epoch || dispute.Rival == p.Epoch) && (p.Revises || !dispute.IsResolved)
}

// applyPreference keeps each resolved dispute, so that a wrong choice can be revised.
func (s *State) applyPreference(preference Preference) {
	previous, found := s.Hosts[preference.Host]
	if !found {
		return
	}
	host := previous
	host.Disputes = removeMatches(host.Disputes, preference.Resolves)
	for _, dispute := range previous.Disputes {
		if !preference.Resolves(dispute) {
			continue
		}
		dispute.Ranges, dispute.IsResolved = previous.clipDispute(dispute, timeline.Range{End: api.OpenEnd}), true
		if dispute.Owner != preference.Epoch {
			dispute.Owner, dispute.Rival = dispute.Rival, dispute.Owner
			host.Repeated = timeline.SubtractRanges(host.Repeated, dispute.Ranges)
			host.Spans = host.assignRanges(dispute.Ranges, preference.Epoch)
		}
		host.Disputes = host.addDispute(dispute)
	}
	host.Fenced = false // the new version invalidates the takeover in progress
	s.setHost(preference.Host, host)
	if host = s.Hosts[preference.Host]; s.HasProtocol6() {
		// The archive has both captures. The time is no longer evicted, since the collectors may still have the only copies of the rival's.
		host.Archived = timeline.SubtractRanges(previous.Archived, timeline.SubtractRanges(previous.Downtime, host.Downtime))
		host.PreferenceIndex = s.Index
		s.Hosts[preference.Host] = host
	}
	s.CoverageIndex = s.Index
}
