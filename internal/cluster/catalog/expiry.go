package catalog

import (
	"maps"
	"slices"
	"sort"

	"kilntrace/internal/base/input"
	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
)

// Retention is decided in the catalog, so that every collector and every cache stops serving a range at the same log
// index, and so that a hold and an expiry of the same range are ordered. Deleting the segments follows.

// Expiry ends the retention of the segments that the cluster received before Cutoff. Archived time is evicted instead.
type Expiry struct {
	Cutoff int64         `json:"cutoff"` // in Unix seconds
	Ranges []EpochRanges `json:"ranges"`
	// EvictsOnly leaves the time that is not archived unchanged.
	EvictsOnly bool `json:"evicts_only,omitempty"`
	// RequiresUnmarked makes it void once Ancestry.IsMarked: the cluster has left the archive in which Ranges were verified. It requires
	// State.HasProtocol6.
	RequiresUnmarked bool `json:"requires_unmarked,omitempty"`
}

// EpochRanges is the time that some segments of one epoch cover.
type EpochRanges struct {
	Host   string           `json:"host"`
	Epoch  uint64           `json:"epoch"`
	Ranges []timeline.Range `json:"ranges"`
}

// Renewal says that an epoch is uploading a range, possibly not for the first time. The epoch takes the expired time
// in the range, and older copies of its segments no longer make that range expire.
type Renewal struct {
	timeline.Range
	Epoch      uint64 `json:"epoch"`
	ReceivedAt int64  `json:"received_at"` // in Unix seconds
}

// Removal releases all the time of an epoch, so that another capture can take it.
type Removal struct {
	Host  string `json:"host"`
	Epoch uint64 `json:"epoch"`
}

// RemovedEpoch is the record of the removals of an epoch, whose segments stay on the disks and may still arrive.
type RemovedEpoch struct {
	Epoch  uint64
	Index  uint64 // of the last removal
	Ranges []timeline.Range
	// IsAssumed marks a removal without a record; see ListUpgradeRemovals. No command's effect depends on it.
	IsAssumed bool `json:",omitempty"`
}

// FindRemoved returns the record of epoch, which is the zero value if it was never removed.
func (h Host) FindRemoved(epoch uint64) RemovedEpoch {
	if index := slices.IndexFunc(h.Removed, func(removed RemovedEpoch) bool { return removed.Epoch == epoch }); index >= 0 {
		return h.Removed[index]
	}
	return RemovedEpoch{}
}

// ListEarlierRemovals returns, by host, the removals before HasProtocol3 that this replica has applied from its log.
func (s *State) ListEarlierRemovals() map[string][]RemovedEpoch { return s.earlierRemovals }

// clipRanges returns the parts of the sorted, disjoint ranges that lie in r.
func clipRanges(ranges []timeline.Range, r timeline.Range) (clipped []timeline.Range) {
	first := sort.Search(len(ranges), func(i int) bool { return ranges[i].End > r.Start })
	for _, next := range ranges[first:] {
		if !next.Overlaps(r) {
			break
		}
		clipped = append(clipped, next.Intersect(r))
	}
	return clipped
}

// FindRenewal returns the renewal of epoch, which is the zero value if there is none.
func (h Host) FindRenewal(epoch uint64) Renewal {
	if index := slices.IndexFunc(h.Renewals, func(renewal Renewal) bool { return renewal.Epoch == epoch }); index >= 0 {
		return h.Renewals[index]
	}
	return Renewal{}
}

// applyRenewal releases the expired time in the renewal's range for the claim that follows.
func (h Host) applyRenewal(renewal Renewal) Host {
	for _, expired := range clipRanges(h.Expired, renewal.Range) {
		h = h.releaseRange(expired)
	}
	renewal.Range = renewal.Hull(h.FindRenewal(renewal.Epoch).Range)
	h.Renewals = append(removeMatches(h.Renewals, func(other Renewal) bool { return other.Epoch == renewal.Epoch }),
		renewal)
	return h
}

// cancelEviction makes the time of renewal readable from the collectors again. It stays archived, so an interrupted import loses
// nothing, and the new copies leave only after another verification.
func (h Host) cancelEviction(renewal Renewal) Host {
	if len(h.Evicted) > 0 {
		h.Evicted = timeline.SubtractRanges(h.Evicted, h.listOwned(renewal.Epoch, []timeline.Range{renewal.Range}))
	}
	return h
}

// releaseRange makes r unowned.
func (h Host) releaseRange(r timeline.Range) Host {
	released := []timeline.Range{r}
	h.Spans = h.removeSpans(r)
	h.Expired = timeline.SubtractRanges(h.Expired, released)
	h.Repeated = timeline.SubtractRanges(h.Repeated, released)
	return h
}

