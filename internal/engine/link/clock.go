package link

import (
	"cmp"
	"slices"
	"time"
	"unsafe"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
)

const (
	// AssumedSkew bounds the difference between two clocks that no packet in common has measured.
	AssumedSkew = int64(10 * time.Millisecond)
	// defaultLatency is the one-way latency assumed if only one direction has anchors.
	defaultLatency = int64(60 * time.Microsecond)
	// defaultJitter is the uncertainty of an estimate from fewer than minJitterSamples anchors.
	defaultJitter    = int64(80 * time.Microsecond)
	minJitter        = int64(10 * time.Microsecond)
	minJitterSamples = 12
	// jitterFactor scales the median difference between successive offsets to about four standard deviations.
	jitterFactor = 4
	// driftDivisor gives the uncertainty that drift adds with the distance from an anchor: 100 ppm.
	driftDivisor = 10_000
	// minClockStep is the least change of offset that counts as a step of one of the clocks.
	minClockStep = int64(time.Millisecond)
	// unmeasuredMargin allows for the latency of a direction that has no anchor.
	unmeasuredMargin = timeline.TileLength * 3 / 4
	// anchorRadius is the number of anchors on each side from which an offset is estimated.
	anchorRadius = 4
)

// anchor is a packet that both taps captured.
type anchor struct {
	peerTime  int64
	offset    int64          // the host's time minus the peer's
	direction flow.Direction // relative to the host
	// mayBeRepeated marks a TCP segment with content, of which each tap can hold another transmission.
	mayBeRepeated bool
}

func newAnchor(atPeer, own *flow.Segment, direction flow.Direction) anchor {
	return anchor{atPeer.Time, own.Time - atPeer.Time, direction, own.Flags != 0 && own.HasContent()}
}

// Clock converts capture times at a peer's tap to capture times at the host's.
type Clock struct {
	anchors []anchor          // sorted by peerTime; offset excludes latency
	offsets [2]timeline.Range // of the anchors by direction, with the latency
	latency int64
	jitter  int64
	// isOneSided is set if every anchor has the same direction, so that latency is a guess.
	isOneSided bool
}

// newClock takes ownership of anchors, whose offsets include the latency.
func newClock(anchors []anchor) *Clock {
	anchors = slices.Compact(sortAnchors(anchors))
	const maxSampleCount = 64
	roundTrips, differences := make([]int64, 0, maxSampleCount), make([]int64, 0, maxSampleCount)
	for i := 1; i < len(anchors) && len(roundTrips) < maxSampleCount; i++ {
		if anchors[i].direction != anchors[i-1].direction {
			roundTrips = append(roundTrips, applySign(anchors[i].offset-anchors[i-1].offset, anchors[i].direction))
		}
	}
	c := &Clock{anchors: anchors, latency: defaultLatency, jitter: defaultJitter, isOneSided: len(roundTrips) == 0}
	if !c.isOneSided {
		c.latency = findMedian(roundTrips) / 2
	}
	for i := range anchors {
		c.offsets[anchors[i].direction] = c.offsets[anchors[i].direction].Hull(newRangeAround(anchors[i].offset, 0))
		anchors[i].offset -= applySign(c.latency, anchors[i].direction)
		if i > 0 && i <= maxSampleCount {
			differences = append(differences, measureDistance(anchors[i].offset, anchors[i-1].offset))
		}
	}
	if c.hasJitter() {
		c.jitter = minJitter + jitterFactor*findMedian(differences)
	}
	return c
}

func (a *anchor) precedes(b *anchor) bool {
	if a.peerTime != b.peerTime {
		return a.peerTime < b.peerTime
	}
	return a.offset < b.offset || a.offset == b.offset && a.direction < b.direction
}

