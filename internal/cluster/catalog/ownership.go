package catalog

import (
	"cmp"
	"slices"
	"sort"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
)

// Host says which epoch owns each instant of one host. Readers use only the owner's segments.
//
// An instant changes owner only if at most one collector holds a segment of its owner that ends after
// it. Readers require two, so none has seen data for it. A takeover establishes that in three steps:
// Fence stops the host's uploads, the claimant collects the watermarks of the current owners, and
// Claim takes what lies above them. The exceptions are Claim.Downtime, for which no reader has seen packets either,
// and a Preference.
type Host struct {
	Version uint64 // the index of the last change
	Fenced  bool   // a takeover is in progress; any claim ends it
	Spans   []Span // sorted and disjoint
	// Repeated is the owned time that the host's clock passed again after a backward step, or that has a Conflict. The
	// cluster lacks the packets of the second pass.
	Repeated []timeline.Range
	// Expired is the owned time whose retention has ended. Readers ignore its segments, and only then may a
	// collector delete them.
	Expired  []timeline.Range `json:",omitempty"`
	Renewals []Renewal        `json:",omitempty"` // at most one for each epoch
	// The fields below stay zero until State.HasProtocol3.
	Removed []RemovedEpoch `json:",omitempty"` // at most one for each epoch
	Writer  Writer         `json:",omitzero"`
	// ImportIndex is the highest Claim.StartIndex. Each run of an import thus changes Version, even if its epoch owns
	// its range already, so that no earlier request removes it afterwards.
	ImportIndex uint64 `json:",omitempty"`
	// RepeatedImports are the epochs that were imported more than once. No command's effect depends on it.
	RepeatedImports []uint64  `json:",omitempty"`
	Disputes        []Dispute `json:",omitempty"`
	// UnconfirmedEnds are the latest ends of epochs that were committed while a silent collector could hold later segments.
	UnconfirmedEnds []EpochEnd `json:",omitempty"`
	// Unarchived is unowned time that a restored backup lists as owned, but not as archived: its packets are lost, unless an agent or
	// an import delivers them again. It stays nil until State.HasProtocol6.
	Unarchived []timeline.Range `json:",omitempty"`
	// Skipped is time that a live epoch has delivered to another cluster, or before a recovery, and has not claimed since a restoration was
	// pending. What is still unowned after that becomes Unarchived.
	Skipped []timeline.Range `json:",omitempty"`
	// Adoptable is the time that an epoch has owned before a recovery, and gets back if a collector has its segments. It is sorted and disjoint.
	Adoptable []Span `json:",omitempty"`
	// PreferenceIndex is the index of the last Preference since State.HasProtocol6. No command's effect depends on it.
	PreferenceIndex uint64 `json:",omitempty"`
	// DisputeIndex is the index of the last DisputeUpdate or Conflict since State.HasProtocol6. No command's effect depends on it.
	DisputeIndex uint64 `json:",omitempty"`
	HostArchive
}

const maxUnconfirmedEnds = 16

// EpochEnd records that the command at Index ended an epoch.
type EpochEnd struct {
	Epoch uint64
	End   int64
	Index uint64
}

// Span is a range and its owner.
type Span struct {
	timeline.Range
	Epoch   uint64
	Settled bool // the range is known to be below the owner's watermark, so it cannot be taken over
}

// Fence stops the uploads of a host, if its version is still Version.
type Fence struct {
	Host    string `json:"host"`
	Version uint64 `json:"version"`
}

// Claim gives Epoch the part of its range that is unowned or above its owner's watermark, if the
// host's version is still Version.
type Claim struct {
	Epoch      api.Epoch        `json:"epoch"`
	Version    uint64           `json:"version"`
	Watermarks map[uint64]int64 `json:"watermarks,omitempty"` // by epoch
	Renewal    *Renewal         `json:"renewal,omitempty"`    // of the claimant
	// StartIndex is the api.AgentReport.StartIndex of an import. It requires State.HasProtocol3.
	StartIndex uint64 `json:"start_index,omitempty"`
	// Removed, unless empty, is recorded as removed from Epoch, which then claims nothing. It requires State.HasProtocol3.
	Removed []timeline.Range `json:"removed,omitempty"`
	// Downtime is further time that Epoch gets, since its owners have recorded it as uncovered. It requires
	// State.HasProtocol3.
	Downtime []timeline.Range `json:"downtime,omitempty"`
	// Skipped adds to Host.Skipped. It requires State.HasProtocol6.
	Skipped []timeline.Range `json:"skipped,omitempty"`
}