// ListExpiring returns the time that an Expiry with cutoff would newly expire in candidate: what its epoch owns, and
// is neither expired, evicted, held nor renewed since cutoff.
func (s *State) ListExpiring(candidate EpochRanges, cutoff int64) []timeline.Range {
	host := s.Hosts[candidate.Host]
	owned := host.listOwned(candidate.Epoch, candidate.Ranges)
	exempt := slices.Concat(host.Expired, host.Evicted)
	if renewal := host.FindRenewal(candidate.Epoch); renewal.ReceivedAt >= cutoff {
		exempt = append(exempt, renewal.Range)
	}
	for _, hold := range s.Holds {
		exempt = append(exempt, hold.ListHeld(candidate.Host)...)
	}
	return timeline.SubtractRanges(owned, exempt)
}

// applyExpiry leaves Host.Version unchanged, since it changes no owner and must not invalidate a takeover.
func (s *State) applyExpiry(expiry Expiry) {
	if expiry.RequiresUnmarked && s.GetArchive().IsMarked {
		return
	}
	s.Hosts = maps.Clone(s.Hosts)
	for _, candidate := range expiry.Ranges {
		expiring := s.ListExpiring(candidate, expiry.Cutoff)
		if len(expiring) == 0 {
			continue
		}
		host := s.Hosts[candidate.Host]
		if evicted := intersectRanges(expiring, host.Archived); len(evicted) > 0 {
			host.Evicted = timeline.MergeRanges(append(evicted, host.Evicted...))
		}
		if !expiry.EvictsOnly {
			host.Expired = timeline.MergeRanges(append(timeline.SubtractRanges(expiring, host.Archived), host.Expired...))
		}
		host.Renewals = removeMatches(host.Renewals, func(renewal Renewal) bool {
			return renewal.ReceivedAt < expiry.Cutoff
		})
		s.Hosts[candidate.Host] = host
		s.CoverageIndex = s.Index
	}
}

// CheckRemoval returns an input.Error that says why removal would change nothing, or nil.
func (s *State) CheckRemoval(removal Removal) error {
	spans := s.Hosts[removal.Host].listSpansOf(removal.Epoch)
	if len(spans) == 0 {
		return input.Errorf("host %q has no epoch %016x; see `kilntrace epoch list`", removal.Host, removal.Epoch)
	}
	if spans[len(spans)-1].End == api.OpenEnd {
		return input.Errorf("epoch %016x is the live capture of host %q; it can be removed once another agent has taken over",
			removal.Epoch, removal.Host)
	}
	for _, hold := range s.Holds {
		if !s.HasProtocol6() {
			hold.Inputs = nil
		}
		held := hold.ListHeld(removal.Host)
		if slices.ContainsFunc(spans, func(span Span) bool { return slices.ContainsFunc(held, span.Overlaps) }) {
			return input.Errorf("hold %s keeps part of epoch %016x of host %q; release it first", hold.ID,
				removal.Epoch, removal.Host)
		}
	}
	return nil
}

func (h Host) listSpansOf(epoch uint64) []Span {
	return removeMatches(h.Spans, func(span Span) bool { return span.Epoch != epoch })
}

func (s *State) applyRemoval(removal Removal) {
	if s.CheckRemoval(removal) != nil {
		return
	}
	host := s.Hosts[removal.Host]
	if !s.HasProtocol3() {
		host.Removed = s.earlierRemovals[removal.Host]
	}
	removed := RemovedEpoch{Epoch: removal.Epoch, Index: s.Index, Ranges: slices.Clone(host.FindRemoved(removal.Epoch).Ranges)}
	for _, span := range host.listSpansOf(removal.Epoch) {
		host = host.releaseRange(span.Range)
		removed.Ranges = append(removed.Ranges, span.Range)
	}
	removed.Ranges = timeline.MergeRanges(removed.Ranges)
	host.Removed = append(removeMatches(host.Removed, func(other RemovedEpoch) bool {
		return other.Epoch == removal.Epoch
	}), removed)
	if !s.HasProtocol3() {
		removals := map[string][]RemovedEpoch{}
		maps.Copy(removals, s.earlierRemovals)
		removals[removal.Host], host.Removed, s.earlierRemovals = host.Removed, nil, removals
	}
	host.Fenced = false // the new version invalidates the takeover in progress
	host.Renewals = removeMatches(host.Renewals, func(renewal Renewal) bool { return renewal.Epoch == removal.Epoch })
	host.Adoptable = removeMatches(host.Adoptable, func(span Span) bool { return span.Epoch == removal.Epoch })
	s.setHost(removal.Host, host)
	s.CoverageIndex = s.Index
}
