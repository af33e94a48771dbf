package collector

import (
	"cmp"
	"net/http"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/placement"
	"kilntrace/internal/packets/segment"
)

// windowBuilder assembles a window from the responses of collectors. Each instant is taken from
// one segment of the epoch that owns it, so copies and resent segments never duplicate a packet.
//
// An uncovered segment does not end the search: an agent that restarts from an old spool records
// as downtime what its epoch has already stored.
type windowBuilder struct {
	host         string
	owners       []catalog.Span
	remaining    [][]timeline.Range // by owner: what no response has covered yet
	progress     []epochProgress    // by owner
	lastPieces   []api.Piece        // by owner: the piece that ends last, if any
	uncovered    []timeline.Range
	memberCount  int
	responderIDs []string
	silentCount  int // collectors that have not responded
	size         int
	window       api.EncodedWindow
}

func newWindowBuilder(host string, span timeline.Range, owners []catalog.Span, collectorCount int) *windowBuilder {
	b := &windowBuilder{host: host, owners: owners, progress: make([]epochProgress, len(owners)), memberCount: collectorCount, silentCount: collectorCount}
	b.lastPieces = make([]api.Piece, len(owners))
	for _, owner := range owners {
		b.remaining = append(b.remaining, []timeline.Range{owner.Range})
	}
	for _, unowned := range timeline.SubtractRanges([]timeline.Range{span}, slices.Concat(b.remaining...)) {
		b.window.Missing = append(b.window.Missing, timeline.Missing{Host: host, Range: unowned, Reason: timeline.NotCaptured})
	}
	return b
}

func (b *windowBuilder) isComplete() bool {
	return !slices.ContainsFunc(b.remaining, func(ranges []timeline.Range) bool { return len(ranges) > 0 })
}

// getRequest returns a request for what remains. The builder must not be complete.
func (b *windowBuilder) getRequest() readRequest {
	ranges := slices.Concat(b.remaining...)
	return readRequest{b.host, timeline.Range{Start: ranges[0].Start, End: ranges[len(ranges)-1].End}, listEpochKeys(b.host, b.owners)}
}

// addResponse takes a response of member. It returns only the errors that no other collector can remedy.
func (b *windowBuilder) addResponse(member api.Member, response readResponse, readErr error) error {
	if api.GetStatusCode(readErr) == http.StatusRequestEntityTooLarge {
		return readErr
	} else if readErr != nil {
		return nil
	}
	if !slices.Contains(b.responderIDs, member.ID) {
		b.responderIDs, b.silentCount = append(b.responderIDs, member.ID), b.silentCount-1
	}
	mergeProgress(b.progress, response.progress)
	for _, data := range response.segments {
		if header, err := segment.ParseHeader(data); err == nil && header.Host == b.host {
			b.addSegment(header, data)
		}
	}
	return checkReadSize(b.size)
}

// acceptWatermark takes the merged progress of the only owner from responseCount collectors, if it
// shows that nothing which remains has been acknowledged.
func (b *windowBuilder) acceptWatermark(progress epochProgress, responseCount int) bool {
	silentCount := b.memberCount - responseCount
	if progress.End > b.getRequest().Span.Start || silentCount >= placement.AcknowledgeCount {
		return false
	}
	b.progress[0], b.silentCount = progress, silentCount
	return true
}

func (b *windowBuilder) addSegment(header segment.Header, data []byte) {
	pieceCount := len(b.window.Pieces)
	for i, owner := range b.owners {
		if owner.Epoch != header.Epoch {
			continue
		}
		for _, needed := range b.remaining[i] {
			switch part := needed.Intersect(header.Range); {
			case part.IsEmpty():
			case header.Uncovered:
				b.uncovered = timeline.MergeRanges(append(b.uncovered, part))
			default:
				b.addPiece(i, api.Piece{Range: part, Segment: len(b.window.Segments)})
			}
		}
		if !header.Uncovered {
			b.remaining[i] = timeline.SubtractRanges(b.remaining[i], []timeline.Range{header.Range})
		}
	}
	if len(b.window.Pieces) > pieceCount {
		b.window.Segments, b.size = append(b.window.Segments, data), b.size+len(data)
	}
}

func (b *windowBuilder) addPiece(ownerIndex int, piece api.Piece) {
	b.window.Pieces = append(b.window.Pieces, piece)
	if piece.End > b.lastPieces[ownerIndex].End {
		b.lastPieces[ownerIndex] = piece
	}
}

// withholdPieces reports an owner's pieces that end after confirmedEnd as unavailable.
func (b *windowBuilder) withholdPieces(ownerIndex int, confirmedEnd int64) {
	b.window.Pieces = slices.DeleteFunc(b.window.Pieces, func(piece api.Piece) bool {
		isWithheld := piece.End > confirmedEnd && piece.Overlaps(b.owners[ownerIndex].Range)
		if isWithheld {
			b.window.Missing = append(b.window.Missing, timeline.Missing{Host: b.host, Range: piece.Range, Reason: timeline.Unavailable})
		}
		return isWithheld
	})
}

func (b *windowBuilder) listMissing() []timeline.Missing {
	missing := slices.Clone(b.window.Missing)
	for i, ranges := range b.remaining {
		unexplained := ranges
		if b.silentCount < placement.AcknowledgeCount {
			unexplained = timeline.SubtractRanges(ranges, b.uncovered)
		}
		for _, absent := range unexplained {
			missing = append(missing, explainAbsence(b.host, absent, b.progress[i], b.silentCount)...)
		}
		for _, downtime := range timeline.SubtractRanges(ranges, unexplained) {
			missing = append(missing, timeline.Missing{Host: b.host, Range: downtime, Reason: timeline.NotCaptured})
		}
	}
	return timeline.NormalizeMissing(missing)
}

func (b *windowBuilder) hasUnavailableRange() bool {
	return slices.ContainsFunc(b.listMissing(), func(missing timeline.Missing) bool { return missing.Reason == timeline.Unavailable })
}

func (b *windowBuilder) buildWindow() api.EncodedWindow {
	window := b.window
	window.Missing = b.listMissing()
	slices.SortFunc(window.Pieces, func(a, b api.Piece) int { return cmp.Compare(a.Start, b.Start) })
	return window
}

// explainAbsence splits an owned range that no responding collector holds by reason. An acknowledged
// segment is on two collectors, so with at most one silent, a range above the watermark was not flushed.
func explainAbsence(host string, absent timeline.Range, progress epochProgress, silentCount int) []timeline.Missing {
	boundary := min(max(progress.getPendingStart(), absent.Start), absent.End)
	if silentCount >= placement.AcknowledgeCount {
		boundary = absent.End
	}
	return slices.DeleteFunc([]timeline.Missing{
		{Host: host, Range: timeline.Range{Start: absent.Start, End: boundary}, Reason: timeline.Unavailable},
		{Host: host, Range: timeline.Range{Start: boundary, End: absent.End}, Reason: timeline.NotFlushed},
	}, timeline.Missing.IsEmpty)
}
