package catalog

import (
	"sort"

	"github.com/cespare/xxhash/v2"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/placement"
)

// repeatedDetail is the timeline.Missing.Detail of Host.Repeated.
const repeatedDetail = "the host's clock passed this time twice, or a clone of its agent captured it too, and " +
	"the cluster holds only the first pass; the second is in the directory rejected/ of the agent's spool"

// unarchivedDetail is the timeline.Missing.Detail of Host.Unarchived.
const unarchivedDetail = "it was not archived when the restored backup was written; if you have its capture, import it"

// ListRetained returns the parts of the spans that lie in r and have not expired.
func (h Host) ListRetained(r timeline.Range) []Span {
	return subtractFromSpans(h.ClipSpans(r), clipRanges(h.Expired, r))
}

// ListReadable returns the parts of ListRetained that are read from the collectors, not from the archive.
func (h Host) ListReadable(r timeline.Range) []Span {
	return subtractFromSpans(h.ListRetained(r), clipRanges(h.Evicted, r))
}

// subtractFromSpans returns spans without the sorted, disjoint ranges of removed.
func subtractFromSpans(spans []Span, removed []timeline.Range) []Span {
	if len(removed) == 0 {
		return spans
	}
	var remaining []Span
	for _, span := range spans {
		for _, part := range timeline.SubtractRanges([]timeline.Range{span.Range}, clipRanges(removed, span.Range)) {
			span.Range = part
			remaining = append(remaining, span)
		}
	}
	return remaining
}

// ListUnreadable returns the time in r that ListRetained omits, by reason.
func (s *State) ListUnreadable(name string, r timeline.Range) (missing []timeline.Missing) {
	host, position := s.Hosts[name], r.Start
	for _, span := range append(host.ClipSpans(r), Span{Range: timeline.Range{Start: r.End}}) {
		if unowned := (timeline.Range{Start: position, End: span.Start}); !unowned.IsEmpty() {
			for _, part := range timeline.SubtractRanges([]timeline.Range{unowned}, clipRanges(host.Unarchived, unowned)) {
				missing = append(missing, host.describeUnowned(name, part)...)
			}
		}
		position = span.End
	}
	for _, lost := range clipRanges(host.Unarchived, r) {
		missing = append(missing, timeline.Missing{Host: name, Range: lost, Reason: timeline.Unavailable, Detail: unarchivedDetail})
	}
	for _, expired := range clipRanges(host.Expired, r) {
		missing = append(missing, timeline.Missing{Host: name, Range: expired, Reason: timeline.Expired})
	}
	return missing
}

// ListRepeated returns the time in r of which the cluster lacks a second pass of the host's clock, or has a Dispute.
func (s *State) ListRepeated(name string, r timeline.Range) (missing []timeline.Missing) {
	for _, repeated := range clipRanges(s.Hosts[name].Repeated, r) {
		missing = append(missing, timeline.Missing{
			Host: name, Range: repeated, Reason: timeline.NotUnderstood, Detail: repeatedDetail,
		})
	}
	return append(missing, s.listDisputed(name, r)...)
}

// GetCoverageVersion returns a hash of what the catalog says about the given hosts in r, or about every host if none is
// given: which epoch owns each instant, which time is expired, repeated or Host.Unarchived, and which is a hole if it was not captured.
// It does not depend on the order of hosts, nor on any other change outside r. An absent host and one whose captures all precede or all
// follow r are equal. Times count from r.Start, so compare only versions of the same r.
func (s *State) GetCoverageVersion(r timeline.Range, hosts ...string) (version uint64) {
	for _, name := range hosts {
		host := s.Hosts[name]
		version += host.hashCoverage(xxhash.Sum64String(name), r)
	}
	if len(hosts) == 0 {
		for name, host := range s.Hosts {
			version += host.hashCoverage(xxhash.Sum64String(name), r)
		}
	}
	return version
}

// BindCoverageVersion returns GetCoverageVersion for the one host name, without a lookup in each call.
func (s *State) BindCoverageVersion(name string) func(timeline.Range) uint64 {
	host := s.Hosts[name]
	nameHash := xxhash.Sum64String(name)
	return func(r timeline.Range) uint64 { return host.hashCoverage(nameHash, r) }
}

// hashCoverage allocates nothing unless time in r is expired or repeated, since every use of a derived record calls it.
func (h *Host) hashCoverage(nameHash uint64, r timeline.Range) uint64 {
	var unarchivedHash uint64
	for _, part := range clipRanges(h.Unarchived, r) {
		unarchivedHash += hashRange(nameHash, 0, part, r.Start)
	}
	extent := getExtent(h.Spans)
	if !extent.Overlaps(r) {
		return unarchivedHash
	}
	first := sort.Search(len(h.Spans), func(i int) bool { return h.Spans[i].End > r.Start })
	hash := nameHash
	if bounds := timeline.GetHoleBounds(extent).Intersect(r); !bounds.IsEmpty() {
		hash = hashRange(hash, 0, bounds, r.Start)
	}
	for spans := h.Spans[first:]; len(spans) > 0 && spans[0].Overlaps(r); {
		span := spans[0]
		// Settling splits a span without changing its owner.
		for spans = spans[1:]; len(spans) > 0 && spans[0].Start == span.End &&
			spans[0].Epoch == span.Epoch; spans = spans[1:] {
			span.End = spans[0].End
		}
		hash = hashRange(hash, span.Epoch, span.Intersect(r), r.Start)
	}
	for kind, ranges := range [...][]timeline.Range{h.Expired, h.Repeated} {
		hash = placement.MixBits(hash + 1) // ends the previous list
		for _, part := range clipRanges(ranges, r) {
			hash = hashRange(hash, uint64(kind), part, r.Start)
		}
	}
	for _, dispute := range h.listUnresolved(r) { // a sum, since their order can change
		for _, part := range dispute.Ranges {
			hash += hashRange(nameHash, dispute.Rival, part, r.Start)
		}
	}
	return hash + unarchivedHash
}

func hashRange(hash, label uint64, r timeline.Range, origin int64) uint64 {
	for _, value := range [...]uint64{label, uint64(r.Start - origin), uint64(r.End - origin)} {
		hash = placement.MixBits(hash ^ value)
	}
	return hash
}
