package timeline

import (
	"slices"
	"strings"
)

// Reason says why a range has no coverage.
type Reason string

const (
	// NotCaptured is final: no capture of the range exists.
	NotCaptured Reason = "not_captured"
	// NotFlushed means that the host's agent may still deliver the range.
	NotFlushed Reason = "not_flushed"
	// Unavailable means that the range may be stored, but no reachable collector served it.
	Unavailable Reason = "unavailable"
	// ClockSkew is final: the range is captured, but the host's clock is too far from a peer's to match their messages.
	ClockSkew Reason = "clock_skew"
	// NotUnderstood is final under one model: the range is captured, but its application traffic cannot be read.
	NotUnderstood Reason = "not_understood"
	// Expired is final: the range was stored, and retention has deleted it.
	Expired Reason = "expired"
)

// SilentCollectorsDetail is the Missing.Detail of time that is Unavailable since it may be on collectors that did not respond.
const SilentCollectorsDetail = "two or more collectors did not respond; see kilntrace status"

// Missing is a range of one host without coverage.
type Missing struct {
	Host string
	Range
	Reason Reason
	// Detail names the cause and its remedy, where Reason alone does not. It holds no time and no count, so that
	// adjacent ranges with one cause merge.
	Detail string
}

// IsFinal reports whether a range that is missing for reason r stays missing, unless the host's history is replaced by
// an import or the model changes. It is the one definition of validity for derived data: a result that lacks only final
// ranges may be stored and reused, and no query waits for it. Every other reason is transient, so a result that
// lacks such a range is valid only while the range is still missing.
func (r Reason) IsFinal() bool {
	return r == NotCaptured || r == ClockSkew || r == NotUnderstood || r == Expired
}

// IsTransient reports whether m may gain coverage without an import or a new model.
func (m Missing) IsTransient() bool { return !m.Reason.IsFinal() }

// IsUnreadable reports whether m belongs to its host's capture, although its packets cannot be read now: it is transient, has
// expired or is a hole. A result that would have read such a range can differ from that of the whole capture, so it must name it.
func (m Missing) IsUnreadable() bool { return m.IsTransient() || m.Reason == Expired || m.IsHole() }

// HoleDetail starts the Missing.Detail of a hole: time that is NotCaptured between two captures of its host.
const HoleDetail = "the host's capture is interrupted"

// IsHole reports whether MarkHoles has marked m.
func (m Missing) IsHole() bool {
	return m.Reason == NotCaptured && strings.HasPrefix(m.Detail, HoleDetail)
}

// IsOutsideCapture reports whether m precedes its host's first capture, or follows the last. Such time merely ends a search.
func (m Missing) IsOutsideCapture() bool { return m.Reason == NotCaptured && !m.IsHole() }

// GetHoleBounds returns the part of extent, the hull of a host's captures, in which uncaptured time is a hole. It omits the first
// tile, which an agent owns from before its first packet.
func GetHoleBounds(extent Range) Range {
	return Range{Start: TileAt(extent.Start).Range().End, End: extent.End}
}

// MarkHoles returns missing with its holes marked. extent is the hull of their host's captures. Every capture.Source calls it.
func MarkHoles(missing []Missing, extent Range) (marked []Missing) {
	bounds := GetHoleBounds(extent)
	for _, entry := range missing {
		hole := entry
		if hole.Range = entry.Intersect(bounds); !entry.IsOutsideCapture() || hole.IsEmpty() {
			marked = append(marked, entry)
			continue
		}
		hole.Detail = strings.TrimSuffix(HoleDetail+": "+entry.Detail, ": ")
		before, after := entry, entry
		before.End, after.Start = hole.Start, hole.End
		marked = append(marked, slices.DeleteFunc([]Missing{before, hole, after}, Missing.IsEmpty)...)
	}
	return marked
}

// HasTransient reports whether any range of missing is transient.
func HasTransient(missing []Missing) bool { return slices.ContainsFunc(missing, Missing.IsTransient) }

// HasReason reports whether any range of missing has the given reason.
func HasReason(missing []Missing, reason Reason) bool {
	return slices.ContainsFunc(missing, func(entry Missing) bool { return entry.Reason == reason })
}
