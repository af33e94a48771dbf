package link

import (
	"sort"

	"kilntrace/internal/base/timeline"
	"kilntrace/internal/engine/flow"
	"kilntrace/internal/model/wire"
)

// Agreement is what the runs of a peer's tap show about one tile of the host's tap.
type Agreement uint8

// The values of an Agreement.
const (
	// Undecided means that only Pair.JoinTile can tell what the host's tap has missed.
	Undecided Agreement = iota
	// Idle means that the peer's tap has no content in that and the adjacent tiles.
	Idle
	// Agreed means that the clocks are near each other, and that the host's tap has missed nothing in the tile.
	Agreed
)

// CompareRuns compares tile of the host's tap with that of a peer. own holds the host's packets, and atPeer the peer's Packets.Runs,
// of the tiles before, at and after it. That decides nearly every tile, without the peer's packets and without a Clock.
func CompareRuns(tile timeline.Tile, own, atPeer *[3]*flow.Packets) Agreement {
	if len(atPeer[0].Runs)+len(atPeer[1].Runs)+len(atPeer[2].Runs) == 0 {
		return Idle
	}
	var offsets [2]timeline.Range // the host's time less the peer's, by Direction
	var compared timeline.Range
	var tuple wire.Flow
	var indexes [3]int // of the host's end of tuple
	for window := tile.Range().Widen(flow.RunMargin); window != compared; {
		for _, packets := range atPeer {
			for i := range packets.Runs {
				run := &packets.Runs[i]
				if span := (timeline.Range{Start: run.FirstTime, End: run.LastTime + 1}); !span.Overlaps(window) || span.Overlaps(compared) {
					continue
				}
				if run.Flow != tuple {
					tuple = run.Flow
					for part := range indexes {
						indexes[part] = own[part].FindIndex(tuple.Reverse())
					}
				}
				if !findRun(own, &indexes, run, &offsets[run.Direction.Reverse()]) {
					return Undecided
				}
			}
		}
		radius := measureRadius(offsets)
		if radius > timeline.TileLength {
			return Undecided
		}
		compared, window = window, window.Hull(tile.Range().Widen(radius))
	}
	return Agreed
}

// measureRadius returns how far from a tile the peer can have captured a packet that passed the host's tap in it. Offsets that
// vary may be those of retransmissions, and bound nothing.
func measureRadius(offsets [2]timeline.Range) (radius int64) {
	if offsets[0].IsEmpty() && offsets[1].IsEmpty() {
		return timeline.TileLength
	}
	margin := 2 * BurstRadius
	for _, span := range offsets {
		if span.IsEmpty() {
			margin = unmeasuredMargin
		} else if span.End-span.Start > minClockStep {
			return never
		}
		radius = max(radius, -span.Start, span.End)
	}
	return radius + margin
}

// findRun reports whether the connections at indexes in own hold the content of the peer's run once and in order. It adds the time
// differences of its ends to offsets. Usually the host's tap has the same run, and no segment is loaded.
func findRun(own *[3]*flow.Packets, indexes *[3]int, run *flow.Run, offsets *timeline.Range) bool {
	for part := 0; part < len(own) && run.Start != run.End; part++ {
		if indexes[part] < 0 {
			continue
		}
		if run.End-run.Start == 1 && run.Flow.Transport == wire.TCP && own[part].Connections[indexes[part]].GetControlFlags() == 0 {
			return false // it may be a probe, see mayBePeriodic
		}
		runs, isContiguous := own[part].GetContiguousRuns(indexes[part], run.Direction.Reverse())
		if isContiguous && (len(runs) == 0 || runs[len(runs)-1].End-runs[0].Start <= run.Start-runs[0].Start) {
			continue
		}
		for i := 0; i < len(runs) && isContiguous; i++ {
			if other := &runs[i]; other.Start == run.Start && other.End == run.End {
				*offsets = offsets.Hull(newRangeAround(other.FirstTime-run.FirstTime, 0)).Hull(newRangeAround(other.LastTime-run.LastTime, 0))
				return other.Digest == run.Digest
			}
		}
		return scanForRun(own[part:], indexes[part:], run, offsets)
	}
	return false
}

// scanForRun is findRun for a run that is not empty, by the segments.
func scanForRun(own []*flow.Packets, indexes []int, run *flow.Run, offsets *timeline.Range) bool {
	next, digest, isStarted := run.Start, uint32(0), false
	for part, index := range indexes {
		if index < 0 {
			continue
		}
		connection := &own[part].Connections[index]
		segments := connection.Segments[run.Direction.Reverse()]
		if !isStarted && len(segments) > 0 {
			base := segments[0].GetControlStart()
			if segments[len(segments)-1].GetControlEnd()-base <= next-base {
				continue
			}
			segments = segments[sort.Search(len(segments), func(i int) bool { return segments[i].GetControlEnd()-base > next-base }):]
		}
		for i := range segments {
			segment := &segments[i]
			start, end := segment.GetControlStart(), segment.GetControlEnd()
			switch {
			case start == end:
				continue
			case !isStarted && next-start < end-start: // offload may have merged it with earlier bytes
				*offsets, isStarted = offsets.Hull(newRangeAround(segment.Time-run.FirstTime, 0)), true
			case start != next:
				return false
			}
			if digest += connection.DigestDatagram(segment); run.End-1-start < end-start {
				*offsets = offsets.Hull(newRangeAround(segment.Time-run.LastTime, 0))
				return digest == run.Digest
			}
			next = end
		}
	}
	return false
}