// sortAnchors merges the sorted series of which anchors consists, one for each flow. It may reuse their storage.
func sortAnchors(anchors []anchor) []anchor {
	findSeriesEnd := func(end int) int {
		for end++; end < len(anchors) && !anchors[end].precedes(&anchors[end-1]); end++ {
		}
		return min(end, len(anchors))
	}
	var merged []anchor
	for findSeriesEnd(0) < len(anchors) {
		merged = slices.Grow(merged[:0], len(anchors))
		for len(merged) < len(anchors) {
			middle := findSeriesEnd(len(merged))
			first, second := anchors[len(merged):middle], anchors[middle:findSeriesEnd(middle)]
			for len(first) > 0 && len(second) > 0 {
				if second[0].precedes(&first[0]) {
					merged, second = append(merged, second[0]), second[1:]
				} else {
					merged, first = append(merged, first[0]), first[1:]
				}
			}
			merged = append(append(merged, first...), second...)
		}
		anchors, merged = merged, anchors
	}
	return anchors
}

// applySign returns latency as it adds to an offset: an inbound packet passes the host's tap later than
// the peer's, and an outbound one earlier.
func applySign(latency int64, direction flow.Direction) int64 {
	if direction == flow.Outbound {
		return -latency
	}
	return latency
}

// findMedian reorders values, which must not be empty, and returns their median. It uses quickselect.
func findMedian(values []int64) int64 {
	middle := len(values) / 2
	for start, end := 0, len(values); end-start > 1; {
		pivot, boundary := values[middle], start
		values[middle], values[end-1] = values[end-1], pivot
		for i := start; i < end-1; i++ {
			value := values[i]
			values[i], values[boundary] = values[boundary], value
			if value < pivot { // compiles to no branch
				boundary++
			}
		}
		values[end-1], values[boundary] = values[boundary], pivot
		if boundary < middle {
			start = boundary + 1
		} else if end = boundary; boundary == middle {
			break
		}
	}
	low := slices.Max(values[:(len(values)+1)/2])
	return low + (values[middle]-low)/2
}

// convertTime returns when a packet that the peer captured at peerTime passed the host's tap, and the
// half-width of the range around that. c must not be empty.
func (c *Clock) convertTime(peerTime int64, direction flow.Direction) (localTime, uncertainty int64) {
	index := c.findAnchorIndex(peerTime)
	nearest, other := c.anchors[max(index-1, 0)], c.anchors[min(index, len(c.anchors)-1)]
	if measureDistance(other.peerTime, peerTime) < measureDistance(nearest.peerTime, peerTime) {
		nearest, other = other, nearest
	}
	offsets := make([]int64, 0, 2*anchorRadius)
	for _, near := range c.anchors[max(index-anchorRadius, 0):min(index+anchorRadius, len(c.anchors))] {
		if measureDistance(near.offset, nearest.offset) < minClockStep {
			offsets = append(offsets, near.offset)
		}
	}
	uncertainty = c.jitter + measureDistance(nearest.peerTime, peerTime)/driftDivisor
	if step := measureDistance(nearest.offset, other.offset); step >= minClockStep {
		uncertainty += step
	}
	if c.isOneSided && direction != nearest.direction {
		uncertainty += 2 * defaultLatency
	}
	return peerTime + findMedian(offsets) + applySign(c.latency, direction), uncertainty
}

// findAnchorIndex returns the number of anchors before peerTime.
func (c *Clock) findAnchorIndex(peerTime int64) int {
	index, _ := slices.BinarySearchFunc(c.anchors, peerTime, func(a anchor, time int64) int { return cmp.Compare(a.peerTime, time) })
	return index
}

// measureSpread returns by how much the latency varies around peerTime. Too few anchors give the round-trip time.
func (c *Clock) measureSpread(peerTime int64) int64 {
	if len(c.anchors) <= anchorRadius {
		return 2 * c.latency
	}
	offsets := c.measureOffsets(peerTime)
	return offsets.End - 1 - offsets.Start
}

// measureOffsets returns the range of the offsets around peerTime.
func (c *Clock) measureOffsets(peerTime int64) (offsets timeline.Range) {
	index := c.findAnchorIndex(peerTime)
	for _, near := range c.anchors[max(index-minJitterSamples, 0):min(index+minJitterSamples, len(c.anchors))] {
		offsets = offsets.Hull(newRangeAround(near.offset, 0))
	}
	return offsets
}