// ClipSpans returns the parts of the spans that lie in r.
func (h Host) ClipSpans(r timeline.Range) []Span {
	var clipped []Span
	first := sort.Search(len(h.Spans), func(i int) bool { return h.Spans[i].End > r.Start })
	for _, span := range h.Spans[first:] {
		span.Range = span.Intersect(r)
		if span.IsEmpty() {
			break
		}
		clipped = append(clipped, span)
	}
	return clipped
}

func listRanges(spans []Span) (ranges []timeline.Range) {
	for _, span := range spans {
		ranges = append(ranges, span.Range)
	}
	return ranges
}

// ListUnowned returns the time in r that no epoch owns.
func (h Host) ListUnowned(r timeline.Range) []timeline.Range {
	if r.IsEmpty() {
		return nil
	}
	return timeline.SubtractRanges([]timeline.Range{r}, listRanges(h.ClipSpans(r)))
}

// Ownership describes a range from the view of one epoch. Each field refers to some part of it.
type Ownership struct {
	Owned     bool // by the epoch
	Unowned   bool
	Contested bool // owned by another epoch, and not settled
	Expired   bool
}

// GetOwnership returns the ownership of r for the given epoch.
func (h Host) GetOwnership(epoch uint64, r timeline.Range) (ownership Ownership) {
	position := r.Start
	for _, span := range h.ClipSpans(r) {
		ownership.Owned = ownership.Owned || span.Epoch == epoch
		ownership.Unowned = ownership.Unowned || span.Start > position
		ownership.Contested = ownership.Contested || span.Epoch != epoch && !span.Settled
		position = span.End
	}
	ownership.Unowned = ownership.Unowned || position < r.End
	ownership.Expired = len(clipRanges(h.Expired, r)) > 0
	return ownership
}

// ListContested returns the spans of other epochs that a claim by epoch could take over.
func (h Host) ListContested(epoch api.Epoch) []Span {
	return slices.DeleteFunc(h.ClipSpans(epoch.Range()), func(span Span) bool {
		return span.Epoch == epoch.ID || span.Settled
	})
}

// removeSpans returns the spans without the time in r.
func (h Host) removeSpans(r timeline.Range) []Span {
	return append(h.ClipSpans(timeline.Range{End: r.Start}),
		h.ClipSpans(timeline.Range{Start: r.End, End: api.OpenEnd})...)
}

// assignRanges returns the spans in which epoch owns ranges.
func (h Host) assignRanges(ranges []timeline.Range, epoch uint64) []Span {
	for _, r := range ranges {
		h.Spans = normalizeSpans(append(h.removeSpans(r), Span{Range: r, Epoch: epoch}))
	}
	return h.Spans
}

func (h Host) applyClaim(claim Claim) []Span {
	claimed := claim.Epoch.Range()
	claimant := claim.Epoch.ID
	h.Spans = h.assignRanges(claim.Downtime, claimant)
	spans := h.removeSpans(claimed)
	position := claimed.Start
	for _, span := range h.ClipSpans(claimed) {
		if !span.Settled && span.Epoch != claimant {
			span.End, span.Settled = min(span.End, max(span.Start, claim.Watermarks[span.Epoch], h.GetArchivedEnd(span.Range))), true
		}
		spans = append(spans, Span{Range: timeline.Range{Start: position, End: span.Start}, Epoch: claimant}, span)
		position = span.End
	}
	return normalizeSpans(append(spans, Span{
		Range: timeline.Range{Start: position, End: claimed.End}, Epoch: claimant,
	}))
}

// addRepeated returns Repeated with the owned parts of r.
func (h Host) addRepeated(r timeline.Range) []timeline.Range {
	repeated := slices.Clone(h.Repeated)
	for _, span := range h.ClipSpans(r) {
		repeated = append(repeated, span.Range)
	}
	return timeline.MergeRanges(repeated)
}

func (h Host) applyEnd(epoch api.Epoch) []Span {
	spans := slices.Clone(h.Spans)
	for i := range spans {
		if spans[i].Epoch == epoch.ID && !spans[i].Settled {
			spans[i].End = min(spans[i].End, epoch.End)
		}
	}
	return normalizeSpans(spans)
}

// normalizeSpans sorts disjoint spans, drops the empty ones and joins equal neighbours.
func normalizeSpans(spans []Span) (normalized []Span) {
	spans = slices.DeleteFunc(spans, Span.IsEmpty)
	slices.SortFunc(spans, func(a, b Span) int { return cmp.Compare(a.Start, b.Start) })
	for _, span := range spans {
		last := len(normalized) - 1
		if last >= 0 && normalized[last].End == span.Start && normalized[last].Epoch == span.Epoch &&
			normalized[last].Settled == span.Settled {
			normalized[last].End = span.End
		} else {
			normalized = append(normalized, span)
		}
	}
	return normalized
}
