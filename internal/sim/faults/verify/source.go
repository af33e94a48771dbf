package verify

import (
	"cmp"
	"context"
	"slices"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/packets/capture"
	"kilntrace/internal/packets/packet"
)

// piece is the part of a segment that belongs to its host's capture.
type piece struct {
	timeline.Range
	segment *entry
}

// agentSource serves the agents' own captures: the segments that live agents sent, and otherwise the
// files that they imported. It takes no packet from a collector.
type agentSource struct {
	pieces     map[string][]piece // by host; sorted and disjoint
	uncaptured hostRanges         // before the first segment, and the stored downtime
	downtime   hostRanges         // the part of uncaptured that an agent declared in a segment
	extents    map[string]timeline.Range
	files      capture.Source
	// overtaken is the time of lost spools that is timeline.Unavailable in the end; see listOvertaken.
	overtaken []timeline.Missing
}

func (c *checker) buildSource(files capture.Source) *agentSource {
	source := &agentSource{pieces: map[string][]piece{}, uncaptured: hostRanges{}, downtime: hostRanges{}, extents: map[string]timeline.Range{}, files: files}
	for host := range c.byHost {
		if len(c.listReplayed(host)) > 0 {
			source.pieces[host] = c.listPieces(host)
			source.overtaken = append(source.overtaken, c.listOvertaken(host)...)
			source.downtime[host] = c.listRanges(host, func(e *entry) bool {
				// As in listPieces, the audit decides about a segment that was never acknowledged.
				return e.Uncovered && (e.storedAt != noTime || e.holderCount > 0)
			})
			source.uncaptured[host] = slices.Clone(source.downtime[host])
			if extent := c.getLiveExtent(host); !extent.IsEmpty() {
				source.uncaptured[host], source.extents[host] = append(source.uncaptured[host], timeline.Range{End: extent.Start}), extent
			}
		}
	}
	return source
}

// getLiveExtent returns the time from the first acknowledged segment of host on.
func (c *checker) getLiveExtent(host string) timeline.Range {
	if stored := c.listRanges(host, func(e *entry) bool { return e.storedAt != noTime }); len(stored) > 0 {
		return timeline.Range{Start: stored[0].Start, End: noTime}
	}
	return timeline.Range{}
}

// listPieces returns every acknowledged segment of host. The audit decides only what the promises leave
// open: between two agents under one name, and about a segment that was sent and never acknowledged.
func (c *checker) listPieces(host string) (pieces []piece) {
	var taken []timeline.Range
	addPiece := func(span timeline.Range, e *entry) {
		for _, part := range subtractFrom(span, taken) {
			pieces = append(pieces, piece{part, e})
		}
		taken = timeline.MergeRanges(append(taken, span))
	}
	if audits := c.listAudits(host); len(audits) > 0 {
		for _, served := range audits[0].Pieces {
			if e := c.byID[served.Segment]; e != nil {
				addPiece(served.Range, e)
			}
		}
	}
	for _, e := range c.byHost[host] {
		for _, span := range c.listPromisedRanges(e) {
			addPiece(span, e)
		}
	}
	slices.SortFunc(pieces, func(a, b piece) int { return cmp.Compare(a.Start, b.Start) })
	return pieces
}

// listOvertaken returns the time that the audit names as unavailable, where a lost spool had a segment that no collector holds or has
// acknowledged, and a later segment of its epoch is stored. Such time is below the watermark, so it counts as not flushed only while
// some collector remembers the agent's report of its backlog.
func (c *checker) listOvertaken(host string) (overtaken []timeline.Missing) {
	audits := c.listAudits(host)
	if len(audits) == 0 {
		return nil
	}
	isStored := func(e *entry) bool { return e.storedAt != noTime || e.holderCount > 0 }
	watermarks := map[uint64]int64{}
	for _, e := range c.byHost[host] {
		if isStored(e) {
			watermarks[e.Epoch] = max(watermarks[e.Epoch], e.Range.End)
		}
	}
	lost := timeline.SubtractRanges(c.listRanges(host, func(e *entry) bool { return e.isFinished && e.Range.End <= watermarks[e.Epoch] }),
		c.listRanges(host, isStored))
	for _, missing := range audits[0].Missing {
		for _, missing.Range = range intersectRanges(missing.Range, lost) {
			if missing.Reason == timeline.Unavailable {
				overtaken = append(overtaken, missing)
			}
		}
	}
	return overtaken
}