// The remaining methods accept a nil Clock, which stands for clocks that nothing has measured.

// Size returns the approximate memory use of c in bytes.
func (c *Clock) Size() int {
	if c == nil {
		return 0
	}
	return int(unsafe.Sizeof(*c)) + cap(c.anchors)*int(unsafe.Sizeof(anchor{}))
}

// GetOffset returns by how much the host's clock is ahead of the peer's, at the last anchor.
func (c *Clock) GetOffset() int64 {
	if c == nil {
		return 0
	}
	return c.anchors[len(c.anchors)-1].offset
}

// GetUncertainty returns the greatest error of GetOffset that c, which must not be nil, can show.
func (c *Clock) GetUncertainty() int64 { return AssumedSkew + max(c.latency, 0) + c.jitter }

// allowsAnchors reports whether delay explains other under the offset of c: no anchor is received before it is sent. Without the
// other direction, the sender's copy of a TCP segment can be a retransmission that was lost.
func (c *Clock) allowsAnchors(other *Clock) bool {
	return c != nil && !slices.ContainsFunc(other.anchors, func(a anchor) bool {
		return !(other.isOneSided && a.mayBeRepeated) && applySign(a.offset-c.GetOffset(), a.direction)+other.latency < -c.GetUncertainty()
	})
}

// GetTileShift returns GetOffset in tiles, rounded.
func (c *Clock) GetTileShift() timeline.Tile {
	offset := c.GetOffset()
	return timeline.Tile((offset + int64(cmp.Compare(offset, 0))*timeline.TileLength/2) / timeline.TileLength)
}

// getSpan returns the range from the first anchor up to the last one, on the peer's clock.
func (c *Clock) getSpan() timeline.Range {
	if c == nil {
		return timeline.Range{}
	}
	return timeline.Range{Start: c.anchors[0].peerTime, End: c.anchors[len(c.anchors)-1].peerTime}
}

// isRecent reports whether the last anchor is at most wire.MaxSkew before peerTime.
func (c *Clock) isRecent(peerTime int64) bool { return peerTime-c.getSpan().End <= wire.MaxSkew }

// getOffsets returns the range of the host's time less the peer's that is usual for a packet of direction.
func (c *Clock) getOffsets(direction flow.Direction) timeline.Range {
	if c == nil {
		return newRangeAround(0, AssumedSkew)
	}
	return cmp.Or(c.offsets[direction], c.offsets[direction.Reverse()]).Widen(minClockStep)
}

// ConvertRange returns the range of the peer's times whose packets can have passed the host's tap in span. Its margin is a large part
// of a tile unless several anchors of both directions lie in it.
func (c *Clock) ConvertRange(span timeline.Range) timeline.Range {
	offsets := c.getOffsets(flow.Inbound).Hull(c.getOffsets(flow.Outbound))
	window := timeline.Range{Start: span.Start - offsets.End, End: span.End - offsets.Start}
	if !c.HasLatency() || len(c.anchors) < anchorRadius || c.getSpan().End < window.Start {
		return window.Widen(unmeasuredMargin)
	}
	return window.Widen(BurstRadius + c.latency/2)
}

// hasJitter reports whether c has enough anchors to have measured its jitter.
func (c *Clock) hasJitter() bool { return c != nil && len(c.anchors) >= minJitterSamples }

// HasLatency reports whether c has anchors of both directions.
func (c *Clock) HasLatency() bool { return c != nil && !c.isOneSided }

// MergeClocks returns the clock with the anchors of nearer and of other, or nearer if they contradict each other.
func MergeClocks(nearer, other *Clock) *Clock {
	if nearer == nil || other == nil {
		return cmp.Or(nearer, other)
	}
	anchors := make([]anchor, 0, len(nearer.anchors)+len(other.anchors))
	for _, clock := range [...]*Clock{nearer, other} {
		for _, next := range clock.anchors {
			next.offset += applySign(clock.latency, next.direction)
			anchors = append(anchors, next)
		}
	}
	if merged := newClock(anchors); merged.latency >= 0 {
		return merged
	}
	return nearer
}
