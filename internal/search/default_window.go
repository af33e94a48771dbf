package search

import (
	"context"
	"slices"
	"time"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/packets/capture"
)

const (
	defaultWindow = int64(time.Hour)
	// edgeTolerance is the difference up to which two captures count as starting, or ending, together.
	edgeTolerance = int64(time.Second)
	// Among at least minOutlierSample captures, one is short if it ends both minOutlierOffset and outlierFactor times the
	// median before the last. For a file whose traffic shows that its host was not merely quiet, minShortfall suffices.
	minOutlierSample = 3
	minOutlierOffset = int64(100 * time.Millisecond)
	minShortfall     = int64(20 * time.Millisecond)
	outlierFactor    = 5
	// silenceFactor times the longest silence near the end of a file is the longest ordinary silence after it.
	silenceFactor = 2
)

// getDefaultWindow is chooseDefaultWindow for the captures of s. Only a capture file has a known cause for its end.
func (s *Service) getDefaultWindow(ctx context.Context, extents map[string]timeline.Range, reference time.Time) timeline.Range {
	if s.Cluster != nil {
		return chooseDefaultWindow(extents, nil, reference)
	}
	// The search reports the errors of these reads.
	isShort := findShortCaptures(extents, func(host string) (longestSilence int64) {
		tail := timeline.Range{Start: extents[host].End - edgeTolerance, End: extents[host].End}.Intersect(extents[host])
		frames, _ := capture.ReadFrames(ctx, s.node, host, tail)
		for _, frame := range frames {
			longestSilence, tail.Start = max(longestSilence, frame.Time-tail.Start), max(tail.Start, frame.Time)
		}
		return max(longestSilence, tail.End-tail.Start)
	})
	for host, extent := range extents {
		uncovered, _ := s.node.ListUncovered(ctx, host, timeline.Range{Start: extent.End, End: extent.End + 1})
		isShort[host] = isShort[host] || len(uncovered) > 0 && uncovered[0].Detail != ""
	}
	return chooseDefaultWindow(extents, isShort, reference)
}

// findShortCaptures returns the hosts whose capture ends earlier than the spread of the others, the offset of its clock and
// the result of measureSilence explain. A capture that ends minOutlierOffset early is left to measureCommonEdge.
func findShortCaptures(extents map[string]timeline.Range, measureSilence func(host string) int64) map[string]bool {
	isShort := map[string]bool{}
	if len(extents) < minOutlierSample {
		return isShort
	}
	outer := getHull(extents)
	var starts, leads []int64
	for _, extent := range extents {
		starts, leads = append(starts, extent.Start), append(leads, outer.End-extent.End)
	}
	medianStart, medianLead := getMedian(starts), getMedian(leads)
	for host, extent := range extents {
		lead := outer.End - extent.End
		shortfall := lead - medianLead - max(medianStart-extent.Start, 0) // a clock that is behind moves both ends
		isShort[host] = lead <= minOutlierOffset && lead > outlierFactor*medianLead && shortfall > minShortfall &&
			shortfall > silenceFactor*measureSilence(host)
	}
	return isShort
}

// getMedian sorts values.
func getMedian(values []int64) int64 {
	slices.Sort(values)
	return values[len(values)/2]
}

// chooseDefaultWindow returns the last hour of the captures. It omits the short times at both ends in which the captures
// of a common start or stop differ, and not the time that a host with a shorter capture or a cut file lacks.
func chooseDefaultWindow(extents map[string]timeline.Range, isShort map[string]bool, reference time.Time) timeline.Range {
	if len(extents) == 0 {
		return timeline.Range{Start: reference.UnixNano() - defaultWindow, End: reference.UnixNano()}
	}
	outer := getHull(extents)
	var startDelays, endLeads []int64
	for host, extent := range extents {
		startDelays = append(startDelays, extent.Start-outer.Start)
		if !isShort[host] {
			endLeads = append(endLeads, outer.End-extent.End)
		}
	}
	limit := min(edgeTolerance, (outer.End-outer.Start)/20)
	end := outer.End - measureCommonEdge(endLeads, limit)
	return timeline.Range{Start: max(outer.Start+measureCommonEdge(startDelays, limit), end-defaultWindow), End: end}
}

// getHull returns the range from the start of the earliest capture to the end of the latest.
func getHull(extents map[string]timeline.Range) (hull timeline.Range) {
	for _, extent := range extents {
		hull = hull.Hull(extent)
	}
	return hull
}

// measureCommonEdge returns the greatest of offsets that is at most limit and no outlier. It sorts offsets.
func measureCommonEdge(offsets []int64, limit int64) (edge int64) {
	if len(offsets) >= minOutlierSample {
		limit = min(limit, max(minOutlierOffset, outlierFactor*getMedian(offsets)))
	}
	for _, offset := range offsets {
		if offset <= limit {
			edge = max(edge, offset)
		}
	}
	return edge
}
