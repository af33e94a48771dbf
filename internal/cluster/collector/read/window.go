package read

import (
	"cmp"
	"net/http"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/cluster/api"
	"kilntrace/internal/cluster/catalog"
	"kilntrace/internal/cluster/collector/replica"
	"kilntrace/internal/cluster/placement"
	"kilntrace/internal/cluster/store"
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
	allSpans     []catalog.Span     // of host
	remaining    [][]timeline.Range // by owner: what no response has covered yet
	progress     []replica.Progress // by owner
	lastPieces   []api.Piece        // by owner: the piece that ends last, if any
	uncovered    []timeline.Range
	withheld     []timeline.Range // stored time that is not confirmed
	startupGaps  []timeline.Range // uncovered time before an epoch's first packet, which no silent collector holds either
	responderIDs []string
	silentCount  int // collectors that have not responded
	size         int
	repeated     []timeline.Missing
	loss         timeline.Range // includes the recorded losses of host
	window       api.EncodedWindow
}

func newWindowBuilder(state *catalog.State, host string, span timeline.Range) *windowBuilder {
	b := newEpochBuilder(state, host, state.Hosts[host].ListReadable(span))
	b.repeated, b.window.Missing = state.ListRepeated(host, span), state.ListUnreadable(host, span)
	return b
}

// newEpochBuilder returns a builder that reads each of owners from its epoch, whichever owns it in state.
func newEpochBuilder(state *catalog.State, host string, owners []catalog.Span) *windowBuilder {
	b := &windowBuilder{
		host: host, owners: owners, allSpans: state.Hosts[host].Spans, progress: make([]replica.Progress, len(owners)),
		lastPieces:  make([]api.Piece, len(owners)),
		silentCount: len(state.Roster.Members), loss: state.Losses[host].Range(),
	}
	for _, owner := range owners {
		b.remaining = append(b.remaining, []timeline.Range{owner.Range})
	}
	return b
}

func (b *windowBuilder) isComplete() bool {
	return !slices.ContainsFunc(b.remaining, func(ranges []timeline.Range) bool { return len(ranges) > 0 })
}

// getRequest returns a request for what remains. The builder must not be complete.
func (b *windowBuilder) getRequest() segmentRequest {
	ranges := slices.Concat(b.remaining...)
	return segmentRequest{b.host, timeline.Range{Start: ranges[0].Start, End: ranges[len(ranges)-1].End},
		replica.ListEpochKeys(b.host, b.owners)}
}

// addResponse takes a response of member. It returns only the errors that no other collector can remedy.
func (b *windowBuilder) addResponse(member api.Member, response segmentResponse, readErr error) error {
	if api.GetStatusCode(readErr) == http.StatusRequestEntityTooLarge {
		return readErr
	} else if readErr != nil {
		return nil
	}
	if !b.hasResponded(member) {
		b.responderIDs = append(b.responderIDs, member.ID)
		b.silentCount--
	}
	replica.MergeProgress(b.progress, response.progress)
	for _, data := range response.segments {
		if header, err := segment.ParseHeader(data); err == nil && header.Host == b.host {
			b.addSegment(header, data)
		}
	}
	return checkSize(b.size)
}

func (b *windowBuilder) hasResponded(member api.Member) bool {
	return slices.Contains(b.responderIDs, member.ID)
}

// acceptWatermark takes the only owner's watermark on all but silentCount collectors, if it shows that nothing which
// remains has been acknowledged.
func (b *windowBuilder) acceptWatermark(end int64, silentCount int) bool {
	if end > b.getRequest().Span.Start || silentCount >= placement.AcknowledgeCount {
		return false
	}
	b.progress[0] = replica.Progress{Watermark: store.Watermark{End: end}}
	b.silentCount = silentCount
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
			case header.Uncovered && b.startsEpoch(header):
				b.startupGaps = timeline.MergeRanges(append(b.startupGaps, part))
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
		b.window.Segments = append(b.window.Segments, data)
		b.size += len(data)
	}
}

// startsEpoch reports whether header lies in the first tile that its epoch owns, from its start.
func (b *windowBuilder) startsEpoch(header segment.Header) bool {
	first := slices.IndexFunc(b.allSpans, func(span catalog.Span) bool { return span.Epoch == header.Epoch })
	return first >= 0 && header.Range.Start == b.allSpans[first].Start && header.Range.End-header.Range.Start <= timeline.TileLength
}

func (b *windowBuilder) addPiece(ownerIndex int, piece api.Piece) {
	b.window.Pieces = append(b.window.Pieces, piece)
	if piece.End > b.lastPieces[ownerIndex].End {
		b.lastPieces[ownerIndex] = piece
	}
}

// takeArchived returns the time to read from the archive: what is evicted, and what no collector has served or confirmed, which then
// is no longer missing.
func (b *windowBuilder) takeArchived(archive catalog.HostArchive) []timeline.Range {
	if len(archive.Archived) == 0 {
		return nil
	}
	ranges := archive.Evicted
	take := func(lacking []timeline.Range) []timeline.Range {
		unarchived := timeline.SubtractRanges(lacking, archive.Archived)
		ranges = append(ranges, timeline.SubtractRanges(lacking, unarchived)...)
		return unarchived
	}
	for i, remaining := range b.remaining {
		b.remaining[i] = take(remaining)
	}
	b.withheld = take(b.withheld)
	return timeline.MergeRanges(ranges)
}

