package catalog

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"kilntrace/internal/base/timeline"
)

// repeatedDetail is the timeline.Missing.Detail of Host.Repeated.
const repeatedDetail = "the host's clock passed this time twice, and the cluster holds only the first pass; " +
	"the second is in the directory rejected/ of the agent's spool"

// ListReadable returns the parts of the spans that lie in r and have not expired.
func (h Host) ListReadable(r timeline.Range) []Span {
	spans, expired := h.ClipSpans(r), clipRanges(h.Expired, r)
	if len(expired) == 0 {
		return spans
	}
	var readable []Span
	for _, span := range spans {
		for _, span.Range = range timeline.SubtractRanges([]timeline.Range{span.Range}, expired) {
			readable = append(readable, span)
		}
	}
	return readable
}

// ListUnreadable returns the time in r that ListReadable omits, by reason.
func (s *State) ListUnreadable(name string, r timeline.Range) (missing []timeline.Missing) {
	host, position := s.Hosts[name], r.Start
	for _, span := range append(host.ClipSpans(r), Span{Range: timeline.Range{Start: r.End}}) {
		if unowned := (timeline.Range{Start: position, End: span.Start}); !unowned.IsEmpty() {
			missing = append(missing, timeline.Missing{Host: name, Range: unowned, Reason: timeline.NotCaptured})
		}
		position = span.End
	}
	for _, expired := range clipRanges(host.Expired, r) {
		missing = append(missing, timeline.Missing{Host: name, Range: expired, Reason: timeline.Expired})
	}
	return missing
}

// ListRepeated returns the time in r of which the cluster lacks a second pass of the host's clock.
func (s *State) ListRepeated(name string, r timeline.Range) (missing []timeline.Missing) {
	for _, repeated := range clipRanges(s.Hosts[name].Repeated, r) {
		missing = append(missing, timeline.Missing{Host: name, Range: repeated, Reason: timeline.NotUnderstood, Detail: repeatedDetail})
	}
	return missing
}

// GetCoverageVersion returns a hash of what the catalog says about the given hosts in r, or about every host if none is
// given: which epoch owns each instant, and which time is expired or repeated. It does not depend on the order of
// hosts, nor on any change outside r. An absent host and one without an owner in r are equal.
func (s *State) GetCoverageVersion(r timeline.Range, hosts ...string) (version uint64) {
	for _, name := range hosts {
		version += s.Hosts[name].hashCoverage(name, r)
	}
	if len(hosts) == 0 {
		for name, host := range s.Hosts {
			version += host.hashCoverage(name, r)
		}
	}
	return version
}

func (h Host) hashCoverage(name string, r timeline.Range) uint64 {
	encoded := make([]byte, 0, 128)
	appendRange := func(kind byte, part timeline.Range) {
		encoded = binary.LittleEndian.AppendUint64(append(encoded, kind), uint64(part.Start))
		encoded = binary.LittleEndian.AppendUint64(encoded, uint64(part.End))
	}
	spans := h.ClipSpans(r)
	if len(spans) == 0 {
		return 0
	}
	for i, span := range spans {
		// Settling splits a span without changing its owner.
		if next := i + 1; next < len(spans) && spans[next].Start == span.End && spans[next].Epoch == span.Epoch {
			spans[next].Start = span.Start
			continue
		}
		appendRange('o', span.Range)
		encoded = binary.LittleEndian.AppendUint64(encoded, span.Epoch)
	}
	for _, expired := range clipRanges(h.Expired, r) {
		appendRange('e', expired)
	}
	for _, repeated := range clipRanges(h.Repeated, r) {
		appendRange('r', repeated)
	}
	return xxhash.Sum64(append(encoded, name...))
}