// getFinalSource returns s as the cluster serves it once all faults have ended.
func (s *agentSource) getFinalSource() capture.Source { return unavailableSource{s, s.overtaken} }

// ReadWindow implements capture.Source. Time that no segment of a live host describes is not flushed:
// it follows the last one, or was in a lost spool.
func (s *agentSource) ReadWindow(ctx context.Context, host string,
	span timeline.Range) (window capture.Window, err error) {
	pieces, isLive := s.pieces[host]
	if !isLive {
		return s.files.ReadWindow(ctx, host, span)
	}
	var covered []timeline.Range
	var frames packet.Frames
	for _, next := range pieces {
		if part := next.Intersect(span); !part.IsEmpty() {
			covered = append(covered, part)
			frames = appendFrames(frames, next.segment, part)
			if next.segment.DropCount > 0 {
				window.Drops = append(window.Drops, capture.Drop{
					Range: next.segment.Range, Count: next.segment.DropCount,
				})
			}
		}
	}
	window.Frames = frames
	unflushed := subtractFrom(span, slices.Concat(covered, s.uncaptured[host]))
	for _, absent := range unflushed {
		window.Missing = append(window.Missing, timeline.Missing{
			Host: host, Range: absent, Reason: timeline.NotFlushed,
		})
	}
	for _, absent := range subtractFrom(span, slices.Concat(covered, unflushed)) {
		window.Missing = append(window.Missing, timeline.Missing{
			Host: host, Range: absent, Reason: timeline.NotCaptured,
		})
	}
	window.Missing = timeline.NormalizeMissing(timeline.MarkHoles(window.Missing, s.extents[host]))
	return window, nil
}

func appendFrames(frames packet.Frames, e *entry, part timeline.Range) packet.Frames {
	for _, frame := range e.packets {
		if part.Contains(frame.Time) {
			frames = append(frames, frame)
		}
	}
	return frames
}

// maskedSource is a Source in which some ranges are not flushed.
type maskedSource struct {
	source capture.Source
	masks  hostRanges
	// downtime is the uncaptured time that a mask hides too: a query knows of it only once its segment has arrived.
	downtime hostRanges
}

// ReadWindow implements capture.Source.
func (s maskedSource) ReadWindow(ctx context.Context, host string, span timeline.Range) (capture.Window, error) {
	window, err := s.source.ReadWindow(ctx, host, span)
	masks := intersectRanges(span, s.masks[host])
	var hiddenDowntime []timeline.Range
	for _, mask := range masks {
		hiddenDowntime = append(hiddenDowntime, intersectRanges(mask, s.downtime[host])...)
	}
	var remaining []timeline.Missing
	for _, missing := range window.Missing {
		for _, part := range subtractFrom(missing.Range, hiddenDowntime) {
			missing.Range = part
			remaining = append(remaining, missing)
			masks = timeline.SubtractRanges(masks, []timeline.Range{missing.Range})
		}
	}
	window.Missing = remaining
	for _, mask := range masks {
		frames, err := window.ReadFrames()
		if err != nil {
			return capture.Window{}, err
		}
		window.Frames = slices.DeleteFunc(slices.Clone(packet.Frames(frames)), func(frame capture.Packet) bool {
			return mask.Contains(frame.Time)
		})
		window.Missing = timeline.NormalizeMissing(append(slices.Clone(window.Missing), timeline.Missing{
			Host: host, Range: mask, Reason: timeline.NotFlushed,
		}))
	}
	return window, err
}

// unavailableSource is a Source in which some of the missing ranges have the reason timeline.Unavailable.
type unavailableSource struct {
	source      capture.Source
	unavailable []timeline.Missing
}

// ReadWindow implements capture.Source.
func (s unavailableSource) ReadWindow(ctx context.Context, host string, span timeline.Range) (capture.Window, error) {
	window, err := s.source.ReadWindow(ctx, host, span)
	for _, unavailable := range s.unavailable {
		unavailable.Range = unavailable.Intersect(span)
		if unavailable.Host != host || unavailable.IsEmpty() {
			continue
		}
		relabelled := []timeline.Missing{unavailable}
		for _, missing := range window.Missing {
			for _, part := range subtractFrom(missing.Range, []timeline.Range{unavailable.Range}) {
				missing.Range = part
				relabelled = append(relabelled, missing)
			}
		}
		window.Missing = timeline.NormalizeMissing(relabelled)
	}
	return window, err
}