// addArchived takes the window of the result of takeArchived.
func (b *windowBuilder) addArchived(archived api.EncodedWindow) error {
	for _, piece := range archived.Pieces {
		piece.Segment += len(b.window.Segments)
		b.window.Pieces = append(b.window.Pieces, piece)
	}
	for _, data := range archived.Segments {
		b.size += len(data)
	}
	b.window.Segments = append(b.window.Segments, archived.Segments...)
	b.window.Missing = append(b.window.Missing, archived.Missing...)
	return checkSize(b.size)
}

// withholdPieces reports an owner's pieces that end after confirmedEnd as unavailable.
func (b *windowBuilder) withholdPieces(ownerIndex int, confirmedEnd int64) {
	b.window.Pieces = slices.DeleteFunc(b.window.Pieces, func(piece api.Piece) bool {
		isWithheld := piece.End > confirmedEnd && piece.Overlaps(b.owners[ownerIndex].Range)
		if isWithheld {
			b.withheld = append(b.withheld, piece.Range)
		}
		return isWithheld
	})
}

func (b *windowBuilder) listMissing() []timeline.Missing {
	missing := slices.Clone(b.window.Missing)
	for _, span := range b.withheld {
		missing = append(missing, timeline.Missing{Host: b.host, Range: span, Reason: timeline.Unavailable})
	}
	for i, ranges := range b.remaining {
		unexplained := timeline.SubtractRanges(ranges, b.startupGaps)
		if b.silentCount < placement.AcknowledgeCount {
			unexplained = timeline.SubtractRanges(unexplained, b.uncovered)
		}
		for _, absent := range unexplained {
			missing = append(missing, ExplainAbsence(b.host, absent, b.progress[i], b.silentCount)...)
		}
		for _, downtime := range timeline.SubtractRanges(ranges, unexplained) {
			missing = append(missing, timeline.Missing{Host: b.host, Range: downtime, Reason: timeline.NotCaptured})
		}
	}
	if len(missing) == 0 {
		return nil
	}
	for i, absent := range missing {
		if b.silentCount == 0 && absent.Detail == absentDetail && absent.Overlaps(b.loss) {
			missing[i].Detail = lostDetail
		}
	}
	return timeline.NormalizeMissing(missing)
}

func (b *windowBuilder) hasUnavailableRange() bool {
	return slices.ContainsFunc(b.listMissing(), func(missing timeline.Missing) bool {
		return missing.Reason == timeline.Unavailable
	})
}

func (b *windowBuilder) buildWindow() api.EncodedWindow {
	window := b.window
	window.Missing = addRepeated(catalog.MarkHoles(b.listMissing(), b.allSpans), b.repeated)
	slices.SortFunc(window.Pieces, func(a, b api.Piece) int { return cmp.Compare(a.Start, b.Start) })
	return window
}

// addRepeated returns missing with those parts of repeated that it does not cover.
func addRepeated(missing, repeated []timeline.Missing) []timeline.Missing {
	if len(repeated) == 0 {
		return missing
	}
	var covered []timeline.Range
	for _, absent := range missing {
		covered = append(covered, absent.Range)
	}
	for _, next := range repeated {
		for _, part := range timeline.SubtractRanges([]timeline.Range{next.Range}, covered) {
			next.Range = part
			missing = append(missing, next)
		}
	}
	return timeline.NormalizeMissing(missing)
}

// The details of timeline.Unavailable.
const (
	absentDetail     = "no collector that responded holds it: its copies are lost, or its import was interrupted and must be repeated"
	lastHolderDetail = "a collector did not respond, and may hold the only copy, since another has left or restarted; see kilntrace status"
	lostDetail       = "it is lost: no collector holds it, and no agent reports it in its spool; if it was imported, repeat the import"
	overtakenDetail  = "no collector that responded holds it: the agent has yet to resend it, or its copies are lost"
)

// oldDiskDetail is the alternative to timeline.NotFlushed that no collector can rule out while another is down.
const oldDiskDetail = "a collector that did not respond may hold the only copy, if another has restarted with an old disk"

// ExplainAbsence splits an owned range that no responding collector holds by reason. An acknowledged segment is on two
// collectors, so with at most one silent, a range above the watermark was not flushed, unless its other holder has lost it.
func ExplainAbsence(host string, absent timeline.Range, progress replica.Progress, silentCount int) (missing []timeline.Missing) {
	pending, detail := progress.ListPending(absent), absentDetail
	if silentCount >= placement.AcknowledgeCount {
		pending, detail = nil, timeline.SilentCollectorsDetail
	} else if silentEnd := progress.BoundSilentWatermark(); silentCount > 0 && silentEnd > progress.End && !progress.IsActive() {
		pending = timeline.SubtractRanges(pending, []timeline.Range{{Start: progress.End, End: silentEnd}})
		detail = lastHolderDetail
	}
	addMissing := func(parts []timeline.Range, reason timeline.Reason, detail string) {
		for _, part := range parts {
			missing = append(missing, timeline.Missing{Host: host, Range: part, Reason: reason, Detail: detail})
		}
	}
	unavailable := timeline.SubtractRanges([]timeline.Range{absent}, pending)
	if detail == absentDetail {
		certain := timeline.SubtractRanges(unavailable, []timeline.Range{progress.GetUnreportedRange()})
		addMissing(timeline.SubtractRanges(unavailable, certain), timeline.Unavailable, overtakenDetail)
		unavailable = certain
	}
	addMissing(unavailable, timeline.Unavailable, detail)
	if silentCount > 0 && progress.Uptime != 0 && !progress.IsActive() {
		addMissing(pending, timeline.NotFlushed, oldDiskDetail)
	} else {
		addMissing(pending, timeline.NotFlushed, "")
	}
	slices.SortFunc(missing, func(a, b timeline.Missing) int { return cmp.Compare(a.Start, b.Start) })
	return missing
}
